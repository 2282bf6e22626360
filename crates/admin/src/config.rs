//! A node's configuration file: its settings, their defaults, and how it is read and written.

mod check;
mod error;

use std::collections::BTreeMap;
use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use emberfs_host::{FailStop, PauseCount};
use emberfs_journal::FlushMethod;
use emberfs_map::Location;
use emberfs_types::{ClusterId, NodeId, ShardId, Version, text};
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

pub use self::error::ConfigError;
use crate::dovecot::DOVECOT;
use crate::status::Protections;
use crate::{backup, hypervisor, units};

const MB: usize = 1 << 20;
/// The required settings, and those whose lines an installation script replaces with the site's own.
const ALWAYS_WRITTEN: [&str; 8] =
    ["cluster", "node", "listen", "mount", "data_dir", "map", "http", "on_move"];
const PINNED_VARIABLES: [&str; 4] = [
    "EMBERFS_PINNED_MOUNT",
    "EMBERFS_PINNED_DATA_DIR",
    "EMBERFS_PINNED_LOG_DIR",
    "EMBERFS_PINNED_RUNTIME_DIR",
];

/// What a node needs to know. Relative paths start at the directory of the file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[expect(clippy::struct_excessive_bools, reason = "they are independent switches in a file")]
pub struct Config {
    /// The cluster's name. Nodes and data directories of another cluster are refused.
    pub cluster: String,
    /// Tells the cluster from others of the same name. Release 0.2 did not write it.
    pub cluster_id: Option<ClusterId>,
    /// The protocol version with which the cluster was founded, at which a new data directory starts.
    /// Release 0.2 did not write it. `emberfs migrate` writes the version to which it takes the cluster.
    pub first_version: Option<Version>,
    /// Whether `emberfs migrate` gave the cluster its id. See [`Self::name_in_backups`].
    #[serde(default)]
    pub migrated: bool,
    /// This node.
    pub node: NodeId,
    /// Where it listens for its peers.
    #[serde(deserialize_with = "units::address")]
    pub listen: SocketAddr,
    /// Where it serves HTTP, to anyone who can connect. The default is on loopback.
    #[serde(default = "default_http", deserialize_with = "units::address")]
    pub http: SocketAddr,
    /// Where the file system appears.
    pub mount: PathBuf,
    /// The shared area, and the journal unless `log_dir` is set.
    pub data_dir: PathBuf,
    /// One directory on each slow disk. Old contents move there as the disk of `data_dir` fills.
    ///
    /// It lets a server hold far more mail than its SSD does, and gains no speed. It is empty because only
    /// the operator knows the disks. Add them with `emberfs disk add` (`journal/slow-disks.md`).
    #[serde(default)]
    pub cold_dirs: Vec<PathBuf>,
    /// Contents also age once `data_dir` has this many MiB of them.
    ///
    /// It leaves room on a disk that other programs share, and lets a test age all the time. It gains no
    /// speed, and is off because mail is read faster from the main disk (`journal/slow-disks.md`).
    #[serde(default, deserialize_with = "units::some_mebibytes")]
    pub hot_mb: Option<u32>,
    /// The journal. On tmpfs it stands in for persistent memory, and a reboot is a lost copy.
    ///
    /// On tmpfs, write + fsync through the mount had a median of 160 to 173 µs, against 455 to 507
    /// µs on a disk (`journal/baseline.md`). That is not the default, because a power cut to two
    /// servers then loses confirmed writes. Use tmpfs only for tests and measurements.
    pub log_dir: Option<PathBuf>,
    /// Sockets and the recovery table: what outlives the daemon but not the machine. See
    /// [`Self::runtime_dir`] for the default.
    pub runtime_dir: Option<PathBuf>,
    /// Holds the daemon's pid while it runs.
    pub pid_file: Option<PathBuf>,
    /// The size of the journal, in MiB.
    #[serde(default = "default_journal_mb", deserialize_with = "units::mebibytes")]
    pub journal_mb: usize,
    /// The size of all caches together, in MiB.
    #[serde(default = "default_cache_mb", deserialize_with = "units::mebibytes")]
    pub cache_mb: usize,
    /// For how many seconds a replica may be unreachable before its copy is rebuilt elsewhere.
    #[serde(default = "default_repair_after_s", deserialize_with = "units::seconds")]
    pub repair_after_s: u64,
    /// For how many seconds a replica may be unreachable before its seat is lent to a thin copy.
    #[serde(default = "default_thin_after_s", deserialize_with = "units::seconds")]
    pub thin_after_s: u64,
    /// The MB a second at which a node sends or receives new copies, and fills each slow disk, even if that
    /// slows mail.
    #[serde(default = "default_rebuild_floor_mb", deserialize_with = "units::mebibytes")]
    pub rebuild_floor_mb: u32,
    /// The round trip, in milliseconds, from which this node finds a peer's answers late. A node that two
    /// others find late, while they find each other prompt, hands its volumes over.
    #[serde(default = "default_straggler_ms")]
    pub straggler_ms: u32,
    /// Whether directory changes are durable before their calls return.
    ///
    /// With it, a name survives a crash although nobody synced its directory. It is off because
    /// every such call then waits for a commit, which POSIX does not ask for. Mail software does
    /// not need it, since the link or rename of a synced file is committed anyway. Turn it on for
    /// a program that relies on other names without syncing their directory. Neither its gain nor
    /// its cost was measured, and it has no journal entry of its own (`journal/mail.md`).
    #[serde(default)]
    pub dirsync: bool,
    /// Whether `CLOCK_BOOTTIME` counts the time for which the machine is paused. See
    /// [`Self::trusts_clock`] for the default.
    ///
    /// It lets the node rely on leases and caches. On the primary, a 4 KiB read through the library
    /// took 2 µs with it and 188 µs without, and an append with its fsync 187 µs and 420 µs. It is
    /// off in a virtual machine, and on processors other than x86, because a clock that skips a
    /// pause allows stale reads. Turn it on only if the hypervisor is known to keep that clock
    /// running through every pause and migration (`journal/bugs/c5-paused-clock.md`).
    pub clock_runs_through_pauses: Option<bool>,
    /// For how many milliseconds a node that does not trust its clock relies on one confirmation.
    ///
    /// With 10, most calls need none, and processes may cache answers. It is 0 because after a pause that
    /// stops the clock, and a takeover, the node then gives stale answers for that long. Set it if the
    /// hypervisor may stop the clock, and speed matters more than that (`journal/confirming-once.md`).
    #[serde(default, alias = "confirm_within", deserialize_with = "units::milliseconds")]
    pub confirm_within_ms: u64,
    /// Whether such a node learns of pauses from KVM, and relies on a confirmation until the next one.
    ///
    /// With nodes 1 ms apart, it makes reading mail over ten times as fast. It is off because KVM does not
    /// promise to show every pause, and a missed one allows stale reads for a second. Turn it on under QEMU or
    /// Firecracker on hosts that are not guests themselves, and are never suspended (`journal/guest-debts.md`).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub detect_pauses: bool,
    /// Whether files can be mapped privately, and programs run from the mount. A change takes a restart.
    ///
    /// git and Cyrus need it, and Dovecot does not. It gains no speed. It is off because a mapping can show
    /// old bytes while its whole node is paused, or after it was killed. Turn it on for such programs
    /// if their mapped files never change (`journal/refusing-mappings.md`).
    #[serde(default)]
    pub mappings: bool,
    /// Whether the mount can be bound with an id mapping. A change takes a restart.
    ///
    /// It gains no speed. It is off because the kernel then names no user in most requests, and the node
    /// must read `/proc` for each. Turn it on for containers with a user namespace (`journal/containers.md`).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub idmapped_mounts: bool,
    /// A setting of 0.2, which is refused unless it is false.
    ///
    /// It allowed shared mappings, which Cyrus needs, and no gain in speed was measured. It can
    /// never be turned on again, because such a mapping cannot keep promise 3
    /// (`journal/bugs/m11-shared-mappings.md`).
    #[serde(default, skip_serializing)]
    pub shared_mappings: bool,
    /// The path prefixes of further programs that are killed instead of getting `EIO`.
    ///
    /// That keeps a program which ignores the error from corrupting its files, as Dovecot did to
    /// its indexes. It gains no speed. The list is empty because most programs handle `EIO`, and
    /// should not be killed. Name any that is known to ignore it (`journal/mail.md`).
    #[serde(default)]
    pub fail_stop: Vec<String>,
    /// The names of further files that are locks, and vanish when their holder exits or is fenced.
    /// One `*` in a name stands for any bytes. Every node must have the same list.
    ///
    /// Without it, a dead server's lock file blocks a mailbox until the mail software finds it
    /// stale. The list is empty because an ordinary file of such a name would vanish too. Name the
    /// lock files of any other mail software (`journal/mail.md`).
    #[serde(default)]
    pub lock_files: Vec<String>,
    /// Whether Dovecot's programs and lock files are added to those two lists.
    #[serde(default = "yes")]
    pub protect_dovecot: bool,
    /// The most threads that run the shards. See [`Self::engine_threads`] for the default.
    pub engine_threads: Option<usize>,
    /// How a journal on a disk is made durable.
    #[serde(default)]
    pub journal_flush: FlushMethod,
    /// When an engine thread polls instead of sleeping.
    #[serde(default)]
    pub polling: Polling,
    /// How the log is written.
    #[serde(default)]
    pub log_format: LogFormat,
    /// Whether a daemon that dies is started again without being asked.
    #[serde(default = "yes")]
    pub restart: bool,
    /// A program and its arguments, run whenever this node gains or loses a volume.
    ///
    /// It lets a site send users to the node that now leads their volume. That gain was not
    /// measured for this hook, and it has no journal entry of its own: see `docs/mail.md`. It is
    /// off because only the site knows what to run. Set it if a proxy's routes must follow the
    /// volumes.
    #[serde(default)]
    pub on_move: Vec<String>,
    /// Whether the admin socket may inject faults. For test clusters only.
    ///
    /// It lets tests cut a real node off, and gains nothing that could be measured. It is off
    /// because it would let a mistaken command stop a real server, and because such a node does not
    /// seal its mount point. `emberfs dev` turns it on (`journal/test-clusters.md`).
    #[serde(default)]
    pub faults: bool,
    /// Turns TLS off, so that anyone who can reach `listen` is trusted.
    ///
    /// That saves little: TLS added 1, 11 and 3 µs to the median round trip in three runs
    /// (`journal/links.md`). It is off because an intruder could then read and change every file.
    /// Turn it on only to measure or debug a cluster that nobody else can reach.
    #[serde(default)]
    pub plaintext: bool,
    /// This node's credentials.
    #[serde(default)]
    pub tls: TlsFiles,
    /// Where and how often the volumes are backed up. Without it, only `emberfs backup run` does so.
    ///
    /// Backups undo what replication cannot, such as a deletion or the loss of all three copies.
    /// They are off because they need a repository and a key, which only the operator can give. Set
    /// them up for any real mail. Mail's p99 was 1.14 to 1.41 times as long while one ran
    /// (`journal/backups.md`).
    pub backup: Option<backup::Settings>,
    /// Where the map is kept.
    pub map: Location,
    /// The `host:port` of peers that this node must reach by another address than the map gives.
    #[serde(default)]
    pub peers: BTreeMap<NodeId, String>,
}

