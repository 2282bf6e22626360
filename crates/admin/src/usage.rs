//! The questions that `emberfs du` and `top` put to a copy's index, and their answers.

use emberfs_types::{FileId, InodeId, Usage, VolumeId};
use serde::{Deserialize, Serialize};

/// The most directories that one volume reports.
pub const TOP_MAX: u16 = 1000;
/// The most names in a reported path. With [`TOP_MAX`], it keeps an answer within one message.
pub const DEPTH_MAX: u8 = 8;

/// Asks a copy of a volume for the largest directories at or below one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Query {
    /// A random id. The client repeats the query until it has the answer, and the copy scans only once.
    pub id: u64,
    /// Where the scan starts.
    pub dir: FileId,
    /// How far below that a directory may be, and still be reported.
    pub depth: u8,
    /// How many are reported.
    pub top: u16,
}

/// Asks a copy for one page of a list, which comes in [`Report::largest`]. A page with under [`TOP_MAX`] rows is the last. Version 5.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageQuery {
    /// A random id. All pages come from one scan, and the reply to each has this id plus its number.
    pub id: u64,
    /// The page's number, from 0.
    pub page: u32,
    /// The volume.
    pub volume: VolumeId,
    /// What is to be listed.
    pub list: List,
}

impl PageQuery {
    /// The id of the reply.
    pub const fn reply_id(&self) -> u64 {
        self.id.wrapping_add(self.page as u64)
    }
}

/// A list that a copy can make.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum List {
    /// Every directory that is at most so far below this one, the largest first.
    Directories(InodeId, u8),
    /// The path of each of these from the volume's top, or an empty one if none is found. At most [`TOP_MAX`] are looked for.
    Paths(Vec<InodeId>),
}

/// What a scan has found. A file with several names counts once, and the trash is left out.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// All that is below the start.
    pub total: Usage,
    /// The largest directories, by their paths from the start.
    pub largest: Vec<(Vec<u8>, Usage)>,
    /// What the whole volume's trash holds.
    pub trash: Usage,
}

/// A report, or why there is none. `None` says that the scan has not ended.
pub type Progress = Option<Result<Report, String>>;
