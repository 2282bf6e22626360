//! Where each message goes, and the work before and after a run: making mailboxes, and checking them.
//!
//! ```text
//! DIR/mbox/3/17/53504              a mailbox that is appended to, among 256 in its directory
//! DIR/mbox/3/17/53504.0            the first of its companions, if it has any
//! DIR/maildir/3/17/53504/{tmp,new} a Maildir
//! DIR/own-RUN-WRITER-NUMBER        a file of a process that keeps one open
//! ```

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufReader, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand_distr::Zipf;
use serde::{Deserialize, Serialize};

use super::{Options, Style};
use crate::load::progress;
use crate::message::{self, Checked, Id, MAIL_LEN, Sent};

const MAILBOXES_PER_LEAF: u32 = 256;
const LEAVES_PER_BRANCH: u32 = 64;
/// A prime above every count of mailboxes. Multiplying by it scatters the popular ones.
const SCATTER: u64 = 4_294_967_311;
const THREADS: usize = 16;
/// How many files each heavy writer has, if it expunges.
const LIVE_FILES: u64 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Target {
    /// A writer, and the number of one of its files.
    Own(u32, u64),
    Mbox(u32),
    Maildir(u32),
}

/// The plan of a run, which every process can work out for itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Spool {
    pub run: u64,
    pub options: Options,
}

impl Spool {
    fn is_heavy(&self, writer: u32) -> bool {
        writer >= self.options.processes
    }

    pub fn mean_heavy_len(&self) -> f64 {
        match self.options.burst_kb {
            0 => MAIL_LEN.start().midpoint(*MAIL_LEN.end()) as f64,
            kb => f64::from(kb) * 1024.0,
        }
    }

    pub fn len(&self, id: Id) -> usize {
        match self.options.burst_kb {
            kb @ 1.. if self.is_heavy(id.writer) => kb as usize * 1024,
            _ => id.mail_len(),
        }
    }

    pub fn target(&self, id: Id) -> Target {
        let Options { style, mailboxes, zipf, .. } = self.options;
        if style == Style::Held || self.is_heavy(id.writer) {
            return Target::Own(id.writer, id.sequence / self.messages_per_file(id.writer));
        }
        let zipf = Zipf::new(f64::from(mailboxes), zipf).expect("the options were checked");
        #[expect(clippy::cast_sign_loss, reason = "ranks start at 1")]
        let rank = id.rng("mailbox").sample(zipf) as u64;
        let mailboxes = u64::from(mailboxes);
        self.mailbox((rank * (SCATTER % mailboxes) % mailboxes) as u32)
    }

    #[expect(clippy::cast_sign_loss, reason = "sizes are positive")]
    fn messages_per_file(&self, writer: u32) -> u64 {
        let files = u64::from(self.options.burst_processes) * LIVE_FILES;
        let live = self.options.burst_live.filter(|_| self.is_heavy(writer));
        live.map_or(u64::MAX, |mb| {
            ((f64::from(mb) * 1e6 / self.mean_heavy_len()) as u64 / files).max(1)
        })
    }

    /// If this message begins a file, checks and removes the one that its writer no longer keeps.
    pub fn expunge_before(&self, id: Id) -> Result<()> {
        let per_file = self.messages_per_file(id.writer);
        let oldest = (id.sequence / per_file).checked_sub(LIVE_FILES);
        let Some(oldest) = oldest.filter(|_| id.sequence.is_multiple_of(per_file)) else {
            return Ok(());
        };
        let (first, path) = (oldest * per_file, self.path(Target::Own(id.writer, oldest)));
        let offset =
            |end| (first..end).map(|sequence| self.len(Id { sequence, ..id }) as u64).sum::<u64>();
        let sample = Id { sequence: first + id.rng("sample").random_range(0..per_file), ..id };
        let (mut found, mut expected) = (vec![0; self.len(sample)], Vec::new());
        sample.compose(found.len(), &mut expected);
        let file = File::open(&path)?;
        ensure!(
            file.metadata()?.len() == offset(first + per_file),
            "{} has the wrong size",
            path.display()
        );
        file.read_exact_at(&mut found, offset(sample.sequence))?;
        ensure!(found == expected, "the bytes of {sample:?} have changed");
        Ok(fs::remove_file(path)?)
    }

