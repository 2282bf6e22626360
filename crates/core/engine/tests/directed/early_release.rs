//! A primary's daemon that is back at once releases its lease, and nobody is misled by that.

use std::time::Duration;

use emberfs_types::{Op, PageCacheRole, Reply};

use crate::rig::{A, B, C, D, Open, Rig, append, write};

const MOMENT: Duration = Duration::from_millis(100);
const READ: Op = Op::Read { offset: 0, len: 100 };

/// A lease that was renewed just now lasts this long at least.
const LEASE: Duration = Duration::from_millis(2800);

/// Restarts the primary's daemon, and gives the time until a change has been made.
fn outage(rig: &mut Rig, writer: Open) -> Duration {
    rig.run(MOMENT);
    let began = rig.now();
    rig.restart_with_proof(A);
    rig.call(writer, append("new")).unwrap();
    rig.now() - began
}

#[test]
fn a_daemon_that_is_back_at_once_costs_no_lease_term() {
    let mut rig = Rig::new();
    let writer = rig.create(D);
    let outage = outage(&mut rig, writer);
    assert!(outage < MOMENT, "{outage:?}");
}

#[test]
fn a_daemon_without_a_restart_proof_releases_nothing() {
    let mut rig = Rig::new();
    let (writer, began) = (rig.create(D), rig.now());
    rig.reboot_copy(A);
    rig.call(writer, append("new")).unwrap();
    assert!(rig.now() - began > LEASE);
}

#[test]
fn an_early_release_waits_for_file_leases() {
    for hands_over in [false, true] {
        let mut rig = Rig::new();
        let writer = rig.create(B);
        let reader = rig.open(D, writer.file);
        rig.call(reader, READ).unwrap();
        rig.isolate(&[D]);
        rig.restart_with_proof(A);
        let change = rig.begin(writer, write("new"));
        rig.run(MOMENT);
        assert_ne!(rig.entry().primary, A);
        if hands_over {
            rig.begin_handing_on();
        }
        rig.run(MOMENT * 10);
        assert_eq!(rig.call(reader, READ), Ok(Reply::Data("".into())), "it still has its lease");
        assert_eq!(rig.answer(change), None);
        rig.finish(change).unwrap();
        let read = rig.begin(reader, READ);
        assert_eq!(rig.answer(read), None, "a read is stale");
    }
}

#[test]
fn an_early_release_waits_for_callbacks() {
    for is_cut_off in [true, false] {
        let mut rig = Rig::new();
        let writer = rig.create(B);
        let cached = Open { file: writer.file, ..rig.create(D) };
        let cached = Open { handle: emberfs_types::Handle(999), ..cached };
        rig.call_as(PageCacheRole::Cached, cached, Op::Open { access: 4 }).unwrap();
        // The node returns its idle file lease.
        rig.run(Duration::from_secs(4));
        rig.lose(move |from, _, message| from == D && (is_cut_off || message.contains("Renew")));
        outage(&mut rig, writer);
        assert!(rig.callbacks_until(D) <= rig.now(), "a kernel still has the old size");
    }
}

/// Its disk cannot show that it has made none, so it does not vote in the place of a replica.
#[test]
fn a_restarted_primary_keeps_its_promise_to_a_successor() {
    let mut rig = Rig::new();
    let writer = rig.create(C);
    rig.isolate(&[B]);
    assert!(outage(&mut rig, writer) > LEASE);
}
