//! Processes that are killed in the middle of a call. The kernel does not wait for a call that was
//! made through the library, so such a call outlives its process and that process's descriptors.

use std::time::Duration;

use emberfs_types::{NodeId, Op, Reply};

use crate::rig::{A, B, Open, Rig, append};

fn isolate(rig: &mut Rig, node: NodeId) {
    rig.lose(move |from, to, _| from == node || to == node);
}

fn contents(rig: &mut Rig, reader: Open) -> String {
    let Ok(Reply::Data(data)) = rig.call(reader, Op::Read { offset: 0, len: 100 }) else {
        panic!("the file cannot be read");
    };
    String::from_utf8(data.to_vec()).unwrap()
}

#[test]
fn a_killed_writers_queued_write_does_not_follow_its_lost_one() {
    let mut rig = Rig::new();
    let writer = rig.create(A);
    rig.call(writer, Op::Sync).unwrap();
    isolate(&mut rig, A);
    rig.call(writer, append("first ")).unwrap();
    rig.run(Duration::from_millis(3200));
    let second = rig.begin(writer, append("second "));
    rig.exit(writer);
    rig.heal();
    _ = rig.finish(second);
    let reader = rig.open(B, writer.file);
    assert_eq!(contents(&mut rig, reader), "");
}

#[test]
fn a_write_that_was_logged_after_a_lost_one_is_not_made_when_its_process_exits() {
    let mut rig = Rig::new();
    let (writer, other) = (rig.create(A), rig.create(A));
    rig.call(writer, Op::Sync).unwrap();
    // B's lease parks the other process's write, behind which the file's later writes are queued.
    rig.open(B, writer.file);
    let other = Open { pid: other.pid, ..rig.open(A, writer.file) };
    rig.lose(|from, _, message| from == B && message.contains("Return("));
    rig.log(other, append("other "));
    let elsewhere = Open { pid: writer.pid, ..rig.create(A) };
    rig.log_without_permit(elsewhere, append("lost "));
    rig.log(writer, append("later "));
    rig.exit(writer);
    rig.heal();
    assert_eq!(contents(&mut rig, other), "other ");
}
