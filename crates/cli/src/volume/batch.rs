//! Runs an operation on many volumes concurrently, since each mostly waits for other nodes and the
//! map.

use std::path::{Path, PathBuf};
use std::thread;

use anyhow::Result;
use serde_json::Value;

use crate::output::print_with;

/// How many volumes are worked on side by side. The node keeps only so many requests waiting.
pub const BATCH: usize = 32;

/// What a job has to say, and the facts in that.
pub struct Said(pub String, pub Value);

impl From<String> for Said {
    fn from(line: String) -> Self {
        Self(line, serde_json::json!({}))
    }
}

type Job<'a> = Box<dyn FnOnce() -> Result<Said> + Send + 'a>;

/// Jobs that may run side by side, each with the path that it is about.
#[derive(Default)]
pub struct Batch<'a> {
    jobs: Vec<(PathBuf, Job<'a>)>,
    quiet: bool,
}

impl<'a> Batch<'a> {
    /// A quiet batch prints nothing.
    pub fn new(quiet: bool) -> Self {
        Self { jobs: Vec::new(), quiet }
    }

    /// Finishes the jobs if there are enough, or if work on `path` must come after one of them.
    pub fn finish_if_blocking(&mut self, path: &Path) -> Result<()> {
        let is_related =
            |(other, _): &(PathBuf, _)| path.starts_with(other) || other.starts_with(path);
        if self.jobs.len() == BATCH || self.jobs.iter().any(is_related) {
            self.finish()
        } else {
            Ok(())
        }
    }

    /// Adds a job, which returns a line to print.
    pub fn add<T: Into<Said>>(
        &mut self,
        path: PathBuf,
        job: impl FnOnce() -> Result<T> + Send + 'a,
    ) {
        self.jobs.push((path, Box::new(|| job().map(T::into))));
    }

    /// Runs all the jobs, and returns the first failure.
    pub fn finish(&mut self) -> Result<()> {
        thread::scope(|scope| {
            let running: Vec<_> = self.jobs.drain(..).map(|(_, job)| scope.spawn(job)).collect();
            let mut outcome = Ok(());
            for job in running {
                match job.join().expect("it does not panic") {
                    Ok(_) if self.quiet => {}
                    done => {
                        outcome =
                            outcome.and(done.map(|Said(line, facts)| print_with(&line, facts)));
                    }
                }
            }
            outcome
        })
    }
}
