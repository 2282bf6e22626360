//! Callers queue in the kernel for one lock, behind a call that gets no answer.

use std::fs::{self, File};
use std::io::{self, Write};
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};
use std::thread;
use std::time::{Duration, Instant};

use emberfs_types::{Call, LATE, Op};

use crate::machine::{Machine, eventually};

const CALLERS: u32 = 40;

/// Has a crowd repeat `call`, and leaves its hundredth change unanswered until that is abandoned. On a
/// busy machine the queue may run dry just before, and then we try again.
fn crowd(machine: &Machine, call: impl Fn(u32) -> io::Result<()> + Sync) {
    let number = AtomicU32::new(0);
    for _ in 0..10 {
        let mut changes = 0;
        machine.answer_waiting(false);
        machine.answer_with(move |files, call| {
            if matches!(call.op, Op::Write(_) | Op::Create(_)) {
                thread::sleep(Duration::from_millis(10));
                changes += 1;
                (changes != 100).then_some(())?;
            }
            Some(files.execute(call))
        });
        let (failures, stop) = (AtomicU32::new(0), AtomicBool::new(false));
        thread::scope(|scope| {
            for _ in 0..CALLERS {
                scope.spawn(|| {
                    while !stop.load(SeqCst) {
                        if call(number.fetch_add(1, SeqCst)).is_err() {
                            failures.fetch_add(1, SeqCst);
                            break;
                        }
                    }
                });
            }
            let began = Instant::now();
            while failures.load(SeqCst) == 0 && began.elapsed() < Duration::from_secs(12) {
                thread::sleep(Duration::from_millis(10));
            }
            stop.store(true, SeqCst);
            machine.answer_waiting(true);
        });
        if machine.has_fenced() {
            eventually(|| machine.has_unreported_change().then_some(()));
            return assert!(failures.into_inner() > 0);
        }
    }
    panic!("the crowd waits for as long as the change does");
}

#[test]
fn appends_go_on_after_one_that_held_up_a_crowd_has_been_abandoned() {
    let machine = Machine::new();
    fs::write(machine.path("log"), "").unwrap();
    let log = File::options().append(true).open(machine.path("log")).unwrap();
    let written = AtomicU32::new(0);
    crowd(&machine, |_| {
        File::options().append(true).open(machine.path("log"))?.write_all(b"x")?;
        written.fetch_add(1, SeqCst);
        Ok(())
    });
    eventually(|| (&log).write_all(b"x").ok());
    assert!(log.metadata().unwrap().len() >= u64::from(written.into_inner()) + 2);
}

#[test]
fn a_file_that_is_created_for_an_abandoned_call_is_closed() {
    let machine = Machine::new();
    crowd(&machine, |number| File::create(machine.path(&number.to_string())).map(drop));
    let mut open = 0;
    eventually(|| {
        for call in machine.take_calls() {
            open += i32::from(matches!(call.op, Op::Create(_))) - i32::from(call.op == Op::Release);
        }
        (open == 0).then_some(())
    });
}

/// The younger one's request is never answered, and holds the mount's lock for renames.
#[test]
fn a_rename_that_has_waited_once_does_not_wait_for_a_younger_one() {
    let machine = Machine::new();
    for dir in ["older", "younger"] {
        fs::create_dir_all(machine.path(&format!("{dir}/cur"))).unwrap();
        fs::write(machine.path(&format!("{dir}/{dir}.eml")), "").unwrap();
    }
    let looks_up = |call: &Call, name: &str| matches!(&call.op, Op::Lookup(it) if it.as_bytes() == name.as_bytes());
    machine.take_calls();
    machine.answer_with(move |files, call| {
        (!looks_up(call, "older") && !looks_up(call, "younger.eml")).then(|| files.execute(call))
    });
    let rename = |dir: &str| {
        let paths = [format!("{dir}/{dir}.eml"), format!("{dir}/cur/mail")];
        let [from, to] = paths.map(|it| machine.path(&it));
        thread::spawn(|| fs::rename(from, to))
    };
    let older = rename("older");
    machine.await_call(|call| looks_up(call, "older"));
    let (began, younger) = (Instant::now(), rename("younger"));
    machine.await_call(|call| looks_up(call, "younger.eml"));
    thread::sleep(LATE);
    machine.answer_with(move |files, call| {
        (!looks_up(call, "younger.eml")).then(|| files.execute(call))
    });
    machine.answer_oldest();

    eventually(|| older.is_finished().then_some(()));
    assert!(began.elapsed() < Duration::from_secs(5), "it took {:?}", began.elapsed());
    older.join().unwrap().unwrap();
    assert_eq!(younger.join().unwrap().unwrap_err().raw_os_error(), Some(libc::EIO));
}
