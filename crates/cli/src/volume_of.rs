//! Finds the volume that a command is to act on.
//!
//! A node locates a path by its own copy of the map. If that lacks a new volume, it gives the volume
//! above. So a command acts on that answer only once the volume's primary or the map has confirmed it.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use emberfs_admin::moves::Located;
use emberfs_admin::{self as admin, Request, Response, mounts};
use emberfs_types::{AdminOp, FileId, Placement, Reply, VolumeId};
use rustix::io::Errno;

use crate::cluster::Cluster;
use crate::show::safe;

/// A map that takes longer for a read is not relied on.
const MAP_TIMEOUT: Duration = Duration::from_millis(400);
const POLL: Duration = Duration::from_millis(2);

/// The volume that holds `path`, which has no symbolic links and need not exist.
pub fn volume_of(path: &Path) -> Result<Placement> {
    let located = admin::locate(path)?;
    let (_, inside) = mounts::containing(path)?.context("the mount has gone")?;
    if inside == Path::new(&located.path) || is_served_by(path, located.volume) {
        return Ok(located);
    }
    expect_listed(Cluster::for_reading(path), path, &located)?;
    Ok(located)
}

/// Fails unless the map itself has `path` in the volume in which the node has `located` it.
fn expect_listed(cluster: Result<Cluster>, path: &Path, located: &Placement) -> Result<()> {
    let (_, inside) = mounts::containing(path)?.context("the mount has gone")?;
    let listed = cluster.and_then(|cluster| cluster.shown_volumes());
    let listed = listed.with_context(|| format!("cannot tell the volume of {}", safe(path)))?;
    let above = listed.iter().filter(|it| inside.starts_with(&it.path));
    ensure!(
        above.max_by_key(|it| it.path.len()).is_some_and(|it| it.volume == located.volume),
        "this node's map does not have the volume of {} yet. Try again, or use another node",
        safe(path)
    );
    Ok(())
}

/// As [`volume_of`], for any user, and while the volume is down. A node that reaches the map is then
/// believed, and its answer is a hint. So it is at any time unless the caller `may_wait` for the volume.
pub fn volume_by_node(path: &Path, may_wait: bool) -> Result<Located> {
    let located = admin::locate(path)?;
    if is_top(path, &located)? {
        return Ok(Located { location: (&located).into(), hint: false });
    }
    // Every lookup fails in a directory that is covered by a volume of which the node has not heard.
    let fails = |dir: &Path| {
        let probe = dir.join("emberfs-locate").symlink_metadata();
        probe.is_err_and(|error| Errno::from_io_error(&error) == Some(Errno::IO))
    };
    let status = crate::status::ask(path)?;
    let top = status.mount.join(located.path.trim_start_matches('/'));
    let doubt = |why| {
        let (path, above) = (safe(path), &located.path);
        format!("cannot tell whether {path} is in the volume {above}, or in a newer one: {why}")
    };
    let hint = if may_wait && !fails(path) {
        false
    } else if status.map_down || !reaches_map(path) {
        ensure!(!may_wait && !fails(path), doubt("neither it nor the map answers"));
        false
    } else if !may_wait {
        true
    } else if fails(&top) {
        // Only the map can tell, and not every user may read it.
        let cluster = Cluster::for_reading(path).ok();
        cluster.map(|it| expect_listed(Ok(it), path, &located)).transpose()?.is_none()
    } else {
        // The path is tried again, since an outage may have ended meanwhile.
        ensure!(!fails(path), doubt("it is closed for a volume of which this node has not heard"));
        false
    };
    // The lookups may have waited for a new primary.
    Ok(Located { location: (&admin::locate(path)?).into(), hint })
}

/// Whether the node reaches the map now. By itself it takes seconds to notice that it does not.
fn reaches_map(path: &Path) -> bool {
    let reads = || match admin::ask(path, &Request::ProbeMap) {
        Ok(Response::MapReads(count)) => Some(count),
        _ => None,
    };
    let (began, Some(before)) = (Instant::now(), reads()) else { return false };
    while began.elapsed() < MAP_TIMEOUT {
        thread::sleep(POLL);
        if reads() > Some(before) {
            return true;
        }
    }
    false
}

/// Whether `path` names the volume's top directory.
pub fn is_top(path: &Path, volume: &Placement) -> Result<bool> {
    Ok(mounts::containing(path)?.is_some_and(|(_, inside)| inside == Path::new(&volume.path)))
}

/// Whether `path` is known to be a file of this volume, which no other volume covers. A covered
/// directory is empty, so the directories above `path` need no check.
fn is_served_by(path: &Path, volume: VolumeId) -> bool {
    let Ok(found) = path.symlink_metadata() else { return false };
    let file = FileId::from_number(found.ino());
    // No directory is closed for the root volume, so this only reads.
    let read = Request::VolumeAdmin(file, AdminOp::Reopen(VolumeId::ROOT));
    let is_open = || match admin::ask(path, &read) {
        Ok(Response::VolumeAdmin(Ok(Reply::Found(_, dir)))) => dir.closed_for().is_none(),
        _ => false,
    };
    file.volume == volume && (!found.is_dir() || is_open())
}
