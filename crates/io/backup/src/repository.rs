//! Creating and opening a repository, and finding the backups in it.

use std::collections::{BTreeMap, BTreeSet};
use std::{env, fmt, fs};

use emberfs_types::text;
use serde::{Deserialize, Serialize};

use crate::check::Checked;
use crate::crypto::{self, Cipher, MasterKey, Secret};
use crate::manifest::{BackupId, Manifest, Object, ObjectId, Summary};
use crate::restore::Held;
use crate::storage::{self, Storage};
use crate::{Error, Result, catalog, names, parallel};

/// The version of everything that is stored. It changes with any type that is.
const FORMAT: u32 = 1;
/// Lines of `NAME=value`, which a server's node and its commands both use.
const VARIABLES_FILE: &str = "/etc/emberfs/backup.env";
const CONFIG: &str = "config";

/// All that is needed to open a repository.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Access {
    /// A directory, or `s3://bucket/prefix`.
    pub url: String,
    /// The key.
    pub secret: Secret,
    /// The `AWS_*` variables.
    pub variables: BTreeMap<String, String>,
}

impl Access {
    /// Takes the `AWS_*` variables from this process's environment. Unless that has an access key,
    /// `/etc/emberfs/backup.env` supplies those that it lacks.
    pub fn from_env(url: String, secret: Secret) -> Self {
        let has_key = env::var_os("AWS_ACCESS_KEY_ID").is_some();
        let file = fs::read(VARIABLES_FILE).ok().filter(|_| !has_key).unwrap_or_default();
        let stored = parse_variables(&file).into_iter();
        let own = env::vars_os()
            .filter_map(|(name, value)| name.into_string().ok().zip(value.into_string().ok()));
        let variables = stored.chain(own).filter(|(name, _)| name.starts_with("AWS_"));
        Self { url, secret, variables: variables.collect() }
    }

    /// Fails if opening the repository could use a file or a credential of the machine that opens
    /// it. A node checks this before it obeys an order, which may come from a stolen peer.
    pub fn expect_self_contained(&self) -> Result<()> {
        let is_directory = !self.url.contains("://");
        if is_directory { Ok(()) } else { storage::expect_self_contained(&self.variables) }
    }
}

/// Reads lines of `NAME=value`, which may have been copied from a shell script.
fn parse_variables(file: &[u8]) -> Vec<(String, String)> {
    let variable = |line: &str| {
        let (name, value) = line.trim().trim_start_matches("export ").split_once('=')?;
        let value = value.split(" #").next()?.trim().trim_matches(['"', '\'']);
        Some((name.trim().to_owned(), value.to_owned()))
    };
    text::decode_lossy(file).lines().filter_map(variable).collect()
}

impl fmt::Debug for Access {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Access").field("url", &self.url).finish_non_exhaustive()
    }
}

/// The only object that is not encrypted.
#[derive(Serialize, Deserialize)]
struct Config {
    format: u32,
    salt: String,
    /// Tells a wrong key from a damaged repository.
    key_check: String,
    /// Tells a damaged `config` from a wrong key.
    checksum: crypto::Hash,
}

impl Config {
    fn checksum(salt: &str, key_check: &str) -> crypto::Hash {
        crypto::hash([salt, key_check].concat().as_bytes())
    }
}

/// An open repository.
pub struct Repository {
    pub(crate) storage: Storage,
    pub(crate) key: MasterKey,
}

impl Repository {
    /// Creates a repository. `save_key` is called once the place is known to be free, and before
    /// anything depends on the key.
    pub fn init(access: &Access, save_key: impl FnOnce() -> Result<()>) -> Result<()> {
        let url = &access.url;
        if !url.contains("://") {
            fs::create_dir_all(url).map_err(Error::file(url))?;
        }
        let storage = Storage::probe(url, &access.variables)?;
        let taken = || Error::AlreadyARepository(url.clone());
        match storage.get(CONFIG) {
            Err(Error::Missing(_)) if !has_backups(&storage)? => {}
            Ok(_) | Err(Error::Missing(_)) => return Err(taken()),
            Err(error) => return Err(error),
        }
        let salt = crypto::random_hex();
        let key_check = MasterKey::derive(&access.secret.as_text(), &salt).pseudonym(b"");
        let checksum = Config::checksum(&salt, &key_check);
        let config = Config { format: FORMAT, salt, key_check, checksum };
        let config = serde_json::to_vec(&config).expect("it has only strings and numbers");
        storage.create_once(CONFIG, &config, save_key)?.then_some(()).ok_or_else(taken)
    }

    /// Fails if the repository is no longer there.
    pub(crate) fn expect_config(&self) -> Result<()> {
        self.storage.get(CONFIG).map(drop)
    }

