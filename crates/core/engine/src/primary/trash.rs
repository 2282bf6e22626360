//! Purges the volume's trash from its head: what has expired, and all that no hold keeps while a disk is short of room.
//!
//! A change that needs room waits for some seconds before it fails, so it gets the trash's space.

use std::slice;
use std::time::Duration;

use emberfs_fs::Miss;
use emberfs_types::{Journal, Removal, SharedArea};

use super::orphans::{BATCH, BUSY, ROOM_WAIT};
use super::{Env, Primary};

/// The oldest removals, as far as they have been read.
#[derive(Default)]
pub(super) struct Purger {
    page: Vec<Removal>,
}

impl Primary {
    pub(super) fn purge_trash<J: Journal, S: SharedArea>(&mut self, env: &mut Env<'_, J, S>) {
        let Some(&trash) = self.fs.trash().filter(|trash| trash.head < trash.tail) else { return };
        let (now, wall) = (env.shared.now, env.shared.wall);
        if !self.is_staying() || !self.can_append(0, env) {
            return;
        }
        if !self.read_trash(env) {
            tracing::warn!(volume = %self.volume, bytes = trash.held.bytes, "the trash cannot be read on any copy, so its space is lost");
            let edit = self.fs.plan_purge(env.area, &[], (trash.tail, wall));
            self.append(edit.expect("it reads nothing"), None, env);
            return;
        }
        let ran_short = env.replicator.ran_short_of_space(self.volume);
        let is_short = env.replicator.space_low(self.volume)
            || ran_short.map_or(Duration::MAX, |at| now - at) < ROOM_WAIT;
        let due = self.purger.page.iter().take(BATCH);
        let due: Vec<_> = due
            .take_while(|it| (is_short && trash.may_shed(it)) || trash.has_expired(it, wall))
            .cloned()
            .collect();

        // The inodes that must be read from disk are all fetched at once.
        let (mut readable, mut ready, mut must_wait) = (Vec::new(), 0, false);
        for removal in due {
            match self.fs.plan_purge(env.area, slice::from_ref(&removal), end_of(&removal)) {
                Ok(_) => readable.extend((!must_wait).then_some(removal)),
                Err(Miss::Damaged(damage)) if env.replicator.is_unrepairable(damage) => {}
                Err(miss) => {
                    self.handle_miss(miss, env);
                    must_wait = true;
                }
            }
            ready += usize::from(!must_wait);
        }
        let Some(last) = self.purger.page[..ready].last() else { return };
        match self.fs.plan_purge(env.area, &readable, end_of(last)) {
            Ok(edit) => {
                self.append(edit, None, env);
                self.purger.page.drain(..ready);
            }
            Err(miss) => self.handle_miss(miss, env),
        }
        env.shared.wake_at(now + BUSY);
    }

    /// Reads the next page of the log, if the last is used up. That must follow each fetch, whose result is
    /// kept only for calls. Returns false if the page is beyond repair.
    pub(super) fn read_trash<J: Journal, S: SharedArea>(
        &mut self,
        env: &mut Env<'_, J, S>,
    ) -> bool {
        if !self.purger.page.is_empty() {
            return true;
        }
        match self.fs.oldest_removals(env.area) {
            Ok(page) => self.purger.page = page,
            Err(Miss::Damaged(damage)) if env.replicator.is_unrepairable(damage) => return false,
            Err(miss) => self.handle_miss(miss, env),
        }
        true
    }
}

const fn end_of(removal: &Removal) -> (u64, emberfs_types::Timestamp) {
    (removal.span.end, removal.time)
}
