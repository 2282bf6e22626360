//! Messages that can be checked without having been kept.
//!
//! ```text
//! ┌─────────┬──────────────┬────────────┬────────────┬───────────────────────────────┐
//! │ run (8) │ sequence (8) │ writer (4) │ length (4) │ noise drawn from those fields │
//! └─────────┴──────────────┴────────────┴────────────┴───────────────────────────────┘
//! ```

use std::collections::{BTreeMap, VecDeque};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::{BufRead, Write};
use std::ops::RangeInclusive;

use anyhow::{Context, Result, bail, ensure};
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};
use serde::{Deserialize, Serialize};

use crate::load::Outcome;

pub const HEADER: usize = 24;
/// The lengths of ordinary mail.
pub const MAIL_LEN: RangeInclusive<usize> = 1024..=8192;
pub const LEN_MAX: usize = 16 << 20;

/// Names a message. No two have the same bytes, within a run or between runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Id {
    pub run: u64,
    pub writer: u32,
    pub sequence: u64,
}

impl Id {
    /// Random numbers that depend on nothing but this message and their purpose.
    pub fn rng(self, purpose: &str) -> SmallRng {
        let mut hasher = DefaultHasher::new();
        (self, purpose).hash(&mut hasher);
        SmallRng::seed_from_u64(hasher.finish())
    }

    /// The length of this message, if it is ordinary mail.
    pub fn mail_len(self) -> usize {
        self.rng("length").random_range(MAIL_LEN)
    }

    /// The bytes of this message, if it is ordinary mail.
    pub fn mail(self) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.compose(self.mail_len(), &mut bytes);
        bytes
    }

    pub fn compose(self, len: usize, into: &mut Vec<u8>) {
        into.resize(len, 0);
        into[..8].copy_from_slice(&self.run.to_le_bytes());
        into[8..16].copy_from_slice(&self.sequence.to_le_bytes());
        into[16..20].copy_from_slice(&self.writer.to_le_bytes());
        into[20..HEADER].copy_from_slice(&(len as u32).to_le_bytes());
        self.rng("body").fill_bytes(&mut into[HEADER..]);
    }
}

/// Appends a message with one call, since a second might land after another process's message.
pub fn append(to: &mut impl Write, message: &[u8]) -> std::io::Result<()> {
    let whole = to.write(message)? == message.len();
    whole.then_some(()).ok_or_else(|| std::io::Error::other("a write was cut short"))
}

/// A message that was sent. If it failed, it may have been saved or not.
#[derive(Clone, Copy, Debug)]
pub struct Sent {
    pub id: Id,
    pub confirmed: bool,
}

/// Everything that these writers sent, each in its own order.
pub fn sent<'a>(
    run: u64,
    outcomes: impl IntoIterator<Item = &'a Outcome>,
) -> impl Iterator<Item = Sent> {
    outcomes.into_iter().zip(0..).flat_map(move |(outcome, writer)| {
        (0..outcome.attempted).map(move |sequence| Sent {
            id: Id { run, writer, sequence },
            confirmed: outcome.failed.binary_search(&sequence).is_err(),
        })
    })
}

/// What reading back found.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Checked {
    pub messages: u64,
    pub bytes: u64,
    /// How many files were wrong, and what was wrong with the first.
    pub wrong_files: u64,
    pub first_wrong: Option<String>,
}

impl Checked {
    pub fn add(&mut self, file: Result<Self>) {
        match file {
            Ok(other) => {
                self.messages += other.messages;
                self.bytes += other.bytes;
                self.wrong_files += other.wrong_files;
                self.first_wrong = self.first_wrong.take().or(other.first_wrong);
            }
            Err(error) => {
                self.wrong_files += 1;
                self.first_wrong.get_or_insert_with(|| format!("{error:#}"));
            }
        }
    }

    pub fn print(&self) {
        let (messages, mb) = (self.messages, self.bytes as f64 / 1e6);
        println!("checked {messages} messages, {mb:.1} MB: {} files are wrong", self.wrong_files);
    }

