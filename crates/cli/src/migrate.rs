//! `emberfs migrate`, which takes a stopped cluster of a version that this release does not run to one that it does.
//!
//! If the cluster has an id, only the version in each node's directories is raised. One that release 0.2 founded
//! takes two steps. The first runs on the administrator's machine. It draws a seal key, from which the cluster's
//! id follows, and a nonce for each volume. It keeps those in one file, and rewrites the map. The
//! second step runs on each server, and applies that file to the node's configuration and directories.
//!
//! Everything is written down before it is used, and each write is atomic, so either step can be
//! repeated after an interruption. Nodes with and without the id refuse each other.

use std::fs::{self, File};
use std::os::unix::fs::{MetadataExt, chown};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Args;
use emberfs_admin::Config;
use emberfs_daemon::MigratingDirs;
use emberfs_map::{Entry, Location, MigrationProgress, Nonces, SealKey, SealKeys};
use emberfs_types::{ClusterId, MemberState, Version};
use serde::{Deserialize, Serialize};
use toml_edit::{DocumentMut, value};

use crate::cluster::with_retries;
use crate::cluster_spec::{ClusterSpec, SEAL_KEY_FILE};
use crate::files::{self, SECRET};
use crate::keys::Issuer;
use crate::presence::absent;
use crate::{list, packaged_config, print};

const FILE: &str = "migration.json";
/// The name of that file until the map has been rewritten, so that no server is given it too early.
const DRAFT: &str = "migration.json.new";

#[derive(Args)]
pub struct Migrate {
    /// For a cluster without an id, the first step: the directory that `emberfs init` made
    #[arg(long, conflicts_with_all = ["apply", "config"])]
    dir: Option<PathBuf>,
    /// The second step, on each server: the migration.json that the first step wrote
    #[arg(long, value_name = "FILE")]
    apply: Option<PathBuf>,
    /// The node's configuration [default: /etc/emberfs/config.toml]
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
}

/// The contents of `migration.json`.
#[derive(Serialize, Deserialize)]
struct Migration {
    cluster: String,
    /// The authority's certificates, in PEM. Only they tell the cluster from another of its name.
    authority: String,
    /// The cluster version from now on.
    version: Version,
    /// The two halves of the seal key.
    key: (u64, u64),
    nonces: Nonces,
}

impl Migration {
    fn read(file: &Path) -> Result<Self> {
        let mut migration: Self = serde_json::from_str(&files::read(file)?).with_context(|| {
            format!("{} is not the {FILE} that `emberfs migrate --dir` wrote", file.display())
        })?;
        ensure!(
            Version::READABLE.contains(&migration.version),
            "{} needs protocol version {}; install the release that wrote it",
            file.display(),
            migration.version
        );
        migration.version = migration.version.max(Version::OLDEST_RUNNABLE);
        Ok(migration)
    }

    /// A migration may be repeated after the key has been changed.
    fn install_key(&self, file: &Path) -> Result<()> {
        if SealKeys::read(file, Some(self.id())).is_ok() {
            return Ok(());
        }
        files::write(file, &self.seal_key().to_text(), SECRET)
    }

    fn seal_key(&self) -> SealKey {
        SealKey(u128::from(self.key.0) << 64 | u128::from(self.key.1))
    }

    fn id(&self) -> ClusterId {
        self.seal_key().cluster_id()
    }
}

impl Migrate {
    pub fn run(self) -> Result<()> {
        if let Some(dir) = &self.dir {
            return migrate_map(dir);
        }
        let config = self.config.or_else(packaged_config);
        let config =
            config.context("this server has no /etc/emberfs/config.toml; give --config")?;
        match &self.apply {
            Some(file) => migrate_node(&Migration::read(file)?, &config),
            None => raise_version(&Config::load(&config)?),
        }
    }
}

fn raise_version(config: &Config) -> Result<()> {
    let (node, version) = (config.node, Version::OLDEST_RUNNABLE);
    print(&if emberfs_daemon::raise_version(config)? {
        format!("Node {node} is migrated to protocol version {version}. Start it.")
    } else {
        format!(
            "Node {node} has no directory from before protocol version {version}, and needs no migration."
        )
    });
    Ok(())
}

