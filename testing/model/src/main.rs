//! Checks a model at any size, beyond those that the tests have time for.

use std::process::ExitCode;

use emberfs_model::leases::Leases;
use emberfs_model::membership::Memberships;
use emberfs_model::next_holders::NextHolders;
use emberfs_model::revocation::Revocation;
use emberfs_model::thin::ThinCopies;
use emberfs_model::volume::Volume;

const USAGE: &str = "\
usage: emberfs-model commit EPOCHS WRITES FAULTS     the volume, without its lease
       emberfs-model volume EPOCHS WRITES FAULTS     the volume, with it
       emberfs-model membership NODES EPOCHS WRITES REPLACEMENTS
       emberfs-model thin WRITES REPLACEMENTS LOSSES
       emberfs-model leases CALLS CALLS LOCAL_WRITES GRANTS TAKEOVERS
       emberfs-model locks  CALLS CALLS LOCAL_WRITES GRANTS TAKEOVERS
       emberfs-model next holders  TURNS TURNS TURNS TAKEOVERS
       emberfs-model revocation NOTES TAKEOVERS";

fn main() -> ExitCode {
    let mut arguments = std::env::args().skip(1);
    let name = arguments.next().unwrap_or_default();
    let limits: Vec<u8> =
        arguments.map(|it| it.parse().ok()).collect::<Option<_>>().unwrap_or_default();
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let verdict = match (name.as_str(), &limits[..]) {
        ("commit" | "volume", &[epochs, writes, faults]) => {
            let leases = name == "volume";
            Volume { epochs, writes, faults, leases, proofs: true, flaw: None }.check(threads)
        }
        ("membership", &[nodes, epochs, writes, replacements]) => {
            Memberships { nodes, epochs, writes, replacements, restores: true, flaw: None }
                .check(threads)
        }
        ("thin", &[writes, replacements, losses]) => {
            ThinCopies { writes, replacements, losses, flaw: None, only: None }.check(threads)
        }
        ("leases" | "locks", &[first, second, local_writes, grants, takeovers]) => {
            let (calls, locks) = ([first, second], name == "locks");
            Leases {
                calls,
                local_writes,
                grants,
                takeovers,
                locks,
                next_holders: locks,
                flaw: None,
            }
            .check(threads)
        }
        ("heirs", &[first, second, third, takeovers]) => {
            NextHolders { turns: [first, second, third], takeovers, flaw: None }.check(threads)
        }
        ("revocation", &[notes, takeovers]) => {
            Revocation { notes, takeovers, flaw: None }.check(threads)
        }
        _ => {
            eprintln!("{USAGE}");
            return ExitCode::from(2);
        }
    };
    println!("{verdict}");
    if verdict.violated.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
