//! One process that delivers mail.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use super::Style;
use super::spool::{Spool, Target, file_name};
use crate::load::{self, Operation, Pace};
use crate::message::{self, Checked, Id};

#[derive(Debug, Serialize, Deserialize)]
pub struct Job {
    pub spool: Spool,
    pub writer: u32,
    pub pace: Pace,
}

impl Job {
    pub fn run(self) -> anyhow::Result<()> {
        let (pace, common) = (self.pace, self.spool.options.common);
        load::drive(
            Delivery {
                job: self,
                message: Vec::new(),
                next: None,
                target: None,
                expunged: Checked::default(),
            },
            pace,
            common,
        )
    }
}

/// What is left to do once the clock runs.
enum Next {
    Write(File),
    Append(PathBuf),
    Maildir { draft: PathBuf, new: PathBuf, name: PathBuf },
}

struct Delivery {
    job: Job,
    message: Vec<u8>,
    next: Option<Next>,
    target: Option<Target>,
    expunged: Checked,
}

impl Operation for Delivery {
    fn prepare(&mut self, sequence: u64) -> io::Result<usize> {
        let spool = &self.job.spool;
        let id = Id { run: spool.run, writer: self.job.writer, sequence };
        id.compose(spool.len(id), &mut self.message);
        let target = spool.target(id);
        let path = || spool.path(target);
        let is_same = self.target.replace(target) == Some(target);
        self.expunged.add(spool.expunge_before(id).map(|()| Checked::default()));
        self.next = Some(match (target, self.next.take()) {
            (Target::Own(..), Some(held)) if is_same => held,
            (Target::Own(..), _) => {
                Next::Write(File::options().append(true).create(true).open(path())?)
            }
            (Target::Mbox(_), _) if spool.options.style == Style::Write => {
                Next::Write(open(&path())?)
            }
            (Target::Mbox(_), _) => Next::Append(path()),
            (Target::Maildir(_), _) => {
                let (new, name) = (path().join("new"), file_name(id));
                Next::Maildir { draft: path().join("tmp").join(&name), name: new.join(name), new }
            }
        });
        Ok(self.message.len())
    }

    fn perform(&mut self) -> io::Result<()> {
        let save = |mut file: &File| {
            message::append(&mut file, &self.message)?;
            file.sync_all()
        };
        let result = match self.next.as_ref().expect("prepared") {
            Next::Write(file) => save(file),
            Next::Append(path) => save(&open(path)?),
            Next::Maildir { draft, new, name } => {
                save(&File::options().write(true).create_new(true).open(draft)?)?;
                fs::rename(draft, name)?;
                File::open(new)?.sync_all()
            }
        };
        // A descriptor that has failed may be fenced for good.
        result.inspect_err(|_| self.next = None)
    }

    fn verify(&mut self) -> anyhow::Result<Checked> {
        Ok(std::mem::take(&mut self.expunged))
    }
}

fn open(mailbox: &Path) -> io::Result<File> {
    File::options().append(true).open(mailbox)
}
