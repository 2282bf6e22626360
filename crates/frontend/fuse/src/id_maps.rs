//! Finds out who a caller is, on a file system that allows id-mapped mounts.
//!
//! The kernel then names the caller's user and group only in requests that create an inode, and never says
//! through which mount a request came. So both are read from `/proc`. The kernel checks every call with the
//! true ids, and these serve only for the primary's [second check](crate::capabilities).

use std::fs::{self, File};
use std::ops::ControlFlow;
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::sync::LazyLock;

use emberfs_host::ProcStatus;
use emberfs_shm::mount_table;
use emberfs_types::{Errno, IdRange};

use crate::{Features, abi, sys};

/// What a request has in place of an id. It matches no file's owner.
pub const NO_ID: u32 = u32::MAX;
/// No more of a caller's mounts are read, since an engine thread waits for that. Its calls are then refused.
const MOUNTS_MAX: usize = 512;

pub static ARE_ALLOWED: LazyLock<bool> = LazyLock::new(|| Features::inherited().allows_id_maps);

/// Gives a request that names no user the ids that its thread has on the host.
pub fn name_caller(mut header: abi::InHeader) -> abi::InHeader {
    if header.uid == NO_ID
        && header.pid != 0
        && let Ok(status) = ProcStatus::read(header.pid)
    {
        (header.uid, header.gid) = (status.ids[3], status.ids[7]);
    }
    header
}

/// A user namespace's `uid_map` or `gid_map`. Each range has its first id inside, its first outside, and its length.
#[derive(PartialEq, Eq)]
pub struct IdMap(Vec<[u32; 3]>);

impl IdMap {
    /// `thread` and `name` make a path within `/proc`. A thread that has ended has an empty map.
    pub fn read(thread: &str, name: &str) -> Self {
        Self::parse(&fs::read_to_string(format!("/proc/{thread}/{name}")).unwrap_or_default())
    }

    fn parse(text: &str) -> Self {
        let range = |line: &str| {
            let mut numbers = line.split_whitespace().map_while(|it| it.parse().ok());
            Some([numbers.next()?, numbers.next()?, numbers.next()?])
        };
        Self(text.lines().filter_map(range).collect())
    }

    /// What an id of the host is inside the namespace.
    pub fn to_inside(&self, id: u32) -> u32 {
        let map = |&[inside, outside, len]: &[u32; 3]| {
            id.checked_sub(outside).filter(|&offset| offset < len).map(|offset| inside + offset)
        };
        self.0.iter().find_map(map).unwrap_or(NO_ID)
    }

    pub fn inside(&self) -> Vec<IdRange> {
        self.0.iter().map(|&[inside, _, len]| [inside, len]).collect()
    }

    pub fn outside(&self) -> Vec<IdRange> {
        self.0.iter().map(|&[_, outside, len]| [outside, len]).collect()
    }
}

/// The maps of a thread's users and groups, if the file system stores the ids that it has inside its container.
/// That is assumed if all its mounts of emberfs are id-mapped. A nested namespace does not count, since any user
/// of the container could make one, and choose an id there.
pub fn of_container(tid: u32) -> Result<Option<[IdMap; 2]>, Errno> {
    let is_contained = *ARE_ALLOWED && is_in_child_namespace(tid) == Some(true);
    let table = is_contained.then(|| File::open(format!("/proc/{tid}/mountinfo")));
    let Some(Ok(table)) = table else { return Ok(None) };
    let maps = || ["uid_map", "gid_map"].map(|name| IdMap::read(&tid.to_string(), name));
    Ok(has_only_mapped_mounts(&table)?.then(maps))
}

fn is_in_child_namespace(tid: u32) -> Option<bool> {
    let theirs = File::open(format!("/proc/{tid}/ns/user")).ok()?;
    let parent = File::from(sys::parent_namespace(theirs.as_fd()).ok()?);
    Some(parent.metadata().ok()?.ino() == fs::metadata("/proc/self/ns/user").ok()?.ino())
}

fn has_only_mapped_mounts(table: &File) -> Result<bool, Errno> {
    let (mut verdict, mut allowance) = (None, MOUNTS_MAX + 1);
    let visit = |line: mount_table::Line| {
        if line.node.is_some() {
            *verdict.get_or_insert(true) &= line.is_id_mapped;
        }
        allowance -= 1;
        if allowance == 0 { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    };
    let is_whole = mount_table::read(table.as_fd(), visit).is_ok() && allowance > 0;
    (is_whole || verdict == Some(false)).then_some(verdict == Some(true)).ok_or(Errno::EACCES)
}

#[test]
fn a_container_is_not_judged_by_a_part_of_its_mounts() {
    let judge = |first: &str, others: usize| {
        let line = |options| format!("1 1 0:9 / /mail {options} - fuse.emberfs /run/emberfs rw\n");
        let others = "2 1 0:8 / /tmp rw - tmpfs tmpfs rw\n".repeat(others);
        let table = tempfile::NamedTempFile::new().unwrap();
        fs::write(&table, line(first) + &others).unwrap();
        has_only_mapped_mounts(table.as_file())
    };
    assert_eq!(judge("rw,idmapped", MOUNTS_MAX - 1), Ok(true));
    assert_eq!(judge("rw,idmapped", MOUNTS_MAX), Err(Errno::EACCES));
    assert_eq!(judge("rw", MOUNTS_MAX), Ok(false));
}

#[test]
fn an_id_is_mapped_by_its_range_and_any_other_is_nobodys() {
    let map = IdMap::parse("         0     100000       1000\n 5000 7 1\n");
    let mapped = [99_999, 100_000, 100_999, 101_000, 7].map(|id| map.to_inside(id));
    assert_eq!(mapped, [NO_ID, 0, 999, NO_ID, 5000]);
}
