//! Marks a node's directories with their cluster, their node and the cluster version, so that no node
//! uses another node's data, and no build opens data that it cannot read.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::Path;

use emberfs_admin::Config;
use emberfs_admin::certificate::REVOCATIONS_FILE;
use emberfs_net::{ClusterVersion, Serial, Tls};
use emberfs_types::{NodeId, Version};
use serde::{Deserialize, Serialize};
use tracing::warn;

use crate::{Error, dirs};

const IDENTITY: &str = "identity.toml";
/// A second copy of the identity, which stands in if the first is missing, cannot be read, or names another node.
const SPARE_IDENTITY: &str = "identity.spare.toml";
/// A directory that has one of these has been used by some node.
const SIGNS_OF_USE: [&str; 3] = ["journal", "log/journal", "store/index"];
/// Lists the serial numbers of the authorities that the node last trusted. Releases 0.3 and 0.4 wrote it.
const AUTHORITIES: &str = "authorities.json";

#[derive(Serialize, Deserialize)]
struct Identity {
    /// The cluster version. Nothing in the directory is of a later one.
    version: Version,
    /// The cluster's qualified name.
    cluster: String,
    node: NodeId,
}

/// The one field that every version has.
#[derive(Deserialize)]
struct Versioned {
    version: Version,
}

/// The cluster version that the claimed directories name. Raising it overwrites their identities in
/// place, which needs no free space and is atomic, because they fit one sector.
pub fn cluster_version(config: &Config) -> Result<ClusterVersion, Error> {
    let (current, config) = (stored_version(config)?, config.clone());
    let data_dir = config.data_dir.clone();
    let record = move |version| {
        let text = identity(&config, version);
        disks(&config).try_for_each(|dir| {
            overwrite(&dir.join(IDENTITY), &text)?;
            // A node must start even if its disk has no room for a new file.
            if let Err(error) = overwrite(&dir.join(SPARE_IDENTITY), &text) {
                warn!("cannot write {SPARE_IDENTITY} in {}: {error}", dir.display());
            }
            Ok(())
        })
    };
    // One of the two directories may be new, or a crash may have come between their updates.
    record(current).map_err(Error::file(&data_dir))?;
    Ok(ClusterVersion::new(current, Version::SUPPORTED, record))
}

/// Fails for a cluster without an id. Nothing would tell its disks, its map and its removed volumes from
/// others of the same name.
pub fn expect_id(config: &Config) -> Result<(), Error> {
    if !config.needs_migration() {
        return Ok(());
    }
    // A migration is the wrong advice for another cluster's directory.
    stored_version(config).and(Err(Error::Unmigrated(config.data_dir.clone())))
}

/// For a migration: tells apart the clusters that have no ids yet, by their authorities.
pub fn check_authority(config: &Config, tls: &Tls) -> Result<(), Error> {
    // Only `emberfs dev` keeps its map in a directory, and it gives each cluster a random name.
    if matches!(config.map, emberfs_map::Location::Etcd(_)) {
        check_revocations(config, tls)?;
    }
    check_authorities(config, &tls.status().authorities)
}

/// A rotation trusts the old key beside the new one for a while, so the recorded list overlaps the present one.
fn check_authorities(config: &Config, trusted: &[Serial]) -> Result<(), Error> {
    let has_other = |dir: &&Path| {
        let known = fs::read(dir.join(AUTHORITIES)).ok();
        let known = known.and_then(|json| serde_json::from_slice::<Vec<Serial>>(&json).ok());
        known.is_some_and(|known| !known.iter().any(|it| trusted.contains(it)))
    };
    if let Some(dir) = disks(config).find(has_other) {
        return Err(Error::OtherAuthority(dir.join(AUTHORITIES)));
    }
    Ok(())
}

