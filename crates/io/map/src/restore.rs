//! Repairs a map that was restored from a backup, by writing back the newer entries that this node
//! has kept.
//!
//! A node keeps the entry of each volume that it has held, as that volume's copies know it. It also
//! keeps every node's entry, because a node that the operator has forgotten must stay out,
//! whichever of the other nodes is up. The same goes for [removals](crate::removals).

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};

use emberfs_types::{Member, NodeId, Placement, VolumeId};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tracing::warn;

use crate::kept_file::{self, KeptFile};
use crate::removals::{Removal, Removals};
use crate::{Entry, Error, Map, Swap, Tenancy, checked_json};

/// What a node remembers of the map.
#[derive(Default)]
pub struct KnownEntries {
    placements: Mutex<BTreeMap<VolumeId, Placement>>,
    members: Mutex<BTreeMap<NodeId, Member>>,
    /// The members of a file without a checksum, until the first listing.
    unchecked_members: Mutex<Vec<Member>>,
    /// Where the members are kept. The placements are in the journal.
    file: Option<KeptFile>,
    watermark_file: Option<PathBuf>,
    pub(crate) removals: Removals,
    /// Whether the node runs without its journal, and so cannot say that it has written back its entries.
    pub lacks_journal: bool,
    /// `None` if the daemon has no copies, or if only one machine can use the map.
    pub tenancy: Mutex<Option<Tenancy>>,
    /// `None` if the daemon has no copies.
    pub journal_check: Option<crate::JournalCheck>,
}

/// The entries that a listing has not shown to be as good as the node's own.
pub(crate) struct Gaps {
    placements: BTreeMap<VolumeId, Placement>,
    members: BTreeMap<NodeId, Member>,
    removals: BTreeMap<VolumeId, Removal>,
}

const WATERMARK_FILE: &str = "map-watermark.json";

impl KnownEntries {
    /// For a migration: gives a checksum to the watermark beside the members' `file`, so that it is believed.
    pub fn migrate_watermark(file: &Path) -> io::Result<()> {
        let file = file.with_file_name(WATERMARK_FILE);
        let watermark = read::<Option<crate::Watermark>>(&file).unwrap_or_default();
        watermark.map_or(Ok(()), |it| write(&file, &it))
    }

    /// Starts from the entries in the node's journal, and from the members that `file` holds. The
    /// removals and the watermark are kept beside that file.
    pub fn open(held: impl IntoIterator<Item = Placement>, file: PathBuf) -> Self {
        let members: Vec<Member> = read(&file).unwrap_or_else(|error| {
            warn!(file = %file.display(), "the other nodes are known only from the map: {error}");
            Vec::new()
        });
        let is_checked = fs::read(&file).is_ok_and(|it| checked_json::has_checksum(&it));
        let (members, unchecked) =
            if is_checked { (members, Vec::new()) } else { (Vec::new(), members) };
        Self {
            unchecked_members: Mutex::new(unchecked),
            placements: Mutex::new(held.into_iter().map(|it| (it.volume, it)).collect()),
            members: Mutex::new(members.into_iter().map(|it| (it.node, it)).collect()),
            removals: Removals::open(file.with_file_name("removed.jsonl")),
            watermark_file: Some(file.with_file_name(WATERMARK_FILE)),
            file: Some(KeptFile::new(file)),
            lacks_journal: false,
            tenancy: Mutex::default(),
            journal_check: None,
        }
    }

    /// A node's address by the members that `file` holds, if that can be read.
    pub fn address_in(file: &std::path::Path, node: NodeId) -> Option<String> {
        let members: Vec<Member> = read(file).ok()?;
        Some(members.into_iter().find(|it| it.node == node)?.address)
    }

    pub(crate) fn member_count(&self) -> usize {
        lock(&self.members).len()
    }

    pub(crate) fn watermark_file(&self) -> Option<PathBuf> {
        self.watermark_file.clone()
    }

    /// The node's entry with this server's tenure, if that is yet to be stored. Fails if this server must stop.
    pub(crate) fn check_tenure(&self, node: NodeId) -> Result<Option<Member>, Error> {
        let (mut tenancy, own) = (lock(&self.tenancy), lock(&self.members).get(&node).cloned());
        let Some((tenancy, own)) = tenancy.as_mut().zip(own) else { return Ok(None) };
        Ok(tenancy.check(own.tenure)?.map(|it| Member { tenure: Some(it), ..own }))
    }

    pub(crate) fn keep_placement(&self, entry: Placement) {
        lock(&self.placements).insert(entry.volume, entry);
    }

    /// Writes a volume's entry back, if this node has kept one. Returns whether it did.
    pub(crate) fn put_back(&self, map: &dyn Map, volume: VolumeId) -> bool {
        let known = lock(&self.placements).get(&volume).cloned();
        known.is_some_and(|known| put_back(map, &known).is_ok())
    }

