//! Detects a process that is calling `stat` on each name of a listing, as `ls -l` and `tar` do.
//!
//! Sending attributes with every listing would be wasted on mail software, which lists large
//! directories and reads what it needs from the names. So, as with read-ahead, attributes are sent
//! only when a process asks for the name that was expected next, in runs that grow while it goes on.

use emberfs_types::{Cookie, FileId};

/// How many directories are followed at once. A tree walk returns to each one after its children.
const DIRECTORIES: usize = 8;

const RUN_MIN: u32 = 4;
/// Other processes wait while the node looks up a run.
const RUN_MAX: u32 = 64;

/// What one process is expected to ask for next.
#[derive(Debug, Default)]
pub struct StatAhead {
    /// The directory, the name's cookie, and how long a run to send. The newest is last.
    expected: Vec<(FileId, Cookie, u32)>,
}

impl StatAhead {
    /// Expects the first name of a listing.
    pub fn note_listing(&mut self, dir: FileId, first: Cookie) {
        self.expect(dir, first, 0);
    }

    /// Expects the name that follows a run of `sent` names.
    pub(crate) fn expect(&mut self, dir: FileId, name: Cookie, sent: u32) {
        self.expected.retain(|&(known, ..)| known != dir);
        if self.expected.len() == DIRECTORIES {
            self.expected.remove(0);
        }
        self.expected.push((dir, name, (4 * sent).clamp(RUN_MIN, RUN_MAX)));
    }

    /// How many names to send after this one, if it was expected.
    pub(crate) fn take_run(&mut self, dir: FileId, name: Cookie) -> Option<u32> {
        let at = self.expected.iter().position(|it| (it.0, it.1) == (dir, name))?;
        Some(self.expected.remove(at).2)
    }
}
