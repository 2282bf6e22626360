//! Worker processes, and the sockets over which they are told what to do. None outlives its parent.

use std::io::{self, Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::{Child, Command};

use anyhow::{Context, Result};
use nix::unistd::{Uid, setgid, setgroups, setuid};
use rustix::process::{Signal, set_parent_process_death_signal};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{floor, hot, mail, mailboxes, server};

/// The first thing that a worker is told.
#[derive(Debug, Serialize, Deserialize)]
pub enum Job {
    Mail(mail::Job),
    Hot(hot::Job),
    Floor(floor::Job),
    Mailboxes(mailboxes::Job),
    Server(server::Job),
}

impl Job {
    /// Whether its operation is [a crowd's](crate::load::Operation::IS_CROWD).
    pub const fn is_of_crowd(&self) -> bool {
        matches!(self, Self::Server(job) if job.is_idle)
    }
}

pub fn run() -> Result<()> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    match receive()? {
        Job::Mail(job) => job.run(),
        Job::Hot(job) => job.run(),
        Job::Floor(job) => job.run(),
        Job::Mailboxes(job) => job.run(),
        Job::Server(job) => job.run(),
    }
}

/// In a worker, gives up root, as a mail server's processes do.
pub fn become_mail_owner() -> Result<()> {
    if Uid::effective().is_root() {
        let (uid, gid) = emberfs_mail::mail_owner();
        setgroups(&[])?;
        setgid(gid.into())?;
        setuid(uid.into())?;
    }
    // A change of user clears it.
    Ok(set_parent_process_death_signal(Some(Signal::KILL))?)
}

/// In a worker, the parent's next message.
pub fn receive<T: DeserializeOwned>() -> Result<T> {
    read_frame(&mut io::stdin())
}

/// In a worker, sends the parent a message.
pub fn send(message: &impl Serialize) -> Result<()> {
    write_frame(&mut io::stdout(), message)
}

/// The parent's end of a worker. Dropping it ends the process.
pub struct Worker(Child, UnixStream);

impl Worker {
    pub fn spawn(job: &Job) -> Result<Self> {
        let mut command = Command::new(std::env::current_exe()?);
        let (ours, theirs) = UnixStream::pair().context("cannot start a worker")?;
        let theirs = OwnedFd::from(theirs);
        command.args(["bench", "worker"]).stdin(theirs.try_clone()?).stdout(theirs);
        let mut worker = Self({ command }.spawn().context("cannot start a worker")?, ours);
        worker.send(job)?;
        Ok(worker)
    }

    pub fn send(&mut self, message: &impl Serialize) -> Result<()> {
        write_frame(&mut self.1, message).context("a worker has died")
    }

    pub fn receive<T: DeserializeOwned>(&mut self) -> Result<T> {
        read_frame(&mut self.1).context("a worker has died")
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

fn write_frame(to: &mut impl Write, message: &impl Serialize) -> Result<()> {
    let mut frame = postcard::to_extend(message, vec![0; 4])?;
    let len = u32::try_from(frame.len() - 4)?;
    frame[..4].copy_from_slice(&len.to_le_bytes());
    to.write_all(&frame)?;
    Ok(to.flush()?)
}

fn read_frame<T: DeserializeOwned>(from: &mut impl Read) -> Result<T> {
    let mut len = [0; 4];
    from.read_exact(&mut len)?;
    let mut body = vec![0; u32::from_le_bytes(len) as usize];
    from.read_exact(&mut body)?;
    Ok(postcard::from_bytes(&body)?)
}
