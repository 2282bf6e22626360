//! Lock files end with their holder or its session, as other locks do.
//!
//! Dovecot guards a Maildir with a file that it creates and removes, whatever `lock_method` says.
//! One that a lost node leaves behind keeps everybody out for two minutes. To remove it from outside
//! is unsafe, since the holder may only be paused. But its node fences the holder when the session
//! ends (R6), so from then on the file guards nothing, and the next to look for it finds it gone.
//! If the holder exits first, its node says so with [`DISOWNED`].

use emberfs_fs::{Context, Miss, Plan};
use emberfs_lease::Access;
use emberfs_types::{Caller, Inode, Journal, Kind, Name, Op, SharedArea, Timestamp};

use super::{Env, Job, Primary};

/// The access time that a route gives to a lock file whose holder has exited. Removing the name
/// instead could take away another's lock, if someone had just overridden this one.
pub(crate) const DISOWNED: Timestamp = Timestamp { seconds: -1, nanos: 0 };

/// Whether a file of this name is a lock. Only names that can mean nothing else belong here.
pub(crate) fn is_lock_file(name: &Name) -> bool {
    let bytes = name.as_bytes();
    bytes == b"dovecot-uidlist.lock"
        || (bytes.starts_with(b"dovecot") && bytes.ends_with(b".log.newlock"))
}

impl Primary {
    /// Whether a file is a lock that was disowned, or last changed in a session that has ended.
    pub(super) fn is_abandoned(&self, name: &Name, file: &Inode) -> bool {
        is_lock_file(name)
            && file.kind == Kind::File
            && (file.atime == DISOWNED
                || self.sessions.values().all(|session| session.id != file.writer))
    }

    /// Removes the name that a job is looking up. Returns false if that must wait.
    pub(super) fn break_lock_file<J: Journal, S: SharedArea>(
        &mut self,
        &Job { session, ref ask, .. }: &Job,
        name: &Name,
        env: &mut Env<'_, J, S>,
    ) -> Result<bool, Miss> {
        // Root, since the asker may have no right to.
        let caller = &Caller::default();
        let context = Context { caller, session, now: env.shared.wall, space_low: false };
        let remove = Op::Remove { name: name.clone(), directory: false };
        let Plan { edit, touches, .. } = self.fs.plan(env.area, &context, ask.inode, &remove)?;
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
