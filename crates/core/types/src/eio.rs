//! Why a call fails with `EIO`.
//!
//! `EIO` says only that something went wrong. So the code that decides on one names its cause with
//! [`EioCause::report`], and the node counts those reports and logs a few of them.

use serde::{Deserialize, Serialize};

use crate::{Errno, FileId};

macro_rules! causes {
    ($($variant:ident $label:literal $explanation:literal,)*) => {
        /// Why a call fails with `EIO`.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
        #[serde(rename_all = "snake_case")]
        pub enum EioCause {
            $(#[doc = $explanation] $variant,)*
        }

        impl EioCause {
            /// Every cause, in the order of their discriminants.
            pub const ALL: &[Self] = &[$(Self::$variant),*];

            /// Its name in the log and in the metrics.
            pub const fn label(self) -> &'static str {
                match self {
                    $(Self::$variant => $label,)*
                }
            }

            const fn explanation(self) -> &'static str {
                match self {
                    $(Self::$variant => $explanation,)*
                }
            }
        }
    };
}

causes! {
    NoPrimary "no_primary" "the volume has no primary that this node can reach",
    Timeout "timeout" "the call, or one that it was queued behind, was not answered within 5 s",
    UnknownOutcome "unknown_outcome" "the session or the daemon ended while this change was under way",
    Fenced "fenced" "the process or the file lost a write or a lock earlier",
    LostWrite "lost_write" "the primary changed before it took this write from the process log",
    Remote "remote" "the volume's primary failed the call, and has the cause in its own log",
    Blocked "blocked" "the primary waited too long for a lease, journal space, its disk or a repair, or the change needs `emberfs finalize`",
    Damaged "damaged" "the block is damaged on every copy that can be reached",
    VolumeClosed "volume_closed" "the directory belongs to a volume that is being made or removed, or is not in the map",
    LeaseExpiring "lease_expiring" "this node's lease on the file is running out",
    MappedWrite "mapped_write" "a program stored to a shared mapping, which is not supported",
    DaemonDown "daemon_down" "the daemon has been down for more than 3 s",
}

impl EioCause {
    /// The target of the log events, by which the node picks them out.
    pub const LOG_TARGET: &str = "emberfs::eio";

    /// Reports that a call on `file` fails for this cause, and gives `EIO`. `pid` is the caller's, on
    /// its own machine. The file is logged by the inode number that `ls -i` shows.
    pub fn report(self, file: FileId, pid: u32) -> Errno {
        tracing::warn!(
            target: EioCause::LOG_TARGET,
            cause = self.label(),
            volume = file.volume.0,
            inode = file.number(),
            pid,
            "EIO: {}",
            self.explanation()
        );
        Errno::EIO
    }
}
