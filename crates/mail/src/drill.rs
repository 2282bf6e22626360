//! Loses the primary while mail arrives, and then counts the mail.
//!
//! Every node's Dovecot delivers to and reads from the same few inboxes, which is harder than any
//! real site would make it. A letter is sent only once, so it may be stored only once: if it was
//! accepted it must be, and if not it may be.

use std::collections::BTreeSet;
use std::fs;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use emberfs_harness::{Direction, wait_for};

use crate::logs::Complaints;
use crate::{Dovecot, Format, Imap, Letter, Sender, Site};

const USERS: [&str; 4] = ["ada", "grace", "edsger", "barbara"];
const SENDERS_PER_NODE: usize = 2;
/// Between one client's calls, so that a small machine has time for its heartbeats.
const REST: Duration = Duration::from_millis(5);
const REST_AFTER_ERROR: Duration = Duration::from_millis(100);

/// What happens to the primary.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Fault {
    /// Its daemon is killed
    Kill,
    /// Its daemon is frozen
    Pause,
    /// It is cut off from its peers
    Partition,
}

/// How a drill went, if no mail was lost.
#[derive(Debug)]
pub struct Report {
    /// Letters that a Dovecot accepted.
    pub accepted: usize,
    /// Those of them that every node then gave back intact.
    pub found: usize,
    /// Letters that a Dovecot did not accept, and that a real sender would send again.
    pub refused: usize,
    /// Those of them that were stored all the same.
    pub kept_anyway: usize,
    /// The mdbox inboxes whose index Dovecot rebuilt, as it does whenever a delivery is cut short.
    pub reindexed: usize,
    /// The longest time in which no letter was accepted.
    pub gap: Duration,
}

struct Receipt {
    letter: Letter,
    node: u32,
    at: Instant,
}

#[derive(Default)]
struct Post {
    sent: AtomicU64,
    receipts: Mutex<Vec<Receipt>>,
    closed: AtomicBool,
}

/// Runs a drill, with at least `letters` accepted by each working node in each of its three phases.
/// It tells `say` what it is doing.
pub fn run(site: &Site, fault: Fault, letters: usize, say: impl Fn(&str)) -> Result<Report> {
    // On any file system, workers that race to make an mdbox can each give its map an identity.
    if site.dovecot(1).format == Format::Mdbox {
        for user in USERS {
            Imap::open(site.dovecot(1).imap, user)?;
        }
    }
    let post = &Post::default();
    let conducted = thread::scope(|scope| {
        for node in site.cluster.nodes() {
            for _ in 0..SENDERS_PER_NODE {
                scope.spawn(move || post.send(node, site.dovecot(node)));
            }
            scope.spawn(move || post.read(site.dovecot(node), USERS[node as usize]));
        }
        let conducted = conduct(site, post, fault, letters, say);
        post.closed.store(true, Relaxed);
        // Clients may still be waiting for it, if the drill has failed.
        _ = site.cluster.resume(1);
        conducted
    });
    let complaints = || {
        let mut lines = site.logged(Dovecot::complaints);
        lines.truncate(100);
        format!("Dovecot logged:\n{}", lines.join("\n"))
    };
    conducted.and_then(|()| report(site, post)).with_context(complaints)
}

fn conduct(
    site: &Site,
    post: &Post,
    fault: Fault,
    letters: usize,
    say: impl Fn(&str),
) -> Result<()> {
    let cluster = &site.cluster;
    say("Delivering by LMTP, and reading by IMAP, on all three nodes.");
    post.wait_for_more(letters, &[1, 2, 3])?;
    ensure!(cluster.locate(&site.homes(2))?.primary.0 == 1, "node 1 has lost the mail too soon");
    let complaints = site.logged(Dovecot::complaints);
    ensure!(complaints.is_empty(), "Dovecot complains, though nothing has failed yet");

    let (done, what) = match fault {
        Fault::Kill => (cluster.kill(1), "killed"),
        Fault::Pause => (cluster.pause(1), "frozen"),
        Fault::Partition => (cluster.cut(1, None, Direction::Both), "cut off"),
    };
    done?;
    say(&format!("Node 1, the primary, is {what}, with {} accepted.", post.receipts().len()));
    let primary = || Some(cluster.locate(&site.homes(2)).ok()?.primary.0).filter(|&it| it != 1);
    let successor = wait_for("a takeover", primary)?;
    post.wait_for_more(letters, &[2, 3])?;
    let accepted = post.accepted();
    audit(site, successor, &accepted)?;
    say(&format!(
        "Node {successor} has taken over, and has all {} so far by IMAP.",
        accepted.len()
    ));

    match fault {
        Fault::Kill => cluster.start(1)?,
        Fault::Pause => cluster.resume(1)?,
        Fault::Partition => cluster.heal(1)?,
    }
    post.wait_for_more(letters, &[1, 2, 3])?;
    say("Node 1 is back, and delivers again. Reading everything on every node.");
    Ok(())
}