fn migrate_map(dir: &Path) -> Result<()> {
    let issuer = Issuer::open(dir)?;
    let (spec, file, draft) = (&issuer.spec, dir.join(FILE), dir.join(DRAFT));
    let mut migration = match [&file, &draft].into_iter().find(|it| it.exists()) {
        Some(begun) => Migration::read(begun)?,
        None if spec.cluster_id.is_some() => {
            print(&format!(
                "The cluster {} has an id, so its map needs no migration. If a node asks for one, run `emberfs migrate` on its server.",
                spec.cluster
            ));
            return Ok(());
        }
        None => Migration {
            cluster: spec.cluster.clone(),
            authority: issuer.authority.certificate_pem(),
            version: Version::NEWEST,
            key: rand::random(),
            nonces: Nonces::default(),
        },
    };
    ensure!(
        migration.cluster == spec.cluster && spec.cluster_id.is_none_or(|it| it == migration.id()),
        "the {FILE} in {} is another cluster's; move it away",
        dir.display()
    );
    let progress = with_retries(|| spec.map.migration_progress(migration.id()))?;
    if !progress.left.is_empty() || !file.exists() {
        expect_own_and_stopped(&issuer, &progress)?;
    }
    if !file.exists() {
        for entry in progress.left.into_iter().filter_map(Entry::placement) {
            migration.nonces.offer(&entry, rand::random());
        }
        files::write(&draft, &serde_json::to_string(&migration)?, SECRET)?;
    }
    with_retries(|| spec.map.migrate(migration.seal_key(), &migration.nonces))
        .context("the map may have been migrated in part; run this command again")?;

    let mut stored = ClusterSpec::load(dir)?;
    if let Location::Etcd(etcd) = &mut stored.map {
        let key_file = etcd.seal_key.insert(dir.join(SEAL_KEY_FILE));
        migration.install_key(key_file)?;
    }
    let (cluster_id, first_version) = (Some(migration.id()), Some(migration.version));
    ClusterSpec { cluster_id, first_version, migrated: true, ..stored }.save(dir)?;
    if !file.exists() {
        fs::rename(&draft, &file).and_then(|()| File::open(dir)?.sync_all())?;
    }
    print(&format!(
        "The map of {} is migrated. Save a new snapshot of etcd, and back up {}.\n\
         Copy {}, which is secret, to each server, and run there:\n  \
         emberfs migrate --apply {FILE}\n  \
         systemctl start emberfs",
        spec.cluster,
        dir.display(),
        file.display()
    ));
    Ok(())
}

fn expect_own_and_stopped(issuer: &Issuer, progress: &MigrationProgress) -> Result<()> {
    let entries = progress.done.iter().chain(&progress.left);
    let mut members: Vec<_> = entries.cloned().filter_map(Entry::member).collect();
    ensure!(
        !members.is_empty(),
        "the map has no nodes. Correct `map` in cluster.toml, or restore etcd first"
    );
    let map = issuer.spec.open_map()?;
    let revocations = with_retries(|| map.revocations())?;
    ensure!(
        revocations.is_empty() || issuer.authority.verify_revocations(&revocations).number > 0,
        "another authority has signed the map's list of revocations, so the map may belong to another \
         cluster of the same name. If it is this cluster's, first run `emberfs keys revoke --dir DIR`"
    );
    members.retain(|member| member.state != MemberState::Forgotten);
    let stopped = absent(&members);
    members.retain(|member| !stopped.contains(&member.node));
    ensure!(
        members.is_empty(),
        "these nodes are running: {}. Stop the mail software and emberfs on every server first",
        list(members.iter().map(|member| member.node))
    );
    Ok(())
}

fn migrate_node(migration: &Migration, file: &Path) -> Result<()> {
    let config = Config::load(file)?;
    ensure!(
        config.cluster == migration.cluster && is_member(&config, migration)?,
        "the migration is of another cluster than {}. If the authority has been rotated without this \
         server, first give it the files of `emberfs enroll {} --renew`",
        file.display(),
        config.node
    );
    let (node, has_seals) = (config.node, matches!(config.map, Location::Etcd(_)));
    let (cluster_id, first_version) = (Some(migration.id()), Some(migration.version));
    let dirs = MigratingDirs::claim(Config { cluster_id, first_version, ..config })?;

    // Earlier releases refuse these settings, so none of them starts on what follows.
    let file = fs::canonicalize(file)?;
    let mut settings: DocumentMut = files::read(&file)?.parse()?;
    settings["cluster_id"] = value(String::from(migration.id()));
    settings["first_version"] = value(i64::from(migration.version.0));
    settings["migrated"] = value(true);
    if has_seals {
        migration.install_key(&file.with_file_name(SEAL_KEY_FILE))?;
        settings["map"]["etcd"]["seal_key"] = value(SEAL_KEY_FILE);
    }
    let before = fs::metadata(&file)?;
    files::write(&file, &settings.to_string(), before.mode())?;
    chown(&file, Some(before.uid()), Some(before.gid()))?;
    dirs.migrate(&migration.nonces)?;
    print(&format!("Node {node} is migrated. Start it, and delete this server's copy of {FILE}."));
    Ok(())
}

/// Whether a configuration has the migration's id, or has none and trusts the migration's authority.
fn is_member(config: &Config, migration: &Migration) -> Result<bool> {
    if let Some(id) = config.cluster_id {
        return Ok(id == migration.id());
    }
    let trusted = pem::parse_many(files::read(&config.tls.authority)?)?;
    Ok(pem::parse_many(&migration.authority)?.iter().any(|it| trusted.contains(it)))
}

#[test]
fn golden() {
    emberfs_golden::Golden::new("migration").json::<Migration>("file").check();
}
