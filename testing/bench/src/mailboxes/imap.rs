//! `bench imap`: one client that runs IMAP sessions against Dovecot, one after another.
//!
//! A session logs in, selects the inbox, and goes through [`ROUND`] a few times. Each step counts
//! as one operation. The inbox keeps its size, and the folder `Archive` grows.

use std::collections::VecDeque;
use std::io;

use anyhow::{Context, Result, ensure};
use emberfs_mail::{Imap, Message};
use rand::Rng;

use super::{Server, Share, to_io};
use crate::load::Operation;
use crate::message::Checked;

const INBOX_MESSAGES: usize = 8;
const ROUNDS_PER_SESSION: usize = 4;
const ROUND: [Step; 6] =
    [Step::Append, Step::Fetch, Step::Store, Step::Search, Step::Copy, Step::Expunge];

#[derive(Clone, Copy)]
enum Step {
    Login,
    Select,
    Append,
    /// Reads the body of a random message.
    Fetch,
    /// Toggles `\Flagged` on a random message.
    Store,
    /// Finds the flagged messages, and a random one by a header.
    Search,
    /// Copies the oldest message to `Archive`.
    Copy,
    /// Marks the oldest message as deleted, and expunges it.
    Expunge,
}

/// What one user should have.
#[derive(Default)]
struct Account {
    /// Each message in sequence order, and whether it is flagged.
    inbox: VecDeque<(Message, bool)>,
    archive: Vec<Message>,
}

pub struct Client {
    share: Share,
    server: Server,
    accounts: Vec<Account>,
    /// The current session, its user, and the steps that it has left.
    session: Option<Imap>,
    mailbox: usize,
    steps: VecDeque<Step>,
}

impl Client {
    pub(super) fn populate(mut share: Share, server: Server) -> Result<Self> {
        let mut accounts = Vec::new();
        for mailbox in 0..share.len {
            let messages = [(); INBOX_MESSAGES].map(|()| share.new_text_message());
            let mut imap = Imap::login(server.imap, &share.user(mailbox))?;
            imap.append(messages)?;
            imap.command("CREATE Archive")?;
            accounts
                .push(Account { inbox: messages.map(|it| (it, false)).into(), archive: vec![] });
        }
        Ok(Self { share, server, accounts, session: None, mailbox: 0, steps: VecDeque::new() })
    }

    fn take_step(&mut self, step: Step) -> Result<()> {
        if matches!(step, Step::Login) {
            self.session = Some(Imap::login(self.server.imap, &self.share.user(self.mailbox))?);
        }
        let imap = self.session.as_mut().context("the login has failed")?;
        let Account { inbox, archive } = &mut self.accounts[self.mailbox];
        let chosen = self.share.rng.random_range(0..inbox.len());
        let (sequence, (message, is_flagged)) = (chosen + 1, inbox[chosen]);
        match step {
            Step::Login => {}
            Step::Select => {
                imap.command("SELECT INBOX")?;
                ensure!(imap.exists() == inbox.len(), "SELECT found {} messages", imap.exists());
            }
            Step::Append => {
                let new = self.share.new_text_message();
                imap.append([new])?;
                inbox.push_back((new, false));
                ensure!(imap.exists() == inbox.len(), "APPEND left {} messages", imap.exists());
            }
            Step::Fetch => {
                let found = imap.command(&format!("FETCH {sequence} BODY[]"))?.messages()?;
                ensure!(found == [message], "fetched {found:?} in place of {message:?}");
            }
            Step::Store => {
                let sign = if is_flagged { '-' } else { '+' };
                let lines = imap.command(&format!("STORE {sequence} {sign}FLAGS \\Flagged"))?.lines;
                inbox[chosen].1 = !is_flagged;
                let reported = lines.last().map(|line| line.contains("\\Flagged"));
                ensure!(reported == Some(!is_flagged), "STORE answered {lines:?}");
            }
            Step::Search => {
                let query = format!("SEARCH OR FLAGGED HEADER Message-ID <{}@", message.0);
                let lines = imap.command(&query)?.lines;
                let matches = (0..inbox.len()).filter(|&it| it == chosen || inbox[it].1);
                let numbers: Vec<_> = matches.map(|it| (it + 1).to_string()).collect();
                let expected = format!("* SEARCH {}", numbers.join(" "));
                ensure!(lines.contains(&expected), "expected {expected:?}, but got {lines:?}");
            }
            Step::Copy => {
                imap.command("COPY 1 Archive")?;
                archive.push(inbox[0].0);
            }
            Step::Expunge => {
                imap.command("STORE 1 +FLAGS.SILENT \\Deleted")?;
                let lines = imap.command("EXPUNGE")?.lines;
                inbox.pop_front();
                ensure!(lines.contains(&"* 1 EXPUNGE".into()), "EXPUNGE answered {lines:?}");
            }
        }
        Ok(())
    }
}

impl Operation for Client {
    fn prepare(&mut self, _: u64) -> io::Result<usize> {
        if self.steps.is_empty() {
            if let Some(mut imap) = self.session.take() {
                to_io(imap.command("LOGOUT").map(drop))?;
            }
            self.mailbox = self.share.pick();
            self.steps.extend([Step::Login, Step::Select]);
            self.steps.extend(ROUND.repeat(ROUNDS_PER_SESSION));
        }
        Ok(0)
    }

    fn perform(&mut self) -> io::Result<()> {
        let step = self.steps.pop_front().expect("a session has been planned");
        to_io(self.take_step(step))
    }

    fn verify(&mut self) -> Result<Checked> {
        let mut checked = Checked::default();
        for (mailbox, Account { inbox, archive }) in self.accounts.iter().enumerate() {
            let user = self.share.user(mailbox);
            let mut imap = Imap::open(self.server.imap, &user)?;
            let mut found = imap.messages()?;
            imap.command("EXAMINE Archive")?;
            found.extend(imap.messages()?);
            let expected = inbox.iter().map(|it| &it.0).chain(archive);
            ensure!(found.iter().eq(expected), "{user}'s folders hold other mail than was saved");
            checked.messages += found.len() as u64;
            checked.bytes += found.iter().map(|it| it.text().len() as u64).sum::<u64>();
        }
        Ok(checked)
    }
}
