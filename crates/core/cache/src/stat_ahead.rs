//! Detects a process that is calling `stat` on each name of a listing, as `ls -l` and `tar` do.
//!
//! Sending attributes with every listing would be wasted on mail software, which lists large
//! directories and reads what it needs from the names. So, as with read-ahead, attributes are sent
//! only when a process asks for the name that was expected next, in runs that grow while it goes on.
//! A program that sorts the names asks for them in another order. It gets a small directory whole.

use emberfs_types::{Cookie, FileId};

/// How many directories are followed at once. A tree walk returns to each one after its children.
const DIRECTORIES: usize = 8;

const RUN_MIN: u32 = 4;
/// Other processes wait while the node looks up a run.
pub(crate) const RUN_MAX: u32 = 64;
/// A process that asks for so many names out of order is taken to want all.
const STRAYS_MIN: u32 = 2;

/// What one process is expected to ask for next.
#[derive(Debug, Default)]
pub struct StatAhead {
    /// The newest is last.
    expected: Vec<Expected>,
}

#[derive(Debug)]
struct Expected {
    dir: FileId,
    /// `None` stands for any name.
    name: Option<Cookie>,
    /// How many names to send after that one.
    run: u32,
    /// How many other names the process has asked for meanwhile.
    strays: u32,
}

/// Which of a directory's names to send.
pub(crate) enum Run {
    /// So many of those that follow the one that was asked for.
    Following(u32),
    /// All, if there are at most [`RUN_MAX`].
    Whole,
}

impl StatAhead {
    /// Expects the first name of a listing.
    pub fn note_listing(&mut self, dir: FileId, first: Cookie) {
        self.expect(dir, Some(first), 0);
    }

    /// Expects a name of a directory that the process is listing through the mount.
    pub fn note_unseen_listing(&mut self, dir: FileId) {
        self.expect(dir, None, 0);
    }

    /// Expects the name that follows a run of `sent` names.
    pub(crate) fn expect(&mut self, dir: FileId, name: Option<Cookie>, sent: u32) {
        self.expected.retain(|it| it.dir != dir);
        if self.expected.len() == DIRECTORIES {
            self.expected.remove(0);
        }
        self.expected.push(Expected {
            dir,
            name,
            run: (4 * sent).clamp(RUN_MIN, RUN_MAX),
            strays: 0,
        });
    }

    /// What to send along with a name that the process has asked for.
    pub(crate) fn take_run(&mut self, dir: FileId, name: Cookie) -> Option<Run> {
        let at = self.expected.iter().position(|it| it.dir == dir)?;
        let Expected { name: expected, strays, .. } = &mut self.expected[at];
        if expected.is_none_or(|it| it == name) {
            return Some(Run::Following(self.expected.remove(at).run));
        }
        *strays = strays.saturating_add(1);
        (*strays == STRAYS_MIN).then_some(Run::Whole)
    }
}
