//! Deterministic simulation: runs a whole cluster from a seed, in virtual time, and checks what its
//! processes were told.
//!
//! The engine, replication, the journal and the shared area are the code that ships. Everything
//! around them is simulated: clocks, the network, disks, the map, and the kernel between a process
//! and its daemon. A run has four phases:
//!
//! 1. The cluster starts, and the workload's files are created.
//! 2. Workers run while the [`Scenario`]'s faults are injected, several at once.
//! 3. The faults end. The cluster must now recover, and every waiting call must be answered.
//! 4. Every node reads everything back, the copies are compared, and the history is checked.
//!
//! One seed always gives the same run. To trace one: `cargo run -p emberfs-sim -- 17 --trace`.

#![forbid(unsafe_code)]

/// Prints a line of the trace, if one is wanted.
macro_rules! trace {
    ($world:expr, $($line:tt)*) => {
        if $world.is_traced {
            println!("{:11.6} {:.420}", $world.queue.now().as_secs_f64(), format!($($line)*));
        }
    };
}

mod caching;
mod copies;
mod coverage;
mod daemon;
mod damage;
mod debts;
mod event_queue;
mod far_locks;
mod faults;
mod idle_files;
mod invalidator;
mod kernel;
mod killings;
mod layout;
mod lease_terms;
mod machine;
mod map;
mod network;
mod operator;
mod outages;
mod packs;
mod phases;
mod process;
mod programs;
mod scenario;
mod seats;
mod sick_disks;
mod stopping;
mod stragglers;
mod sweep;
mod thin;
mod trash;
mod walks;
mod watchers;
mod world;

pub use coverage::{Coverage, Path};
pub use layout::{Domains, Layout};
pub use lease_terms::LeaseTerms;
pub use phases::Failure;
pub use programs::host::Misreport;
pub use scenario::{Cut, Disk, InjectedFault, Scenario, Setup, Trouble, Victim};
pub use seats::SeatsLife;
pub use sweep::{Run, Sweep, run, sweep};