    fn mailbox(&self, number: u32) -> Target {
        if self.options.style == Style::Maildir {
            Target::Maildir(number)
        } else {
            Target::Mbox(number)
        }
    }

    pub fn path(&self, target: Target) -> PathBuf {
        let dir = |number: u32| &self.options.dirs[number as usize % self.options.dirs.len()];
        let (tree, number) = match target {
            Target::Own(writer, number) => {
                return dir(writer).join(format!("own-{:x}-{writer}-{number}", self.run));
            }
            Target::Mbox(number) => ("mbox", number),
            Target::Maildir(number) => ("maildir", number),
        };
        let leaf = number / MAILBOXES_PER_LEAF;
        let (branch, twig) = (leaf / LEAVES_PER_BRANCH, leaf % LEAVES_PER_BRANCH);
        dir(leaf).join(format!("{tree}/{branch}/{twig}/{number}"))
    }

    /// Makes the mailboxes that an earlier run has not.
    pub fn populate(&self) -> Result<()> {
        let Options { dirs, style, mailboxes, .. } = &self.options;
        for dir in dirs {
            fs::create_dir_all(dir).with_context(|| format!("cannot make {}", dir.display()))?;
        }
        if *style == Style::Held {
            return Ok(());
        }
        let tree = if *style == Style::Maildir { "maildir" } else { "mbox" };
        let counter = |at: usize| dirs[at].join(format!("{tree}-count-{at}-of-{}", dirs.len()));
        let made = |at| fs::read_to_string(counter(at)).ok().and_then(|text| text.parse().ok());
        let made: u32 = (0..dirs.len()).map(made).min().flatten().unwrap_or(0);
        if made >= *mailboxes {
            return Ok(());
        }
        let starts: Vec<_> = (made..*mailboxes).step_by(MAILBOXES_PER_LEAF as usize).collect();
        in_parallel("making mailboxes", &starts, |&start| {
            (start..start.saturating_add(MAILBOXES_PER_LEAF).min(*mailboxes)).try_for_each(
                |number| {
                    let path = self.path(self.mailbox(number));
                    if number == start || number % MAILBOXES_PER_LEAF == 0 {
                        fs::create_dir_all(path.parent().expect("a mailbox is in a leaf"))?;
                    }
                    make_mailbox(&path, *style)
                        .and_then(|()| self.add_companions(&path, number))
                        .with_context(|| format!("cannot make {}", path.display()))
                },
            )
        })?;
        for (at, dir) in dirs.iter().enumerate() {
            // Otherwise the run would be timed against the write-back of all this.
            nix::unistd::syncfs(File::open(dir)?)?;
            fs::write(counter(at), mailboxes.to_string())?;
            File::open(counter(at))?.sync_all()?;
        }
        Ok(())
    }

    /// Gives a new mailbox its companions, and a message that counts as an earlier run's.
    fn add_companions(&self, mailbox: &Path, number: u32) -> std::io::Result<()> {
        let mut bytes = Vec::new();
        for companion in 0..self.options.companions {
            let id = Id { run: !self.run, writer: companion, sequence: number.into() };
            if companion == 0 && self.options.style != Style::Maildir {
                id.compose(self.len(id), &mut bytes);
                fs::write(mailbox, &bytes)?;
            }
            id.compose(*MAIL_LEN.start(), &mut bytes);
            fs::write(mailbox.with_extension(companion.to_string()), &bytes)?;
        }
        Ok(())
    }

