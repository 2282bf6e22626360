//! Tells damage from the marks of an interruption, in what the Dovecots log during a drill.
//!
//! Three things look like damage, and are what Dovecot also does on a local disk:
//!
//! - A worker that gets `EIO` from every call may crash. That is allowed on the lost node alone.
//! - A worker whose listing of a Maildir fails remembers the files that it saw as having no UID, and
//!   calls their real entries duplicates. That too is allowed on the lost node alone.
//! - An mdbox delivery that is cut short leaves a mark: a dirty map index, or a message whose header
//!   is not written yet. The next to find it rebuilds the index. That is allowed in that mdbox.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};

const DAMAGE: [&str; 7] = [
    "corrupt",
    "broken file",
    "duplicate",
    "fsck",
    "rebuild",
    "inconsisten",
    "synchronization error",
];
const CRASH: [&str; 3] = ["Panic: ", "Raw backtrace: ", "killed with signal"];
/// The first of the two UIDs is the one that stands for none, and is only ever in memory.
const UNNUMBERED: [&str; 2] = ["Duplicate file entry", "(uid 4294967295 -> "];
const MARKS: [&str; 2] = ["Inconsistency in map index", "msg header has bad magic value"];
const RECOVERY: [&str; 6] = [
    MARKS[0],
    MARKS[1],
    "fscking index file",
    ": rebuilding indexes",
    "reset, view is now inconsistent",
    "Copy of the broken file saved",
];

/// Every complaint of a site's Dovecots, each after `node K: `, in a drill that loses node 1.
pub struct Complaints(pub Vec<String>);

impl Complaints {
    /// The users in whose mdbox a mark was found.
    pub fn interrupted(&self) -> BTreeSet<&str> {
        self.0
            .iter()
            .filter(|line| MARKS.iter().any(|mark| line.contains(mark)))
            .filter_map(|line| user(line))
            .collect()
    }

    /// Fails if any tells of damage.
    pub fn judge(&self) -> Result<()> {
        let says = |line: &str, words: &[&str]| words.iter().any(|word| line.contains(word));
        let interrupted = self.interrupted();
        let is_damage = |line: &&str| {
            if says(line, &CRASH) || UNNUMBERED.iter().all(|words| line.contains(words)) {
                return !line.starts_with("node 1: ");
            }
            let is_recovery =
                says(line, &RECOVERY) && user(line).is_some_and(|it| interrupted.contains(it));
            says(&line.to_lowercase(), &DAMAGE) && !is_recovery
        };
        let damage: Vec<_> = self.0.iter().map(String::as_str).filter(is_damage).collect();
        ensure!(damage.is_empty(), "Dovecot found damage:\n{}", damage.join("\n"));
        Ok(())
    }
}

/// A worker's lines begin as `lmtp(ada)<pid>`.
fn user(line: &str) -> Option<&str> {
    Some(line.split_once('(')?.1.split_once(")<")?.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_marks_of_an_interruption_are_excused() {
        let mark = "node 2: lmtp(ada)<1>: Warning: Inconsistency in map index (2,48 != 2,49)";
        for (line, is_excused) in [
            ("node 3: imap(ada)<2>: Warning: fscking index file dovecot.map.index", true),
            ("node 3: imap(bob)<2>: Warning: fscking index file dovecot.map.index", false),
            ("node 2: imap(ada)<2>: Error: Corrupted transaction log file", false),
            ("node 1: imap(ada)<2>: Error: Broken file dovecot-uidlist line 3", false),
            ("node 1: lmtp(ada)<2>: Fatal: child 2 killed with signal 11", true),
            ("node 2: lmtp(ada)<2>: Fatal: child 2 killed with signal 11", false),
            ("node 1: imap(ada)<2>: Duplicate file entry at line 3: a (uid 4294967295 -> 2)", true),
            (
                "node 2: imap(ada)<2>: Duplicate file entry at line 3: a (uid 4294967295 -> 2)",
                false,
            ),
            ("node 1: imap(ada)<2>: Duplicate file entry at line 3: a (uid 1 -> 2)", false),
            ("node 2: imap(ada)<2>: Error: Log synchronization error at seq=2", false),
        ] {
            assert_eq!(
                Complaints(vec![mark.into(), line.into()]).judge().is_ok(),
                is_excused,
                "{line}"
            );
        }
    }
}
