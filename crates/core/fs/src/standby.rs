//! Reads and swaps the entry that makes a volume part of a [standby](Standby).

use emberfs_types::{Change, Errno, MetaKey, Reply, SharedArea, Standby, StandbyOp, Trash};

use crate::Volume;
use crate::transaction::{Outcome, Transaction, require};

impl Volume {
    /// The entry, as of the last record that was applied.
    pub const fn standby(&self) -> &Standby {
        &self.standby
    }
}

impl<A: SharedArea> Transaction<'_, A> {
    pub fn administer_standby(&mut self, op: &StandbyOp) -> Outcome<Reply> {
        self.commit_dependency = self.volume.applied;
        let (old, epoch) = (&self.volume.standby, self.volume.numbers.epoch());
        let StandbyOp::Swap(new) = op else {
            return Ok(Reply::Standby(Standby { epoch, ..old.clone() }.into()));
        };
        require((new.epoch, new.swaps) == (epoch, old.swaps), Errno::ESTALE)?;
        if let Some(trash) = self.volume.trash.filter(|_| old.is_on && !new.is_on) {
            // It has logged none of the removals so far.
            let trash = Trash { gaps: trash.gaps + 1, complete_since: self.context.now, ..trash };
            self.push(Change::put_meta(MetaKey::Trash, &trash));
        }
        let new = Standby { swaps: old.swaps + 1, ..(**new).clone() };
        self.push(Change::put_meta(MetaKey::Standby, &new));
        Ok(Reply::Done)
    }
}
