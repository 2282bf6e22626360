//! Keeps a replaced server from starting beside its replacement, if both have the node's files and name.
//! The peers would take the two for one copy, and each could then complete a different quorum.
//! If it cannot reach its replacement, the map names only one of the two, and the other stops.

use std::hash::{Hash, Hasher};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::Duration;
use std::{fs, io, thread};

use emberfs_admin::Config;
use emberfs_journal::Recovery;
use emberfs_map::{KnownEntries, Location, Tenancy};
use emberfs_net::{Querier, Tls};
use emberfs_types::ServerId;
use siphasher::sip::SipHasher13;
use tracing::warn;

use crate::{Error, dirs};

const TIMEOUT: Duration = Duration::from_secs(2);
/// A file in the runtime directory, which keeps the server's id the same through a restart of the daemon.
const SERVER_ID: &str = "server-id";
/// The id of this boot, which alone tells apart two clones whose firmware gives the same UUID or none. In case that
/// is hidden, also the installation's id, and those that a PC's or a board's firmware gives.
const MACHINE_IDS: [&str; 4] = [
    "proc/sys/kernel/random/boot_id",
    "etc/machine-id",
    "sys/class/dmi/id/product_uuid",
    "sys/firmware/devicetree/base/serial-number",
];

/// Where the node keeps the cluster's members.
pub fn members_file(config: &Config) -> PathBuf {
    config.data_dir.join("nodes.json")
}

/// Fails if this node answers at its address. It must not be listening yet.
pub fn expect_none(config: &Config, tls: Option<Tls>) -> Result<(), Error> {
    let (node, members) = (config.node, members_file(config));
    let querier = Querier { cluster: config.qualified_name(), node, tls };
    let (sender, found) = mpsc::channel();
    // The thread is not joined, because neither a read of the disk nor a name lookup has a timeout.
    thread::spawn(move || {
        let Some(address) = KnownEntries::address_in(&members, node) else { return };
        let answer = querier.ask(node, &address, TIMEOUT).unwrap_or_default();
        if serde_json::from_slice::<serde_json::Value>(&answer).is_ok() {
            _ = sender.send(address);
        }
    });
    found.recv_timeout(TIMEOUT).map_or(Ok(()), |address| Err(Error::Replaced(address)))
}

/// An id that lasts until a reboot, and that neither a copy of the node's files nor a clone of its disks takes along.
/// Another id costs a write to the map.
pub fn server_id(config: &Config) -> Result<ServerId, Error> {
    let path = config.runtime_dir().join(SERVER_ID);
    if let Some(kept) = fs::read_to_string(&path).ok().and_then(|it| it.parse().ok()) {
        return Ok(ServerId(kept));
    }
    let id = derive_id("/".as_ref(), &config.data_dir).map_err(Error::file(&config.data_dir))?;
    if let Err(error) = dirs::replace_file(&path, &id.to_string()) {
        warn!("cannot write {}: {error}", path.display());
    }
    Ok(id)
}

fn derive_id(root: &Path, data_dir: &Path) -> io::Result<ServerId> {
    let (dir, mut hasher) = (fs::metadata(data_dir)?, SipHasher13::new());
    let machine = MACHINE_IDS.map(|file| fs::read(root.join(file)).ok());
    (machine, dir.ino(), dir.created().ok()).hash(&mut hasher);
    Ok(ServerId::from_hash(hasher.finish()))
}

/// `None` for a daemon without its copies, or if the map is a directory, which no second server can use.
pub fn tenancy(
    config: &Config,
    server: Option<ServerId>,
    recovery: &Recovery,
    tls: Option<&Tls>,
) -> Option<Tenancy> {
    let server = server?;
    let has_caught_up = recovery.copies.values().any(|copy| copy.caught_up.is_some());
    matches!(config.map, Location::Etcd(_))
        .then(|| Tenancy::new(server, has_caught_up).unless_revoked(revokes(tls.cloned())))
}

/// Takes each list of revocations, and says whether this certificate has been revoked by then.
pub fn revokes(mut tls: Option<Tls>) -> impl FnMut(&[u8]) -> bool {
    move |list| {
        tls.as_mut().is_some_and(|tls| {
            tls.offer_revocations(list);
            tls.status().is_revoked
        })
    }
}

#[test]
fn a_clone_of_a_servers_disks_on_another_machine_is_another_server() {
    let root = tempfile::tempdir().unwrap();
    for file in ["sys/class/dmi/id/product_uuid", "proc/sys/kernel/random/boot_id"] {
        let file = root.path().join(file);
        fs::create_dir_all(file.parent().unwrap()).unwrap();
        let [first, clone, restarted] = ["first", "second", "first"].map(|id| {
            fs::write(&file, id).unwrap();
            derive_id(root.path(), root.path()).unwrap()
        });
        assert!(first != clone && first == restarted, "{}", file.display());
    }
}