/// When an engine thread polls instead of sleeping.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Polling {
    /// While there is traffic and the machine has cores to spare.
    #[default]
    Auto,
    /// Poll even when idle, and have the journal's flusher poll too. For a node with two dedicated
    /// cores.
    ///
    /// In three runs, write + fsync had a median of 388 to 456 µs, against 501 to 573 µs with a
    /// sleeping flusher. The default has since gained about a tenth too. This is off because it
    /// takes a second core from the mail processes, even at idle (`journal/waking-the-flusher.md`).
    Always,
    /// Never.
    ///
    /// A replica then used about a tenth of a core instead of a whole one. This is off because it
    /// doubled the median latency, from about 100 µs to 200 µs. Choose it where cores matter more
    /// than latency (`journal/core-loop.md`).
    Never,
}

/// How the log is written, to standard error.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogFormat {
    /// A line for each event, with its fields as `name=value`.
    #[default]
    Text,
    /// A JSON object on each line.
    ///
    /// Choose it if a program collects the log. It is off because people read text more easily. No
    /// difference in speed was measured, and it has no journal entry.
    Json,
}

/// PEM files for mutual TLS.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct TlsFiles {
    /// The certificate of the cluster's authority.
    pub authority: PathBuf,
    /// This node's certificate.
    pub certificate: PathBuf,
    /// This node's private key.
    pub key: PathBuf,
}

