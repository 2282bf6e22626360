//! `emberfs backup mount`: serves the backups of a path as a read-only file system, until it is unmounted.

mod server;

use std::fs;
use std::path::PathBuf;
use std::thread;

use anyhow::{Context, Result, ensure};
use clap::Args;
use emberfs_backup::Repository;
use fuser::{Config, MountOption, Session, SessionACL};
use serde_json::json;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use super::saved_path;
use crate::print;
use crate::show::safe;
use server::Server;

/// Each request waits for the repository.
const THREADS: usize = 16;

#[derive(Args)]
pub struct Mount {
    /// An empty directory, which is made if need be
    dir: PathBuf,
    /// The path whose backups to show. It is in a mount, or starts at the top of the file system
    path: PathBuf,
    /// Let other users read what the owners and modes in the backups allow. A uid may belong to somebody else by now
    #[arg(long)]
    allow_users: bool,
}

impl Mount {
    pub fn run(self, repository: Repository, json: bool) -> Result<()> {
        let (path, dir) = (saved_path::resolve_for(&self.path, &repository)?, safe(&self.dir));
        // The server's threads borrow it until the program ends.
        let history = Box::leak(Box::new(repository)).history(&path)?;
        let is_empty = fs::create_dir_all(&self.dir).and_then(|()| fs::read_dir(&self.dir));
        ensure!(is_empty.with_context(|| dir.clone())?.next().is_none(), "{dir} is not empty");

        let mut config = Config::default();
        config.mount_options = vec![
            MountOption::FSName(path.display().to_string()),
            MountOption::Subtype("emberfs-backup".into()),
            MountOption::RO,
            MountOption::NoSuid,
            MountOption::NoDev,
            MountOption::DefaultPermissions,
        ];
        config.acl = if self.allow_users { SessionACL::All } else { SessionACL::Owner };
        config.n_threads = Some(THREADS);
        let mut signals = Signals::new([SIGHUP, SIGINT, SIGTERM])?;
        let server = Server::new(history);
        let evict = server.evictor();
        let session = Session::new(server, &self.dir, &config);
        let mut session = session.with_context(|| format!("cannot mount on {dir}"))?;
        let kernel = session.notifier();
        thread::spawn(move || evict(kernel));
        let mut unmounter = session.unmount_callable();
        thread::spawn(move || {
            signals.forever().next();
            // The program's end takes the files from those who still have them open.
            let outcome = unmounter
                .unmount()
                .inspect_err(|error| eprintln!("emberfs: cannot unmount: {error}"));
            std::process::exit(outcome.is_err().into());
        });
        print(&if json {
            json!({ "dir": self.dir.to_string_lossy(), "path": path.to_string_lossy() }).to_string()
        } else {
            format!(
                "The backups of {} are in {dir}. To end this, unmount it or press Ctrl-C.",
                safe(&path)
            )
        });
        Ok(session.run()?)
    }
}
