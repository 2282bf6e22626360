//! The process of one slow disk. It ends with its daemon, or as soon as the disk fails a probe, so that
//! the disk can be unmounted.

use std::io::{self, Read, Write};
use std::os::unix::net::UnixStream;
use std::{process, thread};

use serde::Serialize;

use crate::directory::Directory;
use crate::wire::{self, Request, Vitals};

/// Is set in a disk's process, which must call [`serve`].
pub const SERVER_VARIABLE: &str = "EMBERFS_SLOW_DISK";

/// The main function of a disk's process.
pub fn serve() -> io::Result<()> {
    rustix::thread::set_name(c"emberfs-disk")?;
    // It copies megabytes at a time, and whoever waits for it waits for a seek anyway.
    emberfs_host::lower_priority(5);
    emberfs_host::keep_to_bulk_processors();
    rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))?;
    let Some(mut probes) = wire::accept_lane(io::stdin()) else { return Ok(()) };
    let directory: &Directory = match Directory::enter(wire::receive(&mut probes)?) {
        Ok(directory) => Box::leak(directory.into()),
        Err(trouble) => return wire::send(&mut probes, &Err::<Vitals, _>(trouble)),
    };
    thread::Builder::new().spawn(move || {
        _ = answer_probes(directory, probes);
        process::exit(0)
    })?;
    while let Some(lane) = wire::accept_lane(io::stdin()) {
        // A lane ends when the daemon closes it.
        thread::Builder::new().spawn(move || _ = answer_calls(directory, lane))?;
    }
    Ok(())
}

fn answer_probes(directory: &Directory, mut lane: UnixStream) -> io::Result<()> {
    loop {
        let vitals = directory.probe();
        wire::send(&mut lane, &vitals)?;
        vitals.map_err(io::Error::other)?;
        wire::receive::<()>(&mut lane)?;
    }
}

fn answer_calls(directory: &Directory, mut lane: UnixStream) -> io::Result<()> {
    let (mut bytes, mut draft) = (Vec::new(), None);
    let no_draft = || io::Error::other("no pack is being written");
    loop {
        let done = match wire::receive(&mut lane)? {
            Request::Read { pack, offset, len, priority } => {
                bytes.resize(len, 0);
                let read = directory.read(pack, offset, &mut bytes, priority);
                let len = if read.is_ok() { len } else { 0 };
                reply(directory, &mut lane, read)?;
                lane.write_all(&bytes[..len])?;
                continue;
            }
            Request::List => {
                reply(directory, &mut lane, directory.list())?;
                continue;
            }
            Request::Create(pack) => directory.create(pack).map(|it| draft = Some(it)),
            Request::Append(len) => {
                bytes.resize(len, 0);
                lane.read_exact(&mut bytes)?;
                // A sync that has failed would succeed the next time, although the bytes are lost.
                let mut taken = draft.take().ok_or_else(no_draft)?;
                directory.append(&mut taken, &bytes).map(|()| draft = Some(taken))
            }
            Request::Finish => directory.finish(draft.take().ok_or_else(no_draft)?),
            Request::Remove(pack) => directory.remove(pack),
        };
        reply(directory, &mut lane, done)?;
    }
}

fn reply(
    directory: &Directory,
    lane: &mut UnixStream,
    outcome: io::Result<impl Serialize>,
) -> io::Result<()> {
    wire::send(lane, &outcome.map_err(|error| directory.explain(&error)))
}