impl Default for TlsFiles {
    fn default() -> Self {
        Self { authority: "ca.pem".into(), certificate: "node.pem".into(), key: "node.key".into() }
    }
}

fn default_http() -> SocketAddr {
    (Ipv4Addr::LOCALHOST, 7480).into()
}

const fn default_journal_mb() -> usize {
    256
}

const fn default_cache_mb() -> usize {
    512
}

/// Long enough for a server to reboot.
const fn default_repair_after_s() -> u64 {
    600
}

const fn default_straggler_ms() -> u32 {
    emberfs_replication::STRAGGLER_LIMIT.as_millis() as u32
}

/// Long enough for a daemon to restart, or for a network to converge.
const fn default_thin_after_s() -> u64 {
    60
}

const fn default_rebuild_floor_mb() -> u32 {
    32
}

const fn yes() -> bool {
    true
}

/// Joins a path to a directory that has no symbolic links in it.
fn resolve(mut base: &Path, mut path: &Path) -> PathBuf {
    while let (Ok(rest), Some(parent)) = (path.strip_prefix(".."), base.parent()) {
        (base, path) = (parent, rest);
    }
    base.join(path).components().collect()
}

/// Finds a general setting that was appended to the file, and so has landed in its last section.
fn misplaced(text: &str) -> Option<ConfigError> {
    let is_general = |name: &&str| {
        let error = toml::from_str::<Config>(&format!("{name} = 0")).err();
        name.bytes().all(|it| it.is_ascii_lowercase() || it == b'_')
            && !name.is_empty()
            && error.is_some_and(|it| !it.message().starts_with("unknown field"))
    };
    let in_sections = text.lines().skip_while(|line| !line.trim_start().starts_with('['));
    let name =
        in_sections.filter_map(|line| Some(line.split_once('=')?.0.trim())).find(is_general)?;
    Some(ConfigError::Misplaced(name.into()))
}

