//! `bench maildir`: what delivery agents and mail readers do to Maildirs, in a fixed mix.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::{Share, to_io};
use crate::load::Operation;
use crate::message::{Checked, Id};

const INITIAL_MESSAGES: usize = 4;
/// A delivery to a mailbox this full becomes an expunge, so that a run reaches a steady state.
const MESSAGES_MAX: usize = 64;
/// Each action, and its percentage of all operations.
const MIX: [(Action, u32); 5] = [
    (Action::Deliver, 25),
    (Action::List, 20),
    (Action::Read, 25),
    (Action::Flag, 15),
    (Action::Expunge, 15),
];

#[derive(Clone, Copy, PartialEq, Eq)]
enum Action {
    /// Write a file in `tmp`, fsync it, rename it into `new`, and fsync that directory.
    Deliver,
    /// Read `new` and `cur`, and `stat` each message in `new`.
    List,
    Read,
    /// Rename a message into `cur` with other flags.
    Flag,
    Expunge,
}

#[derive(Clone, Copy)]
struct Stored {
    id: Id,
    /// `None` while the message is in `new`.
    flags: Option<&'static str>,
}

impl Stored {
    fn name(self) -> String {
        let Id { writer, sequence, .. } = self.id;
        match self.flags {
            None => format!("new/{sequence}.{writer}"),
            Some(flags) => format!("cur/{sequence}.{writer}:2,{flags}"),
        }
    }

    fn check(self, maildir: &Path) -> Result<u64> {
        let bytes = fs::read(maildir.join(self.name()))?;
        ensure!(bytes == self.id.mail(), "the bytes of {} have changed", self.name());
        Ok(bytes.len() as u64)
    }
}

pub struct Mix {
    share: Share,
    contents: Vec<Vec<Stored>>,
    next: (Action, usize),
}

impl Mix {
    pub(super) fn populate(mut share: Share) -> Result<Self> {
        let mut contents = vec![Vec::new(); share.len];
        for (mailbox, messages) in contents.iter_mut().enumerate() {
            let maildir = share.path(mailbox);
            ["tmp", "new", "cur"].iter().try_for_each(|it| fs::create_dir_all(maildir.join(it)))?;
            for _ in 0..INITIAL_MESSAGES {
                let message = Stored { id: share.new_message(), flags: Some("") };
                fs::write(maildir.join(message.name()), message.id.mail())?;
                messages.push(message);
            }
        }
        Ok(Self { share, contents, next: (Action::List, 0) })
    }

    fn act(&mut self, action: Action, mailbox: usize) -> Result<()> {
        let (maildir, messages) = (self.share.path(mailbox), &mut self.contents[mailbox]);
        let chosen = self.share.rng.random_range(0..messages.len());
        let old = messages[chosen];
        match action {
            Action::Deliver => {
                let message = Stored { id: self.share.last, flags: None };
                let draft = maildir.join(format!("tmp/{}", message.id.sequence));
                let mut file = File::create_new(&draft)?;
                file.write_all(&message.id.mail())?;
                file.sync_all()?;
                drop(file);
                fs::rename(draft, maildir.join(message.name()))?;
                File::open(maildir.join("new"))?.sync_all()?;
                messages.push(message);
            }
            Action::List => check_listing(&maildir, messages)?,
            Action::Read => drop(old.check(&maildir)?),
            Action::Flag => {
                messages[chosen].flags = Some(if old.flags == Some("S") { "FS" } else { "S" });
                fs::rename(maildir.join(old.name()), maildir.join(messages[chosen].name()))?;
            }
            Action::Expunge => {
                // A message that has vanished stays on the list, so that the final check misses it too.
                fs::remove_file(maildir.join(old.name()))?;
                messages.swap_remove(chosen);
            }
        }
        Ok(())
    }
}

impl Operation for Mix {
    fn prepare(&mut self, _: u64) -> io::Result<usize> {
        let mailbox = self.share.pick();
        let drawn = MIX.choose_weighted(&mut self.share.rng, |it| it.1).expect("valid weights").0;
        let action = match (drawn, self.contents[mailbox].len()) {
            (Action::Deliver, MESSAGES_MAX..) => Action::Expunge,
            (Action::Expunge, ..=1) => Action::Deliver,
            _ => drawn,
        };
        self.next = (action, mailbox);
        Ok(if action == Action::Deliver { self.share.new_message().mail_len() } else { 0 })
    }

    fn perform(&mut self) -> io::Result<()> {
        to_io(self.act(self.next.0, self.next.1))
    }

    fn verify(&mut self) -> Result<Checked> {
        let mut checked = Checked::default();
        for (mailbox, messages) in self.contents.iter().enumerate() {
            let maildir = self.share.path(mailbox);
            let check = || {
                check_listing(&maildir, messages)?;
                let bytes = messages.iter().map(|it| it.check(&maildir)).sum::<Result<_>>()?;
                anyhow::Ok(Checked { messages: messages.len() as u64, bytes, ..Checked::default() })
            };
            checked.add(check().with_context(|| maildir.display().to_string()));
        }
        Ok(checked)
    }
}

fn check_listing(maildir: &Path, messages: &[Stored]) -> Result<()> {
    let mut listed = BTreeSet::new();
    for dir in ["new", "cur"] {
        for entry in fs::read_dir(maildir.join(dir))? {
            let name = format!("{dir}/{}", entry?.file_name().display());
            ensure!(listed.insert(name), "{dir} lists a name twice");
        }
    }
    let expected: BTreeSet<_> = messages.iter().map(|message| message.name()).collect();
    ensure!(listed == expected, "listed {listed:?}, but expected {expected:?}");
    for message in messages.iter().filter(|message| message.flags.is_none()) {
        let len = fs::metadata(maildir.join(message.name()))?.len();
        ensure!(len == message.id.mail_len() as u64, "{} has the size {len}", message.name());
    }
    Ok(())
}

#[test]
fn the_final_check_reports_a_vanished_message_that_an_expunge_has_failed_on() {
    let dir = tempfile::tempdir().unwrap();
    let share = Share {
        dirs: vec![dir.path().into()],
        workers: 1,
        len: 1,
        popularity: rand_distr::Zipf::new(1.0, 1.0).unwrap(),
        rng: rand::SeedableRng::seed_from_u64(1),
        last: Id { run: 1, writer: 0, sequence: 0 },
    };
    let mut mix = Mix::populate(share).unwrap();
    for message in &mix.contents[0] {
        fs::remove_file(mix.share.path(0).join(message.name())).unwrap();
    }
    for _ in 0..INITIAL_MESSAGES {
        mix.act(Action::Expunge, 0).unwrap_err();
    }
    assert!(mix.verify().unwrap().verdict().is_err());
}
