//! Starts a Dovecot with the example configuration, and runs a [load](crate::mailboxes) against it.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use clap::{Args, value_parser};
use emberfs_harness::Cluster;
use emberfs_mail::{Dovecot, Format, Site, Way, make_homes};

use crate::load::Common;
use crate::mailboxes::{self, HOME_DIRECTORIES, Load, Report, Server};

/// The options of `bench lmtp` and `bench imap`.
#[derive(Args, Debug)]
#[group(skip)]
#[command(after_help = "Give one --dir. The homes go in DIR/00 to DIR/31, which must be new or \
                        empty, and may be volumes.")]
pub struct Options {
    /// How Dovecot stores mail
    #[arg(long, default_value = "maildir")]
    format: Format,
    /// The client library, for Dovecot to preload
    #[arg(long, value_name = "PATH")]
    preload: Option<PathBuf>,
    /// Look up each user with route.lua, at this URL for DIR, such as
    /// `http://127.0.0.1:7480/locate/mail/`. Every user is then served here
    #[arg(long, value_name = "URL")]
    locate: Option<String>,
    /// Include the example's one-commit.conf, which is safe only on emberfs
    #[arg(long, requires = "preload")]
    one_commit: bool,
    #[command(flatten)]
    load: mailboxes::Options,
}

impl Options {
    pub fn run(&self, load: Load) -> Result<()> {
        self.load.print(load, &self.measure(load)?)?;
        Ok(self.home_directories().filter(|_| !self.load.keep).try_for_each(fs::remove_dir_all)?)
    }

    fn home_directories(&self) -> impl Iterator<Item = PathBuf> {
        (0..HOME_DIRECTORIES).map(|number| self.load.dirs[0].join(format!("{number:02}")))
    }

    fn measure(&self, load: Load) -> Result<Report> {
        let [dir] = &self.load.dirs[..] else { bail!("give --dir only once") };
        for homes in self.home_directories() {
            make_homes(&homes)?;
            ensure!(homes.read_dir()?.next().is_none(), "{} is not empty", homes.display());
        }
        let state =
            tempfile::Builder::new().permissions(Permissions::from_mode(0o755)).tempdir()?;
        // Dovecot replaces `%2u` with the first two characters of the user's name.
        let homes = dir.canonicalize()?.join("%2u");
        let routing = self.locate.as_ref().map(|url| {
            format!(
                "EMBERFS_LOCATE={url} EMBERFS_HOME=%2u/%u EMBERFS_NODE=1 EMBERFS_HOSTS=1=127.0.0.1"
            )
        });
        let dovecot = Dovecot::standalone(
            state.path(),
            &homes,
            self.format,
            self.preload.as_deref(),
            routing,
            self.one_commit,
        )?;
        let report =
            self.load.measure(load, Some(Server { lmtp: dovecot.lmtp, imap: dovecot.imap }));
        let mut warnings = dovecot.warnings();
        warnings.truncate(10);
        ensure!(warnings.is_empty(), "Dovecot logged:\n{}", warnings.join("\n"));
        report
    }
}

/// The options of `bench dovecot`.
#[derive(Args, Debug)]
pub struct Comparison {
    /// A directory on the disk to measure. It holds the local mail and all three copies
    #[arg(long, default_value = "/var/tmp")]
    dir: PathBuf,
    /// Keep the journals here. On tmpfs this stands in for persistent memory
    #[arg(long, value_name = "DIR")]
    log_dir: Option<PathBuf>,
    /// How Dovecot stores mail
    #[arg(long, value_delimiter = ',', default_value = "maildir,mdbox")]
    format: Vec<Format>,
    /// How Dovecot's calls reach its node
    #[arg(long, value_delimiter = ',', default_value = "mount,library")]
    way: Vec<Way>,
    /// Under the library, include the example's one-commit.conf. The local disk keeps its syncs
    #[arg(long)]
    one_commit: bool,
    /// How many connections deliver at once
    #[arg(long, default_value_t = 8, value_parser = value_parser!(u32).range(1..=90))]
    clients: u32,
    /// The number of mailboxes
    #[arg(long, default_value_t = 200)]
    mailboxes: u32,
    /// How long each run is, rounded up to whole seconds
    #[arg(long, default_value_t = 2.0)]
    seconds: f64,
    /// How many times to repeat each run
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u32).range(1..))]
    rounds: u32,
}

/// Starts a cluster, and runs `bench lmtp` on it and on the disk beneath it in turn.
pub fn compare(options: &Comparison) -> Result<()> {
    let builder = Cluster::builder(emberfs_harness::installed_command()?).under(&options.dir);
    let builder = options.log_dir.iter().fold(builder, emberfs_harness::Builder::logs_under);
    let site = Site::on(builder.start()?)?;
    println!("{} clients. emberfs keeps three copies, and the local disk one.", options.clients);
    println!("format   on       a second  of local  p50 ms  p99 ms");
    for &format in &options.format {
        for round in 0..options.rounds {
            let mut local_rate = None;
            for way in [None].into_iter().chain(options.way.iter().copied().map(Some)) {
                let name = way.map_or_else(|| "local".into(), |way| way.to_string());
                let parent = way.map_or_else(|| site.cluster.dir().into(), |_| site.homes(1));
                let preload = (way == Some(Way::Library)).then(|| site.cluster.preload());
                let load = options.load(parent.join(format!("{format}-{name}-{round}")));
                let (one_commit, preload) =
                    (options.one_commit && preload.is_some(), preload.transpose()?);
                let run = Options { format, preload, locate: None, one_commit, load };
                let report = run.measure(Load::Lmtp)?;
                report.verdict()?;
                if way == Some(Way::Library) {
                    site.check_way(1, Way::Library, report.summary.ops as usize)?;
                }
                let (rate, wait) = (report.summary.ops_per_s, &report.summary.wait);
                let (p50, p99) = (wait.p50_us / 1e3, wait.p99_us / 1e3);
                let ratio = rate / *local_rate.get_or_insert(rate);
                println!("{format:<7}  {name:<7}  {rate:8.0}  {ratio:8.2}  {p50:6.2}  {p99:6.2}");
            }
        }
    }
    Ok(())
}

impl Comparison {
    #[expect(clippy::cast_sign_loss, reason = "the length is at least 1")]
    fn load(&self, dir: PathBuf) -> mailboxes::Options {
        let seconds = self.seconds.ceil().max(1.0) as u32;
        mailboxes::Options {
            dirs: vec![dir],
            processes: self.clients,
            mailboxes: self.mailboxes,
            rate: 0,
            keep: true,
            common: Common { seconds, warmup: 0, json: false, cue: false },
        }
    }
}
