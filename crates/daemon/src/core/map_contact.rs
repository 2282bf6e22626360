//! Shows whether a volume that this node has not heard of does not exist, or the node is cut off from the map.
//! The watch takes seconds to fail, so only a read that was made since the question proves anything.

use std::sync::Mutex;

use emberfs_host::now;
use emberfs_types::{CALL_DEADLINE, Instant};

#[derive(Default)]
pub struct MapContact(Mutex<State>);

#[derive(Default)]
struct State {
    probes_until: Instant,
    /// When the present probes began, and how many reads had succeeded by then.
    probing: Option<(Instant, u64)>,
    /// The map has answered after this.
    heard: Instant,
}

impl MapContact {
    /// Whether the map has answered since then. If it has not, it is probed for as long as a call may wait.
    pub fn has_answered_since(&self, since: Instant) -> bool {
        let mut state = self.0.lock().expect("a panic ends the daemon");
        state.probes_until = state.probes_until.max(since + CALL_DEADLINE);
        state.heard > since
    }

    /// Must be called regularly.
    pub fn tick(&self, map: &emberfs_map::Service) {
        let (mut state, now) = (self.0.lock().expect("a panic ends the daemon"), now());
        if now >= state.probes_until || !map.has_listed() {
            state.probing = None;
            return;
        }
        let reads = map.probe();
        match state.probing {
            Some((_, before)) if before == reads => {}
            last => {
                state.heard = last.map_or(state.heard, |it| it.0);
                state.probing = Some((now, reads));
            }
        }
    }
}
