//! Asks for the pages of a directory's listing, and encodes them.

use emberfs_shm::READ_MAX;
use emberfs_types::{Cookie, Entry, FileId, InodeId, Name, Op, with_dots};
use emberfs_walk::PAGE;

/// Asks for the page of a listing that follows a cookie.
pub const fn list(after: u64) -> Op {
    Op::List { after: Cookie(after), limit: PAGE }
}

/// Lays out a page of a listing as `getdents64` would. The offsets are the cookies that the mount
/// gives, so a listing can go on through a real descriptor. Also returns whether it is the last page.
pub fn encode_listing(
    dir: FileId,
    after: Cookie,
    parent: InodeId,
    entries: &[(Name, Entry)],
) -> (Vec<u8>, bool) {
    const HEADER: usize = std::mem::offset_of!(libc::dirent64, d_name);
    const USUAL: usize = HEADER + 80;

    let (mut out, mut names) = (Vec::with_capacity(READ_MAX.min((entries.len() + 2) * USUAL)), 0);
    for (name, cookie, entry) in with_dots(dir.inode, parent, after, entries) {
        let len = (HEADER + name.len() + 1).next_multiple_of(8);
        let end = out.len() + len;
        if end > READ_MAX {
            break;
        }
        out.extend(FileId { inode: entry.inode, ..dir }.number().to_ne_bytes());
        out.extend(cookie.0.to_ne_bytes());
        out.extend((len as u16).to_ne_bytes());
        out.push((entry.kind.mode_bits() >> 12) as u8);
        out.extend(name);
        out.resize(end, 0);
        names += usize::from(cookie > Cookie::DOT_DOT);
    }
    (out, names == entries.len() && names < PAGE as usize)
}