fn report(site: &Site, post: &Post) -> Result<Report> {
    let accepted = post.accepted();
    let stored = audit(site, 1, &accepted)?;
    for node in [2, 3] {
        ensure!(audit(site, node, &accepted)? == stored, "nodes 1 and {node} have different mail");
    }
    let complaints = Complaints(site.logged(Dovecot::complaints));
    complaints.judge()?;
    // Only a delivery that was cut short leaves one. Any other would show a stale read of the map.
    for path in complaints.strays() {
        let bytes = fs::read(path).with_context(|| format!("cannot read {path}"))?;
        let letter = Letter::named_in(&String::from_utf8_lossy(&bytes))?;
        ensure!(!accepted.contains(&letter), "{letter:?} was accepted, but no map had {path}");
    }
    let found = stored.intersection(&accepted).count();
    let receipts = post.receipts();
    Ok(Report {
        accepted: accepted.len(),
        found,
        refused: post.sent.load(Relaxed) as usize - accepted.len(),
        kept_anyway: stored.len() - found,
        reindexed: complaints.interrupted().len(),
        gap: receipts.windows(2).map(|pair| pair[1].at - pair[0].at).max().unwrap_or_default(),
    })
}

/// The letters on a node. Fails if one is damaged, misplaced, there twice, or missing.
fn audit(site: &Site, node: u32, accepted: &BTreeSet<Letter>) -> Result<BTreeSet<Letter>> {
    let mut stored = BTreeSet::new();
    for user in USERS {
        let letters = Imap::open(site.dovecot(node).imap, user).and_then(|mut it| it.letters());
        for letter in
            letters.with_context(|| format!("cannot read {user}'s mail on node {node}"))?
        {
            ensure!(addressee(letter) == user, "{letter:?} is in {user}'s inbox on node {node}");
            ensure!(stored.insert(letter), "{letter:?} is there twice on node {node}");
        }
    }
    let missing: Vec<_> = accepted.difference(&stored).collect();
    ensure!(missing.is_empty(), "accepted, but missing on node {node}: {missing:?}");
    Ok(stored)
}

const fn addressee(letter: Letter) -> &'static str {
    USERS[letter.0 as usize % USERS.len()]
}

impl Post {
    fn send(&self, node: u32, dovecot: &Dovecot) {
        self.repeat(
            || Sender::lmtp(dovecot.lmtp),
            |sender| {
                let letter = Letter(self.sent.fetch_add(1, Relaxed));
                sender.deliver(addressee(letter), letter)?;
                self.receipts().push(Receipt { letter, node, at: Instant::now() });
                Ok(())
            },
        );
    }

    fn read(&self, dovecot: &Dovecot, user: &str) {
        self.repeat(|| Imap::open(dovecot.imap, user), |imap| imap.read_newest().map(drop));
    }

    /// Acts until the post closes, on a new connection after each error.
    fn repeat<C>(&self, connect: impl Fn() -> Result<C>, act: impl Fn(&mut C) -> Result<()>) {
        let mut kept = None;
        while !self.closed.load(Relaxed) {
            let connection = kept.map_or_else(&connect, Ok);
            kept = connection.and_then(|mut it| act(&mut it).map(|()| it)).ok();
            thread::sleep(if kept.is_some() { REST } else { REST_AFTER_ERROR });
        }
    }

    fn wait_for_more(&self, letters: usize, nodes: &[u32]) -> Result<()> {
        let before = self.receipts().len();
        let count = |node| self.receipts()[before..].iter().filter(|it| it.node == node).count();
        let is_enough = || nodes.iter().all(|&node| count(node) >= letters).then_some(());
        wait_for(&format!("nodes {nodes:?} to accept {letters} letters each"), is_enough)
    }

    fn accepted(&self) -> BTreeSet<Letter> {
        self.receipts().iter().map(|receipt| receipt.letter).collect()
    }

    fn receipts(&self) -> MutexGuard<'_, Vec<Receipt>> {
        self.receipts.lock().expect("no client panics")
    }
}
