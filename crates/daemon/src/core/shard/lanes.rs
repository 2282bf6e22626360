//! Runs jobs that can block, so that those of one key do not wait for those of another.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};
use std::{io, thread};

use crossbeam_channel::{Sender, unbounded};

/// Beyond this many busy keys, the others share one thread.
const LANES_MAX: usize = 32;

type Job = Box<dyn FnOnce() + Send>;

/// Each key has a thread for as long as it has jobs. Clones share those.
#[derive(Clone)]
pub struct Lanes {
    busy: Arc<Mutex<BTreeMap<u32, VecDeque<Job>>>>,
    overflow: Sender<Job>,
}

impl Lanes {
    pub fn new() -> io::Result<Self> {
        let (overflow, jobs) = unbounded::<Job>();
        builder().spawn(move || jobs.iter().for_each(|job| job()))?;
        Ok(Self { busy: Arc::default(), overflow })
    }

    /// Lanes with keys of their own, which share only the last thread with these.
    pub fn sibling(&self) -> Self {
        Self { busy: Arc::default(), overflow: self.overflow.clone() }
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<u32, VecDeque<Job>>> {
        self.busy.lock().expect("a panic ends the daemon")
    }

    pub fn push(&self, key: u32, job: impl FnOnce() + Send + 'static) {
        let (mut busy, lanes) = (self.lock(), self.clone());
        if busy.contains_key(&key)
            || (busy.len() < LANES_MAX && builder().spawn(move || lanes.run(key)).is_ok())
        {
            busy.entry(key).or_default().push_back(Box::new(job));
        } else {
            _ = self.overflow.send(Box::new(job));
        }
    }

    fn run(&self, key: u32) {
        loop {
            let mut busy = self.lock();
            let Some(job) = busy.get_mut(&key).and_then(VecDeque::pop_front) else {
                busy.remove(&key);
                return;
            };
            drop(busy);
            job();
        }
    }
}

fn builder() -> thread::Builder {
    thread::Builder::new().name("inspector".into())
}

#[test]
fn a_job_that_blocks_delays_no_job_of_another_key() {
    let lanes = Lanes::new().unwrap();
    let ((release, released), (done, results)) = (unbounded::<()>(), unbounded());
    let push = |key, blocks: bool| {
        let (released, done) = (released.clone(), done.clone());
        lanes.push(key, move || {
            _ = blocks.then(|| released.recv());
            done.send(key).unwrap();
        });
    };
    let next = || results.recv_timeout(std::time::Duration::from_secs(30));
    push(0, true);
    push(0, false);
    push(1, false);
    assert_eq!(next(), Ok(1));

    let keys = 2..2 * LANES_MAX as u32;
    keys.clone().for_each(|key| push(key, true));
    assert!(lanes.lock().len() <= LANES_MAX);
    drop(release);
    for _ in 0..keys.len() + 2 {
        next().expect("every job is run");
    }
}
