//! Swaps entries in etcd, many in one transaction.
//!
//! The loss of a site makes each survivor claim some dozens of volumes at once. One transaction for each
//! claim overloads etcd, and the repeats then keep it so (`journal/batched-claims.md`).
//!
//! A transaction stores all its entries or none. If another writer has changed some, the rest are sent
//! again at once. It may write a key only once, so a notification has a line for each entry.
//!
//! A write that reaches a frozen leader is silently lost, whichever member took it. So a slow transaction
//! is followed by a small read, which returns once etcd has a leader and has worked off its backlog. Only
//! if the transaction has still had no effect is it resent. Mere slowness never causes a second sending.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use emberfs_types::Placement;
use etcd_client::{Compare, CompareOp, GetOptions, Txn, TxnOp};
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};
use tokio::time::sleep;

use super::{ASK_AGAIN, CALL_TIMEOUT, Etcd, NEWS, OPERATIONS_MAX, VOLUMES};
use crate::format::Era;
use crate::{Error, Swap};

/// How long each sending may take before a read asks what has become of it.
const HEDGE_WRITE: [Duration; 3] =
    [Duration::from_millis(150), Duration::from_millis(300), CALL_TIMEOUT];
/// How long a member may take over that read before the next is asked too. A slow write most often means that all are busy.
const HEDGE_CHECK: Duration = Duration::from_millis(200);
/// How long the answer to a sending is awaited while no read succeeds either.
const WRITE_TIMEOUT: Duration = Duration::from_secs(4);
/// etcd takes requests of 1.5 MiB.
const BYTES_MAX: usize = 1 << 20;

/// Ends each entry of a notification but the last. JSON has it nowhere else.
pub(super) const SEPARATOR: u8 = b'\n';

/// One entry to be replaced, or created.
pub(super) struct Change<'a> {
    old: Option<&'a Placement>,
    new: &'a Placement,
    /// The bytes that are thought to be stored.
    expected: Option<Vec<u8>>,
    outcome: Option<Result<Swap, Error>>,
}

/// The sendings of one batch. Each has only entries that the one before had.
struct Sendings {
    sender: UnboundedSender<Result<bool, Error>>,
    answers: UnboundedReceiver<Result<bool, Error>>,
    /// How many may have taken effect.
    in_doubt: usize,
    problem: String,
}

impl Etcd {
    /// Stores `new`, with its news, if the volume's entry is `old`.
    pub(super) fn replace(&self, old: Option<&Placement>, new: &Placement) -> Result<Swap, Error> {
        let era = self.known_era()?;
        let mut changes = [self.change(old, new, era)];
        let Sendings { sender, mut answers, mut in_doubt, problem } =
            self.store(&mut changes, era)?;
        let [Change { outcome, .. }] = changes;
        let outcome = outcome.expect("every change has ended");
        if matches!(outcome, Ok(Swap::Lost(_))) {
            // It may have won, and been replaced already.
            drop(sender);
            for has_won in std::iter::from_fn(|| answers.blocking_recv()).flatten() {
                if has_won {
                    return Ok(Swap::Won);
                }
                in_doubt -= 1;
            }
            if in_doubt > 0 {
                return Err(Error::Unreachable(problem));
            }
        }
        outcome
    }

    /// As [`Self::replace`], for different volumes. A swap that is in doubt fails, since the others must
    /// not wait to hear of it.
    pub(super) fn replace_each(
        &self,
        swaps: &[(&Placement, &Placement)],
    ) -> Result<Vec<Result<Swap, Error>>, Error> {
        let era = self.known_era()?;
        let mut changes: Vec<_> =
            swaps.iter().map(|(old, new)| self.change(Some(old), new, era)).collect();
        let (mut rest, mut outcomes) = (&mut changes[..], Vec::new());
        while !rest.is_empty() {
            let batch;
            (batch, rest) = rest.split_at_mut(self.count_fitting(rest));
            let Sendings { in_doubt, problem, .. } = self.store(batch, era)?;
            outcomes.extend(batch.iter_mut().map(|it| match it.outcome.take() {
                Some(Ok(Swap::Lost(_))) if in_doubt > 0 => Err(Error::Unreachable(problem.clone())),
                outcome => outcome.expect("every change has ended"),
            }));
        }
        Ok(outcomes)
    }

    fn change<'a>(&self, old: Option<&'a Placement>, new: &'a Placement, era: Era) -> Change<'a> {
        Change { old, new, expected: old.map(|old| self.encode(old, era, None)), outcome: None }
    }

    fn news_keys(&self, change: &Change<'_>) -> Vec<String> {
        match change.old.and_then(|old| change.new.audience(old)) {
            Some(nodes) => nodes.into_iter().map(|node| self.key(NEWS, node.0)).collect(),
            None => vec![self.news_for_all()],
        }
    }

