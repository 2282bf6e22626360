//! The operations: those of a mail client through Dovecot, and those of the usual tools. Each result is checked.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use emberfs_mail::{Dovecot, Format, Imap, Message, Sender, Site, make_homes};

use super::{Meter, Options, Place};

/// The primary of the mail, and another node.
pub const NEAR: u32 = 1;
pub const FAR: u32 = 2;
/// How often a round makes each of the short operations.
const REPEATS: u64 = 3;

/// All that it takes to work in one place.
pub struct Desk {
    dovecot: Dovecot,
    top: PathBuf,
    /// A local directory, with the originals `tree` and `tree.tar`.
    local: PathBuf,
    preload: Option<PathBuf>,
    count: u64,
    settles: bool,
}

impl Desk {
    pub fn new(site: &Site, place: Place, options: &Options) -> Result<Self> {
        let (name, count) = (format!("{place:?}"), options.count);
        let local = site.cluster.dir().join(&name);
        let top = match place {
            Place::Local => local.join("homes"),
            Place::Library | Place::Mount => site.homes(NEAR).join(name),
            Place::FarLibrary | Place::FarMount => site.homes(FAR).join(name),
        };
        let preload = matches!(place, Place::Library | Place::FarLibrary);
        let preload = preload.then(|| site.cluster.preload()).transpose()?;
        for number in 0..count {
            let dir = local.join(format!("tree/{}", number / 50));
            fs::create_dir_all(&dir)?;
            fs::write(dir.join(number.to_string()), Message(number).text())?;
        }
        make_homes(&top)?;
        let (state, library) = (local.join("dovecot"), preload.as_deref());
        let one_commit = options.one_commit && library.is_some();
        let dovecot =
            Dovecot::standalone(&state, &top, Format::Maildir, library, None, one_commit)?;
        let desk = Self { dovecot, top, local, preload, count, settles: options.settled };
        // A file that straddles two records takes two writes, so the order decides the counts.
        desk.run("tar cf {local}/tree.tar --sort=name -C {local} tree")?;
        Ok(desk)
    }

    pub fn work(&self, round: u32, meter: &mut Meter) -> Result<()> {
        self.use_mail(&format!("user{round}"), meter)?;
        self.use_tools(meter)?;
        let warnings = self.dovecot.warnings();
        ensure!(warnings.is_empty(), "Dovecot logged:\n{}", warnings.join("\n"));
        Ok(())
    }

    fn use_mail(&self, user: &str, meter: &mut Meter) -> Result<()> {
        let (count, address) = (self.count, self.dovecot.imap);
        let mut imap = Imap::login(address, user)?;
        imap.append((0..count).map(Message))?;
        for command in ["CREATE Archive", "SELECT Archive", "SELECT INBOX", "CLOSE"] {
            imap.command(command)?;
        }
        let mut sender = Sender::lmtp(self.dovecot.lmtp)?;
        sender.deliver(user, Message(count))?;
        for number in 1..=REPEATS {
            meter.measure("deliver", || sender.deliver(user, Message(count + number)))?;
        }
        imap.command("SELECT INBOX")?;
        self.settle(user, &mut imap)?;
        for _ in 0..REPEATS {
            meter.measure("log in", || Imap::open(address, user))?.command("LOGOUT")?;
        }
        let mut ask = |name, command: &str| {
            let answer = meter.measure(name, || imap.command(command))?;
            self.settle(user, &mut imap).map(|()| answer)
        };
        let fetched = ask("FETCH", &format!("FETCH 1:{count} BODY.PEEK[]"))?.messages()?;
        ensure!(fetched.into_iter().eq((0..count).map(Message)), "FETCH gave other messages");
        ask("SEARCH", "SEARCH TEXT \"not there\"")?;
        ask("flag one", "STORE 1 +FLAGS \\Flagged")?;
        ask("COPY", &format!("COPY 1:{count} Archive"))?;
        ask("STORE", &format!("STORE 1:{count} +FLAGS.SILENT \\Deleted"))?;
        ask("EXPUNGE", "EXPUNGE")?;
        meter.measure("APPEND", || imap.append([Message(0)]))?;
        ensure!(imap.messages()?.len() as u64 == REPEATS + 2, "the inbox has other messages");
        imap.command("SELECT Archive")?;
        ensure!(imap.messages()?.into_iter().eq((0..count).map(Message)), "COPY missed messages");
        imap.command("LOGOUT").map(drop)
    }

    /// Dovecot reads a Maildir again two seconds after its last change, in whichever command comes then.
    /// This makes that change old, and has Dovecot see so now.
    fn settle(&self, user: &str, imap: &mut Imap) -> Result<()> {
        if !self.settles {
            return Ok(());
        }
        for name in ["new", "cur"] {
            let dir = File::open(self.top.join(user).join("Maildir").join(name))?;
            dir.set_modified(SystemTime::now() - Duration::from_mins(1))?;
        }
        imap.command("NOOP").map(drop)
    }

    fn use_tools(&self, meter: &mut Meter) -> Result<()> {
        for (name, line) in [
            ("cp -r", "cp -r {local}/tree {top}/tree"),
            ("tar x", "tar xf {local}/tree.tar -C {top}"),
            ("rsync", "rsync -a {local}/tree {top}"),
        ] {
            meter.measure(name, || self.run(line))?;
            self.run("diff -r {local}/tree {top}/tree")?;
            meter.measure("find", || self.run("find {top}/tree -mtime +1"))?;
            meter.measure("rm -r", || self.run("rm -r {top}/tree"))?;
        }
        Ok(())
    }

    fn run(&self, line: &str) -> Result<()> {
        let (local, top) = (self.local.to_string_lossy(), self.top.to_string_lossy());
        let words: Vec<_> = line
            .split(' ')
            .map(|it| it.replace("{local}", &local).replace("{top}", &top))
            .collect();
        let mut command = Command::new(&words[0]);
        if let Some(library) = &self.preload {
            command.env("LD_PRELOAD", library).env("EMBERFS_DEFER", "1");
        }
        let output = command.args(&words[1..]).output()?;
        ensure!(output.status.success(), "{line}: {output:?}");
        Ok(())
    }
}
