//! A Maildir with an index log, and what its owner knows that it holds.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::Rng;
use rand_distr::Exp1;

use crate::load;
use crate::message::{self, Checked, Id, LEN_MAX, MAIL_LEN};

const LOG: &str = "log";
/// The share of deliveries that have an attachment, and their mean length.
const LARGE_SHARE: f64 = 0.1;
const LARGE_MEAN: f64 = 400e3;

/// The length of a message that is delivered during the run.
#[expect(clippy::cast_sign_loss, reason = "the distribution is not negative")]
pub fn delivery_len(id: Id) -> usize {
    let mut rng = id.rng("attachment");
    if !rng.random_bool(LARGE_SHARE) {
        return id.mail_len();
    }
    ((LARGE_MEAN * rng.sample::<f64, _>(Exp1)) as usize).clamp(*MAIL_LEN.start(), LEN_MAX)
}

#[derive(Clone, Copy)]
struct Message {
    id: Id,
    len: usize,
    /// `None` while the message is in `new`.
    flags: Option<&'static str>,
}

impl Message {
    fn name(self) -> String {
        match self.flags {
            None => format!("new/{}", self.id.sequence),
            Some(flags) => format!("cur/{}:2,{flags}", self.id.sequence),
        }
    }
}

/// The methods that only read are given the mailbox's path, which may be on any node's mount.
pub struct Mailbox {
    pub path: PathBuf,
    pub other_path: Option<PathBuf>,
    messages: Vec<Message>,
    log: Vec<Id>,
    log_len: u64,
}

impl Mailbox {
    /// Makes a mailbox with one entry in its log, and one message.
    pub fn create(path: PathBuf, other_path: Option<PathBuf>, ids: [Id; 2]) -> Result<Self> {
        fs::create_dir(&path)?;
        ["tmp", "new", "cur"].iter().try_for_each(|it| fs::create_dir(path.join(it)))?;
        let [entry, id] = ids;
        let message = Message { id, len: id.mail_len(), flags: Some("") };
        fs::write(path.join(LOG), entry.mail())?;
        fs::write(path.join(message.name()), id.mail())?;
        let log_len = entry.mail_len() as u64;
        Ok(Self { path, other_path, messages: vec![message], log: vec![entry], log_len })
    }

    pub fn len(&self) -> usize {
        self.messages.len()
    }

    pub fn open_log(&self) -> io::Result<File> {
        File::options().append(true).open(self.path.join(LOG))
    }

    /// Returns when the `fsync` began.
    pub fn write(&mut self, mut log: &File, id: Id, bytes: &[u8]) -> Result<Duration> {
        message::append(&mut log, bytes)?;
        let sync_began = load::now();
        log.sync_all()?;
        self.log.push(id);
        self.log_len += bytes.len() as u64;
        Ok(sync_began)
    }

    pub fn deliver(&mut self, id: Id, bytes: &[u8]) -> Result<()> {
        let message = Message { id, len: bytes.len(), flags: None };
        let draft = self.path.join(format!("tmp/{}", id.sequence));
        let mut file = File::create_new(&draft)?;
        file.write_all(bytes)?;
        file.sync_all()?;
        drop(file);
        fs::rename(draft, self.path.join(message.name()))?;
        File::open(self.path.join("new"))?.sync_all()?;
        self.messages.push(message);
        Ok(())
    }

    pub fn flag(&mut self, index: usize) -> Result<()> {
        let (old, message) = (self.messages[index], &mut self.messages[index]);
        message.flags = Some(if old.flags == Some("S") { "FS" } else { "S" });
        Ok(fs::rename(self.path.join(old.name()), self.path.join(message.name()))?)
    }

    pub fn expunge(&mut self, index: usize) -> Result<()> {
        fs::remove_file(self.path.join(self.messages[index].name()))?;
        self.messages.swap_remove(index);
        Ok(())
    }

    pub fn read_message(&self, path: &Path, index: usize) -> Result<()> {
        let (message, mut expected) = (self.messages[index], Vec::new());
        message.id.compose(message.len, &mut expected);
        let found = fs::read(path.join(message.name()))?;
        ensure!(found == expected, "the bytes of {} have changed", message.name());
        Ok(())
    }

    pub fn read_last_entry(&self, path: &Path) -> Result<()> {
        let expected = self.log.last().expect("a log is never empty").mail();
        let mut found = vec![0; expected.len()];
        let offset = self.log_len - expected.len() as u64;
        File::open(path.join(LOG))?.read_exact_at(&mut found, offset)?;
        ensure!(found == expected, "the log's last entry has changed");
        Ok(())
    }

    pub fn poll(&self, path: &Path) -> Result<()> {
        let len = fs::metadata(path.join(LOG))?.len();
        ensure!(len == self.log_len, "the log has {len} bytes, and not {}", self.log_len);
        for dir in ["new", "cur"] {
            ensure!(fs::metadata(path.join(dir))?.is_dir(), "{dir} is not a directory");
        }
        Ok(())
    }

    pub fn list(&self, path: &Path) -> Result<()> {
        let mut listed = BTreeSet::new();
        for dir in ["new", "cur"] {
            for entry in fs::read_dir(path.join(dir))? {
                let name = format!("{dir}/{}", entry?.file_name().display());
                ensure!(listed.insert(name), "{dir} lists a name twice");
            }
        }
        let expected: BTreeSet<_> = self.messages.iter().map(|message| message.name()).collect();
        ensure!(listed == expected, "listed {listed:?}, but expected {expected:?}");
        Ok(())
    }

    /// Reads everything back.
    pub fn verify(&self) -> Result<Checked> {
        self.list(&self.path)?;
        (0..self.len()).try_for_each(|index| self.read_message(&self.path, index))?;
        let expected: Vec<_> = self.log.iter().map(|id| id.mail()).collect();
        ensure!(fs::read(self.path.join(LOG))? == expected.concat(), "the log has changed");
        let messages = (self.len() + self.log.len()) as u64;
        let bytes = self.log_len + self.messages.iter().map(|it| it.len as u64).sum::<u64>();
        Ok(Checked { messages, bytes, ..Checked::default() })
    }
}
