//! `bench takeover`: measures the effect on mail of losing a primary, losing a replica, and handing
//! a volume over.
//!
//! A server's mailbox processes die with it, and new ones start on the volume's new primary. Probes
//! on both replicas keep their descriptors open throughout. The rounds alternate between killing
//! and freezing the node.

use std::fs::{self, File};
use std::io::Write;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Args;
use emberfs_harness::Cluster;
use emberfs_types::LEASE_TERM;

use super::load::Mail;
use super::probe::Probe;
use super::report::Report;
use super::{ClusterOptions, content};

/// Lets processes start and connections form.
const SETTLE: Duration = Duration::from_secs(1);
/// How full a journal is made before its node fails, and how long that may take against pacing.
const FILL: (f64, Duration) = (0.85, Duration::from_secs(20));

/// Measures takeovers, lost replicas and handovers under load, on a cluster of its own.
#[derive(Args, Debug)]
pub struct Options {
    #[command(flatten)]
    cluster: ClusterOptions,
    /// How many times to inject each fault
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..))]
    rounds: u32,
    /// How many mailboxes there are
    #[arg(long, default_value_t = 750_000)]
    mailboxes: u64,
    /// How many processes deliver and read
    #[arg(long, default_value_t = 40, value_parser = clap::value_parser!(u64).range(1..))]
    processes: u64,
    /// Deliveries per second. Reads run at the same rate
    #[arg(long, default_value_t = 1667, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// How long reads are timed before and after a takeover
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..))]
    seconds: u64,
    /// The size of each node's caches, in MiB
    #[arg(long, value_name = "MB", default_value_t = 512)]
    cache_mb: u64,
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill,
    Freeze,
}

impl Fault {
    fn begin(self, cluster: &Cluster, node: u32) -> Result<()> {
        match self {
            Self::Kill => cluster.kill(node),
            Self::Freeze => cluster.pause(node),
        }
    }

    fn end(self, cluster: &Cluster, node: u32) -> Result<()> {
        match self {
            Self::Kill => cluster.start(node),
            Self::Freeze => cluster.resume(node),
        }
    }
}

/// What a node says of its copy of the root volume.
struct CopyStatus {
    imported: u64,
    promise_expired: Option<Instant>,
}

struct Bench<'a> {
    cluster: &'a Cluster,
    mail: Mail,
    window: Duration,
    primary: u32,
    report: Report,
}

/// Runs the benchmark, and prints its figures.
pub fn run(options: &Options) -> Result<()> {
    ensure!(
        options.mailboxes >= options.processes,
        "give each process at least one of the --mailboxes"
    );
    let cluster = options.cluster.start(options.cache_mb)?;
    measure(&cluster, options).with_context(|| cluster.logs())
}

fn measure(cluster: &Cluster, options: &Options) -> Result<()> {
    let mail =
        Mail::create(&cluster.mount(1), options.mailboxes, options.processes, options.rate.into())?;
    let window = Duration::from_secs(options.seconds);
    let mut bench = Bench { cluster, mail, window, primary: 1, report: Report::default() };
    for (round, fault) in (1..=options.rounds).zip([Fault::Kill, Fault::Freeze].into_iter().cycle())
    {
        eprintln!("round {round} of {}: {fault:?}", options.rounds);
        bench.lose_primary(fault)?;
        bench.lose_replica(fault)?;
        bench.hand_over()?;
    }
    // At full size the check that follows takes minutes.
    bench.report.print(options.cluster.json);
    for node in cluster.nodes() {
        eprintln!("checking every byte of node {node}'s copy");
        cluster.move_volume(&cluster.mount(node), node)?;
        bench.mail.verify(&cluster.mount(node))?;
    }
    Ok(())
}