/// For a data directory that has no record of authorities yet. Every release keeps the list of
/// revocations there, even if that is empty, and the list names the authority that has signed it.
fn check_revocations(config: &Config, tls: &Tls) -> Result<(), Error> {
    let path = config.data_dir.join(REVOCATIONS_FILE);
    let is_foreign = config.cluster_id.is_none()
        && !dirs::exists(&config.data_dir.join(AUTHORITIES))?
        && fs::read(&path).is_ok_and(|list| tls.is_of_other_authority(&list));
    if is_foreign { Err(Error::OtherAuthority(path)) } else { Ok(()) }
}

/// The cluster version that a node's directories name. Fails if this build may not open them.
pub fn stored_version(config: &Config) -> Result<Version, Error> {
    let newest = |so_far: Version, dir| Ok(so_far.max(identified(dir, config)?.unwrap_or(so_far)));
    disks(config).try_fold(Version::OLDEST_RUNNABLE, newest)
}

/// The directories that hold the node's copies.
pub fn disks(config: &Config) -> impl Iterator<Item = &Path> {
    [&config.data_dir].into_iter().chain(&config.log_dir).map(AsRef::as_ref)
}

fn identity(config: &Config, version: Version) -> String {
    let identity = Identity { version, cluster: config.qualified_name(), node: config.node };
    toml::to_string(&identity).expect("an identity is valid TOML")
}

fn overwrite(path: &Path, text: &str) -> io::Result<()> {
    if fs::read(path).is_ok_and(|found| found == text.as_bytes()) {
        return Ok(());
    }
    let file = File::options().write(true).create(true).truncate(false).open(path)?;
    file.write_all_at(text.as_bytes(), 0)?;
    file.set_len(text.len() as u64)?;
    file.sync_all()
}

/// Locks the data directory, and checks that it and the journal's directory belong to this node. An
/// empty directory is marked as this node's, so only [`Disks`](crate::disk_presence::Disks) may call this.
pub fn claim_data(config: &Config) -> Result<dirs::Claim, Error> {
    let claim = dirs::lock_data(config)?;
    identify(config).map(|()| claim)
}

/// One of the node's directories that no node has marked, among those that pass `filter`.
pub fn new_directory(
    config: &Config,
    filter: impl Fn(&Path) -> bool,
) -> Result<Option<&Path>, Error> {
    let if_new = |dir| identified(dir, config).map(|it| it.is_none().then_some(dir)).transpose();
    disks(config).filter(|dir| filter(dir)).find_map(if_new).transpose()
}

/// Marks new directories as this node's, and restores a damaged mark from its spare copy.
fn identify(config: &Config) -> Result<(), Error> {
    // A new directory must not be marked while the other one is refused.
    stored_version(config)?;
    disks(config).try_for_each(|dir| identify_one(dir, config))
}

fn identify_one(dir: &Path, config: &Config) -> Result<(), Error> {
    let stored = identified(dir, config)?;
    if !matches!(read_identity(dir, IDENTITY, config), Ok(Some(_))) {
        let path = dir.join(IDENTITY);
        if stored.is_some() {
            warn!("{} is missing or damaged; restoring it from its spare", path.display());
        }
        let version = stored.unwrap_or_else(|| config.least_version());
        let supported = ClusterVersion::default().check(version);
        supported.map_err(|error| Error::UnknownVersion { dir: dir.into(), error })?;
        dirs::replace_durably(&path, &identity(config, version))?;
    }
    Ok(())
}

/// Fails if this build may not open a node's directories, or if an identity in them is damaged.
pub fn check_identities(config: &Config) -> Result<(), Error> {
    disks(config).try_for_each(|dir| {
        read_identity(dir, IDENTITY, config).and(identified(dir, config)).map(drop)
    })
}

