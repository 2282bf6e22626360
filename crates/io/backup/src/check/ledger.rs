//! `checks/VOLUME` says when each of a volume's objects was last read, and whether it was sound.
//!
//! A read is dated by the newest backup that existed when it began, so no clocks are compared. The ledger can
//! be made again by reading, so a lost or damaged one counts as empty.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Checked, Findings};
use crate::Result;
use crate::manifest::{BackupId, Manifest, ObjectId};
use crate::mutable::Mutable;
use crate::repository::VolumeStore;

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ledger {
    /// The backup whose objects the check is reading, or has read last.
    pub target: Option<BackupId>,
    /// The last backup that meant to be quick. It enters itself only to see that the ledger can be written.
    pub last_quick: Option<BackupId>,
    reads: BTreeMap<ObjectId, Read>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Read {
    after: BackupId,
    is_sound: bool,
}

impl Mutable for Ledger {
    const IS_EXPENDABLE: bool = true;
}

impl Ledger {
    pub fn is_damaged(&self, object: ObjectId) -> bool {
        self.reads.get(&object).is_some_and(|read| !read.is_sound)
    }

    /// The last backup at whose time one of a manifest's objects is known to have been written or read.
    pub fn last_seen(&self, manifest: &Manifest, object: ObjectId) -> BackupId {
        let read = self.reads.get(&object).map(|read| read.after);
        read.into_iter().fold(object.backup.max(manifest.summary.last_thorough()), Ord::max)
    }

    pub fn checked(&self, manifest: &Manifest) -> Checked {
        let id = manifest.summary.id;
        let (mut checked, mut oldest) = (Checked::whole(id), None::<BackupId>);
        let (mut total, mut read) = (0, 0);
        for (&object, it) in &manifest.objects {
            let seen = self.last_seen(manifest, object);
            total += u128::from(it.size);
            if self.is_damaged(object) {
                checked.damaged_objects += 1;
            } else if seen >= id {
                read += u128::from(it.size);
            }
            oldest = Some(oldest.map_or(seen, |oldest| oldest.min(seen)));
        }
        checked.percent = (100 * read).checked_div(total).map_or(100, |it| it as u8);
        Checked { as_of: oldest.unwrap_or(id), ..checked }
    }

    /// Enters reads that began when `after` was the newest backup. A sound one does not undo a later one.
    pub fn note(&mut self, findings: &Findings, after: BackupId) {
        for (&object, &is_sound) in findings {
            let known = self.reads.entry(object).or_insert(Read { after, is_sound });
            if after >= known.after || !is_sound {
                *known = Read { after: after.max(known.after), is_sound };
            }
        }
    }

    /// The objects that it has an entry for.
    pub fn objects(&self) -> impl Iterator<Item = ObjectId> {
        self.reads.keys().copied()
    }

    pub fn forget(&mut self, is_gone: impl Fn(&ObjectId) -> bool) {
        self.reads.retain(|object, _| !is_gone(object));
    }
}

impl VolumeStore<'_> {
    pub fn ledger(&self) -> Result<Ledger> {
        self.repository.read_mutable(&self.ledger_name())
    }

    pub fn update_ledger(&self, change: impl Fn(&mut Ledger)) -> Result<Ledger> {
        self.repository.update_mutable(&self.ledger_name(), change)
    }

    /// Enters reads that began when `after` was the newest backup. Unless `all`, it enters only news of
    /// damage, so a sound repository without quick backups is not written to.
    pub fn note_reads(&self, findings: &Findings, after: BackupId, all: bool) -> Result<()> {
        let noted = self.update_ledger(|ledger| {
            let mut news = findings.clone();
            news.retain(|&object, &mut is_sound| all || is_sound == ledger.is_damaged(object));
            ledger.note(&news, after);
        });
        noted.map(drop)
    }

    pub fn ledger_name(&self) -> String {
        format!("checks{}", self.prefix)
    }
}