impl Bench<'_> {
    fn replicas(&self) -> Vec<u32> {
        self.cluster.nodes().filter(|&node| node != self.primary).collect()
    }

    fn copy(&self, node: u32) -> Result<CopyStatus> {
        // Taken first, so that the time it takes to ask counts against the takeover.
        let asked = Instant::now();
        let status = &self.cluster.status(node)?["engine"]["replication"];
        let number =
            |value: &serde_json::Value| value.as_u64().context("the status lacks a number");
        let (now, copy) = (number(&status["now"])?, &status["volumes"][0]);
        let ago = copy["promise_expired"].as_u64().map(|then| Duration::from_nanos(now - then));
        Ok(CopyStatus {
            imported: number(&copy["bytes_imported"])?,
            promise_expired: ago.and_then(|ago| asked.checked_sub(ago)),
        })
    }

    fn lose_primary(&mut self, fault: Fault) -> Result<()> {
        let (cluster, old) = (self.cluster, self.primary);
        cluster.wait_until_healthy()?;
        let mut workers = self.mail.start_workers(&cluster.mount(old))?;
        sleep(self.window);
        let before = self.mail.stop_workers(&mut workers)?;

        let mut doomed = self.mail.start_workers(&cluster.mount(old))?;
        let replicas = self.replicas();
        let probe = |&node: &u32| Probe::start(&cluster.mount(node).join(format!("probe-{node}")));
        let probes = replicas.iter().map(probe).collect::<Result<Vec<_>>>()?;
        sleep(SETTLE);
        let fill = self.fill_journal()?;
        let imported = |node| Ok(self.copy(node)?.imported);
        let imported_before = cluster.nodes().map(imported).collect::<Result<Vec<_>>>()?;
        let failed = Instant::now();
        fault.begin(cluster, old)?;
        doomed.kill();
        self.primary = cluster.wait_for_takeover(replicas[0], old)?.primary.0;

        let mut workers = self.mail.start_workers(&cluster.mount(self.primary))?;
        let mut findings = Vec::new();
        // Digestion stays held until the probes have had time to get through.
        sleep(Duration::from_millis(250));
        cluster.nodes().try_for_each(|node| cluster.heal(node))?;
        for (probe, node) in probes.into_iter().zip(replicas) {
            findings.push((node, probe.finish()?));
        }
        sleep(self.window);
        self.mail.account_for(&mut doomed)?;
        let after = self.mail.stop_workers(&mut workers)?;
        let fetched =
            self.copy(self.primary)?.imported - imported_before[self.primary as usize - 1];
        let expired = self.copy(self.primary)?.promise_expired.context("no promise ran out")?;
        fault.end(cluster, old)?;
        fs::remove_file(cluster.mount(self.primary).join("ballast"))?;

        ensure!(expired > failed, "the new primary's promise ran out before the fault");
        let report = &mut self.report;
        let on_primary = findings.iter().find(|(node, _)| *node == self.primary);
        let resumed = on_primary.and_then(|(_, found)| found.first_after(expired));
        let resumed = resumed.context("the probe on the new primary never got through")?;
        report.add("takeover: journal free at the fault", (1.0 - fill) * 100.0, "%", None);
        report.add_time("takeover: fault to first fsync and read", resumed - failed, None);
        report.add_time("takeover: lease expiry to the same", resumed - expired, Some(250.0));
        let longest =
            findings.iter().map(|(_, found)| found.longest_call).chain([after.longest_call]);
        let longest = longest.max().expect("there is one");
        report.add_time("takeover: longest call on a healthy node", longest, Some(5000.0));
        let errors = findings.iter().map(|(_, found)| found.errors).sum::<u64>() + after.errors;
        report.add_count("takeover: errors on healthy nodes", errors, None);
        report.add_time("takeover: read p99 before", before.read_p99, None);
        report.add_time("takeover: read p99 after", after.read_p99, None);
        let ratio = after.read_p99.div_duration_f64(before.read_p99);
        report.add("takeover: read p99, after over before", ratio, "x", Some(2.0));
        report.add_count("takeover: bytes of snapshots fetched", fetched, Some(0.0));
        Ok(())
    }

    /// Holds digestion back everywhere, and writes until the primary's journal is almost full.
    fn fill_journal(&self) -> Result<f64> {
        self.cluster.nodes().try_for_each(|node| self.cluster.slow_digestion(node, 1))?;
        let mut ballast = File::create(self.cluster.mount(self.primary).join("ballast"))?;
        let start = Instant::now();
        loop {
            ballast.write_all(&content::bytes(rand::random(), 0, 1 << 20))?;
            ballast.sync_all()?;
            let fill = self.cluster.status(self.primary)?["journal_fill"].as_f64();
            let fill = fill.context("the status does not say how full the journal is")?;
            if fill >= FILL.0 || start.elapsed() > FILL.1 {
                // A primary hands over if it finds its disk slow well before the replicas find theirs.
                self.cluster.move_volume(&self.cluster.mount(self.primary), self.primary)?;
                return Ok(fill);
            }
        }
    }

    fn lose_replica(&mut self, fault: Fault) -> Result<()> {
        let (cluster, replica) = (self.cluster, self.replicas()[0]);
        cluster.wait_until_healthy()?;
        let mut workers = self.mail.start_workers(&cluster.mount(self.primary))?;
        sleep(SETTLE);
        fault.begin(cluster, replica)?;
        // Long enough for its lease to run out, and its return counts too.
        sleep(LEASE_TERM + SETTLE);
        fault.end(cluster, replica)?;
        cluster.wait_until_healthy()?;
        let summary = self.mail.stop_workers(&mut workers)?;
        self.report.add_count("replica lost and back: errors", summary.errors, Some(0.0));
        self.report.add_time(
            "replica lost and back: longest fsync",
            summary.longest_fsync,
            Some(50.0),
        );
        Ok(())
    }

    fn hand_over(&mut self) -> Result<()> {
        let (mount, to) = (self.cluster.mount(self.primary), self.primary % 3 + 1);
        let mut workers = self.mail.start_workers(&mount)?;
        sleep(SETTLE);
        self.cluster.move_volume(&mount, to)?;
        self.primary = to;
        sleep(SETTLE);
        let summary = self.mail.stop_workers(&mut workers)?;
        self.report.add_count("handover: errors", summary.errors, Some(0.0));
        self.report.add_time("handover: longest call", summary.longest_call, Some(100.0));
        Ok(())
    }
}
