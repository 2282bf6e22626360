//! One private Exim or OpenSMTPD, configured by its file in `examples`. Only root can run them.
//!
//! Both have their users and directories compiled in. So each runs in a mount namespace in which Debian's
//! package, as unpacked in the source tree's `.tools`, seems to be installed.

use std::fs;
use std::net::SocketAddr;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result};
use emberfs_harness::Port;

use crate::server::{Server, mail_owner};

const EXIM: &str = include_str!("../../../examples/exim/exim4.conf");
const OPENSMTPD: &str = include_str!("../../../examples/opensmtpd/smtpd.conf");
/// Its arguments are the unpacked package, the server's own directory, and the command.
const AS_IF_INSTALLED: &str = r#"
    mount -t overlay overlay -o "lowerdir=$1/usr:/usr" /usr
    for file in passwd group; do mount --bind "$2/$file" "/etc/$file"; done
    for dir in /run /var/lib /var/spool; do mount -t tmpfs -o mode=755 tmpfs "$dir"; done
    install -d /var/lib/opensmtpd/empty
    install -d -o vmail -g vmail /var/spool/exim4
    shift 2
    exec "$@""#;

/// Which mail transfer agent.
#[derive(Clone, Copy, Debug)]
pub enum MtaKind {
    /// Debian's `exim4-daemon-light`.
    Exim,
    /// Debian's `opensmtpd`.
    OpenSmtpd,
}

/// A running mail transfer agent, which delivers through the mount.
pub struct Mta {
    kind: MtaKind,
    server: Server,
    port: Port,
}

impl Mta {
    pub(crate) fn start(kind: MtaKind, dir: &Path, homes: &Path) -> Result<Self> {
        let (port, config, log) = (Port::reserve()?, dir.join("config"), dir.join("mainlog"));
        let number = port.address().port();
        let (package, program, text) = match kind {
            MtaKind::Exim => {
                ("exim", ["/usr/sbin/exim4", "-bdf", "-C"], exim_site(number, &log) + EXIM)
            }
            MtaKind::OpenSmtpd => {
                let listen = format!("127.0.0.1 port {number} hostname mx.example.org");
                (
                    "opensmtpd",
                    ["/usr/sbin/smtpd", "-d", "-f"],
                    OPENSMTPD.replace("0.0.0.0 port 25", &listen),
                )
            }
        };
        let tools = Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../.tools"));
        let unpacked = tools
            .join(package)
            .canonicalize()
            .with_context(|| format!("no {package}: `make tools` fetches it"))?;
        fs::create_dir_all(dir)?;
        fs::write(&config, text.replace("/mnt/emberfs/mail", &homes.to_string_lossy()))?;
        fs::write(&log, "")?;
        std::os::unix::fs::chown(&log, Some(mail_owner().0), None)?;
        write_users(dir)?;
        let mut command = Command::new("unshare");
        command.args(["--mount", "--propagation=slave", "sh", "-ec", AS_IF_INSTALLED, "sh"]);
        command.arg(unpacked).arg(dir).args(program).arg(config);
        Ok(Self { kind, server: Server::start(&command, &log, port.address())?, port })
    }

    /// Where it serves SMTP.
    pub fn smtp(&self) -> SocketAddr {
        self.port.address()
    }

    /// All that it has logged.
    pub fn log(&self) -> String {
        self.server.log()
    }

    /// How many messages it has delivered, and how many deliveries it has put off.
    pub fn delivered_and_deferred(&self) -> [usize; 2] {
        let (log, signs) = match self.kind {
            MtaKind::Exim => (self.log(), [" => ", " == "]),
            MtaKind::OpenSmtpd => (self.log(), ["result=Ok", "result=TempFail"]),
        };
        signs.map(|sign| log.matches(sign).count())
    }
}

/// Exim's user is the mail's owner, so that it delivers without a set-uid program.
fn write_users(dir: &Path) -> Result<()> {
    let owner = mail_owner().0;
    let users =
        [("root", 0), ("vmail", owner), ("Debian-exim", owner), ("opensmtpd", 8), ("opensmtpq", 9)];
    let passwd = users.map(|(name, id)| format!("{name}:x:{id}:{id}::/:/bin/sh\n"));
    fs::write(dir.join("passwd"), passwd.concat())?;
    Ok(fs::write(dir.join("group"), users.map(|(name, id)| format!("{name}:x:{id}:\n")).concat())?)
}

/// What keeps Exim apart from the machine's own mail.
fn exim_site(port: u16, log: &Path) -> String {
    format!(
        "primary_hostname = mx.example.org
local_interfaces = 127.0.0.1.{port}
deliver_drop_privilege = true
smtp_accept_queue_per_connection = 0
tls_advertise_hosts =
notifier_socket =
pid_file_path = /var/spool/exim4/pid
log_file_path = {}
",
        log.with_file_name("%slog").display()
    )
}
