//! A backup's *set* names the volumes below it. Nothing else in a repository shows a volume without a backup.

use std::collections::BTreeMap;
use std::path::Path;

use crate::manifest::{Member, Summary};

/// The volumes that exist according to these backups, of which each volume has at most one. For each path,
/// the newest set above it decides.
pub fn members(backups: &[Summary]) -> Vec<Member> {
    let sets = backups.iter().filter(|it| it.addenda.set.is_some());
    let sets: BTreeMap<_, _> = sets.map(|it| (Path::new(&it.origin.path), it)).collect();
    let mut members = Vec::new();
    for backup in sets.values() {
        let decides = |member: &&Member| {
            let above = Path::new(&member.path).ancestors().skip(1);
            above.filter_map(|it| sets.get(it)).all(|it| it.id <= backup.id)
        };
        members.extend(backup.addenda.set.iter().flatten().filter(decides).cloned());
    }
    members
}
