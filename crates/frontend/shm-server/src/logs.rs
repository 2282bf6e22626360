//! The files of the process logs. They are in the runtime directory, where they outlive their
//! processes, the daemon and its supervisor, and only the node can open them.

use std::fs::{self, DirBuilder, File};
use std::hash::Hasher;
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread;

use emberfs_shm::{LOG_BYTES, Receiver, WriteToken};
use emberfs_types::{FileId, ProcessId, ShardId};
use rustix::fs::{FallocateFlags, fallocate};
use rustix::rand::{GetRandomFlags, getrandom};
use siphasher::sip::SipHasher13;
use tracing::warn;

use crate::channel::ChannelId;
use crate::shares::CHANNELS_MAX;

const DIR: &str = "process-logs";
/// Holds the key of the write tokens.
const KEY: &str = "key";

/// A log, named `PID-STARTED-CHANNEL`.
pub struct Log {
    pub receiver: Receiver,
    path: PathBuf,
}

pub struct Logs {
    dir: PathBuf,
    key: [u8; 16],
    remover: SyncSender<Log>,
}

impl Logs {
    pub fn open(runtime_dir: &Path, shard: ShardId) -> io::Result<Self> {
        let dir = runtime_dir.join([DIR, shard.suffix()].concat());
        DirBuilder::new().recursive(true).mode(0o700).create(&dir)?;
        let mut key = [0; 16];
        if let Some(kept) = fs::read(dir.join(KEY)).ok().filter(|kept| kept.len() == key.len()) {
            key.copy_from_slice(&kept);
        } else {
            getrandom(&mut key, GetRandomFlags::empty())?;
            fs::write(dir.join(KEY), key)?;
        }
        // A process can make its log arbitrarily slow to delete, so another thread does that.
        let (remover, discarded) = sync_channel::<Log>(CHANNELS_MAX);
        thread::Builder::new().name("remover".into()).spawn(move || {
            for log in discarded {
                let _ = fs::remove_file(&log.path);
            }
        })?;
        Ok(Self { dir, key, remover })
    }

    /// A new log, and its file for the process to map.
    pub fn create(&self, process: ProcessId, id: ChannelId) -> io::Result<(Log, File)> {
        let path = self.dir.join(format!("{}-{}-{}", process.pid, process.started, id.0));
        let file = File::create_new(&path)?;
        // The process must not find out by `SIGBUS` that the directory is full.
        let allocated = fallocate(&file, FallocateFlags::empty(), 0, LOG_BYTES as u64);
        match allocated.map_err(io::Error::from).and_then(|()| Receiver::map(file.as_fd())) {
            Ok(receiver) => Ok((Log { receiver, path }, file)),
            Err(error) => fs::remove_file(path).and(Err(error)),
        }
    }

    /// The logs that an earlier daemon left.
    pub fn leftovers(&self) -> io::Result<Vec<(ProcessId, Log)>> {
        let mut logs = Vec::new();
        for entry in fs::read_dir(&self.dir)? {
            let path = entry?.path();
            let Some(process) = author(&path) else { continue };
            // Its process can have changed its mode.
            match File::options().read(true).write(true).open(&path) {
                Ok(file) => {
                    logs.push((process, Log { receiver: Receiver::map(file.as_fd())?, path }));
                }
                Err(error) => {
                    warn!(pid = process.pid, "dropping a process log: {error}");
                    fs::remove_file(path)?;
                }
            }
        }
        Ok(logs)
    }

    pub fn discard(&self, log: Log) {
        if let Err(std::sync::mpsc::TrySendError::Full(log)) = self.remover.try_send(log) {
            let _ = fs::remove_file(&log.path);
        }
    }

    pub fn write_token(&self, process: ProcessId, file: FileId) -> WriteToken {
        let mut hasher = SipHasher13::new_with_key(&self.key);
        for word in [process.pid.into(), process.started, file.volume.0.into(), file.inode.0] {
            hasher.write_u64(word);
        }
        WriteToken(hasher.finish())
    }
}

fn author(log: &Path) -> Option<ProcessId> {
    let mut parts = log.file_name()?.to_str()?.split('-');
    Some(ProcessId { pid: parts.next()?.parse().ok()?, started: parts.next()?.parse().ok()? })
}

/// The next daemon must find the writes that are left in a log, and accept their tokens.
#[test]
fn golden() {
    let (dir, shard) = (tempfile::tempdir().unwrap(), ShardId::of_number(1));
    let logs = Logs { key: [7; 16], ..Logs::open(dir.path(), shard).unwrap() };
    let process = ProcessId { pid: 2, started: 3 };
    let (log, file) = logs.create(process, ChannelId(4)).unwrap();
    let name = log.path.strip_prefix(dir.path()).unwrap().display();
    emberfs_golden::Golden::new("process-log-file")
        .text("file", &format!("{name} {} {KEY}", file.metadata().unwrap().len()))
        .bytes("token", logs.write_token(process, FileId::from_number(5)).0.to_le_bytes())
        .check();
}
