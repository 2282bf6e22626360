//! `emberfs bench dovecot`: Dovecot's deliveries on emberfs, beside those on the disk beneath it.
//!
//! Each client delivers by LMTP to inboxes of its own, as fast as it is answered. The places take
//! turns, so that they share whatever else the machine is doing. Every message is read back.

use std::ops::Range;
use std::path::PathBuf;
use std::time::{Duration, Instant};
use std::{env, thread};

use anyhow::{Result, ensure};
use clap::Args;
use emberfs_harness::Cluster;
use nix::sys::statfs::{EXT4_SUPER_MAGIC, statfs};

use crate::{Dovecot, Format, Imap, Message, Sender, Site, Way};

const INBOXES_PER_CLIENT: u64 = 4;

/// What to measure.
#[derive(Args, Debug)]
pub struct Options {
    /// On the disk to measure: it gets the local mail, and all three copies
    #[arg(long, default_value = "/var/tmp")]
    dir: PathBuf,
    /// Keeps the journals here. On tmpfs this stands in for persistent memory
    #[arg(long, value_name = "DIR")]
    log_dir: Option<PathBuf>,
    /// How Dovecot stores mail
    #[arg(long, value_delimiter = ',', default_value = "maildir,mdbox")]
    format: Vec<Format>,
    /// How Dovecot's calls reach its node
    #[arg(long, value_delimiter = ',', default_value = "mount,library")]
    way: Vec<Way>,
    /// How many connections deliver at once
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u64).range(1..=90))]
    clients: u64,
    /// How long each turn is
    #[arg(long, default_value_t = 2.0)]
    seconds: f64,
    /// How many turns each place has
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    rounds: u32,
}

/// A Dovecot, and what it has done.
struct Place {
    /// `None` is the local disk.
    way: Option<Way>,
    dovecot: Dovecot,
    /// How many messages each client has delivered. They are numbered from 0.
    delivered: Vec<u64>,
    waits: Vec<Duration>,
    rates: Vec<f64>,
}

/// Runs a cluster of its own, and prints a table.
pub fn run(options: &Options) -> Result<()> {
    let mut cluster = Cluster::builder(env::current_exe()?).under(&options.dir);
    if let Some(dir) = &options.log_dir {
        cluster = cluster.logs_under(dir);
    }
    let site = Site::on(cluster.start()?)?;
    let is_ext4 = statfs(&options.dir)?.filesystem_type() == EXT4_SUPER_MAGIC;
    let local = if is_ext4 { "ext4" } else { "local" };
    println!("{} clients. emberfs keeps three copies, and {local} one.", options.clients);
    println!("format   on       a second  of {local:<5}  p50 ms  p99 ms  each round");
    for &format in &options.format {
        let ways = [None].into_iter().chain(options.way.iter().copied().map(Some));
        let places = ways.map(|way| Place::start(&site, format, way, options.clients));
        let mut places = places.collect::<Result<Vec<_>>>()?;
        for _ in 0..options.rounds {
            for place in &mut places {
                place.take_turn(Duration::try_from_secs_f64(options.seconds)?)?;
            }
        }
        let base = places[0].rate();
        for place in &mut places {
            place.check(&site)?;
            place.waits.sort_unstable();
            let ms = |rank: usize| place.waits[place.waits.len() * rank / 100].as_secs_f64() * 1e3;
            let name = place.way.map_or_else(|| local.into(), |way| way.to_string());
            let (rate, p50, p99) = (place.rate(), ms(50), ms(99));
            let (share, rates) = (rate / base, &place.rates);
            println!(
                "{format:<7}  {name:<7}  {rate:8.0}  {share:8.2}  {p50:6.2}  {p99:6.2}  {rates:.0?}"
            );
        }
    }
    Ok(())
}

fn inbox(client: usize, number: u64) -> String {
    format!("user{client}x{}", number % INBOXES_PER_CLIENT)
}

impl Place {
    fn start(site: &Site, format: Format, way: Option<Way>, clients: u64) -> Result<Self> {
        let homes = match way {
            Some(way) => site.homes(1).join(format!("{format}-{way}")),
            None => site.cluster.dir().join(format.to_string()),
        };
        let dovecot = site.lone_dovecot(&homes, format, way.unwrap_or(Way::Mount))?;
        let delivered = vec![0; clients as usize];
        Ok(Self { way, dovecot, delivered, waits: Vec::new(), rates: Vec::new() })
    }

    /// The first delivery to each inbox, which starts a process or makes the inbox, is not timed.
    fn take_turn(&mut self, length: Duration) -> Result<()> {
        let warm_up = |(client, next): (usize, &mut u64)| {
            let mut sender = Sender::lmtp(self.dovecot.lmtp)?;
            let Range { start, end } = *next..*next + INBOXES_PER_CLIENT;
            (start..end).try_for_each(|it| sender.deliver(&inbox(client, it), Message(it)))?;
            *next = end;
            Ok(sender)
        };
        let senders = self.delivered.iter_mut().enumerate().map(warm_up);
        let senders = senders.collect::<Result<Vec<_>>>()?;
        let start = Instant::now();
        let deliver = |client, mut sender: Sender, next: &mut u64| {
            let mut waits = Vec::new();
            while waits.is_empty() || start.elapsed() < length {
                let began = Instant::now();
                sender.deliver(&inbox(client, *next), Message(*next))?;
                waits.push(began.elapsed());
                *next += 1;
            }
            Ok(waits)
        };
        let waits = thread::scope(|scope| {
            let clients = senders.into_iter().zip(&mut self.delivered).enumerate();
            let threads: Vec<_> = clients
                .map(|(client, (sender, next))| scope.spawn(move || deliver(client, sender, next)))
                .collect();
            let ends = threads.into_iter().map(|it| it.join().expect("no client panics"));
            ends.collect::<Result<Vec<_>>>()
        })?
        .concat();
        self.rates.push(waits.len() as f64 / start.elapsed().as_secs_f64());
        self.waits.extend(waits);
        Ok(())
    }

    fn rate(&self) -> f64 {
        self.rates.iter().sum::<f64>() / self.rates.len() as f64
    }

    fn check(&self, site: &Site) -> Result<()> {
        if self.way == Some(Way::Library) {
            site.check_way(1, Way::Library, self.waits.len())?;
        }
        for (client, &count) in self.delivered.iter().enumerate() {
            for first in 0..INBOXES_PER_CLIENT {
                let user = inbox(client, first);
                let sent = (first..count).step_by(INBOXES_PER_CLIENT as usize).map(Message);
                let found = Imap::open(self.dovecot.imap, &user)?.messages()?;
                ensure!(sent.eq(found), "{user}'s inbox holds other mail than was accepted");
            }
        }
        let warnings = self.dovecot.warnings();
        ensure!(warnings.is_empty(), "Dovecot logged:\n{}", warnings.join("\n"));
        Ok(())
    }
}