impl Config {
    /// A configuration with these required fields, no peers, and the defaults.
    pub fn new(
        cluster: String,
        node: NodeId,
        listen: SocketAddr,
        mount: PathBuf,
        data_dir: PathBuf,
        map: Location,
    ) -> Self {
        Self {
            cluster,
            cluster_id: None,
            first_version: None,
            migrated: false,
            node,
            listen,
            http: default_http(),
            mount,
            data_dir,
            cold_dirs: Vec::new(),
            hot_mb: None,
            log_dir: None,
            runtime_dir: None,
            pid_file: None,
            journal_mb: default_journal_mb(),
            cache_mb: default_cache_mb(),
            repair_after_s: default_repair_after_s(),
            thin_after_s: default_thin_after_s(),
            rebuild_floor_mb: default_rebuild_floor_mb(),
            straggler_ms: default_straggler_ms(),
            dirsync: false,
            mappings: false,
            idmapped_mounts: false,
            clock_runs_through_pauses: None,
            confirm_within_ms: 0,
            detect_pauses: false,
            shared_mappings: false,
            fail_stop: Vec::new(),
            lock_files: Vec::new(),
            protect_dovecot: true,
            engine_threads: None,
            journal_flush: FlushMethod::Direct,
            polling: Polling::Auto,
            log_format: LogFormat::Text,
            restart: true,
            on_move: Vec::new(),
            faults: false,
            plaintext: false,
            tls: TlsFiles::default(),
            backup: None,
            map,
            peers: BTreeMap::new(),
        }
    }

