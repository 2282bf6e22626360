//! Publishes the engine's permits on the control page, for the volumes that are being written.
//!
//! This runs in every turn that could have changed one, because the engine assumes that a permit which it
//! revokes in one turn is withdrawn by the next.

use std::collections::BTreeMap;
use std::time::Duration;

use emberfs_shm::ControlPage;
use emberfs_types::{Epoch, Instant, LEASE_TERM, VolumeId};

/// A volume keeps its permit slot for this long after a write that could have been logged.
const KEPT_FOR: Duration = LEASE_TERM.saturating_mul(4);

struct Shown {
    volume: VolumeId,
    permit: Option<(Epoch, Instant)>,
    wanted: Instant,
}

#[derive(Default)]
pub struct Permits {
    /// By [`ControlPage::place`].
    shown: BTreeMap<usize, Shown>,
    /// Whether one that is missing or has expired has been wanted since the last refresh.
    is_lacking: bool,
}

impl Permits {
    /// Notes a write that had to wait, so that the next may not have to.
    pub(super) fn want(&mut self, volume: VolumeId, now: Instant) {
        let shown = self.shown.entry(ControlPage::place(volume)).or_insert(Shown {
            volume,
            permit: None,
            wanted: now,
        });
        if shown.volume == volume {
            shown.wanted = now;
            self.is_lacking |= shown.permit.is_none_or(|(_, until)| until <= now);
        }
    }

    pub(super) const fn is_lacking(&self) -> bool {
        self.is_lacking
    }

    /// Whether a volume's permit is on the control page.
    pub(super) fn is_shown(&self, volume: VolumeId) -> bool {
        let shown = self.shown.get(&ControlPage::place(volume));
        shown.is_some_and(|shown| shown.volume == volume && shown.permit.is_some())
    }

    /// Publishes the current permits, and returns the volumes whose permits have been revoked. A process
    /// may have read one just before, so every log's generation must then be advanced (R9).
    pub(super) fn refresh(
        &mut self,
        control: &ControlPage,
        now: Instant,
        permit: impl Fn(VolumeId) -> Option<(Epoch, Instant)>,
    ) -> Vec<VolumeId> {
        let mut revoked = Vec::new();
        self.is_lacking = false;
        self.shown.retain(|_, shown| {
            let kept = now - shown.wanted < KEPT_FOR;
            let permit = permit(shown.volume).filter(|_| kept);
            if permit != shown.permit {
                control.set_permit(shown.volume, permit);
                if shown.permit.is_some_and(|(old, _)| permit.is_none_or(|(new, _)| new != old)) {
                    revoked.push(shown.volume);
                }
                shown.permit = permit;
            }
            kept
        });
        revoked
    }
}
