//! A node's durable record of the volumes that have been removed.
//!
//! A restored map brings a removed volume's entry back, and with it the old names, owners and modes
//! of the directories above that volume. Those directories are free to change only once every node
//! has confirmed the removal. So every node writes the removal down before it confirms, and no node
//! that has kept its disk believes the entry again, whichever other nodes are down.
//!
//! The file has one line of JSON for each removal. Like the map's entries, they are never dropped.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::Duration;

use emberfs_types::{Epoch, Placement, VolumeId};
use serde::{Deserialize, Serialize};
use tracing::warn;

use crate::{Error, Map, Swap, checked_json};

/// The epoch of a false removal once the copies have corrected it. No entry is older.
const VOID: Epoch = Epoch(0);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Removal {
    volume: VolumeId,
    /// Unknown if the node had not heard of the volume. The number alone could be given again, if the
    /// root volume and the map both go back.
    path: Option<String>,
    /// As in the volume's entry. No other volume has it.
    nonce: Option<u64>,
    /// The epoch of the entry that showed the removal, if the node has had no order.
    seen_in: Option<Epoch>,
    /// Whether the order came while the map lacked the volume, which may therefore have any nonce.
    /// `nonce` is then the one that its directory gave, and only a copy with that one is erased.
    #[serde(default)]
    is_unlisted: bool,
}

impl Removal {
    /// The entry to store in place of `found`, if that is the removed volume's and is not a removal.
    /// A removal that only the map has shown may be forged, so it replaces only an older entry that a
    /// restore has brought back. Like any removal in the map, it erases no copy (R21).
    pub fn replacing(&self, found: &Placement) -> Option<Placement> {
        let is_stale = !found.is_removed()
            && (self.nonce == found.nonce || self.is_unlisted)
            && self.path.as_ref().is_none_or(|path| *path == found.path)
            && self.seen_in.is_none_or(|epoch| found.is_restored && found.epoch < epoch);
        let (epoch, copies) = (found.epoch.next(), Vec::new());
        is_stale.then(|| Placement { epoch, copies, is_restored: false, ..found.clone() })
    }

    /// Makes the map show the removal. A volume that the map lacks gets an entry too, or a node that
    /// has missed the order could put the volume back.
    pub fn put_back(&self, map: &dyn Map) -> Result<(), Error> {
        let volume = self.volume;
        loop {
            let is_done = match map.read(volume)? {
                None if self.seen_in.is_some() => true,
                None => {
                    let path = self.path.clone().unwrap_or_default();
                    map.create(&Placement {
                        volume,
                        path,
                        epoch: Epoch(1),
                        nonce: self.nonce,
                        ..Placement::default()
                    })?
                }
                Some(found) => match self.replacing(&found) {
                    Some(removed) => {
                        warn!(%volume, "the map has a volume that was removed; removing it again");
                        map.swap(&found, &removed)? == Swap::Won
                    }
                    None => true,
                },
            };
            if is_done {
                return Ok(());
            }
        }
    }
}

/// The removals that a node knows of. One thread writes them, so that no other waits for the disk.
#[derive(Default)]
pub(crate) struct Removals {
    state: Mutex<State>,
    added: Condvar,
    file: Option<PathBuf>,
}

#[derive(Default)]
struct State {
    all: BTreeMap<VolumeId, Removal>,
    /// Those that are not on the disk yet, oldest first.
    unsaved: Vec<Removal>,
    /// How many of those a write has failed for.
    failed: usize,
}

impl Removals {
    pub fn open(file: PathBuf) -> Self {
        let bytes = fs::read(&file).unwrap_or_else(|error| {
            if error.kind() != ErrorKind::NotFound {
                warn!(file = %file.display(), "removals are known only from the map: {error}");
            }
            Vec::new()
        });
        // A crash can leave part of a line, for a removal that had not been confirmed.
        let lines = bytes.split(|&byte| byte == b'\n').flat_map(checked_json::decode::<Removal>);
        let all = lines.map(|it| (it.volume, it)).collect();
        let state = Mutex::new(State { all, ..State::default() });
        Self { state, added: Condvar::new(), file: Some(file) }
    }