/// The cluster version in a directory of this node's, or `None` if the directory is new.
fn identified(dir: &Path, config: &Config) -> Result<Option<Version>, Error> {
    let or_has = |so_far: bool, name| dirs::exists(&dir.join(name)).map(|it| so_far || it);
    let is_used = || SIGNS_OF_USE.into_iter().try_fold(false, or_has);
    match (read_identity(dir, IDENTITY, config), read_identity(dir, SPARE_IDENTITY, config)) {
        (Ok(Some(version)), spare) => Ok(Some(version).max(spare.unwrap_or_default())),
        (
            Ok(None) | Err(Error::Unidentified(_) | Error::File(..) | Error::Foreign { .. }),
            Ok(Some(spare)),
        ) => Ok(Some(spare)),
        (Err(Error::Unidentified(_)), Err(error @ Error::Retired { .. }))
        | (Err(error), _)
        | (Ok(None), Err(error)) => Err(error),
        // The data may be an earlier cluster's.
        (Ok(None), Ok(None)) if config.cluster_id.is_some() && is_used()? => {
            Err(Error::Unidentified(dir.join(IDENTITY)))
        }
        (Ok(None), Ok(None)) => Ok(None),
    }
}

/// The cluster version in one copy of this node's identity, or `None` if there is no such file.
fn read_identity(dir: &Path, name: &str, config: &Config) -> Result<Option<Version>, Error> {
    let path = dir.join(name);
    let text = match fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        text => text.map_err(Error::file(&path))?,
    };
    let damaged = |_| Error::Unidentified(path.clone());
    let Versioned { version } = toml::from_slice(&text).map_err(damaged)?;
    let supported = ClusterVersion::default().check(version.max(Version::OLDEST_RUNNABLE));
    supported.map_err(|error| Error::UnknownVersion { dir: dir.into(), error })?;
    let found: Identity = toml::from_slice(&text).map_err(damaged)?;
    if config.migrated && (&found.cluster, found.node) == (&config.cluster, config.node) {
        return Err(Error::NodeUnmigrated(dir.into()));
    }
    if (&found.cluster, found.node) != (&config.qualified_name(), config.node) {
        return Err(Error::Foreign { dir: dir.into(), cluster: found.cluster, node: found.node });
    }
    // The cluster has been at its first version or later, even if this node has not heard of that.
    match version.max(config.first_version.unwrap_or(version).min(Version::OLDEST_RUNNABLE)) {
        version if version >= Version::OLDEST_RUNNABLE => Ok(Some(version)),
        _ if config.needs_migration() => Err(Error::Unmigrated(dir.into())),
        version => Err(Error::Retired { dir: dir.into(), version }),
    }
}

/// Whether the directories have the identity that a migration gives them, which is that of `config`.
/// Fails unless each has that, or has this node's identity from before the migration, or has none.
pub fn is_migrated(config: &Config) -> Result<bool, Error> {
    let former = Config { cluster_id: None, migrated: false, ..config.clone() };
    let mut left = disks(config).filter(|dir| !matches!(identified(dir, config), Ok(Some(_))));
    left.try_fold(true, |_, dir| identified(dir, &former).map(|_| false))
}

/// Gives the directories the identity of `config`, at its first version or a later one that they have.
pub fn migrate(config: &Config) -> Result<(), Error> {
    for dir in disks(config) {
        let version = identified(dir, config).unwrap_or_default().max(config.first_version);
        let text = identity(config, version.expect("a migration names a version"));
        // From now on the id tells clusters apart, and this record would go stale.
        _ = fs::remove_file(dir.join(AUTHORITIES));
        dirs::replace_durably(&dir.join(SPARE_IDENTITY), &text)?;
        dirs::replace_durably(&dir.join(IDENTITY), &text)?;
    }
    Ok(())
}

/// Raises the directories of a retired version to the oldest that this build runs. Returns whether there were any.
/// Nothing else in them changes, since every later version only adds to the encodings.
pub fn raise_retired(config: &Config) -> Result<bool, Error> {
    let mut retired = Vec::new();
    for dir in disks(config) {
        match identified(dir, config) {
            Err(Error::Retired { .. }) => retired.push(dir),
            other => _ = other?,
        }
    }
    let text = identity(config, Version::OLDEST_RUNNABLE);
    for dir in &retired {
        dirs::replace_durably(&dir.join(SPARE_IDENTITY), &text)?;
        dirs::replace_durably(&dir.join(IDENTITY), &text)?;
    }
    Ok(!retired.is_empty())
}

#[cfg(test)]
pub mod tests {
    use emberfs_map::Location;
    use emberfs_net::Authority;
    use emberfs_types::ClusterId;

