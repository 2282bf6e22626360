//! Serves a new mount while the supervisor readies it, before anybody else can reach it.
//!
//! The file system then has a top directory and one file of one byte. The kernel keeps nothing of either.

use std::os::fd::BorrowedFd;
use std::time::Duration;
use std::{io, thread};

use emberfs_types::{Errno, FileId, InodeId, VolumeId};
use rustix::fs::{Mode, OFlags, openat, sendfile};
use zerocopy::IntoBytes;

use crate::abi::{self, opcode};
use crate::device::Device;

/// The library's pseudo files are numbered by pid, and no pid is as great as this.
const FILE: u64 = FileId { volume: VolumeId::RESERVED, inode: InodeId(0xffff_fff1) }.number();

/// Whether the kernel splices from a file that is open for direct I/O without its page cache. Linux lost
/// that in 6.5, and the repair has been backported, so no version number tells.
pub fn splices_directly(detached: BorrowedFd, device: &Device) -> io::Result<bool> {
    let send = || {
        let file = openat(detached, "probe", OFlags::CLOEXEC, Mode::empty())?;
        let (_reader, writer) = io::pipe()?;
        Ok(sendfile(writer, file, None, 1).map(drop)?)
    };
    let mut is_direct = None;
    serve(device, send, |read| {
        *is_direct.get_or_insert(true) &= read.io_flags & abi::READ_LOCKOWNER != 0;
    })?;
    Ok(is_direct == Some(true))
}

/// Answers the requests that `work` makes on another thread, and shows each read to `observe`.
pub fn serve(
    device: &Device,
    work: impl FnOnce() -> io::Result<()> + Send,
    mut observe: impl FnMut(abi::IoIn),
) -> io::Result<()> {
    thread::scope(|scope| {
        let working = thread::Builder::new().spawn_scoped(scope, work)?;
        let mut buffer = Device::buffer();
        loop {
            // The release of a file is queued by then, although nobody waits for it.
            let is_finished = working.is_finished();
            match device.read(&mut buffer) {
                Ok(Some((header, mut args))) => {
                    if let (opcode::READ, Ok(read)) = (header.opcode, args.take()) {
                        observe(read);
                    }
                    answer(device, &header);
                }
                _ if is_finished => return working.join().expect("the work does not panic"),
                _ => thread::sleep(Duration::from_micros(100)),
            }
        }
    })
}

fn answer(device: &Device, header: &abi::InHeader) {
    let attributes = |ino| {
        let kind = if ino == FILE { libc::S_IFREG } else { libc::S_IFDIR };
        abi::Attr { ino, size: 1, mode: kind | 0o755, links: 1, ..Default::default() }
    };
    let reply = |body: &[u8]| device.reply(header.unique, Ok(body));
    match header.opcode {
        opcode::GETATTR => {
            reply(abi::AttrOut { attr: attributes(header.node), ..Default::default() }.as_bytes());
        }
        opcode::LOOKUP => {
            let entry = abi::EntryOut { node: FILE, attr: attributes(FILE), ..Default::default() };
            reply(entry.as_bytes());
        }
        opcode::OPEN => reply(abi::OpenOut::direct(0, abi::FOPEN_NOFLUSH, None).as_bytes()),
        opcode::READ => reply(&[0]),
        opcode::FORGET | opcode::BATCH_FORGET | opcode::INTERRUPT => {}
        // After `ENOSYS`, the kernel would never send that request again.
        _ => device.reply(header.unique, Err(Errno::ENODATA)),
    }
}