    pub fn all(&self) -> BTreeMap<VolumeId, Removal> {
        self.lock().all.clone()
    }

    pub fn has_order(&self, volume: VolumeId) -> bool {
        self.lock().all.get(&volume).is_some_and(|it| it.seen_in.is_none())
    }

    pub fn ordered_nonce(&self, volume: VolumeId) -> Option<u64> {
        self.lock().all.get(&volume).filter(|it| it.seen_in.is_none())?.nonce
    }

    pub fn is_unlisted(&self, volume: VolumeId) -> bool {
        self.lock().all.get(&volume).is_some_and(|it| it.is_unlisted)
    }

    pub fn is_revival(&self, entry: &Placement) -> bool {
        let is_ordered = |it: &Removal| it.seen_in.is_none() && it.replacing(entry).is_some();
        self.lock().all.get(&entry.volume).is_some_and(is_ordered)
    }

    /// Takes the operator's order, and returns whether it may be confirmed. It may also if the write
    /// has failed, since a volume must be removable from full disks. The write is then repeated.
    /// `path` and `nonce` are both absent if nobody knows the volume's entry.
    pub fn keep_order(&self, volume: VolumeId, path: Option<String>, nonce: Option<u64>) -> bool {
        let mut state = self.lock();
        let known = state.all.get(&volume).filter(|it| it.seen_in.is_none());
        let is_news = |it: &Removal| {
            (path.is_some() && it.path != path) || (nonce.is_some() && it.nonce != nonce)
        };
        if known.is_none_or(is_news) {
            let is_unlisted = path.is_none() && nonce.is_none();
            let seen = state.all.get(&volume).filter(|_| is_unlisted);
            let path = path.or_else(|| seen?.path.clone().filter(|it| !it.is_empty()));
            let nonce = nonce.or_else(|| seen?.nonce);
            self.add(&mut state, Removal { volume, path, nonce, seen_in: None, is_unlisted });
        }
        state.unsaved[state.failed..].iter().all(|it| it.volume != volume)
    }

    /// Takes an entry of the map. That is how a node learns of the removals from before it joined or
    /// lost its disk, and of those at version 1, which has no orders.
    pub fn keep_seen(&self, entry: &Placement) {
        let mut state = self.lock();
        let is_later = |epoch| epoch < entry.epoch && (entry.is_removed() || epoch != VOID);
        let known = state.all.get(&entry.volume);
        if known.map_or(entry.is_removed(), |it| it.seen_in.is_some_and(is_later)) {
            let seen_in = Some(if entry.is_removed() { entry.epoch } else { VOID });
            let path = Some(entry.path.clone());
            let (volume, nonce) = (entry.volume, entry.nonce);
            self.add(&mut state, Removal { volume, path, nonce, seen_in, is_unlisted: false });
        } else if let Some(order) = known.filter(|it| it.is_unlisted && it.path.is_none())
            && entry.is_removed()
            && !entry.path.is_empty()
        {
            // The command writes this entry after the order. Its path narrows what the order can match.
            let is_unlisted = entry.junction.is_none() || entry.nonce.is_some();
            let (path, nonce) = (Some(entry.path.clone()), entry.nonce);
            let order = Removal { path, nonce, is_unlisted, ..order.clone() };
            self.add(&mut state, order);
        }
    }

    fn add(&self, state: &mut State, removal: Removal) {
        state.all.insert(removal.volume, removal.clone());
        state.unsaved.push(removal);
        self.added.notify_one();
    }