    use super::*;

    /// Node 1 of a cluster named `mail`.
    pub fn config(dir: &Path, id: Option<u64>) -> Config {
        let (listen, map) = (([127, 0, 0, 1], 1).into(), Location::Embedded("map".into()));
        let plain = Config::new("mail".into(), NodeId(1), listen, "mnt".into(), dir.into(), map);
        Config { cluster_id: id.map(ClusterId), ..plain }
    }

    fn start(config: &Config) -> Result<ClusterVersion, Error> {
        claim_data(config).and_then(|_claim| cluster_version(config))
    }

    #[test]
    fn the_disk_of_another_cluster_of_the_same_name_is_refused_even_without_its_identity() {
        for old in [None, Some(1)] {
            let dir = tempfile::tempdir().unwrap();
            let new = config(dir.path(), Some(2));
            start(&config(dir.path(), old)).unwrap();
            fs::create_dir_all(dir.path().join("store/index")).unwrap();
            assert!(matches!(start(&new), Err(Error::Foreign { .. })));
            fs::remove_file(dir.path().join(IDENTITY)).unwrap();
            assert!(matches!(start(&new), Err(Error::Foreign { .. })));
            fs::remove_file(dir.path().join(SPARE_IDENTITY)).unwrap();
            assert!(matches!(start(&new), Err(Error::Unidentified(_))));
        }
    }

    #[test]
    fn a_new_node_starts_at_the_oldest_version_that_its_cluster_can_be_at() {
        let dir = tempfile::tempdir().unwrap();
        let founded_at =
            |it| Config { first_version: Some(Version(it)), ..config(dir.path(), Some(1)) };
        assert!(matches!(start(&founded_at(99)), Err(Error::UnknownVersion { .. })));
        assert_eq!(start(&founded_at(2)).unwrap().get(), Version::OLDEST_RUNNABLE);
    }

    #[test]
    fn a_directory_of_a_retired_version_is_refused_until_it_is_raised() {
        for names in [&[IDENTITY][..], &[SPARE_IDENTITY], &[IDENTITY, SPARE_IDENTITY]] {
            let dir = tempfile::tempdir().unwrap();
            let [own, namesake] = [1, 2].map(|id| config(dir.path(), Some(id)));
            assert!(!raise_retired(&own).unwrap());
            assert!(!dir.path().join(IDENTITY).exists(), "a disk may only be unmounted");
            for name in names {
                fs::write(dir.path().join(name), identity(&own, Version(3))).unwrap();
            }
            assert!(matches!(start(&own), Err(Error::Retired { .. })));
            assert!(matches!(raise_retired(&namesake), Err(Error::Foreign { .. })));
            assert!(raise_retired(&own).unwrap());
            assert_eq!(start(&own).unwrap().get(), Version::OLDEST_RUNNABLE);
            start(&own).unwrap().raise(Version::NEWEST).unwrap();
            assert!(!raise_retired(&own).unwrap());
            assert_eq!(start(&own).unwrap().get(), Version::NEWEST);
        }
    }

    #[test]
    fn a_finalized_cluster_of_release_0_2_is_told_from_another_of_its_name_by_its_authority() {
        let dir = tempfile::tempdir().unwrap();
        fs::write(dir.path().join(AUTHORITIES), "[1, 2]").unwrap();
        let check = |trusted| {
            let trusted: Vec<_> = serde_json::from_str(trusted).unwrap();
            check_authorities(&config(dir.path(), None), &trusted)
        };
        ["[1]", "[1, 2]", "[2]"].into_iter().try_for_each(check).unwrap();
        assert!(matches!(check("[3]"), Err(Error::OtherAuthority(_))));
    }

