//! Finds out which nodes are down, which the map does not record.
//!
//! A large fleet always has some nodes down. They lead no volumes, so placement would otherwise
//! prefer them.

use std::collections::BTreeSet;
use std::net::{TcpStream, ToSocketAddrs};
use std::thread;
use std::time::Duration;

use emberfs_types::{Member, NodeId};

const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const AT_ONCE: usize = 256;

/// Those of `members` that take no connection. One that is frozen still does.
pub fn absent<'a>(members: impl IntoIterator<Item = &'a Member>) -> BTreeSet<NodeId> {
    absent_within(members, PROBE_TIMEOUT)
}

/// As [`absent`], with another timeout for each connection.
pub fn absent_within<'a>(
    members: impl IntoIterator<Item = &'a Member>,
    timeout: Duration,
) -> BTreeSet<NodeId> {
    let members: Vec<_> = members.into_iter().collect();
    let probe = |some: &[&Member]| {
        thread::scope(|scope| {
            let begin =
                |&member| scope.spawn(move || (!listens(member, timeout)).then_some(member.node));
            let probes: Vec<_> = some.iter().map(begin).collect();
            probes.into_iter().filter_map(|it| it.join().expect("it does not panic")).collect()
        })
    };
    members.chunks(AT_ONCE).flat_map::<Vec<_>, _>(probe).collect()
}

fn listens(member: &Member, timeout: Duration) -> bool {
    let mut addresses = member.address.to_socket_addrs().into_iter().flatten();
    addresses.any(|address| TcpStream::connect_timeout(&address, timeout).is_ok())
}