    /// Waits for a new removal, but no longer than `timeout`, and writes all that are not on the disk.
    pub fn save(&self, timeout: Duration) {
        let is_idle = |state: &mut State| state.unsaved.len() == state.failed;
        let (state, _) =
            self.added.wait_timeout_while(self.lock(), timeout, is_idle).expect(UNPOISONED);
        let unsaved = state.unsaved.clone();
        drop(state);
        let file = self.file.as_ref().filter(|_| !unsaved.is_empty());
        let outcome = file.map_or(Ok(()), |file| append(file, &unsaved));
        let mut state = self.lock();
        if let Err(error) = outcome {
            if std::mem::replace(&mut state.failed, unsaved.len()) == 0 {
                warn!("cannot keep the list of removed volumes: {error}");
            }
        } else {
            state.unsaved.drain(..unsaved.len());
            state.failed = 0;
        }
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect(UNPOISONED)
    }
}

const UNPOISONED: &str = "nothing panics while it holds the removals";

/// Each line begins with its line break, so that none is joined to what a failed write has left.
fn append(path: &Path, removals: &[Removal]) -> io::Result<()> {
    let mut lines = Vec::new();
    for removal in removals {
        lines.push(b'\n');
        lines.extend(checked_json::encode(removal));
    }
    let mut file = File::options().append(true).create(true).open(path)?;
    file.write_all(&lines)?;
    file.sync_all()?;
    path.parent().map_or(Ok(()), |dir| File::open(dir)?.sync_all())
}

#[test]
fn golden() {
    let entry = Placement { nonce: Some(0x0102_0304_0506_0708), ..Placement::default() };
    emberfs_golden::Golden::new("removals")
        .json::<Removal>("line")
        .json::<emberfs_types::StoredPlacement>("entry")
        .text("entry with a nonce", &serde_json::to_string(&entry).unwrap())
        .check();
}

#[cfg(test)]
mod tests {
    use emberfs_types::NodeId;

    use super::*;
    use crate::Embedded;

    fn live(volume: u32, path: &str, epoch: u64) -> Placement {
        let (volume, epoch, copies) =
            (VolumeId(volume), Epoch(epoch), [1, 2, 3].map(NodeId).into());
        Placement { volume, path: path.into(), epoch, copies, ..Placement::default() }
    }

    #[test]
    fn an_order_is_confirmed_once_it_is_on_the_disk_and_outlives_a_torn_line() {
        let dir = tempfile::tempdir().unwrap();
        let file = dir.path().join("removed");
        for volume in [1, 2].map(VolumeId) {
            let removals = Removals::open(file.clone());
            assert!(!removals.keep_order(volume, Some("/a".into()), None));
            removals.save(Duration::ZERO);
            assert!(removals.keep_order(volume, None, None));
            File::options().append(true).open(&file).unwrap().write_all(b"\n{\"vol").unwrap();
        }
        let map = Embedded::open(&dir.path().join("map")).unwrap();
        map.create(&live(1, "/a", 4)).unwrap();
        let all = Removals::open(file).all();
        all.values().try_for_each(|it| it.put_back(&map)).unwrap();
        assert_eq!(map.list().unwrap().iter().filter(|it| it.is_removed()).count(), 2);
        assert_eq!(all[&VolumeId(1)].replacing(&live(1, "/another", 4)), None);
    }

    #[test]
    fn an_order_is_not_repeated_to_a_volume_at_another_path() {
        let removals = Removals::default();
        removals.keep_order(VolumeId(1), Some("/a".into()), None);
        assert!(removals.is_revival(&live(1, "/a", 4)));
        assert!(!removals.is_revival(&live(1, "/another", 4)));
    }

    #[test]
    fn an_order_holds_only_for_the_volume_with_its_nonce() {
        let removals = Removals::default();
        removals.keep_order(VolumeId(1), Some("/a".into()), Some(u64::MAX - 7));
        let is_revival = |nonce| {
            let stored = serde_json::to_vec(&Placement { nonce, ..live(1, "/a", 4) }).unwrap();
            removals.is_revival(&serde_json::from_slice(&stored).unwrap())
        };
        assert!(is_revival(Some(u64::MAX - 7)));
        assert!(!is_revival(Some(7)) && !is_revival(None));
    }

