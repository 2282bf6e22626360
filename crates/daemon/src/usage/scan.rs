//! Adds up a tree of a snapshot. It lists the directories first and then reads the inodes in order, since a
//! lookup for each file would cost many times as much. That takes 16 bytes of memory for each name.

use std::cmp::Reverse;

use emberfs_admin::usage::{DEPTH_MAX, Report};
use emberfs_store::{View, VolumeSnapshot};
use emberfs_types::{Damage, InodeId, Kind, Usage};

/// A directory that may be reported. What lies too deep is counted in the one above it.
struct Row {
    parent: usize,
    path: Vec<u8>,
    usage: Usage,
}

pub fn measure<V: View>(
    snapshot: &VolumeSnapshot<V>,
    dir: InodeId,
    depth: u8,
) -> Result<Report, Damage> {
    let mut rows = vec![Row { parent: 0, path: Vec::new(), usage: Usage::default() }];
    let mut files = list(snapshot, (dir, depth), &mut rows)?;
    files.sort_unstable();
    files.dedup_by_key(|&mut (inode, _)| inode);

    let mut left = &files[..];
    while let Some(&(first, _)) = left.first() {
        let page = snapshot.inodes(first)?;
        let end = page.last().map_or(left.len(), |last| left.partition_point(|it| it.0 <= last.0));
        for &(inode, row) in left.split_off(..end).expect("the end is within the slice") {
            let found = page.binary_search_by_key(&inode, |it| it.0);
            rows[row].usage.bytes += found.map_or(0, |at| page[at].2.stored);
            rows[row].usage.files += 1;
        }
    }
    // A row comes after its parent.
    for at in (1..rows.len()).rev() {
        let Row { parent, usage, .. } = rows[at];
        rows[parent].usage = rows[parent].usage.plus(usage);
    }
    let total = rows.swap_remove(0).usage;
    rows.sort_by_key(|row| Reverse((row.usage.bytes, row.usage.files)));
    let largest = rows.into_iter().map(|row| (row.path, row.usage)).collect();
    Ok(Report { total, largest, trash: snapshot.trash()?.unwrap_or_default().held })
}

/// Adds a row for each directory within the depth, and returns the inode and the row of every name.
fn list<V: View>(
    snapshot: &VolumeSnapshot<V>,
    (top, depth): (InodeId, u8),
    rows: &mut Vec<Row>,
) -> Result<Vec<(InodeId, usize)>, Damage> {
    let (mut files, mut waiting) = (Vec::new(), vec![(top, 0, depth.min(DEPTH_MAX))]);
    while let Some((dir, row, depth_left)) = waiting.pop() {
        let mut page = snapshot.entries(dir, None)?;
        while let Some((last, _)) = page.last() {
            for (name, entry) in &page {
                files.push((entry.inode, row));
                if entry.kind == Kind::Directory && depth_left == 0 {
                    waiting.push((entry.inode, row, 0));
                } else if entry.kind == Kind::Directory {
                    waiting.push((entry.inode, rows.len(), depth_left - 1));
                    let slash: &[u8] = if row == 0 { b"" } else { b"/" };
                    let path = [&rows[row].path, slash, name.as_bytes()].concat();
                    rows.push(Row { parent: row, path, usage: Usage::default() });
                }
            }
            page = snapshot.entries(dir, Some(last))?;
        }
    }
    Ok(files)
}