    /// Opens a repository, and checks the key.
    pub fn open(access: &Access) -> Result<Self> {
        let storage = Storage::probe(&access.url, &access.variables)?;
        let config = match storage.get(CONFIG) {
            Err(Error::Missing(_)) if has_backups(&storage).unwrap_or(false) => None,
            Err(Error::Missing(_)) => return Err(Error::NotARepository(access.url.clone())),
            config => serde_json::from_str::<Config>(&text::decode_lossy(&config?)).ok(),
        };
        let config = config
            .filter(|config| config.checksum == Config::checksum(&config.salt, &config.key_check))
            .ok_or_else(|| {
                let url = &access.url;
                Error::Refused(format!(
                    "{url}/{CONFIG} is damaged or gone. Put back the copy kept with the key"
                ))
            })?;
        if config.format != FORMAT {
            return Err(Error::Format(config.format));
        }
        // Earlier releases have made repositories from the file's very bytes, with any byte order mark.
        let spellings = [access.secret.as_text(), access.secret.clone()];
        let mut keys = spellings.iter().map(|secret| MasterKey::derive(secret, &config.salt));
        let key = keys.find(|key| key.pseudonym(b"") == config.key_check);
        let key = key.ok_or_else(|| Error::WrongKey(access.url.clone()))?;
        Ok(Self { storage: Storage::connect(&access.url, &access.variables)?, key })
    }

    /// Makes a backup fail, even one that waits for the store, once `cancel` gives a reason.
    pub fn cancel_when(&mut self, cancel: impl Fn() -> Option<String> + Send + Sync + 'static) {
        self.storage.set_cancel(Box::new(cancel));
    }

    /// How many bytes have been read from the repository since it was opened.
    pub fn downloaded_bytes(&self) -> u64 {
        self.storage.downloaded()
    }

    /// The backups of the volume that holds `path`, and of the volumes below it, oldest first.
    /// A manifest that cannot be read gives an error in its place.
    pub fn list(&self, path: &[u8]) -> Result<Vec<Result<(Summary, Checked)>>> {
        let volumes = self.volumes_around(path)?;
        let ledgers = parallel::map(&volumes, |(volume, _)| volume.ledger())?;
        let volumes = volumes.iter().zip(&ledgers);
        let backups =
            volumes.flat_map(|((it, ids), ledger)| ids.iter().map(move |&id| ((it, ledger), id)));
        let mut backups: Vec<_> = backups.collect();
        backups.sort_by_key(|&(_, id)| id);
        let listed = parallel::map(backups, |((volume, ledger), id)| match volume.manifest(id) {
            // A `prune` has just removed it.
            Err(Error::Missing(_)) => Ok(None),
            Err(error) if !error.is_unusable() => Err(error),
            manifest => Ok(Some(manifest.map(|it| (it.summary.clone(), ledger.checked(&it))))),
        })?;
        Ok(listed.into_iter().flatten().collect())
    }

    /// Whether some backup has this path, or a volume below it.
    pub fn knows(&self, path: &std::path::Path) -> Result<bool> {
        let path = path.as_os_str().as_encoded_bytes();
        let held =
            self.volumes_above(path)?.pop().map(|it| Self::held_as(&it, path)).transpose()?;
        Ok(held.flatten().is_some() || !self.known_volumes(path)?.is_empty())
    }

    /// The ids of every volume's backups, even of those that have lost their manifests.
    pub fn backup_ids(&self) -> Result<BTreeSet<BackupId>> {
        let ids = parallel::map(self.known_volumes(b"/")?, |prefix| {
            let volume = VolumeStore { repository: self, prefix };
            Ok([volume.backups()?, volume.receipts()?])
        })?;
        Ok(ids.into_iter().flatten().flatten().collect())
    }

