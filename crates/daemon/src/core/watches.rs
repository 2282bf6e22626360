//! Connects the mount's inotify watches with the shards: watches go in, and their events come out.

use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use emberfs_fuse::{Notifier, Session, Watches};
use emberfs_types::{FileId, ShardId, WatchStart};

use super::Mailboxes;
use super::shard::Shard;
use crate::Error;

pub fn start(
    session: &Session,
    mount: &Path,
    runtime_dir: &Path,
    mailboxes: &Mailboxes,
) -> Result<(Arc<Watches>, Notifier), Error> {
    let mailboxes = mailboxes.clone();
    let tell = move |file: FileId, start: Option<WatchStart>| {
        mailboxes.tell(ShardId::of(file.volume), move |shard: &mut Shard| match start {
            Some(start) => shard.engine().watch(file, start),
            None => shard.engine().unwatch(file),
        });
    };
    let watches = Watches::find(mount, runtime_dir, session.suspects(), tell)?;
    let mut program = Command::new("/proc/self/exe");
    program.arg0("emberfs-notifier").args(std::env::args_os().skip(1));
    let notifier = Notifier::new(program, mount, watches.clone())?;
    Ok((watches, notifier))
}
