//! A member of etcd that freezes between a swap's read and its write.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::thread;

use emberfs_harness::EtcdCluster;
use emberfs_map::{EtcdSettings, Location, Swap};
use emberfs_types::{NodeId, Placement};

/// Stands in for the member at `url`, for one connection, until a volume's entry is sent to it.
fn freeze_at_first_write(url: &str) -> String {
    let mut member = TcpStream::connect(url.trim_start_matches("http://")).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    thread::spawn(move || -> io::Result<u64> {
        let (mut client, _) = listener.accept()?;
        let (mut from, mut to) = (member.try_clone()?, client.try_clone()?);
        thread::spawn(move || io::copy(&mut from, &mut to));
        let mut buffer = [0; 4096];
        loop {
            let len = client.read(&mut buffer)?;
            if len == 0 || String::from_utf8_lossy(&buffer[..len]).contains("placement") {
                return io::copy(&mut client, &mut io::sink());
            }
            member.write_all(&buffer[..len])?;
        }
    });
    url
}

#[test]
fn a_swap_is_won_through_another_member() {
    let etcd = EtcdCluster::start(&[]).unwrap();
    let open = |endpoints| {
        Location::Etcd(EtcdSettings { endpoints, ..EtcdSettings::default() }).open().unwrap()
    };
    let old = Placement { copies: vec![NodeId(1)], ..Placement::default() };
    let direct = open(etcd.endpoints());
    let is_there = || direct.create(&old).is_ok().then_some(());
    emberfs_harness::wait_for("the entry", is_there).unwrap();

    let mut endpoints = etcd.endpoints();
    endpoints[0] = freeze_at_first_write(&endpoints[0]);
    endpoints.truncate(2);
    let new = Placement { epoch: old.epoch.next(), ..old.clone() };
    assert_eq!(open(endpoints).swap(&old, &new).unwrap(), Swap::Won);
}
