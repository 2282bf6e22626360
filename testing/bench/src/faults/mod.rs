//! `bench takeover`, `rejoin` and `backup`: measure the cost of faults and of backups, on a cluster
//! that they start themselves.
//!
//! A figure that misses its target is only reported. A wrong byte, or a missing confirmed write,
//! fails the run.

pub mod backup;
mod content;
mod load;
mod probe;
pub mod rejoin;
mod report;
pub mod takeover;
pub mod worker;

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use emberfs_harness::Cluster;

/// Where a benchmark's cluster runs, and how it reports.
#[derive(Args, Debug)]
struct ClusterOptions {
    /// The parent directory for the cluster, which is removed afterwards
    #[arg(long, default_value = "/var/tmp")]
    dir: PathBuf,
    /// The parent directory for the cluster's journals
    #[arg(long, value_name = "DIR2")]
    log_dir: Option<PathBuf>,
    /// The size of each journal, in MiB
    #[arg(long, value_name = "MB", default_value_t = 256)]
    journal_mb: u64,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

impl ClusterOptions {
    fn start(&self, cache_mb: u64) -> Result<Cluster> {
        eprintln!("starting a cluster under {}", self.dir.display());
        let sizes = [format!("--journal-mb={}", self.journal_mb), format!("--cache-mb={cache_mb}")];
        let builder =
            Cluster::builder(emberfs_harness::installed_command()?).under(&self.dir).options(sizes);
        self.log_dir.iter().fold(builder, emberfs_harness::Builder::logs_under).start()
    }
}

/// Runs `job` for 0 to `count` on several threads, and stops at the first error.
fn in_parallel(count: u64, job: impl Fn(u64) -> Result<()> + Sync) -> Result<()> {
    const THREADS: u64 = 16;
    std::thread::scope(|scope| {
        let share = |first| (first..count).step_by(THREADS as usize).try_for_each(&job);
        let threads: Vec<_> = (0..THREADS).map(|first| scope.spawn(move || share(first))).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("a job does not panic"))
    })
}
