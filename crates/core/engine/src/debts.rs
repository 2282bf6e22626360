//! Lets a guest answer a process that [defers](emberfs_types::Caller::defers) before it has confirmed that it is
//! still the primary (R10).
//!
//! A confirmation shows that this node had no successor at any earlier time. So one that comes before the process's
//! next output vouches for all its calls until then. The debt is kept like a provisional open: a heartbeat or the
//! next commit ends it, and if the epoch or the daemon ends first, the process is fenced and cannot pay (R6).

use emberfs_types::{Journal, ProcessId, RecoveryTable, SharedArea, VolumeId};

use crate::Engine;
use crate::primary::Env;

impl<J: Journal, S: SharedArea, L: RecoveryTable> Engine<J, S, L> {
    /// Records the debt. There is none for a call that would not wait, or that might outlast this primary.
    pub(crate) fn owe_confirmation(&mut self, process: ProcessId, volume: VolumeId) -> Option<()> {
        let Self { shared, replicator, area, writers, primaries, .. } = self;
        (!shared.config.trusts_clock && shared.now < replicator.lease(volume)).then_some(())?;
        let primary = primaries.get_mut(&volume).filter(|_| !writers.is_fenced(process))?;
        let env = &mut Env { shared, replicator, area, handles: writers.handles() };
        (!primary.is_sure(None, env)).then_some(())?;
        let awaited = primary.confirm_open(env)?;
        writers.owe_confirmation(process, volume, awaited)
    }

    /// Asks at once for the confirmations that a process is about to wait for.
    pub(crate) fn hurry_confirmations(&mut self, process: ProcessId) {
        for &volume in self.primaries.keys() {
            if self.writers.owes_confirmation(process, volume) {
                self.replicator.take_ticket(volume);
            }
        }
    }
}
