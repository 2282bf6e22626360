//! Listing a lazy directory.

use std::mem::offset_of;
use std::os::fd::BorrowedFd;

use emberfs_shm::{FileCall, Outcome};
use emberfs_types::Errno;

use crate::Served;
use crate::connection::conclude;
use crate::open_file::{Offset, OpenFile, with_descriptor};

/// `getdents64`. Gives the number of bytes, and whether they are known to end the listing.
pub fn read_entries(fd: BorrowedFd, buffer: &mut [u8]) -> Served<(usize, bool)> {
    with_descriptor(fd, |descriptor| {
        let (own, left) = descriptor.is_directory().then(|| descriptor.lock_offset_in_time())??;
        descriptor.serve_within(left, |open| list(open, &own, buffer))
    })
}

fn list(open: &OpenFile, own: &Offset, buffer: &mut [u8]) -> Served<(usize, bool)> {
    let after = own.get()?;
    let (len, is_last) =
        if let Some(page) = open.connection.cached_listing(open.file, after, buffer) {
            page
        } else {
            let reply = open.ask(FileCall::List { after }, &[])?;
            let Outcome::Listed { len, is_last } = reply.outcome else {
                return conclude(reply.outcome, |_| None);
            };
            let copied = buffer.len().min(len as usize);
            reply.waiter.read(0, &mut buffer[..copied]);
            (len as usize, is_last)
        };
    let copied = buffer.len().min(len);
    let mut whole = (0, None);
    while let Some((len, cookie)) = first_entry(&buffer[whole.0..copied]) {
        whole = (whole.0 + len, Some(cookie));
    }
    match whole {
        (0, _) if len > 0 => return Some(Err(Errno::EINVAL)),
        (_, Some(cookie)) => own.set(open.fd, cookie),
        _ => {}
    }
    Some(Ok((whole.0, is_last && whole.0 == len)))
}

/// The length and the cookie of the first entry, if it is whole.
fn first_entry(entries: &[u8]) -> Option<(usize, u64)> {
    let cookie = entries.get(offset_of!(libc::dirent64, d_off)..)?.first_chunk()?;
    let len = entries.get(offset_of!(libc::dirent64, d_reclen)..)?.first_chunk()?;
    let len = usize::from(u16::from_ne_bytes(*len));
    (1..=entries.len()).contains(&len).then_some((len, u64::from_ne_bytes(*cookie)))
}