    pub fn verdict(&self) -> Result<()> {
        self.first_wrong.as_ref().map_or(Ok(()), |wrong| bail!("read back wrong: {wrong}"))
    }
}

/// Checks that `file` holds each confirmed message once, whole and in its writer's order, and
/// nothing that was not sent. Messages of earlier runs may come first.
pub fn check(mut file: impl BufRead, sent: &[Sent], len: impl Fn(Id) -> usize) -> Result<Checked> {
    let mut due = BTreeMap::<u32, VecDeque<Sent>>::new();
    for &message in sent {
        due.entry(message.id.writer).or_default().push_back(message);
    }
    let (mut checked, mut offset) = (Checked::default(), 0);
    let (mut found, mut expected) = (Vec::new(), Vec::new());
    while !file.fill_buf()?.is_empty() {
        let id = read(&mut file, &mut found).with_context(|| format!("at byte {offset}"))?;
        offset += found.len();
        if checked.messages == 0 && sent.first().is_none_or(|first| first.id.run != id.run) {
            continue;
        }
        let queue = due.entry(id.writer).or_default();
        while queue.pop_front_if(|next| !next.confirmed && next.id != id).is_some() {}
        let next = queue.pop_front().map(|next| next.id);
        ensure!(next == Some(id), "found {id:?} where that writer's next was {next:?}");
        id.compose(len(id), &mut expected);
        ensure!(found == expected, "the bytes of {id:?} have changed");
        checked.messages += 1;
        checked.bytes += found.len() as u64;
    }
    match due.values().flatten().find(|message| message.confirmed) {
        Some(lost) => bail!("{:?} was confirmed, and is lost", lost.id),
        None => Ok(checked),
    }
}

fn read(file: &mut impl BufRead, into: &mut Vec<u8>) -> Result<Id> {
    let mut header = [0; HEADER];
    file.read_exact(&mut header).context("a header is cut short")?;
    let [run, sequence, rest] = [0, 1, 2].map(|n| u64::from_le_bytes(header.as_chunks().0[n]));
    let len = (rest >> 32) as usize;
    ensure!((HEADER..=LEN_MAX).contains(&len), "no message starts here");
    into.resize(len, 0);
    into[..HEADER].copy_from_slice(&header);
    file.read_exact(&mut into[HEADER..]).context("a message is cut short")?;
    Ok(Id { run, writer: rest as u32, sequence })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Writer 0 sent three messages, of which the second failed. Writer 1 sent one.
    fn passes(messages: &[(u64, u32, u64)], spoil: impl Fn(&mut Vec<u8>)) -> bool {
        let outcome = |attempted, failed| Outcome { attempted, failed, ..Outcome::default() };
        let sent: Vec<_> = sent(7, &[outcome(3, vec![1]), outcome(1, vec![])]).collect();
        let (mut file, mut message) = (Vec::new(), Vec::new());
        for &(run, writer, sequence) in messages {
            Id { run, writer, sequence }.compose(100, &mut message);
            file.extend(&message);
        }
        spoil(&mut file);
        check(&file[..], &sent, |_| 100).is_ok()
    }

    #[test]
    fn only_what_the_writers_could_have_left_passes() {
        let (old, a0, a1, a2, b0) = ((6, 0, 0), (7, 0, 0), (7, 0, 1), (7, 0, 2), (7, 1, 0));
        assert!(passes(&[a0, b0, a1, a2], |_| ()));
        assert!(passes(&[old, b0, a0, a2], |_| ()));
        assert!(!passes(&[a0, a1, a2], |_| ()), "lost");
        assert!(!passes(&[a0, a0, a2, b0], |_| ()), "repeated");
        assert!(!passes(&[a2, a0, b0], |_| ()), "out of order");
        assert!(!passes(&[a0, old, a2, b0], |_| ()), "foreign");
        assert!(!passes(&[a0, a2, b0], |file| file[299] ^= 1), "changed");
        assert!(!passes(&[a0, a2, b0], |file| file.truncate(299)), "cut short");
        assert!(!passes(&[a0, a2, b0], |file| file.extend([0; 100])), "padded");
    }
}
