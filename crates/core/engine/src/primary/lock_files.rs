//! Lock files end with their holder or its session, as other locks do.
//!
//! Some programs lock by creating a file and removing it again. One that a failed node leaves behind
//! keeps everybody out until it is old enough to be called stale. Removing it from outside is unsafe,
//! since the holder may only be paused. But the holder's node fences it when the session ends (R6).
//! From then on the file guards nothing, so the next lookup removes it. If the holder exits first,
//! its node marks the file with [`DISOWNED`]. The operator says which names are locks.

use emberfs_fs::{Context, Miss, Plan};
use emberfs_lease::Access;
use emberfs_types::{Caller, Inode, Journal, Kind, Name, Op, SharedArea, Timestamp};

use super::{Env, Job, Primary};
use crate::Config;

/// The access time that a route gives to a lock file whose holder has exited. Removing the name
/// instead could take away another's lock, if someone had just overridden this one.
pub(crate) const DISOWNED: Timestamp = Timestamp { seconds: -1, nanos: 0 };

impl Config {
    /// Whether a name matches one of [`Self::lock_files`].
    pub(crate) fn is_lock_file(&self, name: &Name) -> bool {
        let name = name.as_bytes();
        self.lock_files.iter().any(|pattern| match pattern.split_once('*') {
            Some((start, end)) => name
                .strip_prefix(start.as_bytes())
                .is_some_and(|rest| rest.ends_with(end.as_bytes())),
            None => name == pattern.as_bytes(),
        })
    }
}

impl Primary {
    /// Whether a file is a lock that was disowned, or last changed in a session that has ended.
    pub(super) fn is_abandoned(&self, name: &Name, file: &Inode, config: &Config) -> bool {
        config.is_lock_file(name)
            && file.kind == Kind::File
            && (file.atime == DISOWNED
                || self.sessions.values().all(|session| session.id != file.writer))
    }

    /// Removes the name that a job is looking up. Returns false if that must wait.
    pub(super) fn break_lock_file<J: Journal, S: SharedArea>(
        &mut self,
        &Job { session, ref request, .. }: &Job,
        name: &Name,
        env: &mut Env<'_, J, S>,
    ) -> Result<bool, Miss> {
        // Root, since the asker may have no right to.
        let caller = &Caller::default();
        let context = Context { caller, session, now: env.shared.wall, space_low: false };
        let remove = Op::Remove { name: name.clone(), directory: false };
        let Plan { edit, touches, .. } =
            self.fs.plan(env.area, &context, request.inode, &remove)?;
        let now = env.shared.now;
        let held =
            touches.iter().filter(|&&it| !self.leases.clear(now, it, session, Access::Change));
        if held.count() > 0 || !self.can_append(0, env) {
            return Ok(false);
        }
        self.append(edit.expect("root may remove a file that has just been found"), None, env);
        Ok(true)
    }
}
