//! One private Dovecot, configured by `examples/dovecot` and a `site.conf` of its own.

use std::fmt::{self, Display};
use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use emberfs_harness::Port;
use nix::unistd::{Gid, Group, Uid, User};

use crate::protocol::PASSWORD;
use crate::server::{Server, mail_owner};

const PROGRAM: &str = "/usr/sbin/dovecot";
/// Where the examples expect to be.
const HOME: &str = "/etc/dovecot";
/// The ports that they expect to use.
const WATCHED: &str = "watch.py 143 110 2424 4190";
const PEER_PORT: &str = "\"2424\"";
/// What `examples/dovecot/site.conf` has for the connections between the servers.
const PEERS: &str = "ssl = yes
ssl_cert = <PEER.pem
ssl_key = <PEER.key
ssl_ca = <PEER.pem
ssl_require_crl = no
service lmtp-peer {
  executable = lmtp
  protocol = lmtp
  client_limit = 1
  user = nobody
  extra_groups = $default_internal_group
  inet_listener lmtp-peer {
    port = PORT
    ssl = yes
  }
}
";

macro_rules! examples {
    ($($name:literal),*) => { [$(($name, include_str!(concat!("../../../examples/dovecot/", $name)))),*] };
}
const EXAMPLES: [(&str, &str); 8] = examples!(
    "dovecot.conf",
    "maildir.conf",
    "mdbox.conf",
    "one-commit.conf",
    "routing.conf",
    "route.lua",
    "watch.py",
    "on-move"
);

/// How Dovecot stores mail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Format {
    /// A file for each message
    Maildir,
    /// Many messages to a file
    Mdbox,
}

impl Display for Format {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Maildir => "maildir",
            Self::Mdbox => "mdbox",
        })
    }
}

/// How a program's calls reach its node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Way {
    /// Through the kernel
    Mount,
    /// Through the preloaded client library
    Library,
}

impl Display for Way {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Mount => "mount",
            Self::Library => "library",
        })
    }
}

/// What a site's Dovecots share to pass connections to each other.
pub(crate) struct Peers {
    /// The path of their certificate and of its key, without the extension.
    name: String,
    /// For the mail that they pass on.
    port: Port,
}

impl Peers {
    /// Makes the certificate in `dir`.
    pub fn new(dir: &Path) -> Result<Self> {
        let mut openssl = Command::new("openssl");
        openssl.args("req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes".split(' '));
        openssl.args("-subj /CN=peer.emberfs.invalid -keyout peer.key -out peer.pem".split(' '));
        let output = openssl.current_dir(dir).output().context("cannot run openssl")?;
        ensure!(output.status.success(), "openssl: {}", String::from_utf8_lossy(&output.stderr));
        Ok(Self { name: dir.join("peer").display().to_string(), port: Port::reserve()? })
    }

    pub fn port(&self) -> u16 {
        self.port.address().port()
    }

    pub fn settings(&self) -> String {
        PEERS.replace("PORT", &self.port().to_string()).replace("PEER", &self.name)
    }
}

/// What is particular to one Dovecot.
pub(crate) struct Settings {
    /// For its configuration, sockets and log.
    pub dir: PathBuf,
    /// Holds each user's home.
    pub homes: PathBuf,
    pub format: Format,
    pub preload: Option<PathBuf>,
    pub imap: SocketAddr,
    pub lmtp: SocketAddr,
    /// The variables that `route.lua` wants, if users are routed.
    pub routing: Option<String>,
    /// Where the other servers take the mail that it passes on.
    pub peer_port: u16,
    /// As by default, LMTP stays root and takes the user's id for each delivery. That is the harder
    /// case for the library (R16), and the slower.
    pub switches_user: bool,
    /// Lines that override the examples.
    pub overrides: String,
}

/// A running Dovecot. Any name is a user.
pub struct Dovecot {
    server: Server,
    pub(crate) format: Format,
    /// Where it serves IMAP.
    pub imap: SocketAddr,
    /// Where it serves LMTP.
    pub lmtp: SocketAddr,
}

