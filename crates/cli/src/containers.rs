//! Checks how a node's mount is bound into the containers that use the client library.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use procfs::process::{MountInfo, MountOptFields, Process};

/// What is wrong in each other mount namespace that has both the library and this node's mount.
pub fn wrong_binds(mount: &Path, runtime_dir: &Path) -> Vec<String> {
    let namespace = |pid: &str| fs::read_link(format!("/proc/{pid}/ns/mnt")).ok();
    let mut seen = BTreeSet::from([namespace("self")]);
    let host = Process::myself().and_then(|it| it.mountinfo()).map(|it| it.0).unwrap_or_default();
    let Some(own) = host.iter().rfind(|it| it.mount_point == mount && is_of(it, runtime_dir))
    else {
        return Vec::new();
    };
    let check = |process: Process| {
        let (pid, namespace) = (process.pid, namespace(&process.pid.to_string()));
        let maps = (!seen.contains(&namespace)).then(|| fs::read(format!("/proc/{pid}/maps")))?;
        String::from_utf8_lossy(&maps.ok()?).contains("libemberfs_preload").then_some(())?;
        seen.insert(namespace);
        let fault =
            fault(pid, &process.mountinfo().ok()?.0, (own, parent(own, &host)?), runtime_dir)?;
        Some(format!("that of {} (pid {pid}) {fault}", crate::show::command(pid.cast_unsigned())))
    };
    procfs::process::all_processes().into_iter().flatten().flatten().filter_map(check).collect()
}

fn is_of(mount: &MountInfo, runtime_dir: &Path) -> bool {
    mount.fs_type == "fuse.emberfs" && mount.mount_source.as_deref() == runtime_dir.to_str()
}

fn parent<'a>(mount: &MountInfo, table: &'a [MountInfo]) -> Option<&'a MountInfo> {
    table.iter().find(|it| it.mnt_id == mount.pid)
}

/// `own` is the node's mount, and `around` the mount that holds it.
fn fault(
    pid: i32,
    table: &[MountInfo],
    (own, around): (&MountInfo, &MountInfo),
    runtime_dir: &Path,
) -> Option<String> {
    let mut binds: Vec<_> = table.iter().filter(|it| is_of(it, runtime_dir)).collect();
    let part = binds.first()?.root.clone();
    let above = own.mount_point.parent()?.display();
    let advice = format!("Bind {above}, with the propagation rslave");
    binds.retain(|it| it.majmin == own.majmin);
    if binds.is_empty() {
        return Some(format!("has a mount that ended with a restart of the node. {advice}"));
    }
    binds.retain(|it| it.root == "/");
    if binds.is_empty() {
        return Some(format!("has only {part} of the mount, so it gets no library. {advice}"));
    }
    let identity = |path: &Path| fs::metadata(path).map(|it| (it.dev(), it.ino())).ok();
    let dir = runtime_dir.display();
    if identity(format!("/proc/{pid}/root{dir}").as_ref()) != identity(runtime_dir) {
        return Some(format!("lacks {dir}, so it gets no library. Bind that at the same path"));
    }
    let receives =
        |it: &MountOptFields| matches!(it, MountOptFields::Master(_) | MountOptFields::Shared(_));
    let follows = |it: &MountInfo| it.majmin == around.majmin && it.opt_fields.iter().any(receives);
    let is_followed = binds.iter().any(|it| parent(it, table).is_some_and(follows));
    (!is_followed).then(|| format!("would lose the mount at a restart of the node. {advice}"))
}
