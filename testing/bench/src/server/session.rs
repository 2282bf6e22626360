//! One process of the server's load.

use std::fs::File;
use std::io;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;
use serde::{Deserialize, Serialize};

use super::mailbox::{Mailbox, delivery_len};
use super::{Action, BURST_RATE, MIX, Options, busiest_at, is_burst, peak_rate};
use crate::load::{self, Operation, Pace};
use crate::mailboxes::{ZIPF_EXPONENT, to_io};
use crate::message::{Checked, Id};
use crate::worker;

#[derive(Debug, Serialize, Deserialize)]
pub struct Job {
    pub options: Options,
    pub pace: Pace,
    pub is_idle: bool,
}

impl Job {
    pub fn run(self) -> Result<()> {
        worker::become_mail_owner()?;
        let session = Session::populate(&self)?;
        if self.is_idle {
            let mailbox = session.mailboxes.into_iter().next().expect("it has one");
            let _log = mailbox.open_log()?;
            return load::drive(Idle(mailbox), self.pace, self.options.common);
        }
        // Otherwise the run would be timed against the write-back of the new mailboxes.
        nix::unistd::syncfs(File::open(&self.options.dirs[0])?)?;
        load::drive(session, self.pace, self.options.common)
    }
}

struct Idle(Mailbox);

impl Operation for Idle {
    const IS_CROWD: bool = true;

    fn prepare(&mut self, _: u64) -> io::Result<usize> {
        Ok(0)
    }

    fn perform(&mut self) -> io::Result<()> {
        to_io(self.0.poll(&self.0.path))
    }
}

struct Session {
    mailboxes: Vec<Mailbox>,
    popularity: Zipf<f64>,
    other_percent: u32,
    rng: SmallRng,
    /// The next operation: its action, its mailbox, and what it writes, and where.
    action: Action,
    mailbox: usize,
    id: Id,
    bytes: Vec<u8>,
    log: Option<File>,
    sync_began: Option<Duration>,
}

impl Session {
    fn populate(Job { options, pace, is_idle }: &Job) -> Result<Self> {
        let (writer, count) = match is_idle {
            true => (options.processes + pace.turn, 1),
            false => (pace.turn, (options.mailboxes - pace.turn).div_ceil(pace.of)),
        };
        let mut id = Id { run: pace.seed, writer, sequence: 0 };
        let mut rng = SmallRng::from_rng(&mut id.rng("choices"));
        let mut mailboxes = Vec::new();
        for number in 0..count {
            let volume = rng.random_range(0..options.dirs.len());
            let within = |dir: &PathBuf| dir.join(format!("{writer}-{number}"));
            let path = within(&options.dirs[volume]);
            let ids = [(); 2].map(|()| {
                id.sequence += 1;
                id
            });
            let made =
                Mailbox::create(path.clone(), options.other_dirs.get(volume).map(within), ids);
            mailboxes.push(made.with_context(|| format!("cannot make {}", path.display()))?);
        }
        Ok(Self {
            mailboxes,
            popularity: Zipf::new(count.into(), ZIPF_EXPONENT)?,
            other_percent: options.other_percent,
            rng,
            action: Action::Poll,
            mailbox: 0,
            id,
            bytes: Vec::new(),
            log: None,
            sync_began: None,
        })
    }

    fn act(&mut self) -> Result<()> {
        let mailbox = &mut self.mailboxes[self.mailbox];
        let message = self.rng.random_range(0..mailbox.len());
        let other = mailbox.other_path.as_ref();
        let other = other.filter(|_| self.rng.random_ratio(self.other_percent, 100));
        let path = other.unwrap_or(&mailbox.path);
        match self.action {
            Action::Write => {
                let log = self.log.as_ref().expect("open");
                self.sync_began = Some(mailbox.write(log, self.id, &self.bytes)?);
                Ok(())
            }
            Action::Deliver => mailbox.deliver(self.id, &self.bytes),
            Action::Read if self.rng.random() => mailbox.read_message(path, message),
            Action::Read => mailbox.read_last_entry(path),
            Action::Poll => mailbox.poll(path),
            Action::List => mailbox.list(path),
            Action::Flag => mailbox.flag(message),
            Action::Expunge => mailbox.expunge(message),
        }
    }
}

impl Operation for Session {
    /// Arrivals come at the rate of a burst. Outside one, its deliveries are passed over.
    #[expect(clippy::cast_sign_loss, reason = "ranks start at 1")]
    fn choose_kind(&mut self, arrival: Duration) -> Option<usize> {
        let mut drawn = self.rng.random_range(0.0..peak_rate());
        let burst = is_burst(arrival).then_some((Action::Deliver, "", BURST_RATE));
        (self.action, ..) = MIX.into_iter().chain(burst).find(|(.., rate)| {
            drawn -= rate;
            drawn < 0.0
        })?;
        let rank = self.rng.sample(self.popularity) as usize - 1;
        self.mailbox = (rank + busiest_at(arrival, self.mailboxes.len())) % self.mailboxes.len();
        if self.action == Action::Expunge {
            // Every mailbox keeps a message, to be read.
            let len = self.mailboxes.len();
            let mut onward = (0..len).map(|step| (self.mailbox + step) % len);
            self.mailbox = onward.find(|&it| self.mailboxes[it].len() > 1)?;
        }
        MIX.iter().position(|it| it.0 == self.action)
    }

    fn prepare(&mut self, _: u64) -> io::Result<usize> {
        (self.log, self.sync_began) = (None, None);
        self.id.sequence += 1;
        let len = match self.action {
            Action::Write => {
                self.log = Some(self.mailboxes[self.mailbox].open_log()?);
                self.id.mail_len()
            }
            Action::Deliver => delivery_len(self.id),
            _ => return Ok(0),
        };
        self.id.compose(len, &mut self.bytes);
        Ok(len)
    }

    fn perform(&mut self) -> io::Result<()> {
        to_io(self.act().with_context(|| self.mailboxes[self.mailbox].path.display().to_string()))
    }

    fn sync_began(&self) -> Option<Duration> {
        self.sync_began
    }

    fn verify(&mut self) -> Result<Checked> {
        let mut checked = Checked::default();
        for mailbox in &self.mailboxes {
            checked.add(mailbox.verify().with_context(|| mailbox.path.display().to_string()));
        }
        Ok(checked)
    }
}