    /// Reads back all that was sent. What is right is then removed, and what is wrong is left to see.
    pub fn check(&self, sent: impl Iterator<Item = Sent>) -> Result<Checked> {
        let mut targets = BTreeMap::<Target, Vec<Sent>>::new();
        for message in sent {
            targets.entry(self.target(message.id)).or_default().push(message);
        }
        // The files of a Maildir are checked one by one, so that a popular one is shared out.
        let mut files = Vec::new();
        for (&target, sent) in &targets {
            if let Target::Own(writer, number) = target
                && targets.contains_key(&Target::Own(writer, number + LIVE_FILES))
            {
                continue;
            }
            let per_file = if matches!(target, Target::Maildir(_)) { 1 } else { sent.len() };
            files.extend(sent.chunks(per_file).map(|sent| (target, sent)));
        }
        let checked = Mutex::new(Checked::default());
        in_parallel("checking", &files, |&(target, sent)| {
            let path = match target {
                Target::Maildir(_) => self.path(target).join("new").join(file_name(sent[0].id)),
                Target::Own(..) | Target::Mbox(_) => self.path(target),
            };
            let found = self.check_file(&path, target, sent);
            checked
                .lock()
                .expect("no panic")
                .add(found.with_context(|| path.display().to_string()));
            Ok(())
        })?;
        Ok(checked.into_inner().expect("no panic"))
    }

    fn check_file(&self, path: &Path, target: Target, sent: &[Sent]) -> Result<Checked> {
        let file = match File::open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                ensure!(sent.iter().all(|message| !message.confirmed), "it is lost");
                return Ok(Checked::default());
            }
            other => other?,
        };
        let checked =
            message::check(BufReader::with_capacity(1 << 17, file), sent, |id| self.len(id))?;
        match target {
            _ if self.options.keep => {}
            Target::Mbox(_) => drop(File::create(path)?),
            Target::Own(..) | Target::Maildir(_) => fs::remove_file(path)?,
        }
        Ok(checked)
    }
}

/// The name of a message in a Maildir.
pub fn file_name(id: Id) -> String {
    format!("{:x}.{}.{}", id.run, id.writer, id.sequence)
}

fn make_mailbox(path: &Path, style: Style) -> std::io::Result<()> {
    if style == Style::Maildir {
        [path, &path.join("tmp"), &path.join("new")].into_iter().try_for_each(fs::create_dir_all)
    } else {
        File::options().append(true).create(true).open(path).map(drop)
    }
}

fn in_parallel<T: Sync>(
    what: &str,
    items: &[T],
    work: impl Fn(&T) -> Result<()> + Sync,
) -> Result<()> {
    let next = AtomicUsize::new(0);
    let take_items = || {
        loop {
            let at = next.fetch_add(1, Ordering::Relaxed);
            let Some(item) = items.get(at) else { return Ok(()) };
            if at.is_multiple_of(items.len().div_ceil(100)) {
                progress(&format!("{what}: {}%", at * 100 / items.len()));
            }
            work(item).inspect_err(|_| next.store(items.len(), Ordering::Relaxed))?;
        }
    };
    let result = thread::scope(|scope| {
        let threads = [(); THREADS].map(|()| scope.spawn(take_items));
        threads.into_iter().try_for_each(|thread| thread.join().expect("no panic"))
    });
    progress("");
    result
}

#[test]
fn a_file_is_expunged_only_if_it_holds_its_mail() {
    use clap::{Args, Command, FromArgMatches};

    let dir = tempfile::tempdir().unwrap();
    let words = ["mail", "--burst-live=10", "--burst-kb=0", "--dir", dir.path().to_str().unwrap()];
    let matches = Options::augment_args(Command::new("mail")).get_matches_from(words);
    let spool = Spool { run: 1, options: Options::from_arg_matches(&matches).unwrap() };
    let id = |sequence| Id { run: 1, writer: spool.options.processes, sequence };
    let (per_file, path) = (spool.messages_per_file(id(0).writer), spool.path(spool.target(id(0))));
    let mail: Vec<_> = (0..per_file).flat_map(|sequence| id(sequence).mail()).collect();
    for (bytes, is_right) in [(&mail[1..], false), (&vec![0; mail.len()], false), (&mail, true)] {
        fs::write(&path, bytes).unwrap();
        spool.expunge_before(id(LIVE_FILES * per_file - 1)).unwrap();
        assert_eq!(spool.expunge_before(id(LIVE_FILES * per_file)).is_ok(), is_right);
        assert_eq!(path.exists(), !is_right);
    }
}