impl Dovecot {
    /// Starts a Dovecot with its configuration and log in `dir`. `homes` may be on any file system,
    /// and may contain Dovecot's variables. Given the variables for `route.lua`, it runs that.
    pub fn standalone(
        dir: &Path,
        homes: &Path,
        format: Format,
        preload: Option<&Path>,
        routing: Option<String>,
        has_one_commit: bool,
    ) -> Result<Self> {
        ensure!(!has_one_commit || format == Format::Maildir, "one-commit.conf is for Maildir");
        let ports = [Port::reserve()?, Port::reserve()?];
        let [imap, lmtp] = ports.each_ref().map(Port::address);
        Self::start(&Settings {
            dir: dir.into(),
            homes: homes.into(),
            format,
            preload: preload.map(Into::into),
            imap,
            lmtp,
            routing,
            peer_port: lmtp.port(),
            switches_user: false,
            overrides: if has_one_commit { "!include one-commit.conf" } else { "" }.into(),
        })
    }

    pub(crate) fn start(settings: &Settings) -> Result<Self> {
        let Settings { dir, imap, lmtp, peer_port, .. } = settings;
        ensure!(Path::new(PROGRAM).exists(), "Dovecot is not installed; `make demo` installs it");
        fs::create_dir_all(dir)?;
        let ports = format!("watch.py {} {peer_port}", imap.port());
        for (name, text) in EXAMPLES {
            let text = text.replace(HOME, &dir.to_string_lossy()).replace(WATCHED, &ports);
            fs::write(dir.join(name), text.replace(PEER_PORT, &format!("\"{peer_port}\"")))?;
        }
        fs::write(dir.join("site.conf"), site(settings) + &accounts(settings.switches_user)?)?;
        let mut command = Command::new("env");
        command.args(settings.preload.iter().map(|path| format!("LD_PRELOAD={}", path.display())));
        // Dovecot believes the pid in a lock file of its own host, so each is a host of its own.
        command.env("DOVECOT_HOSTNAME", dir.file_name().context("the directory has no name")?);
        command.args([PROGRAM, "-F", "-c"]).arg(dir.join("dovecot.conf"));
        let server = Server::start(&command, &dir.join("log"), *lmtp)?;
        Ok(Self { server, format: settings.format, imap: *imap, lmtp: *lmtp })
    }

    /// Whether it has IMAP sessions, and all of them are hibernated.
    pub fn hibernates(&self) -> Result<bool> {
        let mut ss = std::process::Command::new("ss");
        ss.args(["-Htnp", "state", "established", "src", &self.imap.to_string()]);
        let owners = String::from_utf8(ss.output()?.stdout)?;
        Ok(owners.contains("\"imap-hibernate\"") && !owners.contains("\"imap\""))
    }

    /// All that it has logged.
    pub fn log(&self) -> String {
        self.server.log()
    }

    /// The lines of its log that tell of anything wrong.
    pub fn warnings(&self) -> Vec<String> {
        let is_problem = |line: &&str| !line.contains(": Info: ");
        self.log().lines().filter(is_problem).map(String::from).collect()
    }
}

fn site(settings: &Settings) -> String {
    let Settings { format, dir, homes, imap, lmtp, overrides, .. } = settings;
    let routing = settings.routing.as_ref().map_or_else(String::new, |variables| {
        format!("!include routing.conf\nimport_environment = $import_environment {variables}")
    });
    let (uid, gid) = mail_owner();
    format!(
        include_str!("../site.conf.in"),
        format = format,
        overrides = [&*routing, overrides].join("\n"),
        dir = dir.display(),
        log = dir.join("log").display(),
        address = imap.ip(),
        homes = homes.display(),
        uid = uid,
        gid = gid,
        password = PASSWORD,
        imap = imap.port(),
        lmtp = lmtp.port(),
    )
}

/// Unless root starts it, all its processes stay the same user, and none can `chroot`.
fn accounts(switches_user: bool) -> Result<String> {
    const UNPRIVILEGED: &str = "service lmtp {
  user = nobody
}
service auth {
  unix_listener auth-userdb {
    user = nobody
    mode = 0600
  }
}
";
    if Uid::effective().is_root() {
        return Ok(if switches_user { "" } else { UNPRIVILEGED }.into());
    }
    let user = User::from_uid(Uid::effective())?.context("this user has no name")?.name;
    let group = Group::from_gid(Gid::effective())?.context("this group has no name")?.name;
    Ok(format!(
        "default_login_user = {user}
default_internal_user = {user}
default_internal_group = {group}
first_valid_uid = 1
service imap-login {{
  chroot =
}}
service anvil {{
  chroot =
}}
service auth-worker {{
  user = {user}
}}
"
    ))
}
