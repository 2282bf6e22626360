//! `bench aged`: deliveries to a store in which mail is expunged as fast as it arrives.
//!
//! Each mailbox is one file, which starts with one message. Deliveries are skewed, while the
//! mailboxes that get emptied are drawn uniformly. That scatters dead data evenly, which is the
//! worst case for a log-structured store. Before the run, as much mail as the store holds passes
//! through it at full speed, so that compaction and cleaning are already at work.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use rand::Rng;

use super::Share;
use crate::load::Operation;
use crate::message::{self, Checked, Id};

pub struct Churn {
    share: Share,
    contents: Vec<Vec<Id>>,
    /// The mailboxes that hold any mail.
    occupied: Vec<usize>,
    /// How many more messages have been delivered than expunged, since the mailboxes were made.
    surplus: isize,
    message: Vec<u8>,
    mailbox: usize,
}

impl Churn {
    pub(super) fn populate(mut share: Share) -> Result<Self> {
        let mut contents = Vec::new();
        for mailbox in 0..share.len {
            let (path, id) = (share.path(mailbox), share.new_message());
            if fs::write(&path, id.mail()).is_err() {
                fs::create_dir_all(path.parent().expect("a mailbox is in a directory"))?;
                fs::write(&path, id.mail())?;
            }
            contents.push(vec![id]);
        }
        let occupied = (0..share.len).collect();
        let mut churn =
            Self { share, contents, occupied, surplus: 0, message: Vec::new(), mailbox: 0 };
        for _ in 0..churn.share.len {
            churn.prepare(0)?;
            churn.append()?;
        }
        Ok(churn)
    }

    fn append(&self) -> io::Result<File> {
        let mut file = File::options().append(true).open(self.share.path(self.mailbox))?;
        message::append(&mut file, &self.message).map(|()| file)
    }

    fn check(path: &Path, messages: &[Id]) -> Result<Checked> {
        let found = fs::read(path)?;
        let expected: Vec<_> = messages.iter().map(|id| id.mail()).collect();
        ensure!(found == expected.concat(), "it does not hold the mail that was delivered");
        let (messages, bytes) = (messages.len() as u64, found.len() as u64);
        Ok(Checked { messages, bytes, ..Checked::default() })
    }
}

impl Operation for Churn {
    /// Expunges to make room for the next delivery.
    fn prepare(&mut self, _: u64) -> io::Result<usize> {
        if self.surplus > 0 {
            let drawn = self.share.rng.random_range(0..self.occupied.len());
            let mailbox = self.occupied.swap_remove(drawn);
            File::create(self.share.path(mailbox))?;
            self.surplus -= std::mem::take(&mut self.contents[mailbox]).len().cast_signed();
        }
        let id = self.share.new_message();
        (self.mailbox, self.message) = (self.share.pick(), id.mail());
        if self.contents[self.mailbox].is_empty() {
            self.occupied.push(self.mailbox);
        }
        self.contents[self.mailbox].push(id);
        self.surplus += 1;
        Ok(self.message.len())
    }

    fn perform(&mut self) -> io::Result<()> {
        self.append()?.sync_all()
    }

    fn verify(&mut self) -> Result<Checked> {
        let mut checked = Checked::default();
        for (mailbox, messages) in self.contents.iter().enumerate() {
            let path = self.share.path(mailbox);
            checked.add(Self::check(&path, messages).with_context(|| path.display().to_string()));
        }
        Ok(checked)
    }
}
