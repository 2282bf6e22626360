//! The mailboxes of `bench takeover`, the processes that use them, and what each must hold.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Seek, Write};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use super::worker::{FAN_OUT, Sample, mailbox_path};
use super::{content, in_parallel};

/// What each mailbox holds at first.
const FIRST_SIZE: u64 = 1024;

/// The mail, as its writers know it.
pub struct Mail {
    /// For each mailbox, the size that has been confirmed.
    confirmed: Vec<u64>,
    processes: u64,
    rate: f64,
}

/// The mailbox processes of one server. They are killed when this is dropped.
pub struct Workers(Vec<(Child, File)>);

/// What the workers of one server observed.
#[derive(Default)]
pub struct Summary {
    pub errors: u64,
    pub longest_call: Duration,
    pub longest_fsync: Duration,
    pub read_p99: Duration,
}

impl Mail {
    pub fn create(mount: &Path, mailboxes: u64, processes: u64, rate: f64) -> Result<Self> {
        eprintln!("creating {mailboxes} mailboxes");
        in_parallel(mailboxes.div_ceil(FAN_OUT), |group| {
            fs::create_dir(mount.join(group.to_string()))?;
            for mailbox in group * FAN_OUT..mailboxes.min((group + 1) * FAN_OUT) {
                let mut file = File::create_new(mailbox_path(mount, mailbox))?;
                file.write_all(&content::bytes(mailbox, 0, FIRST_SIZE as usize))?;
                // One process's changes commit in order, so this covers those before it.
                if mailbox + 1 == mailboxes || (mailbox + 1) % FAN_OUT == 0 {
                    file.sync_all()?;
                }
            }
            Ok(())
        })?;
        Ok(Self { confirmed: vec![FIRST_SIZE; mailboxes as usize], processes, rate })
    }

    pub fn start_workers(&self, mount: &Path) -> Result<Workers> {
        let mut workers = Workers(Vec::new());
        for index in 0..self.processes {
            let samples = tempfile::tempfile()?;
            let numbers = [index, self.processes, self.confirmed.len() as u64];
            let mut worker = Command::new(std::env::current_exe()?);
            worker.args(["bench", "takeover-worker"]).arg(mount);
            worker.args(numbers.map(|number| number.to_string())).arg(self.rate.to_string());
            workers.0.push((
                worker.stdin(Stdio::piped()).stdout(samples.try_clone()?).spawn()?,
                samples,
            ));
        }
        Ok(workers)
    }

    /// Lets the workers finish what they are doing, and checks what they saw.
    pub fn stop_workers(&mut self, workers: &mut Workers) -> Result<Summary> {
        workers.0.iter_mut().for_each(|(worker, _)| drop(worker.stdin.take()));
        for (worker, _) in &mut workers.0 {
            ensure!(worker.wait()?.success(), "a mailbox process has failed");
        }
        self.account_for(workers)
    }

    /// Checks what the workers saw, once they have ended or been killed.
    pub fn account_for(&mut self, workers: &mut Workers) -> Result<Summary> {
        let (mut summary, mut reads) = (Summary::default(), Vec::new());
        for (_, samples) in &mut workers.0 {
            samples.rewind()?;
            for line in BufReader::new(samples).lines() {
                let sample: Sample = serde_json::from_str(&line?)?;
                let (mailbox, confirmed) =
                    (sample.mailbox, &mut self.confirmed[sample.mailbox as usize]);
                ensure!(!sample.wrong_bytes, "a read of mailbox {mailbox} gave wrong bytes");
                if let Some(found) = sample.found {
                    ensure!(
                        found >= *confirmed,
                        "mailbox {mailbox} had {found} of {confirmed} confirmed bytes"
                    );
                }
                *confirmed = sample.confirmed.unwrap_or(*confirmed);
                summary.errors += u64::from(sample.error.is_some());
                summary.longest_call = summary.longest_call.max(sample.longest_call);
                summary.longest_fsync = summary.longest_fsync.max(sample.fsync);
                reads.extend(sample.read);
            }
        }
        reads.sort_unstable();
        summary.read_p99 = *reads.get(reads.len() * 99 / 100).context("no read succeeded")?;
        Ok(summary)
    }

    /// Reads every byte of every mailbox.
    pub fn verify(&self, mount: &Path) -> Result<()> {
        in_parallel(self.confirmed.len() as u64, |mailbox| {
            let (path, confirmed) =
                (mailbox_path(mount, mailbox), self.confirmed[mailbox as usize]);
            let name = path.display();
            let found = fs::read(&path).with_context(|| format!("cannot read {name}"))?;
            ensure!(
                found.len() as u64 >= confirmed,
                "{name} has {} of {confirmed} confirmed bytes",
                found.len()
            );
            ensure!(found == content::bytes(mailbox, 0, found.len()), "{name} has wrong bytes");
            Ok(())
        })
    }
}

impl Workers {
    /// Kills the processes. It does not wait, since one in a call to a frozen node cannot end yet.
    pub fn kill(&mut self) {
        for (worker, _) in &mut self.0 {
            let _ = worker.kill();
        }
    }
}

impl Drop for Workers {
    fn drop(&mut self) {
        self.kill();
        for (mut worker, _) in self.0.drain(..) {
            std::thread::spawn(move || worker.wait());
        }
    }
}