    /// Reads and checks a file. The paths in the result are absolute.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let unreadable = |error| ConfigError::Read { path: path.into(), error };
        let text = fs::read(path).and_then(text::decode).map_err(unreadable)?;
        let mut config: Self = toml::from_str(&text).map_err(|error| {
            misplaced(&text)
                .unwrap_or_else(|| ConfigError::Syntax { path: path.into(), error: error.into() })
        })?;
        let file = fs::canonicalize(path).map_err(unreadable)?;
        config.anchor(file.parent().expect("a file is in a directory"));
        config.check()?;
        Ok(config)
    }

    /// The paths that stay as they are while the supervisor runs, as variables for its children.
    pub fn pinned_paths(&self) -> impl Iterator<Item = (&'static str, PathBuf)> {
        let log_dir = self.log_dir.clone().unwrap_or_default();
        let paths = [self.mount.clone(), self.data_dir.clone(), log_dir, self.runtime_dir()];
        PINNED_VARIABLES.into_iter().zip(paths)
    }

    /// The settings for a child of the supervisor. The file may have been edited for the next
    /// restart, but the locks, fences and records of this run are in the old directories.
    #[must_use]
    pub fn pinned(self) -> Self {
        let [Some(mount), Some(data_dir), Some(log_dir), runtime_dir @ Some(_)] =
            PINNED_VARIABLES.map(|name| std::env::var_os(name).map(PathBuf::from))
        else {
            return self;
        };
        let log_dir = Some(log_dir).filter(|dir| !dir.as_os_str().is_empty());
        Self { mount, data_dir, log_dir, runtime_dir, ..self }
    }

    /// The runtime directory of the supervisor whose child this process is.
    pub fn pinned_runtime_dir() -> Option<PathBuf> {
        let [.., variable] = PINNED_VARIABLES;
        std::env::var_os(variable).map(PathBuf::from)
    }

    /// The mount point that a file names, even if its other lines are wrong.
    pub fn mount_named_in(path: &Path) -> Option<PathBuf> {
        #[derive(Deserialize)]
        struct Line {
            mount: PathBuf,
        }
        let (text, file) =
            (text::decode_lossy(&fs::read(path).ok()?), fs::canonicalize(path).ok()?);
        let Line { mount } = text.lines().find_map(|line| toml::from_str(line).ok())?;
        Some(resolve(file.parent()?, &mount))
    }

    /// The text of a file that [`Self::load`] would turn into this. It leaves out the settings that
    /// are at their defaults, so that a later release's defaults reach the node.
    pub fn to_toml(&self) -> String {
        let table = |it| -> toml::Table {
            // `Table::try_from` would refuse the numbers that are the keys of `peers`.
            let text = toml::to_string(it).expect("a configuration has UTF-8 paths");
            text.parse().expect("it was written as TOML")
        };
        let Self { cluster, node, listen, mount, data_dir, map, .. } = self.clone();
        let defaults = Self::new(cluster, node, listen, mount, data_dir, map);
        let (mut settings, defaults) = (table(self), table(&defaults));
        settings
            .retain(|name, it| ALWAYS_WRITTEN.contains(&name) || defaults.get(name) != Some(it));
        settings.to_string()
    }

    /// The whole lists of fail-stop programs and of lock files.
    pub fn protections(&self) -> Protections {
        let join = |own: &[String], dovecot: &[String]| {
            own.iter().chain(dovecot.iter().filter(|_| self.protect_dovecot)).cloned().collect()
        };
        Protections {
            fail_stop: join(&self.fail_stop, &DOVECOT.fail_stop),
            lock_files: join(&self.lock_files, &DOVECOT.lock_files),
        }
    }

    /// The programs that are killed instead of getting `EIO`.
    pub fn fail_stop(&self) -> FailStop {
        FailStop::new(&Vec::from_iter(self.protections().fail_stop))
    }

    /// The runtime directory. By default it is in memory, and named after the data directory so
    /// that each start of one node finds the same one.
    pub fn runtime_dir(&self) -> PathBuf {
        self.runtime_dir.clone().unwrap_or_else(|| {
            let spare = Some(self.spare_runtime_dir()).filter(|dir| dir.exists());
            spare.unwrap_or_else(|| self.runtime_dir_in_dev_shm())
        })
    }

    /// The default runtime directory, unless the spare one exists.
    pub fn runtime_dir_in_dev_shm(&self) -> PathBuf {
        self.default_runtime_dir_in("/dev/shm")
    }

    /// Stands in for the default runtime directory while it exists. Only root can make it, and a
    /// supervisor does so as a service, or if `/dev/shm` has no inode left.
    pub fn spare_runtime_dir(&self) -> PathBuf {
        self.default_runtime_dir_in("/run")
    }

    fn default_runtime_dir_in(&self, parent: &str) -> PathBuf {
        let hash = SipHasher13::new().hash(self.data_dir.as_os_str().as_bytes());
        format!("{parent}/emberfs-{hash:016x}").into()
    }

    /// The most threads that run the shards. By default a burst may take half of the cores, and
    /// the rest are left for the mail processes and for digestion.
    pub fn engine_threads(&self) -> usize {
        let cores = || std::thread::available_parallelism().map_or(1, usize::from);
        self.engine_threads.unwrap_or_else(|| default_engine_threads(cores()))
    }

    /// Whether the node may rely on leases. By default only a machine that is known to have no
    /// hypervisor may.
    pub fn trusts_clock(&self) -> bool {
        self.clock_runs_through_pauses.unwrap_or_else(hypervisor::is_absent)
    }

    /// The means of detecting pauses or the reason for its lack, if the node needs one and is to use it.
    pub fn pause_count(&self) -> Option<Result<PauseCount, &'static str>> {
        (self.detect_pauses && !self.trusts_clock()).then(PauseCount::find)
    }

    /// [`Self::confirm_within_ms`], or 0 on a node that never confirms.
    pub fn confirm_within(&self) -> std::time::Duration {
        std::time::Duration::from_millis(if self.trusts_clock() {
            0
        } else {
            self.confirm_within_ms
        })
    }

    /// The directory that holds the journal.
    pub fn journal_dir(&self) -> PathBuf {
        self.log_dir.clone().unwrap_or_else(|| self.data_dir.join("log"))
    }

    /// See [`ClusterId::qualify`].
    pub fn qualified_name(&self) -> String {
        ClusterId::qualify(&self.cluster, self.cluster_id)
    }

    /// The version at which a node starts with an empty disk. Any later one could finalize its peers.
    pub fn least_version(&self) -> Version {
        self.first_version.unwrap_or(Version::OLDEST_RUNNABLE).max(Version::OLDEST_RUNNABLE)
    }

    /// Whether release 0.2 founded the cluster, and it has yet to get an id. A cluster of `emberfs dev`
    /// has a random name instead.
    pub fn needs_migration(&self) -> bool {
        let is_dev = self.first_version.is_some() && self.cluster.starts_with("dev-");
        self.cluster_id.is_none() && !is_dev
    }

    /// The name that the cluster's backups carry. A migration does not change it, so that the backups
    /// from before and after it are one history.
    pub fn name_in_backups(&self) -> String {
        ClusterId::qualify(&self.cluster, self.cluster_id.filter(|_| !self.migrated))
    }

    /// What the labels of the node's slow disks call it.
    pub fn disk_owner(&self) -> emberfs_shelf::Owner {
        emberfs_shelf::Owner { cluster: self.name_in_backups(), node: self.node }
    }

    /// Prepares to use the cluster's map.
    pub fn open_map(&self) -> Result<std::sync::Arc<dyn emberfs_map::Map>, emberfs_map::Error> {
        self.map.open_for(self.cluster_id)
    }

    /// The directory in which a standby's follower keeps its cache.
    pub fn standby_cache(&self, volume: emberfs_types::VolumeId) -> PathBuf {
        self.data_dir.join("standby").join(volume.0.to_string())
    }

    /// The directory that holds the shared area.
    pub fn store_dir(&self) -> PathBuf {
        self.data_dir.join("store")
    }

    /// Whether a daemon has ended so that the next one can rebuild the shared area's index.
    pub fn awaits_index_rebuild(&self) -> bool {
        emberfs_rocks::is_rebuild_requested(&self.store_dir())
    }

    /// The size of the journal, in bytes.
    pub const fn journal_bytes(&self) -> usize {
        self.journal_mb * MB
    }

    /// The size of all caches together, in bytes.
    pub const fn cache_bytes(&self) -> usize {
        self.cache_mb * MB
    }

    fn anchor(&mut self, base: &Path) {
        let TlsFiles { authority, certificate, key } = &mut self.tls;
        let required = [&mut self.mount, &mut self.data_dir, authority, certificate, key];
        let map = match &mut self.map {
            Location::Embedded(dir) => vec![Some(dir)],
            Location::Etcd(etcd) => [
                &mut etcd.ca,
                &mut etcd.certificate,
                &mut etcd.key,
                &mut etcd.password_file,
                &mut etcd.seal_key,
            ]
            .map(Option::as_mut)
            .into(),
        };
        let optional = [self.log_dir.as_mut(), self.runtime_dir.as_mut(), self.pid_file.as_mut()];
        for path in required.into_iter().chain(optional.into_iter().chain(map).flatten()) {
            *path = resolve(base, path);
        }
        for dir in &mut self.cold_dirs {
            *dir = resolve(base, dir);
        }
        if let Some(backup) = &mut self.backup {
            backup.anchor(|path| resolve(base, path));
        }
    }
}