    /// How many of the changes go into one transaction. That is at least one.
    fn count_fitting(&self, changes: &[Change<'_>]) -> usize {
        let (mut keys, mut bytes) = (BTreeSet::new(), 0);
        let fitting = changes.iter().take_while(|change| {
            let news = self.news_keys(change);
            bytes += change.expected.as_ref().map_or(0, Vec::len) * (2 + news.len());
            keys.extend(news.into_iter().chain([self.key(VOLUMES, change.new.volume.0)]));
            keys.len() <= OPERATIONS_MAX && bytes <= BYTES_MAX
        });
        fitting.count().max(1)
    }

    /// Gives each change an outcome. One that has lost may also have won before, if a sending is in doubt.
    fn store(&self, changes: &mut [Change<'_>], era: Era) -> Result<Sendings, Error> {
        let (sender, answers) = mpsc::unbounded_channel();
        let problem = format!("{}: a write is in doubt", self.last_to_answer().url);
        let mut sendings = Sendings { sender, answers, in_doubt: 0, problem };
        let mut open: Vec<_> = changes.iter_mut().collect();
        let mut waits = &HEDGE_WRITE[..];
        while !open.is_empty() {
            let Some(&wait_max) = waits.first() else {
                return Err(Error::Unreachable(sendings.problem));
            };
            self.send(self.transaction(&open, era), sendings.sender.clone());
            match self.runtime.block_on(self.answer(&mut sendings, wait_max)) {
                Some(Ok(true)) => {
                    open.drain(..).for_each(|change| change.outcome = Some(Ok(Swap::Won)));
                    break;
                }
                Some(Ok(false)) => {}
                Some(Err(error)) => {
                    sendings.in_doubt += 1;
                    if let Error::Unreachable(problem) = error {
                        sendings.problem = problem;
                    }
                    thread::sleep(ASK_AGAIN);
                }
                None => sendings.in_doubt += 1,
            }
            let before = open.len();
            self.review(&mut open, sendings.in_doubt > 0)?;
            if open.len() == before {
                waits = &waits[1..];
            }
        }
        Ok(sendings)
    }

    /// The next answer to a sending, unless a read that began `head_start` later has overtaken it.
    async fn answer(
        &self,
        sendings: &mut Sendings,
        head_start: Duration,
    ) -> Option<Result<bool, Error>> {
        let overtake = async {
            sleep(head_start).await;
            while self
                .get_async(self.unused_key().as_bytes(), &GetOptions::new(), HEDGE_CHECK)
                .await
                .is_err()
            {
                sleep(ASK_AGAIN).await;
            }
            // Another member may have answered the read a moment sooner.
            sleep(ASK_AGAIN).await;
        };
        tokio::select! {
            biased;
            answer = sendings.answers.recv() => answer,
            () = overtake => None,
        }
    }

    /// Reads the entries, and ends the changes of those that are no longer as they were.
    fn review(&self, open: &mut Vec<&mut Change<'_>>, is_in_doubt: bool) -> Result<(), Error> {
        let volumes: Vec<_> = open.iter().map(|change| change.new.volume).collect();
        for (change, current) in open.iter_mut().zip(self.current_of(&volumes)?) {
            change.outcome = match current {
                // Another era, or another version of emberfs, may have spelled the same entry differently.
                Ok((found, stored)) if found.as_ref() == change.old => {
                    change.expected = stored;
                    None
                }
                Ok((Some(found), _)) if is_in_doubt && found == *change.new => Some(Ok(Swap::Won)),
                Ok((Some(found), _)) => Some(Ok(Swap::Lost(found))),
                Ok((None, _)) => Some(Err(Error::NoVolume(change.new.volume))),
                Err(error) => Some(Err(error)),
            };
        }
        open.retain(|change| change.outcome.is_none());
        Ok(())
    }

    fn transaction(&self, changes: &[&mut Change<'_>], era: Era) -> Txn {
        let (mut unchanged, mut values) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for change in changes {
            let key = self.key(VOLUMES, change.new.volume.0);
            unchanged.push(match change.expected.clone() {
                Some(bytes) => Compare::value(key.clone(), CompareOp::Equal, bytes),
                None => Compare::version(key.clone(), CompareOp::Equal, 0),
            });
            let value = self.encode(change.new, era, change.old.and(change.expected.as_deref()));
            for key in self.news_keys(change).into_iter().chain([key]) {
                values.entry(key).or_default().push(value.clone());
            }
        }
        if let Some(known) = *self.revocations_known.lock().expect("copying does not panic") {
            unchanged.push(Compare::mod_revision(self.revoked_key(), CompareOp::Equal, known));
        }
        if let Some(known) = *self.tenures_known.lock().expect("copying does not panic") {
            unchanged.push(Compare::mod_revision(self.tenures_key(), CompareOp::Less, known + 1));
        }
        let put = |(key, lines): (_, Vec<Vec<u8>>)| TxnOp::put(key, lines.join(&SEPARATOR), None);
        Txn::new().when(unchanged).and_then(values.into_iter().map(put).collect::<Vec<_>>())
    }

    /// Sends a transaction to the member that answered last, and tells whether its condition held.
    fn send(&self, txn: Txn, tell: UnboundedSender<Result<bool, Error>>) {
        let member = Arc::clone(self.last_to_answer());
        self.runtime.spawn(async move {
            let reply =
                member.call(WRITE_TIMEOUT, async move |mut client| client.txn(txn).await).await;
            _ = tell.send(reply.map(|reply| reply.succeeded()));
        });
    }
}
