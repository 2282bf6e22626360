//! A program on a healthy node that keeps using one open descriptor while the primary fails.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use super::content;

const PAUSE: Duration = Duration::from_millis(2);
const BLOCK: usize = 4096;

/// A thread that writes, fsyncs and reads back, over and over.
pub struct Probe {
    stop: Arc<AtomicBool>,
    thread: JoinHandle<Result<Findings>>,
}

#[derive(Default)]
pub struct Findings {
    /// When each round that worked had its fsync confirmed, and when it ended.
    rounds: Vec<(Instant, Instant)>,
    pub errors: u64,
    pub longest_call: Duration,
}

impl Findings {
    /// The end of the first round whose fsync was confirmed after this moment.
    pub fn first_after(&self, moment: Instant) -> Option<Instant> {
        self.rounds.iter().find(|&&(confirmed, _)| confirmed > moment).map(|&(_, end)| end)
    }

    fn call(&mut self, call: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let start = Instant::now();
        let result = call();
        self.longest_call = self.longest_call.max(start.elapsed());
        result
    }

    fn round(&mut self, file: &File, written: &[u8], read: &mut [u8]) -> io::Result<()> {
        self.call(|| file.write_all_at(written, 0))?;
        self.call(|| file.sync_all())?;
        let confirmed = Instant::now();
        self.call(|| file.read_exact_at(read, 0))?;
        self.rounds.push((confirmed, Instant::now()));
        Ok(())
    }
}

impl Probe {
    pub fn start(path: &Path) -> Result<Self> {
        let mut options = File::options();
        options.read(true).write(true).create(true).truncate(false);
        let (mut file, path) = (options.open(path)?, path.to_owned());
        let stop = Arc::new(AtomicBool::new(false));
        let stopped = Arc::clone(&stop);
        let thread = thread::spawn(move || {
            let mut findings = Findings::default();
            while !stopped.load(Relaxed) {
                let (written, mut read) = (content::bytes(rand::random(), 0, BLOCK), [0; BLOCK]);
                if findings.round(&file, &written, &mut read).is_ok() {
                    ensure!(
                        *written == read,
                        "{} did not show what was just confirmed",
                        path.display()
                    );
                } else {
                    // It may have been fenced.
                    findings.errors += 1;
                    let _ = findings.call(|| options.open(&path).map(|fresh| file = fresh));
                }
                thread::sleep(PAUSE);
            }
            Ok(findings)
        });
        Ok(Self { stop, thread })
    }

    pub fn finish(self) -> Result<Findings> {
        self.stop.store(true, Relaxed);
        self.thread.join().expect("a probe does not panic")
    }
}