    pub(crate) fn volume(&self, path: &[u8]) -> VolumeStore<'_> {
        VolumeStore { repository: self, prefix: format!("{}/{}", self.prefix(path), names::VOLUME) }
    }

    /// The volumes at or below `path`, each with its backups in order.
    pub(crate) fn volumes_below(&self, path: &[u8]) -> Result<Vec<VolumeBackups<'_>>> {
        let mut volumes = parallel::map(self.known_volumes(path)?, |prefix| {
            let volume = VolumeStore { repository: self, prefix };
            volume.backups().map(|ids| (volume, ids))
        })?;
        volumes.retain(|(_, ids)| !ids.is_empty());
        Ok(volumes)
    }

    /// The volumes above `path`, outermost first, each with its backups in order.
    pub(crate) fn volumes_above(&self, path: &[u8]) -> Result<Vec<VolumeBackups<'_>>> {
        let names: Vec<_> = components(path).collect();
        let mut volumes = parallel::map(0..names.len(), |depth| {
            let volume = self.volume(&names[..depth].join(&b'/'));
            volume.backups().map(|ids| (volume, ids))
        })?;
        volumes.retain(|(_, ids)| !ids.is_empty());
        Ok(volumes)
    }

    /// The volume that holds `path`, and those below it. The volume above counts only if its backups
    /// show that it holds the path, so that a wrong path does not stand for the root volume.
    pub(crate) fn volumes_around(&self, path: &[u8]) -> Result<Vec<VolumeBackups<'_>>> {
        let mut volumes = self.volumes_below(path)?;
        let own = self.volume(path).prefix;
        if volumes.iter().all(|(volume, _)| volume.prefix != own)
            && let Some(above) = self.volumes_above(path)?.pop()
        {
            match Self::held_as(&above, path)? {
                Some(Held::Contents) => volumes.push(above),
                Some(Held::Link) if volumes.is_empty() => {
                    return Err(Error::Refused(format!(
                        "{} is a symbolic link, which may lead into another volume. Give the path that \
                         it leads to",
                        path.escape_ascii()
                    )));
                }
                _ => {}
            }
        }
        // A volume whose first backup has not ended has only a lock.
        if volumes.is_empty()
            && components(path).next().is_some()
            && self.known_volumes(path)?.is_empty()
        {
            return Err(Error::Refused(format!(
                "{} is in no backup that can be read. The path starts at the top of the file \
                 system, without the mount point",
                path.escape_ascii()
            )));
        }
        Ok(volumes)
    }

    /// The backups that have lost their manifests, of the volumes at, below and above `path`.
    pub(crate) fn lost_backups(&self, path: &[u8]) -> Result<Vec<(VolumeStore<'_>, BackupId)>> {
        let (mut prefixes, names) =
            (self.known_volumes(path)?, components(path).collect::<Vec<_>>());
        prefixes.extend((0..names.len()).map(|it| self.volume(&names[..it].join(&b'/')).prefix));
        let lost = parallel::map(prefixes, |prefix| {
            let (volume, mut lost) = (VolumeStore { repository: self, prefix }, Vec::new());
            let (receipts, backups) = (volume.receipts()?, volume.backups()?);
            for id in receipts.into_iter().filter(|id| !backups.contains(id)) {
                if volume.has_lost_manifest(id)? {
                    lost.push((volume.clone(), id));
                }
            }
            Ok(lost)
        })?;
        Ok(lost.concat())
    }

    pub(crate) fn is_above(&self, volume: &VolumeStore<'_>, path: &[u8]) -> bool {
        !volume.prefix.starts_with(&self.prefix(path))
    }

    /// Each name is hashed by itself, so that a listing finds the volumes below a path.
    pub(crate) fn prefix(&self, path: &[u8]) -> String {
        components(path).flat_map(|name| ["/".into(), self.key.pseudonym(name)]).collect()
    }
}

fn has_backups(storage: &Storage) -> Result<bool> {
    Ok(!storage.list("manifests")?.is_empty() || storage.exists(catalog::VOLUMES)?)
}

/// The names in a path.
pub fn components(path: &[u8]) -> impl Iterator<Item = &[u8]> {
    path.split(|&byte| byte == b'/').filter(|name| !matches!(*name, b"" | b"."))
}

pub type VolumeBackups<'a> = (VolumeStore<'a>, Vec<BackupId>);

/// One volume's part of a repository. Volumes share no objects.
#[derive(Clone)]
pub struct VolumeStore<'a> {
    pub repository: &'a Repository,
    pub prefix: String,
}

