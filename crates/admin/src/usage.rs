//! The questions of `emberfs du`, and their answers.

use emberfs_types::{FileId, Usage};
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
