//! As much of LMTP, SMTP and IMAP as it takes to send messages and to read them back.

use std::fmt::Write as _;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};

use anyhow::{Context, Result, ensure};
use emberfs_harness::HANG_TIMEOUT;

use crate::Message;

/// Everybody's.
pub(crate) const PASSWORD: &str = "secret";

struct Connection(BufReader<TcpStream>);

impl Connection {
    fn open(address: SocketAddr) -> Result<Self> {
        let stream = TcpStream::connect(address)?;
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(HANG_TIMEOUT))?;
        Ok(Self(BufReader::new(stream)))
    }

    fn send(&mut self, text: &str) -> Result<()> {
        Ok(self.0.get_mut().write_all(format!("{text}\r\n").as_bytes())?)
    }

    fn line(&mut self) -> Result<String> {
        let mut line = String::new();
        let read = self.0.read_line(&mut line).context("the server does not answer")?;
        ensure!(read > 0, "the server hung up");
        line.truncate(line.trim_end().len());
        Ok(line)
    }
}

/// A connection that delivers mail. After an error it is of no more use.
pub struct Sender(Connection);

impl Sender {
    /// Connects to a Dovecot.
    pub fn lmtp(address: SocketAddr) -> Result<Self> {
        Self::greet(address, "LHLO")
    }

    /// Connects to a Postfix.
    pub fn smtp(address: SocketAddr) -> Result<Self> {
        Self::greet(address, "EHLO")
    }

    fn greet(address: SocketAddr, verb: &str) -> Result<Self> {
        let mut sender = Self(Connection::open(address)?);
        sender.expect("220")?;
        sender.ask(&format!("{verb} example.net"), "250")?;
        Ok(sender)
    }

    /// Succeeds if the server accepts the message. If not, it may have stored it all the same.
    pub fn deliver(&mut self, user: &str, message: Message) -> Result<()> {
        self.ask("MAIL FROM:<post@example.net>", "250")?;
        self.ask(&format!("RCPT TO:<{user}@example.org>"), "250")?;
        self.ask("DATA", "354")?;
        self.ask(&(message.text() + "."), "250")
    }

    fn ask(&mut self, command: &str, code: &str) -> Result<()> {
        self.0.send(command)?;
        self.expect(code)
    }

    fn expect(&mut self, code: &str) -> Result<()> {
        loop {
            let line = self.0.line()?;
            let rest = line.strip_prefix(code).with_context(|| line.clone())?;
            if !rest.starts_with('-') {
                return Ok(());
            }
        }
    }
}

/// The untagged part of the answer to an IMAP command.
#[derive(Debug, Default)]
pub struct Response {
    /// Every line, without the literals.
    pub lines: Vec<String>,
    /// The literals, such as the bodies of messages.
    pub literals: Vec<String>,
}

impl Response {
    /// The messages that were fetched. It is an error if one is not intact.
    pub fn messages(&self) -> Result<Vec<Message>> {
        self.literals.iter().map(|body| Message::recognize(body)).collect()
    }
}

/// What names one message of a folder for ever.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Uid {
    validity: u32,
    uid: u32,
}

fn number_after(line: &str, word: &str) -> Option<u32> {
    line.split_once(word)?.1.split([' ', ']', ')']).next()?.parse().ok()
}

/// One user's IMAP session.
pub struct Imap {
    connection: Connection,
    /// How many messages the server has last said that there are.
    exists: usize,
    /// The selected folder's `UIDVALIDITY`.
    validity: u32,
    uids: Vec<(Uid, Message)>,
}

impl Imap {
    /// Logs in, and selects no folder.
    pub fn login(address: SocketAddr, user: &str) -> Result<Self> {
        let mut imap = Self {
            connection: Connection::open(address)?,
            exists: 0,
            validity: 0,
            uids: Vec::new(),
        };
        imap.connection.line()?;
        imap.command(&format!("LOGIN {user} {PASSWORD}"))?;
        Ok(imap)
    }

    /// Logs in, and selects the inbox.
    pub fn open(address: SocketAddr, user: &str) -> Result<Self> {
        let mut imap = Self::login(address, user)?;
        imap.command("SELECT INBOX")?;
        Ok(imap)
    }

    /// How many messages the server last said are in the selected folder.
    pub fn exists(&self) -> usize {
        self.exists
    }

    /// Every message in the selected folder. It is an error if one is not intact.
    pub fn messages(&mut self) -> Result<Vec<Message>> {
        self.command("NOOP")?;
        let response = self.command("UID FETCH 1:* BODY.PEEK[]")?;
        self.note_uids(&response);
        response.messages()
    }

    /// Takes the UIDs of the messages in the answer to a `UID FETCH`.
    fn note_uids(&mut self, response: &Response) {
        let fetches = response.lines.iter().filter(|line| line.ends_with('}'));
        for (line, body) in fetches.zip(&response.literals) {
            if let (Some(uid), Ok(message)) = (number_after(line, "UID "), Message::recognize(body))
            {
                self.uids.push((Uid { validity: self.validity, uid }, message));
            }
        }
    }

    /// The messages that have been fetched since this was last called, each with its UID.
    pub fn take_uids(&mut self) -> Vec<(Uid, Message)> {
        std::mem::take(&mut self.uids)
    }

    /// Adds messages to the inbox, in one transaction.
    pub fn append(&mut self, messages: impl IntoIterator<Item = Message>) -> Result<()> {
        let mut command = String::from("APPEND INBOX");
        for text in messages.into_iter().map(Message::text) {
            write!(command, " {{{}+}}\r\n{text}", text.len())?;
        }
        self.command(&command).map(drop)
    }

    /// Reads the newest message and flags it, which changes the index and in a Maildir renames it.
    pub fn read_newest(&mut self) -> Result<Response> {
        self.command("NOOP")?;
        self.command("UID FETCH * BODY[]").inspect(|response| self.note_uids(response))
    }

    /// Begins to wait for new mail.
    pub fn idle(&mut self) -> Result<()> {
        self.connection.send("a IDLE")?;
        while !self.line()?.starts_with('+') {}
        Ok(())
    }

    /// Returns once the server, unasked, has said that there are so many messages.
    pub fn wait_for_count(&mut self, messages: usize) -> Result<()> {
        while self.exists < messages {
            self.line()?;
        }
        Ok(())
    }

    /// Sends a command, and fails unless the server answers `OK`.
    pub fn command(&mut self, command: &str) -> Result<Response> {
        self.connection.send(&format!("a {command}"))?;
        let summary = command.lines().next().unwrap_or_default();
        let mut response = Response::default();
        loop {
            let line = self.line().with_context(|| summary.to_owned())?;
            if let Some(status) = line.strip_prefix("a ") {
                ensure!(status.starts_with("OK"), "{summary}: {status}");
                return Ok(response);
            }
            if let Some((_, len)) = line.strip_suffix('}').and_then(|line| line.rsplit_once('{')) {
                let mut literal = vec![0; len.parse()?];
                self.connection.0.read_exact(&mut literal)?;
                response.literals.push(String::from_utf8_lossy(&literal).into_owned());
            }
            response.lines.push(line);
        }
    }

    fn line(&mut self) -> Result<String> {
        let line = self.connection.line()?;
        if let Some(count) = line.strip_prefix("* ").and_then(|it| it.strip_suffix(" EXISTS")) {
            self.exists = count.parse()?;
        }
        self.validity = number_after(&line, "[UIDVALIDITY ").unwrap_or(self.validity);
        Ok(line)
    }
}