impl VolumeStore<'_> {
    pub fn storage(&self) -> &Storage {
        &self.repository.storage
    }

    pub fn has_manifest(&self, id: BackupId) -> Result<bool> {
        self.storage().exists(&self.manifest_name(id))
    }

    /// Whether a backup that has been complete is gone, and not by `prune`, which deletes the manifest last.
    pub fn has_lost_manifest(&self, id: BackupId) -> Result<bool> {
        Ok(!self.has_manifest(id)?
            && (self.storage().exists(&self.receipt_name(id))? || self.is_entered_as_done(id)?))
    }

    pub fn manifest_name(&self, id: BackupId) -> String {
        format!("manifests{}/{id}", self.prefix)
    }

    pub fn manifest(&self, id: BackupId) -> Result<Manifest> {
        let cipher = self.repository.key.cipher(self.manifest_name(id));
        let bytes = cipher.open(0, &self.storage().get(&cipher.object)?)?;
        // It is authentic, so this is not damage, which `prune` would be free to delete.
        Manifest::decode(&bytes).map_err(|_| Error::Undecodable(cipher.object))
    }

    pub fn put_manifest(&self, manifest: &Manifest) -> Result<()> {
        let cipher = self.repository.key.cipher(self.manifest_name(manifest.summary.id));
        let mut object = Vec::new();
        cipher.append(&mut object, &manifest.encode());
        self.storage().put(&cipher.object, object)
    }

    /// Records that a backup is complete, so that the loss of its manifest will show.
    pub fn put_receipt(&self, id: BackupId) -> Result<()> {
        self.storage().put(&self.receipt_name(id), Vec::new())
    }

    pub fn delete_receipt(&self, id: BackupId) -> Result<()> {
        self.storage().delete(&self.receipt_name(id))
    }

    fn receipt_name(&self, id: BackupId) -> String {
        format!("receipts{}/{id}", self.prefix)
    }

    pub fn object_name(&self, id: ObjectId) -> String {
        format!("data{}/{id}", self.prefix)
    }

    pub fn cipher(&self, id: ObjectId) -> Cipher {
        self.repository.key.cipher(self.object_name(id))
    }

    pub fn put_object(&self, id: ObjectId, bytes: Vec<u8>) -> Result<Object> {
        self.storage().check_cancelled()?;
        let (size, hash) = (bytes.len() as u64, crypto::hash(&bytes));
        self.storage().put(&self.object_name(id), bytes)?;
        Ok(Object { size, hash, live: size })
    }

    /// The packs and tables that are listed, with their sizes.
    pub fn objects(&self) -> Result<BTreeMap<ObjectId, u64>> {
        let listed = self.storage().list(&format!("data{}", self.prefix))?;
        let id = |name: &str| name.rsplit('/').next()?.parse().ok();
        Ok(listed.iter().filter_map(|it| Some((id(&it.name)?, it.size))).collect())
    }

    /// Reads a whole object, and tells whether it is as a manifest records it.
    pub fn is_sound(&self, id: ObjectId, expected: &Object) -> Result<bool> {
        match self.storage().get(&self.object_name(id)) {
            Err(error) if error.is_unusable() => Ok(false),
            bytes => Ok(crypto::hash(&bytes?) == expected.hash),
        }
    }
}

#[test]
fn variables_may_be_saved_as_for_a_shell_or_on_windows() {
    let file = "\u{feff}A=1\r\n export B = 'x=#2' # the secret\r\n";
    let expected = [("A", "1"), ("B", "x=#2")].map(|(name, value)| (name.into(), value.into()));
    assert_eq!(parse_variables(file.as_bytes()), expected);
}

#[test]
fn a_key_opens_its_repository_however_it_was_saved() {
    let dir = tempfile::tempdir().unwrap();
    let access = |repo: &str, key: &[u8]| {
        fs::write(dir.path().join("key"), key).unwrap();
        let secret = Secret::read(&dir.path().join("key")).unwrap();
        Access::from_env(dir.path().join(repo).display().to_string(), secret)
    };
    let (marked, binary) = (b"\xef\xbb\xbfkey\r\n", b"\xff\xfe\x00\xd8\r\x80");
    Repository::init(&access("new", marked), || Ok(())).unwrap();
    let saved: [&[u8]; 4] = [b"key", marked, b"\xff\xfek\0e\0y\0\n\0", b"\xfe\xff\0k\0e\0y\0\n"];
    for key in saved {
        Repository::open(&access("new", key)).unwrap();
    }
    assert!(matches!(Repository::open(&access("new", b"kex")), Err(Error::WrongKey(_))));

    // This is how release 0.5 made a repository.
    for key in [&marked[..], binary] {
        let (access, salt) = (access("new", key), crypto::random_hex());
        let key_check = MasterKey::derive(&access.secret, &salt).pseudonym(b"");
        let checksum = Config::checksum(&salt, &key_check);
        let config = serde_json::to_string(&Config { format: FORMAT, salt, key_check, checksum });
        fs::write(dir.path().join("new/config"), format!("\u{feff}{}\r\n", config.unwrap()))
            .unwrap();
        Repository::open(&access).unwrap();
    }
}

#[test]
fn golden() {
    emberfs_golden::Golden::new("backup-repository")
        .json::<Config>("config")
        .postcard::<Manifest>("manifest")
        .postcard::<crate::Addenda>("addenda")
        .postcard::<crate::manifest::Seen>("seen")
        .postcard::<emberfs_types::Removal>("removal")
        .postcard::<crate::manifest::Upkeep>("upkeep")
        .postcard::<crate::VolumeSettings>("settings")
        .postcard::<crate::check::Ledger>("ledger")
        .postcard::<crate::Holds>("holds")
        .postcard::<crate::HeldFile>("held file")
        .check();
}