    #[test]
    fn a_disk_of_release_0_2_is_told_from_its_namesakes_by_its_list_of_revocations() {
        let dir = tempfile::tempdir().unwrap();
        let (config, path) = (config(dir.path(), None), dir.path().join(REVOCATIONS_FILE));
        let keep_list_of = |authority: &Authority| {
            fs::write(&path, authority.sign_revocations("mail", 0, &[].into()).unwrap()).unwrap();
        };
        let is_accepted = |authority: &Authority| {
            let tls = Tls::new(&authority.issue("mail", NodeId(1)).unwrap()).unwrap();
            check_revocations(&config, &tls).is_ok()
        };
        let [mut own, other] = [(); 2].map(|()| Authority::generate("mail").unwrap());
        assert!(is_accepted(&own));
        keep_list_of(&own);
        assert!(is_accepted(&own) && !is_accepted(&other));

        own.add_key("mail").unwrap();
        assert!(is_accepted(&own));
        keep_list_of(&own);
        own.retire_old_keys();
        assert!(is_accepted(&own) && !is_accepted(&other));

        // The last bytes of a list are its signature.
        keep_list_of(&own);
        let mut list = fs::read(&path).unwrap();
        let at = list.len() - 40;
        list[at] = if list[at] == b'A' { b'B' } else { b'A' };
        for damaged in [&list[..], &list[..100], b""] {
            fs::write(&path, damaged).unwrap();
            assert!(is_accepted(&own));
        }
    }

    #[test]
    fn a_directory_of_version_1_is_refused_until_it_is_migrated() {
        let dir = tempfile::tempdir().unwrap();
        let old = config(dir.path(), None);
        fs::write(dir.path().join(IDENTITY), identity(&old, Version(1))).unwrap();
        assert!(matches!(start(&old), Err(Error::Unmigrated(_))));
        let first_version = Some(Version::NEWEST);
        let [new, namesake] = [1, 2].map(|id| Config {
            first_version,
            migrated: true,
            ..config(dir.path(), Some(id))
        });
        assert!(matches!(start(&new), Err(Error::NodeUnmigrated(_))));
        assert!(is_migrated(&Config { node: NodeId(2), ..new.clone() }).is_err());
        assert!(!is_migrated(&new).unwrap());

        migrate(&new).unwrap();
        assert!(is_migrated(&new).unwrap());
        assert_eq!(start(&new).unwrap().get(), Version::NEWEST);
        assert!(matches!(start(&old), Err(Error::Foreign { .. })));
        assert!(matches!(start(&namesake), Err(Error::Foreign { .. })));
        assert!(matches!(is_migrated(&namesake), Err(Error::Foreign { .. })));
    }

    #[test]
    fn a_first_version_that_was_added_by_hand_does_not_stand_in_for_an_id() {
        let with = |id| Config { first_version: Some(Version::V5), ..config("data".as_ref(), id) };
        assert!(matches!(expect_id(&with(None)), Err(Error::Unmigrated(_))));
        expect_id(&with(Some(1))).unwrap();
    }

    #[test]
    fn an_identity_that_is_damaged_into_another_name_is_restored_from_its_spare() {
        let dir = tempfile::tempdir().unwrap();
        let (config, path) = (config(dir.path(), None), dir.path().join(IDENTITY));
        start(&config).unwrap();
        fs::write(&path, fs::read_to_string(&path).unwrap().replace("mail", "maid")).unwrap();
        assert!(start(&config).is_ok(), "the node does not start");
    }

    #[test]
    fn a_node_whose_identity_is_deleted_or_damaged_starts_and_knows_the_cluster_version() {
        let dir = tempfile::tempdir().unwrap();
        let (config, path) = (config(dir.path(), None), dir.path().join(IDENTITY));
        start(&config).unwrap().raise(Version::NEWEST).unwrap();
        let sound = fs::read(&path).unwrap();

        fs::remove_file(&path).unwrap();
        assert_eq!(start(&config).unwrap().get(), Version::NEWEST);
        fs::write(&path, b"ve\x8dsion = 2").unwrap();
        assert!(check_identities(&config).is_err());
        assert_eq!(start(&config).unwrap().get(), Version::NEWEST);
        assert_eq!(fs::read(&path).unwrap(), sound);
    }
}

#[test]
fn golden() {
    emberfs_golden::Golden::new("identity").json::<Identity>("identity").check();
}