    #[test]
    fn an_order_for_a_volume_that_the_map_lacks_holds_for_any_nonce_at_its_path() {
        for is_order_first in [true, false] {
            let removals = Removals::default();
            let removed = Placement { copies: Vec::new(), ..live(1, "/a", 1) };
            if is_order_first {
                removals.keep_order(VolumeId(1), None, None);
            }
            removals.keep_seen(&removed);
            removals.keep_order(VolumeId(1), None, None);
            let is_revival =
                |path| removals.is_revival(&Placement { nonce: Some(7), ..live(1, path, 4) });
            assert!(is_revival("/a") && !is_revival("/another"));
            assert_eq!(removals.ordered_nonce(VolumeId(1)), None, "it could erase a later volume");
        }
    }

    #[test]
    fn an_order_for_a_volume_that_the_map_lacks_is_repeated_with_the_nonce_of_its_directory() {
        for is_order_first in [true, false] {
            let removals = Removals::default();
            if is_order_first {
                removals.keep_order(VolumeId(1), None, None);
            }
            let with_nonce = |nonce| Placement { nonce: Some(nonce), ..live(1, "/a", 1) };
            removals.keep_seen(&Placement { copies: Vec::new(), ..with_nonce(7) });
            removals.keep_order(VolumeId(1), None, None);
            assert_eq!(removals.ordered_nonce(VolumeId(1)), Some(7));
            assert!(removals.is_revival(&with_nonce(8)), "release 0.3 drew nonces at random");
        }
    }

    #[test]
    fn after_a_migration_an_order_of_version_1_spares_a_later_volume_with_its_number_and_path() {
        let (removals, mut nonces) = (Removals::default(), crate::Nonces::default());
        removals.keep_order(VolumeId(1), Some("/a".into()), None);
        removals.keep_order(VolumeId(2), Some("/b".into()), None);
        nonces.offer(&live(1, "/a", 1), 7);
        nonces.offer(&Placement { copies: Vec::new(), ..live(2, "/b", 2) }, 8);
        let is_revival = |mut entry| {
            nonces.apply(&mut entry);
            removals.is_revival(&entry)
        };
        assert!(!is_revival(live(1, "/a", 1)), "a later volume is taken for the removed one");
        assert!(is_revival(live(2, "/b", 1)), "a stale copy brings a removed volume back");
    }

    #[test]
    fn a_disk_that_fails_holds_up_no_order_and_gets_it_later() {
        let dir = tempfile::tempdir().unwrap();
        let file = dir.path().join("data/removed");
        let removals = Removals::open(file.clone());
        removals.keep_order(VolumeId(1), None, None);
        removals.save(Duration::ZERO);
        assert!(removals.keep_order(VolumeId(1), None, None));
        fs::create_dir(dir.path().join("data")).unwrap();
        removals.save(Duration::ZERO);
        assert_eq!(Removals::open(file).all().len(), 1);
    }

    #[test]
    fn a_removal_without_an_order_replaces_only_an_older_entry_of_a_restored_map() {
        let removals = Removals::default();
        removals.keep_seen(&Placement { copies: Vec::new(), ..live(1, "/a", 5) });
        let is_replaced = |epoch, is_restored| {
            let found = Placement { is_restored, ..live(1, "/a", epoch) };
            removals.all()[&VolumeId(1)].replacing(&found).is_some()
        };
        assert!(is_replaced(4, true));
        assert!(!is_replaced(4, false) && !is_replaced(6, true));
        removals.keep_seen(&live(1, "/a", 4));
        assert!(is_replaced(4, true), "a late notification counts for nothing");
        removals.keep_seen(&live(1, "/a", 6));
        assert!(!is_replaced(4, true), "the removal has been corrected");
    }
}
