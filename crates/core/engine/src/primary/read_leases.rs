//! What another node gets with its read leases, so that it need not ask again.
//!
//! A node returns its lease on a file before it changes that file. So the reply to the library's change brings
//! that lease back, and a small directory's comes with all its names (`journal/far-deliveries.md`).
//!
//! Invariant: a grant shows one state of its file, and is sent only once that state is committed (R5).

use emberfs_lease::GrantReason;
use emberfs_types::{Cookie, InodeId, Journal, Kind, Op, PageCacheRole, Reply, SharedArea};

use super::{Env, Job, Primary, lock_files};
use crate::message::{Dedup, Grant};

/// The most names that come with a lease. The top of a Maildir has about ten, and one for each folder.
const NAMES_MAX: u32 = 64;

impl Primary {
    /// Grants a read lease, if the file is in memory and nothing stands in the way. Names go only to the node that
    /// has changed them last, since most other visitors look for a single one.
    pub(super) fn lease_for_reading<J: Journal, S: SharedArea>(
        &mut self,
        job: &Job,
        inode: InodeId,
        reason: GrantReason,
        env: &mut Env<'_, J, S>,
    ) -> Option<Grant> {
        let file = self.fs.inode(env.area, inode).ok()??;
        let is_new = !self.leases.is_held_by(inode, job.session);
        let mut grant = self.grant(job, inode, file, reason, env)?;
        if is_new
            && job.request.role == PageCacheRole::Bypassed
            && file.writer == job.session
            && file.kind == Kind::Directory
            && file.size <= NAMES_MAX.into()
            && file.closed_for().is_none()
            && let list = (Op::List { after: Cookie::START, limit: NAMES_MAX })
            && let Ok(plan) = self.plan_as_root(job.session, inode, &list, env)
            && let Ok(Reply::Listing { entries, .. }) = plan.answer
            && entries.len() as u64 == file.size
        {
            grant.set_names(&entries.into_iter().map(|(name, it)| (name, it.inode)).collect());
        }
        Some(grant)
    }

    /// The leases for the reply to a change that has just been appended, whose commit that reply awaits.
    ///
    /// A file that has only gained or lost a name gets none. Its node might forget that name, and could
    /// then not return the lease ahead of the file's removal.
    pub(super) fn leases_after_change<J: Journal, S: SharedArea>(
        &mut self,
        job: &Job,
        env: &mut Env<'_, J, S>,
    ) -> Vec<Grant> {
        let request = &job.request;
        if job.node == env.shared.config.node
            || request.role != PageCacheRole::Bypassed
            || request.dedup == Dedup::Leased
        {
            return Vec::new();
        }
        let other = match &request.op {
            Op::Rename { to_dir, .. } => Some(*to_dir).filter(|&it| it != request.inode),
            Op::Create(_) | Op::Link { .. } | Op::Remove { .. } => None,
            op @ Op::SetAttr(_) if *op != lock_files::disowning() => None,
            _ => return Vec::new(),
        };
        let inodes = [request.inode].into_iter().chain(other);
        inodes.filter_map(|it| self.lease_for_reading(job, it, GrantReason::Change, env)).collect()
    }
}
