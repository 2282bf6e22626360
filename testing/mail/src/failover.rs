//! Loses the primary while mail arrives, and then counts the mail.
//!
//! Every node's Dovecot delivers to and reads from the same few inboxes, which is harder than any
//! real site would make it. A message is sent only once, so it may be stored only once: if it was
//! accepted it must be, and if not it may be. A UID that any fetch has shown must never name another
//! message.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use emberfs_harness::{Direction, wait_for};

use crate::logs::Warnings;
use crate::protocol::Uid;
use crate::{Dovecot, Format, Imap, Message, Sender, Site};

const USERS: [&str; 4] = ["ada", "grace", "edsger", "barbara"];
const SENDERS_PER_NODE: usize = 2;
/// Between one client's calls, so that a small machine has time for its heartbeats.
const PAUSE: Duration = Duration::from_millis(5);
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(100);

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

/// How a failover test went, if no mail was lost.
#[derive(Debug)]
pub struct Report {
    /// Messages that a Dovecot accepted.
    pub accepted: usize,
    /// Those of them that every node then gave back intact.
    pub found: usize,
    /// Messages that a Dovecot did not accept, and that a real sender would send again.
    pub refused: usize,
    /// Those of them that were stored all the same.
    pub kept_anyway: usize,
    /// The mdbox inboxes whose index Dovecot rebuilt, as it does whenever a delivery is cut short.
    pub reindexed: usize,
    /// The longest time in which no message was accepted.
    pub gap: Duration,
}

struct Acceptance {
    message: Message,
    node: u32,
    at: Instant,
}

#[derive(Default)]
struct Traffic {
    sent: AtomicU64,
    acceptances: Mutex<Vec<Acceptance>>,
    /// The messages that each user's UIDs have been seen to name.
    uids: Mutex<BTreeMap<(&'static str, Uid), BTreeSet<Message>>>,
    closed: AtomicBool,
}

/// Runs a failover test, with at least `messages` accepted by each working node in each of its three phases.
/// It tells `say` what it is doing.
pub fn run(site: &Site, fault: Fault, messages: usize, say: impl Fn(&str)) -> Result<Report> {
    // On any file system, workers that race to make an mdbox can each give its map an identity.
    if site.dovecot(1).format == Format::Mdbox {
        for user in USERS {
            Imap::open(site.dovecot(1).imap, user)?;
        }
    }
    let traffic = &Traffic::default();
    let outcome = thread::scope(|scope| {
        for node in site.cluster.nodes() {
            for _ in 0..SENDERS_PER_NODE {
                scope.spawn(move || traffic.send(node, site.dovecot(node)));
            }
            scope.spawn(move || traffic.read(site.dovecot(node), USERS[node as usize]));
        }
        let outcome = run_phases(site, traffic, fault, messages, say);
        traffic.closed.store(true, Relaxed);
        // Clients may still be waiting for it, if the failover test has failed.
        _ = site.cluster.resume(1);
        outcome
    });
    let warnings = || {
        let mut lines = site.logged(Dovecot::warnings);
        lines.truncate(100);
        format!("Dovecot logged:\n{}", lines.join("\n"))
    };
    outcome.and_then(|()| report(site, traffic)).with_context(warnings)
}

fn run_phases(
    site: &Site,
    traffic: &Traffic,
    fault: Fault,
    messages: usize,
    say: impl Fn(&str),
) -> Result<()> {
    let cluster = &site.cluster;
    say("Delivering by LMTP, and reading by IMAP, on all three nodes.");
    traffic.wait_for_more(messages, &[1, 2, 3])?;
    ensure!(cluster.locate(&site.homes(2))?.primary.0 == 1, "node 1 has lost the mail too soon");
    let warnings = site.logged(Dovecot::warnings);
    ensure!(warnings.is_empty(), "Dovecot has logged warnings, though nothing has failed yet");

    let (done, what) = match fault {
        Fault::Kill => (cluster.kill(1), "killed"),
        Fault::Pause => (cluster.pause(1), "frozen"),
        Fault::Partition => (cluster.cut(1, None, Direction::Both), "cut off"),
    };
    done?;
    say(&format!("Node 1, the primary, is {what}, with {} accepted.", traffic.acceptances().len()));
    let primary = || Some(cluster.locate(&site.homes(2)).ok()?.primary.0).filter(|&it| it != 1);
    let successor = wait_for("a takeover", primary)?;
    traffic.wait_for_more(messages, &[2, 3])?;
    let accepted = traffic.accepted();
    audit(site, traffic, successor, &accepted)?;
    say(&format!(
        "Node {successor} has taken over, and has all {} so far by IMAP.",
        accepted.len()
    ));

    match fault {
        Fault::Kill => cluster.start(1)?,
        Fault::Pause => cluster.resume(1)?,
        Fault::Partition => cluster.heal(1)?,
    }
    traffic.wait_for_more(messages, &[1, 2, 3])?;
    say("Node 1 is back, and delivers again. Reading everything on every node.");
    Ok(())
}

fn report(site: &Site, traffic: &Traffic) -> Result<Report> {
    let accepted = traffic.accepted();
    let stored = audit(site, traffic, 1, &accepted)?;
    for node in [2, 3] {
        let found = audit(site, traffic, node, &accepted)?;
        ensure!(found == stored, "nodes 1 and {node} have different mail");
    }
    traffic.check_uids(stored.len())?;
    let warnings = Warnings(site.logged(Dovecot::warnings));
    warnings.check()?;
    // Only a delivery that was cut short leaves one. Any other would show a stale read of the map.
    for path in warnings.orphans() {
        let bytes = fs::read(path).with_context(|| format!("cannot read {path}"))?;
        let message = Message::named_in(&String::from_utf8_lossy(&bytes))?;
        ensure!(!accepted.contains(&message), "{message:?} was accepted, but no map had {path}");
    }
    let found = stored.intersection(&accepted).count();
    let acceptances = traffic.acceptances();
    Ok(Report {
        accepted: accepted.len(),
        found,
        refused: traffic.sent.load(Relaxed) as usize - accepted.len(),
        kept_anyway: stored.len() - found,
        reindexed: warnings.interrupted().len(),
        gap: acceptances.windows(2).map(|pair| pair[1].at - pair[0].at).max().unwrap_or_default(),
    })
}

/// The messages on a node. Fails if one is damaged, misplaced, there twice, or missing.
fn audit(
    site: &Site,
    traffic: &Traffic,
    node: u32,
    accepted: &BTreeSet<Message>,
) -> Result<BTreeSet<Message>> {
    let mut stored = BTreeSet::new();
    for user in USERS {
        let messages = Imap::open(site.dovecot(node).imap, user)
            .and_then(|mut imap| imap.messages().inspect(|_| traffic.note_uids(user, &mut imap)));
        for message in
            messages.with_context(|| format!("cannot read {user}'s mail on node {node}"))?
        {
            ensure!(addressee(message) == user, "{message:?} is in {user}'s inbox on node {node}");
            ensure!(stored.insert(message), "{message:?} is there twice on node {node}");
        }
    }
    let missing: Vec<_> = accepted.difference(&stored).collect();
    ensure!(missing.is_empty(), "accepted, but missing on node {node}: {missing:?}");
    Ok(stored)
}

const fn addressee(message: Message) -> &'static str {
    USERS[message.0 as usize % USERS.len()]
}