/// Half. With a third, a server's load filled them while other cores were idle (`journal/pace.md`).
fn default_engine_threads(cores: usize) -> usize {
    (cores / 2).clamp(1, ShardId::COUNT)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn half_of_the_cores_may_run_engine_threads() {
        assert_eq!([1, 4, 6, 8, 16, 64].map(default_engine_threads), [1, 2, 3, 4, 8, 9]);
    }

    const MINIMAL: &str = r#"
        cluster = "mail"
        node = 1
        listen = "127.0.0.1:7400"
        mount = "mnt"
        data_dir = "data"
        map.embedded = "map"
        peers.2 = "mail2:7400"
    "#;

    fn load(text: &str) -> Result<Config, ConfigError> {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("config.toml");
        fs::write(&path, text).unwrap();
        Config::load(&path)
    }

    #[test]
    fn dovecot_is_protected_even_if_the_file_has_empty_or_other_lists() {
        let protections = |lines| load(&format!("{lines}{MINIMAL}")).unwrap().protections();
        for lines in
            ["", "fail_stop = []\nlock_files = []", "fail_stop = ['/a']\nlock_files = ['b']"]
        {
            let Protections { fail_stop, lock_files } = protections(lines);
            assert!(fail_stop.contains("/usr/lib/dovecot/"), "{lines}");
            assert!(lock_files.contains("dovecot-uidlist.lock"), "{lines}");
        }
        let own = protections("protect_dovecot = false\nlock_files = ['b']");
        assert_eq!(own, Protections { fail_stop: [].into(), lock_files: ["b".into()].into() });
    }

    #[test]
    fn a_setting_at_its_default_is_not_written() {
        let text = Config { cache_mb: 99, ..toml::from_str(MINIMAL).unwrap() }.to_toml();
        let written: toml::Table = text.parse().unwrap();
        let names: Vec<_> = written.keys().filter(|it| !ALWAYS_WRITTEN.contains(&&***it)).collect();
        assert_eq!(names, ["cache_mb", "peers"]);
    }

    #[test]
    fn a_minimal_file_gets_safe_defaults_and_absolute_paths() {
        let config = load(MINIMAL).unwrap();
        assert!(!config.plaintext && !config.faults && config.restart);
        assert!(config.data_dir.is_absolute() && config.tls.key.is_absolute());
        assert_eq!(config.peers[&NodeId(2)], "mail2:7400");
    }

    #[test]
    fn sizes_durations_and_addresses_are_read_as_people_write_them() {
        let lines = "cache_mb = '1GB'\njournal_mb = '1.5G'\nrepair_after_s = '1 hour'\n\
                     confirm_within_ms = '10'\nhttp = 'localhost:99'";
        let config = load(&format!("{lines}{MINIMAL}")).unwrap();
        assert_eq!((config.cache_mb, config.journal_mb), (1024, 1536));
        assert_eq!((config.repair_after_s, config.confirm_within_ms), (3600, 10));
        assert_eq!(config.http.to_string(), "127.0.0.1:99");
    }

    #[test]
    fn what_is_written_loads_unchanged() {
        let config = load(MINIMAL).unwrap();
        assert_eq!(load(&config.to_toml()).unwrap(), config);
    }

    #[test]
    fn a_wrong_field_is_named_with_its_fix() {
        let cases = [
            ("node = 1", "node = 0", "`node`", "from 1"),
            ("node = 1", "", "`node`", "missing"),
            ("node = 1", "node = 1\njournal = 9", "`journal`", "`journal_mb`"),
            ("node = 1", "node = 1\njournal_mb = 1", "`journal_mb`", "from 16"),
            ("node = 1", "node = 1\nengine_threads = 0", "`engine_threads`", "from 1"),
            ("node = 1", "node = 1\npolling = \"yes\"", "polling", "`auto`"),
            ("node = 1", "node = 1\nlog_dir = \"mnt/log\"", "`log_dir`", "outside `mount`"),
            ("node = 1", "node = 1\nlock_files = [\"*\"]", "`lock_files`", "only lock files"),
            ("node = 1", "node = 1\nfail_stop = ['']", "`fail_stop`", "every program"),
            ("\"mail\"", "\"Mail\"", "`cluster`", "lower-case"),
            ("node = 1", "node = 1\ncache_mb = '1,5G'", "cache_mb", "\"1.5G\""),
            ("node = 1", "node = 1\nrepair_after_s = '5ms'", "repair_after_s", "of seconds"),
            ("127.0.0.1:7400", "mail1:7400", "listen", "IP address"),
            ("peers.2 =", "[peers]\ncache_mb = 99\n2 =", "`cache_mb`", "above the first"),
            ("mail2:7400", "mail2", "`peers`", "host:port"),
            (
                "embedded = \"map\"",
                "etcd = { endpoints = [], prefix = \"\" }",
                "endpoints`",
                "URLs",
            ),
            (
                "map.embedded = \"map\"",
                "cluster_id = \"5f0c3a9be1d27648\"\nmap.etcd = { endpoints = [\"a\"], prefix = \"\" }",
                "seal_key`",
                "emberfs enroll",
            ),
        ];
        for (right, wrong, field, fix) in cases {
            let message = load(&MINIMAL.replace(right, wrong)).unwrap_err().to_string();
            assert!(message.contains(field) && message.contains(fix), "{wrong}: {message}");
        }
    }
}
