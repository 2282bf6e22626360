//! An unsafe trial: what a process would know of the files under its lease.
#![allow(clippy::all, clippy::pedantic)]

use emberfs_types::{FileId, Inode};

static FILES: std::sync::Mutex<[Option<(FileId, Inode)>; 251]> = std::sync::Mutex::new([None; _]);
static LOCKED: std::sync::Mutex<[Option<FileId>; 16]> = std::sync::Mutex::new([None; _]);

pub fn has_lease() -> bool {
    emberfs_cache::trial::mode() >= 7
}

pub fn note(file: FileId, inode: Inode) {
    FILES.lock().unwrap()[file.number() as usize % 251] = Some((file, inode));
}

pub fn known(file: FileId) -> Option<Inode> {
    FILES.lock().unwrap()[file.number() as usize % 251].filter(|it| it.0 == file).map(|it| it.1)
}

pub fn leased(file: FileId) -> Option<Inode> {
    known(file).filter(|it| it.kind == emberfs_types::Kind::File && has_lease())
}

pub fn wrote(file: FileId, end: u64) {
    known(file).map(|it| note(file, Inode { size: it.size.max(end), ..it }));
}

pub fn lock(file: FileId, is_unlock: bool) -> bool {
    let (from, to) = if is_unlock { (Some(file), None) } else { (None, Some(file)) };
    (is_unlock || has_lease())
        && LOCKED.lock().unwrap().iter_mut().find(|it| **it == from).map(|it| *it = to).is_some()
}
