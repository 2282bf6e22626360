//! Finds the volume that a command is to act on.
//!
//! A node locates a path by its own copy of the map. If that lacks a new volume, it gives the volume
//! above. So a command acts on that answer only once the volume's primary or the map has confirmed it.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use emberfs_admin::{self as admin, Request, Response, mounts};
use emberfs_types::{AdminOp, FileId, Placement, Reply, VolumeId};
use rustix::io::Errno;

use crate::cluster::Cluster;
use crate::show::safe;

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

/// As [`volume_of`], for any user, and while the volume is down. A node that follows the map is then
/// believed. So it is at any time unless the caller `may_wait` for the volume.
pub fn volume_by_node(path: &Path, may_wait: bool) -> Result<Placement> {
    let located = admin::locate(path)?;
    if is_top(path, &located)? {
        return Ok(located);
    }
    // Every lookup fails in a directory that is covered by a volume of which the node has not heard.
    let fails = |dir: &Path| {
        let probe = dir.join("emberfs-locate").symlink_metadata();
        probe.is_err_and(|error| Errno::from_io_error(&error) == Some(Errno::IO))
    };
    let status = crate::status::ask(path)?;
    let top = status.mount.join(located.path.trim_start_matches('/'));
    let doubt = if status.map_down {
        fails(path).then_some("neither it nor the map answers")
    } else if !may_wait || !fails(path) {
        None
    } else if fails(&top) {
        // Only the map can tell, and not every user may read it.
        if let cluster @ Ok(_) = Cluster::for_reading(path) {
            expect_listed(cluster, path, &located)?;
        }
        None
    } else {
        // The path is tried again, since an outage may have ended meanwhile.
        fails(path).then_some("it is closed for a volume of which this node has not heard")
    };
    if let Some(doubt) = doubt {
        let (path, above) = (safe(path), located.path);
        bail!("cannot tell whether {path} is in the volume {above}, or in a newer one: {doubt}");
    }
    // The lookups may have waited for a new primary.
    Ok(admin::locate(path)?)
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