impl Traffic {
    fn send(&self, node: u32, dovecot: &Dovecot) {
        self.repeat(
            || Sender::lmtp(dovecot.lmtp),
            |sender| {
                let message = Message(self.sent.fetch_add(1, Relaxed));
                sender.deliver(addressee(message), message)?;
                self.acceptances().push(Acceptance { message, node, at: Instant::now() });
                Ok(())
            },
        );
    }

    fn read(&self, dovecot: &Dovecot, user: &'static str) {
        self.repeat(
            || Imap::open(dovecot.imap, user),
            |imap| imap.read_newest().map(|_| self.note_uids(user, imap)),
        );
    }

    fn note_uids(&self, user: &'static str, imap: &mut Imap) {
        let mut uids = self.uids.lock().expect("no client panics");
        for (uid, message) in imap.take_uids() {
            uids.entry((user, uid)).or_default().insert(message);
        }
    }

    fn check_uids(&self, stored: usize) -> Result<()> {
        let uids = self.uids.lock().expect("no client panics");
        ensure!(uids.len() >= stored, "some messages were fetched without a UID");
        for ((user, uid), messages) in uids.iter() {
            ensure!(messages.len() == 1, "{user}'s {uid:?} has named each of {messages:?}");
        }
        Ok(())
    }

    /// Acts until the traffic stops, on a new connection after each error.
    fn repeat<C>(&self, connect: impl Fn() -> Result<C>, act: impl Fn(&mut C) -> Result<()>) {
        let mut kept = None;
        while !self.closed.load(Relaxed) {
            let connection = kept.map_or_else(&connect, Ok);
            kept = connection.and_then(|mut it| act(&mut it).map(|()| it)).ok();
            thread::sleep(if kept.is_some() { PAUSE } else { PAUSE_AFTER_ERROR });
        }
    }

    fn wait_for_more(&self, messages: usize, nodes: &[u32]) -> Result<()> {
        let before = self.acceptances().len();
        let count = |node| self.acceptances()[before..].iter().filter(|it| it.node == node).count();
        let is_enough = || nodes.iter().all(|&node| count(node) >= messages).then_some(());
        wait_for(&format!("nodes {nodes:?} to accept {messages} messages each"), is_enough)
    }

    fn accepted(&self) -> BTreeSet<Message> {
        self.acceptances().iter().map(|acceptance| acceptance.message).collect()
    }

    fn acceptances(&self) -> MutexGuard<'_, Vec<Acceptance>> {
        self.acceptances.lock().expect("no client panics")
    }
}
