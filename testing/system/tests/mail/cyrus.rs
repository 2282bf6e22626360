//! Three Cyrus servers share one mailbox through a failover.

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;

use emberfs_harness::{Cluster, wait_for};
use emberfs_mail::{Cyrus, Imap, Message, Site};

use super::cluster;

/// How many messages each surviving server must accept before the fault, and after it.
const EACH: usize = 10;

fn check(fault: impl FnOnce(&Cluster)) {
    let options = ["--mappings".into(), "--fail-stop".into(), Cyrus::unpacked().unwrap()];
    let site = Site::on(cluster().options(options).start().unwrap()).unwrap();
    let servers = [1, 2, 3].map(|node| site.cyrus(node).unwrap());
    Imap::login(servers[0].imap(), "admin").unwrap().command("CREATE user/ada").unwrap();
    let (accepted, is_done) = (Mutex::new(BTreeSet::new()), AtomicBool::new(false));
    let append = |node: u64| {
        let mut session = None;
        for number in (0..).map(|it| 4 * it + node).take_while(|_| !is_done.load(SeqCst)) {
            let open = || Imap::open(servers[node as usize - 1].imap(), "ada");
            let appended = session.take().map_or_else(open, Ok).and_then(|mut imap: Imap| {
                imap.append([Message(number)])?;
                accepted.lock().unwrap().insert(number);
                imap.read_newest().map(|_| imap)
            });
            session = appended.inspect_err(|error| println!("node {node}: {error:#}")).ok();
            thread::sleep(std::time::Duration::from_millis(if session.is_some() {
                0
            } else {
                200
            }));
        }
    };
    let await_more = || {
        let count = |node| accepted.lock().unwrap().iter().filter(|&it| it % 4 == node).count();
        let wanted = [2, 3].map(|node| (node, count(node) + EACH));
        wait_for("more mail", || wanted.iter().all(|it| count(it.0) >= it.1).then_some(()))
    };
    thread::scope(|scope| {
        for node in 1..=3 {
            scope.spawn(move || append(node));
        }
        let went_on = await_more().map(|()| fault(&site.cluster)).and_then(|()| {
            site.cluster.wait_for_takeover(2, 1)?;
            await_more()?;
            site.cluster.start(1).and_then(|()| site.cluster.heal(1))?;
            site.cluster.wait_until_healthy().and_then(|()| await_more())
        });
        is_done.store(true, SeqCst);
        went_on.unwrap();
    });

    servers[0].reload().unwrap();
    let views = servers.each_ref().map(|server| {
        let mut imap = wait_for("Cyrus", || Imap::open(server.imap(), "ada").ok()).unwrap();
        imap.messages().unwrap();
        imap.take_uids()
    });
    assert!(views.iter().all(|view| *view == views[0]), "{views:?}");
    let stored: BTreeSet<_> = views[0].iter().map(|(_, message)| message.0).collect();
    assert_eq!(stored.len(), views[0].len(), "a message is stored twice");
    assert_eq!(accepted.into_inner().unwrap().difference(&stored).next(), None);
}

#[test]
fn cyrus_loses_no_mail_when_the_primary_is_killed() {
    check(|cluster| cluster.kill(1).unwrap());
}

#[test]
fn cyrus_loses_no_mail_when_the_primary_is_cut_off() {
    check(|cluster| cluster.cut(1, None, emberfs_harness::Direction::Both).unwrap());
}
