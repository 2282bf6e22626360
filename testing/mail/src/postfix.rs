//! One private Postfix, configured by `examples/postfix`. Only root can run it.
//!
//! It runs from Debian's package as unpacked in the source tree's `.tools/postfix`. To install that
//! would replace the machine's own mail server.

use std::fs;
use std::net::SocketAddr;
use std::os::unix::fs::chown;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result};
use emberfs_harness::Port;
use nix::unistd::User;

use crate::server::{Server, mail_owner};

const MAIN: &str = include_str!("../../../examples/postfix/main.cf");
const MASTER: &str = include_str!("../../../examples/postfix/master.cf");
/// Stands in for the user that the package would have added.
const OWNER: &str = "mail";
const QUEUES: [&str; 11] = [
    "active", "bounce", "corrupt", "defer", "deferred", "flush", "hold", "incoming", "private",
    "public", "trace",
];

/// A running Postfix.
pub struct Postfix {
    server: Server,
    port: Port,
}

impl Postfix {
    pub(crate) fn start(
        dir: &Path,
        homes: &Path,
        preload: Option<&Path>,
        settings: &str,
    ) -> Result<Self> {
        let unpacked = concat!(env!("CARGO_MANIFEST_DIR"), "/../../.tools/postfix/usr/lib/postfix");
        let programs = fs::canonicalize(unpacked).context("no Postfix: `make tools` fetches it")?;
        let owner = User::from_name(OWNER)?.context("this machine has no user `mail`")?.uid;
        fs::create_dir_all(dir.join("queue/pid"))?;
        for name in QUEUES.map(|name| format!("queue/{name}")).into_iter().chain(["data".into()]) {
            fs::create_dir(dir.join(&name))?;
            chown(dir.join(&name), Some(owner.as_raw()), None)?;
        }
        // Postfix waits for a configuration that has only just been written to stay unchanged.
        let write = |name, text: String| {
            fs::write(dir.join(name), text)?;
            fs::File::open(dir.join(name))?.set_modified(std::time::UNIX_EPOCH)
        };
        let port = Port::reserve()?;
        write("master.cf", MASTER.replace("\nsmtp ", &format!("\n{} ", port.address())))?;
        let main = MAIN.replace("/mnt/emberfs/mail", &homes.to_string_lossy());
        let main = main.replace("static:5000", &format!("static:{}", mail_owner().0));
        write("main.cf", main + &site(dir, &programs) + settings)?;
        let mut command = Command::new(programs.join("sbin/master"));
        command.env("LD_LIBRARY_PATH", &programs).envs(preload.map(|path| ("LD_PRELOAD", path)));
        command.arg("-c").arg(dir);
        Ok(Self { server: Server::start(&command, &dir.join("log"), port.address())?, port })
    }

    /// Where it serves SMTP.
    pub fn smtp(&self) -> SocketAddr {
        self.port.address()
    }

    /// All that it has logged.
    pub fn log(&self) -> String {
        self.server.log()
    }

    /// How many messages it has delivered, and so forgotten.
    pub fn delivered(&self) -> usize {
        self.log().matches("status=sent").count()
    }
}

/// What keeps it apart from the machine's own mail.
fn site(dir: &Path, programs: &Path) -> String {
    let (dir, programs) = (dir.display(), programs.display());
    format!(
        "myhostname = mx.example.org
inet_protocols = ipv4
smtpd_peername_lookup = no
mail_owner = {OWNER}
setgid_group = daemon
queue_directory = {dir}/queue
data_directory = {dir}/data
meta_directory = {dir}
daemon_directory = {programs}/sbin
shlib_directory = {programs}
maillog_file = {dir}/log
maillog_file_prefixes = {dir}
import_environment = MAIL_CONFIG LD_LIBRARY_PATH LD_PRELOAD
"
    )
}
