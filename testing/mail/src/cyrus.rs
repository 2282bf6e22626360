//! One private Cyrus, configured by `examples/cyrus`. Only root can run it.
//!
//! It runs from Debian's packages as unpacked in the source tree's `.tools/cyrus`, and checks no password.

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};
use emberfs_harness::{Port, Signal, send_signal};

use crate::server::{Server, make_homes};

const EXAMPLE: &str = include_str!("../../../examples/cyrus/imapd.conf");

/// A running Cyrus. The user `admin` creates the others' mailboxes.
pub struct Cyrus {
    _server: Server,
    port: Port,
    pid_file: PathBuf,
}

impl Cyrus {
    /// The directory that holds its programs and libraries.
    pub fn unpacked() -> Result<PathBuf> {
        let unpacked = concat!(env!("CARGO_MANIFEST_DIR"), "/../../.tools/cyrus");
        fs::canonicalize(unpacked).context("no Cyrus: `make tools` fetches it")
    }

    pub(crate) fn start(dir: &Path, store: &Path, preload: &Path) -> Result<Self> {
        let root = Self::unpacked()?;
        let (programs, port) = (root.join("usr/lib/cyrus/bin"), Port::reserve()?);
        let shared = ["conf", "conf/db", "conf/lock", "spool"].map(|name| store.join(name));
        shared.iter().chain([&dir.into()]).try_for_each(|it| make_homes(it))?;
        let (imapd, services) = (dir.join("imapd.conf"), dir.join("cyrus.conf"));
        let example = EXAMPLE.replace("/mnt/emberfs/cyrus", &store.to_string_lossy());
        let site = "admins: admin\nallowplaintext: yes\nservername: mail.example.org\n";
        fs::write(&imapd, example.replace("/run/cyrus", &dir.to_string_lossy()) + site)?;
        // The service's name is that of its lock for accepting connections, so each server has its own.
        let (address, program) = (port.address(), programs.join("imapd"));
        let command = format!("{} -N -C {}", program.display(), imapd.display());
        let service = format!("imap{} cmd=\"{command}\" listen=\"{address}\"", address.port());
        fs::write(&services, format!("SERVICES {{\n  {service} proto=\"tcp4\"\n}}\n"))?;

        let libraries = ["usr/lib/*-linux-gnu", "lib/*-linux-gnu", "usr/lib/cyrus"]
            .map(|name| root.join(name.replace('*', std::env::consts::ARCH)));
        let mut command = Command::new("env");
        command
            .env("LD_LIBRARY_PATH", std::env::join_paths(libraries)?)
            .env("CYRUS_USER", "nobody");
        command.arg(format!("LD_PRELOAD={}", preload.display())).arg(programs.join("master"));
        command
            .arg("-D")
            .arg("-C")
            .arg(imapd)
            .arg("-M")
            .arg(services)
            .arg("-p")
            .arg(dir.join("pid"));
        Ok(Self {
            _server: Server::start(&command, &dir.join("log"), address)?,
            port,
            pid_file: dir.join("pid"),
        })
    }

    /// Has it serve again. Its master gives a service up after five workers in a row have failed to start.
    pub fn reload(&self) -> Result<()> {
        send_signal(fs::read_to_string(&self.pid_file)?.trim().parse()?, Signal::HUP)
    }

    /// Where it serves IMAP.
    pub fn imap(&self) -> SocketAddr {
        self.port.address()
    }
}
