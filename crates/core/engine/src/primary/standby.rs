//! Lets only its follower change a volume of a [standby](emberfs_types::Standby), and lets no follower change another.

use emberfs_fs::Plan;
use emberfs_types::{AdminOp, Change, LockMark, Op, Premise, TrashOp, W_OK};

use super::lock_files::disowning;
use super::{Job, Primary};

impl Primary {
    /// The notes of a standby's volume.
    pub fn standby_notes(&self) -> Option<&str> {
        self.fs.standby().is_on.then_some(&self.fs.standby().notes)
    }

    /// Whether a call must fail with `EROFS`. The commands check their own calls, since the follower uses those too.
    pub(super) fn is_read_only_for(&self, Job { request, .. }: &Job, plan: &Plan) -> bool {
        let may_change = match request.caller.premise {
            Some(Premise::Follows(epoch)) => self.fs.standby().is_on && epoch == self.epoch,
            _ => !self.fs.standby().is_on,
        };
        !may_change
            && plan.answer.is_ok()
            && match request.op {
                Op::Open { access } => access & W_OK != 0,
                Op::Admin(ref op) => matches!(op, AdminOp::Trash(TrashOp::Undelete { .. })),
                // A lock file must end with its holder, who may have outlived a drill.
                ref op if *op == disowning() => {
                    !plan.edit.iter().flat_map(|it| &it.changes).all(is_of_lock_file)
                }
                _ => plan.edit.is_some(),
            }
    }
}

fn is_of_lock_file(change: &Change) -> bool {
    matches!(change, Change::PutInode(_, file) if file.lock_mark().is_some_and(|it| it != LockMark::RELEASED))
}
