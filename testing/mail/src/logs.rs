//! Checks what the Dovecots log during a failover test. Any warning or error fails the test, with
//! two exceptions:
//!
//! - A worker was killed because its node could not serve it. After many such deaths in a row, that
//!   node's Dovecot waits before it starts another worker.
//! - Dovecot ran its mdbox recovery. An mdbox delivery ends with several writes under one lock. If
//!   the worker dies between them, the next worker finds Dovecot's marker and recovers, as on any
//!   file system.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};

const KILLED: [&str; 3] = [
    "killed with signal 9",
    "emberfs: killed in place of getting EIO",
    "emberfs: killed, since a call that was deferred may be lost",
];
const THROTTLED: &str = "command startup failed, throttling";
const ORPHAN: &str = " already exists, rebuilding index";
/// The map lacks its closing record, or the delivery's file has its name and is not in the map.
const MARKS: [&str; 2] = ["Inconsistency in map index", ORPHAN];
const RECOVERY: [&str; 3] =
    ["fscking index file", ": rebuilding indexes", "reset, view is now inconsistent"];

/// Every warning of a site's Dovecots.
pub struct Warnings(pub Vec<String>);

impl Warnings {
    /// The users in whose mdbox a mark was found.
    pub fn interrupted(&self) -> BTreeSet<&str> {
        self.0.iter().filter(|line| says(line, &MARKS)).filter_map(|line| user(line)).collect()
    }

    /// The files that a delivery found under the name that the map said was free.
    pub fn orphans(&self) -> impl Iterator<Item = &str> {
        let heads = self.0.iter().filter_map(|line| Some(line.split_once(ORPHAN)?.0));
        heads.map(|head| head.rsplit_once("mdbox: ").map_or(head, |(_, path)| path))
    }

    /// How many lines say `words` of the same node and service as `like`. Their order tells nothing,
    /// since the master reports a death through the worker's own channel.
    fn count(&self, words: &str, like: &str) -> usize {
        let is_alike = |line: &&String| (node(line), service(line)) == (node(like), service(like));
        self.0.iter().filter(is_alike).filter(|line| line.contains(words)).count()
    }

    /// Fails if any is unexpected.
    pub fn check(&self) -> Result<()> {
        let interrupted = self.interrupted();
        let is_expected = |line: &str| {
            let recovers = says(line, &MARKS) || says(line, &RECOVERY);
            says(line, &KILLED)
                || (line.contains(THROTTLED)
                    && self.count(THROTTLED, line) <= self.count(KILLED[0], line))
                || (recovers && user(line).is_some_and(|it| interrupted.contains(it)))
        };
        let rest: Vec<_> =
            self.0.iter().map(String::as_str).filter(|it| !is_expected(it)).collect();
        ensure!(rest.is_empty(), "Dovecot has logged warnings:\n{}", rest.join("\n"));
        Ok(())
    }
}

fn says(line: &str, any: &[&str]) -> bool {
    any.iter().any(|words| line.contains(words))
}

/// A site's lines begin as `node 1:`.
fn node(line: &str) -> Option<&str> {
    line.split(':').next()
}

/// The master's lines have `service(lmtp)`.
fn service(line: &str) -> Option<&str> {
    Some(line.split_once("service(")?.1.split_once(')')?.0)
}

/// A worker's lines begin as `lmtp(ada)<pid>`.
fn user(line: &str) -> Option<&str> {
    Some(line.split_once('(')?.1.split_once(")<")?.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_the_map_did_not_know_is_named() {
        let line = "lmtp(ada)<1>: Error: mdbox: /home/ada/m.7 already exists, rebuilding index";
        let warnings = Warnings(vec![line.into(), "lmtp(ada)<1>: Warning: other".into()]);
        assert_eq!(warnings.orphans().collect::<Vec<_>>(), ["/home/ada/m.7"]);
    }

    #[test]
    fn a_service_may_be_throttled_only_once_for_each_of_its_killed_workers() {
        let killed = "node 1: lmtp(2): Fatal: master: service(lmtp): child 2 killed with signal 9";
        let passes = |node, service, times| {
            let throttled = format!("node {node}: master: Error: service({service}): {THROTTLED}");
            Warnings([vec![killed.into()], vec![throttled; times]].concat()).check().is_ok()
        };
        assert!(passes(1, "lmtp", 1));
        assert!(!passes(2, "lmtp", 1) && !passes(1, "imap", 1) && !passes(1, "lmtp", 2));
    }

    #[test]
    fn only_a_killed_worker_and_the_recovery_of_its_mdbox_are_expected() {
        let mark = "lmtp(ada)<1>: Warning: Inconsistency in map index (2,48 != 2,49)";
        for (line, is_expected) in [
            ("imap(ada)<2>: Warning: fscking index file dovecot.map.index", true),
            ("imap(bob)<2>: Warning: fscking index file dovecot.map.index", false),
            ("lmtp(2): Fatal: master: service(lmtp): child 2 killed with signal 9", true),
            ("lmtp(2): Fatal: master: service(lmtp): child 2 killed with signal 11", false),
            ("lmtp(ada)<2>: Error: Corrupted dbox file m.2: msg header has bad magic value", false),
            ("imap(ada)<2>: Error: Corrupted transaction log file", false),
            ("imap(ada)<2>: Error: Broken file dovecot-uidlist line 3", false),
            ("imap(ada)<2>: Duplicate file entry at line 3: a (uid 4294967295 -> 2)", false),
            ("imap(ada)<2>: Warning: Expunged message reappeared, giving a new UID", false),
            ("imap(ada)<2>: Error: Log synchronization error at seq=2", false),
            ("imap(ada)<2>: Error: readdir(cur) failed: Input/output error", false),
        ] {
            let warnings = Warnings(vec![mark.into(), line.into()]);
            assert_eq!(warnings.check().is_ok(), is_expected, "{line}");
        }
    }
}
