//! Keeps the mark by which a volume knows of a hold in step with the repository.
//!
//! `hold add` writes the repository, and then renews the mark. So a mark may be released only if the repository
//! has been read after that mark was set.

use emberfs_types::{Trash, TrashMark, TrashOp, Version};

use super::Holds;
use crate::{Error, Repository};

impl Repository {
    /// Sets or releases a volume's mark. `concerns` says whether some holds have files in the volume, and `ask`
    /// makes a call about its trash. Returns false if the mark has to go, but has been renewed meanwhile.
    pub fn update_hold_mark<E: From<Error>>(
        &self,
        version: Version,
        concerns: impl Fn(&Holds) -> bool,
        ask: impl Fn(TrashOp) -> Result<Option<Trash>, E>,
    ) -> Result<bool, E> {
        let mark = ask(TrashOp::Report)?.filter(Trash::is_held).and_then(|it| it.mark);
        if !concerns(&self.holds()?) {
            let Some(TrashMark { time, .. }) = mark else { return Ok(true) };
            if version >= Version::V6 {
                return Ok(!ask(TrashOp::ReleaseHold(time))?.is_some_and(|it| it.is_held()));
            }
            // Version 5 cannot compare, so a release that may have been wrong is taken back.
            let released = ask(TrashOp::AwaitBackup(TrashMark::RELEASE));
            if self.holds().is_ok_and(|holds| !concerns(&holds)) {
                return released.map(|_| true);
            }
        }
        ask(TrashOp::AwaitBackup(TrashMark::HOLD)).map(|_| true)
    }
}
