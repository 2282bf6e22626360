//! The history log of one process, as JSON lines.
//!
//! A call is logged before it is made, and its result afterwards. Nothing is buffered, so whenever
//! the process dies, its log has every call that can have reached the file system. A truncated last
//! line is dropped, which leaves its call either unmade or in doubt.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use emberfs_history::{Fault, History, Nanos, Operation, Outcome, Process, Step};
use serde::{Deserialize, Serialize};

const EXTENSION: &str = "tape";

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Line {
    /// Whose calls follow.
    By(Process),
    Call(Nanos, Step),
    Answer(Nanos, Outcome),
    /// Added by whoever killed the process.
    Killed(Nanos),
    /// The calls above read every file back, and none failed.
    Audited,
    Fault(Fault),
}

pub struct HistoryLog(File);

impl HistoryLog {
    /// Opens the history log of this name, to add to it.
    pub fn open(dir: &Path, name: &str) -> Result<Self> {
        let path = dir.join(name).with_extension(EXTENSION);
        let file = File::options().append(true).create(true).open(&path);
        Ok(Self(file.with_context(|| format!("cannot write {}", path.display()))?))
    }

    pub fn append(&self, line: &Line) -> Result<()> {
        // The newline comes first, so that it also ends a line that was cut short.
        let mut bytes = vec![b'\n'];
        serde_json::to_writer(&mut bytes, line)?;
        (&self.0).write_all(&bytes).context("cannot add to a history log")
    }

    /// Grows for as long as its process gets answers.
    pub fn length(&self) -> u64 {
        self.0.metadata().map_or(0, |found| found.len())
    }
}

/// The history that a set of history logs contains.
#[derive(Default)]
pub struct Recording {
    pub history: History,
    /// When each reading back of everything began.
    audits: Vec<Nanos>,
}

impl Recording {
    /// Reads history logs, and directories of them at any depth.
    pub fn read(paths: &[PathBuf]) -> Result<Self> {
        let mut recording = Self::default();
        paths.iter().try_for_each(|path| recording.add(path))?;
        Ok(recording)
    }

    /// How many times everything was read back. A reading that began while another machine was still
    /// writing has not seen everything, and does not count.
    pub fn audits(&self) -> usize {
        let changes = self.history.operations.iter().filter(|op| op.step.action.is_change());
        let last = changes.map(|op| op.end).max().unwrap_or(0);
        self.audits.iter().filter(|&&began| began >= last).count()
    }

    fn add(&mut self, path: &Path) -> Result<()> {
        if !path.is_dir() {
            return self.play(path).with_context(|| format!("cannot read {}", path.display()));
        }
        for entry in fs::read_dir(path)? {
            let path = entry?.path();
            if path.is_dir() || path.extension().is_some_and(|found| found == EXTENSION) {
                self.add(&path)?;
            }
        }
        Ok(())
    }

    fn play(&mut self, path: &Path) -> Result<()> {
        let operations = &mut self.history.operations;
        let first = operations.len();
        let (mut by, mut is_cut) = (None, false);
        for text in BufReader::new(File::open(path)?).lines() {
            let text = text?;
            let line = match serde_json::from_str(&text) {
                Err(error) if error.is_eof() => {
                    is_cut = !text.is_empty();
                    continue;
                }
                line => line?,
            };
            let pending =
                operations[first..].last_mut().filter(|op| op.outcome == Outcome::CutShort);
            match (line, by, pending) {
                (Line::Killed(at), _, Some(op)) => op.end = op.end.max(at),
                (Line::Killed(_), ..) => {}
                _ if is_cut => bail!("a line in the middle is cut short"),
                (Line::By(process), None, _) => by = Some(process),
                (Line::Call(start, step), Some(by), None) => {
                    let outcome = Outcome::CutShort;
                    operations.push(Operation { by, start, end: start, step, outcome });
                }
                (Line::Answer(end, outcome), _, Some(op)) => (op.end, op.outcome) = (end, outcome),
                (Line::Audited, ..) => self.audits.extend(operations.get(first).map(|op| op.start)),
                (Line::Fault(fault), ..) => self.history.faults.push(fault),
                _ => bail!("this line is out of place: {text}"),
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use emberfs_history::{Action, Place};

    use super::*;

    #[test]
    fn a_reading_back_counts_only_if_it_was_finished_and_began_after_the_last_change() {
        let dir = tempfile::tempdir().unwrap();
        let file = emberfs_history::File { volume: 0, place: Place::Blocks(0) };
        let read = Action::Read { cell: 0, count: 1 };
        let audits_after = |writer: u32, start, action, is_finished| {
            let log = HistoryLog::open(dir.path(), &writer.to_string()).unwrap();
            log.append(&Line::By(Process { writer, node: writer, boot: 0, logs: false })).unwrap();
            log.append(&Line::Call(start, Step { file, action })).unwrap();
            log.append(&Line::Answer(start + 1, Outcome::Done)).unwrap();
            if is_finished {
                log.append(&Line::Audited).unwrap();
            }
            Recording::read(&[dir.path().into()]).unwrap().audits()
        };
        assert_eq!(audits_after(1, 10, read, true), 1);
        assert_eq!(audits_after(2, 20, Action::Truncate(0), false), 0);
        assert_eq!(audits_after(3, 30, read, false), 0);
        assert_eq!(audits_after(4, 40, read, true), 1);
    }

    #[test]
    fn a_history_log_that_ends_anywhere_has_its_last_call_unmade_or_in_doubt() {
        let dir = tempfile::tempdir().unwrap();
        let file = emberfs_history::File { volume: 0, place: Place::Log(0) };
        let log = HistoryLog::open(dir.path(), "1").unwrap();
        log.append(&Line::By(Process { writer: 1, node: 1, boot: 0, logs: false })).unwrap();
        log.append(&Line::Call(10, Step { file, action: Action::Sync })).unwrap();
        log.append(&Line::Answer(20, Outcome::Done)).unwrap();
        let path = dir.path().join("1.tape");
        let whole = fs::read(&path).unwrap();

        let mut found = Vec::new();
        for length in 0..=whole.len() {
            fs::write(&path, &whole[..length]).unwrap();
            log.append(&Line::Killed(30)).unwrap();
            let operations = Recording::read(&[dir.path().into()]).unwrap().history.operations;
            found.push(operations.into_iter().map(|op| (op.end, op.outcome)).collect::<Vec<_>>());
        }
        found.dedup();
        assert_eq!(found, [vec![], vec![(30, Outcome::CutShort)], vec![(20, Outcome::Done)]]);
    }
}