    /// Takes in what the map says of some nodes, and puts right what is out of date in it.
    pub(crate) fn keep_members(&self, heard: &mut [Member]) {
        let (mut members, mut is_news) = (lock(&self.members), false);
        for member in heard {
            *member = member.merged(members.get(&member.node));
            is_news |= members.insert(member.node, member.clone()).as_ref() != Some(member);
        }
        if let Some(file) = self.file.as_ref().filter(|_| is_news) {
            let all: Vec<_> = members.values().collect();
            file.set(checked_json::encode(&all));
        }
    }

    /// Takes in the members of a file without a checksum, but only if the map has been restored or lost since
    /// this node checked in. Otherwise whatever the map lacks of them is damage.
    pub(crate) fn settle_unchecked(&self, map: &dyn Map, node: NodeId) -> Result<(), Error> {
        let mut unchecked = lock(&self.unchecked_members);
        if !unchecked.is_empty() && !map.unheard(&[node])?.is_empty() {
            self.keep_members(&mut unchecked);
        }
        unchecked.clear();
        Ok(())
    }

    /// Everything, since a listing has yet to begin.
    pub(crate) fn gaps(&self) -> Gaps {
        Gaps {
            placements: lock(&self.placements).clone(),
            members: lock(&self.members).clone(),
            removals: self.removals.all(),
        }
    }
}

impl Gaps {
    /// Also turns the entries of removed volumes into removals, so that the node never believes them.
    pub fn strike_out(&mut self, listed: &mut [Entry]) {
        for entry in listed {
            match entry {
                Entry::Member(found) => {
                    if found.merged(self.members.get(&found.node)) == *found {
                        self.members.remove(&found.node);
                    }
                }
                Entry::Placement(found) => {
                    match self.removals.get(&found.volume).and_then(|it| it.replacing(found)) {
                        Some(removed) => *found = removed,
                        None => _ = self.removals.remove(&found.volume),
                    }
                    if self
                        .placements
                        .get(&found.volume)
                        .is_some_and(|it| corrected(found, it).is_none())
                    {
                        self.placements.remove(&found.volume);
                    }
                }
            }
        }
    }

    pub fn fill(&self, map: &dyn Map) -> Result<(), Error> {
        self.members.values().try_for_each(|member| map.set_member(member))?;
        self.placements.values().try_for_each(|known| put_back(map, known))?;
        self.removals.values().try_for_each(|removal| removal.put_back(map))
    }
}

/// The entry to store in place of `found`, if the node knows better.
///
/// The map has each epoch before any node does. So later copies in a later epoch show that it has gone
/// back, even if nothing else does. The copies correct any lesser difference by themselves.
fn corrected(found: &Placement, known: &Placement) -> Option<Placement> {
    let has_forgotten_a_move = known.epoch > found.epoch
        && known.version > found.version
        && known.copies != found.copies
        && known.has_three_copies()
        && !found.is_removed();
    let moved = || Placement { is_restored: false, ..known.clone() };
    found.mended(known).or_else(|| (has_forgotten_a_move && !found.is_restored).then(moved))
}

/// Each further round means that another node has written the entry.
fn put_back(map: &dyn Map, known: &Placement) -> Result<(), Error> {
    warn!(volume = %known.volume, "the map has forgotten what this node knows; putting it back");
    loop {
        let is_done = match map.read(known.volume)? {
            // This node's word may be out of date too.
            None => map.create(&Placement { is_restored: true, ..known.clone() })?,
            Some(found) => match corrected(&found, known) {
                Some(mended) => map.swap(&found, &mended)? == Swap::Won,
                None => true,
            },
        };
        if is_done {
            return Ok(());
        }
    }
}

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics while it holds the memory")
}

/// Reads a file of JSON, or gives the default if there is none.
pub(crate) fn read<T: Default + DeserializeOwned>(file: &Path) -> io::Result<T> {
    match fs::read(file) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(T::default()),
        bytes => Ok(checked_json::decode(&bytes?)?),
    }
}

/// Replaces a file of JSON.
pub(crate) fn write(file: &Path, contents: &impl Serialize) -> io::Result<()> {
    kept_file::replace(file, &checked_json::encode(contents))
}

#[test]
fn a_migration_gives_a_checksum_to_the_watermark() {
    let dir = tempfile::tempdir().unwrap();
    let (file, text) = (dir.path().join(WATERMARK_FILE), r#"{"node":1,"era":0,"revision":9}"#);
    fs::write(&file, text).unwrap();
    KnownEntries::migrate_watermark(&dir.path().join("nodes.json")).unwrap();
    let found = fs::read(file).unwrap();
    assert!(checked_json::has_checksum(&found) && found.starts_with(text.as_bytes()));
}
