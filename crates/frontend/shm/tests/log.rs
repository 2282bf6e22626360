//! Both ends of a process log, in one process.

#![allow(missing_docs)]

use std::fs::File;
use std::io::IoSlice;
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use std::thread;
use std::time::Duration;

use emberfs_shm::{
    Bell, Doorbell, FileCall, Generation, LOG_BYTES, Leftover, OpenId, Outcome, Receiver, Refusal,
    Request, Ringer, SLOTS, Sender, WRITE_MAX, WriteToken, now,
};
use emberfs_types::{Epoch, FileId, Instant};
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};

const FIRST: Generation = Generation(0);
const SYNC: Request = Request::File { file: FileId::ROOT, open: OpenId(1), call: FileCall::Sync };

fn log() -> (File, Sender, Receiver) {
    let file = tempfile::tempfile_in("/dev/shm").unwrap();
    file.set_len(LOG_BYTES as u64).unwrap();
    let (sender, receiver) = (Sender::map(file.as_fd()), Receiver::map(file.as_fd()));
    (file, sender.unwrap(), receiver.unwrap())
}

const fn write(offset: u64) -> Request {
    Request::Logged {
        file: FileId::ROOT,
        open: OpenId(1),
        offset,
        epoch: Epoch(1),
        token: WriteToken(u64::MAX),
    }
}

#[test]
fn records_arrive_whole_and_in_order_however_the_ring_wraps() {
    let (_file, sender, mut receiver) = log();
    let payload = |number: u64| {
        let mut rng = SmallRng::seed_from_u64(number);
        let mut bytes = vec![0; rng.random_range(0..=WRITE_MAX) >> (number % 8)];
        rng.fill_bytes(&mut bytes);
        bytes
    };
    thread::scope(|scope| {
        scope.spawn(|| {
            for number in 0..3000 {
                let bytes = payload(number);
                let pieces = <[_; 2]>::from(bytes.split_at(bytes.len() / 3)).map(IoSlice::new);
                while sender
                    .log(&write(number), &pieces, FIRST)
                    .is_err_and(|it| it == Refusal::Busy)
                {
                    thread::yield_now();
                }
            }
        });
        let mut number = 0;
        while number < 3000 {
            let Some(record) = receiver.take(now()).unwrap() else { continue };
            assert!(record.request == write(number) && record.payload == payload(number));
            receiver.settle(record.place);
            number += 1;
        }
    });
}

#[test]
fn unanswered_writes_fill_the_log_but_leave_room_for_one_that_waits() {
    let (_file, sender, mut receiver) = log();
    let data = vec![1; WRITE_MAX];
    let log = || sender.log(&write(0), &[IoSlice::new(&data[..5000])], FIRST).is_ok();
    while log() {}
    let places: Vec<_> =
        std::iter::from_fn(|| receiver.take(now()).unwrap()).map(|it| it.place).collect();
    places[1..].iter().for_each(|&place| receiver.settle(place));
    assert!(!log(), "the oldest still holds the space");
    assert!(sender.ask(&SYNC, &[IoSlice::new(&data)]).is_ok());
    receiver.settle(places[0]);
    assert!(log());
}

/// A write to the file of this number.
const fn write_to(number: u64) -> Request {
    let (file, token) = (FileId::from_number(number), WriteToken(number));
    Request::Logged { file, open: OpenId(1), offset: 0, epoch: Epoch(1), token }
}

fn lost_files(log: &File) -> Vec<u64> {
    Leftover::close(log.as_fd()).unwrap().writes.iter().map(|(file, _)| file.number()).collect()
}

#[test]
fn the_next_daemon_finds_exactly_the_writes_that_had_no_answer() {
    let (file, sender, mut receiver) = log();
    assert!((1..=3).all(|number| sender.log(&write_to(number), &[], FIRST).is_ok()));
    let answered = receiver.take(now()).unwrap().unwrap();
    receiver.take(now()).unwrap().unwrap();
    receiver.settle(answered.place);
    drop((sender, receiver));

    assert_eq!(lost_files(&file), [2, 3]);
}

#[test]
fn closing_the_log_of_a_dead_daemon_wakes_its_waiters() {
    let (file, sender, _receiver) = log();
    let (waiter, limit) = (sender.ask(&SYNC, &[]).unwrap(), Duration::from_secs(30));
    let began = now();
    thread::scope(|scope| {
        let sleeper = scope.spawn(|| waiter.sleep(limit));
        while !sleeper.is_finished() {
            Leftover::close(file.as_fd()).unwrap();
            thread::sleep(Duration::from_millis(1));
        }
    });
    assert!(now() - began < limit);
}

#[test]
fn no_write_is_logged_after_the_node_has_revoked_stopped_polling_or_closed() {
    let (_file, sender, mut receiver) = log();
    let log = |generation| sender.log(&write(0), &[], generation).err();
    receiver.revoke();
    assert_eq!(log(FIRST), Some(Refusal::Revoked));
    assert!(receiver.go_idle());
    assert_eq!(log(Generation(1)), Some(Refusal::Revoked));
    assert_eq!(log(Generation(2)), Some(Refusal::Revoked));
    receiver.wake();
    assert_eq!(log(Generation(1)), Some(Refusal::Revoked), "going idle revokes");
    assert_eq!(log(Generation(2)), None);
    assert!(!receiver.go_idle(), "it has a record to take");
    receiver.close();
    assert_eq!(log(Generation(2)), Some(Refusal::Closed));
    assert!(receiver.take(now()).unwrap().is_some());
}

#[test]
fn leave_that_was_taken_back_never_comes_round_again() {
    let (_file, sender, receiver) = log();
    for _ in 0..1 << 17 {
        receiver.revoke();
        assert_eq!(sender.log(&write(0), &[], FIRST).err(), Some(Refusal::Revoked));
    }
}

#[test]
fn a_record_stamped_after_the_cut_is_left_for_the_next_turn() {
    let (_file, sender, mut receiver) = log();
    let cut = Instant(now().0 - 1);
    sender.log(&write(0), &[], FIRST).unwrap();
    assert!(receiver.take(cut).unwrap().is_none());
    assert!(receiver.take(now()).unwrap().is_some());
}

#[test]
fn each_waiter_gets_its_own_answer() {
    let (_file, sender, mut receiver) = log();
    let waiters: Vec<_> = (0..SLOTS).map(|_| sender.ask(&SYNC, &[]).unwrap()).collect();
    assert_eq!(sender.ask(&SYNC, &[]).err(), Some(Refusal::Busy));
    waiters[3].sleep(Duration::ZERO);
    for (number, waiter) in (0_u8..).zip(&waiters) {
        assert!(!waiter.was_taken() && waiter.outcome().is_none());
        let slot = receiver.take(now()).unwrap().unwrap().slot.unwrap();
        let wakeup = receiver.answer(slot, &Outcome::Data(1), &[number]);
        assert_eq!(wakeup.is_some(), number == 3);
        let mut data = [0];
        waiter.read(0, &mut data);
        assert_eq!((waiter.outcome(), data), (Some(Outcome::Data(1)), [number]));
    }
}

#[test]
fn a_log_that_is_scribbled_on_or_truncated_harms_nothing() {
    let (mut corrupt, mut taken) = (0, 0);
    for seed in 0..2000 {
        let (file, sender, mut receiver) = log();
        let mut rng = SmallRng::seed_from_u64(seed);
        for offset in 0..4 {
            sender.log(&write(offset), &[IoSlice::new(&[7; 100])], FIRST).unwrap();
            drop(sender.ask(&SYNC, &[]));
        }
        for _ in 0..100 {
            // The tail, or the start of a record.
            let place =
                if rng.random_ratio(1, 6) { 0 } else { 4096 + 256 * rng.random_range(0..8) };
            match rng.random_range(0..200) {
                0 => file.set_len(rng.random_range(0..8192)).unwrap(),
                1..100 => {
                    file.write_all_at(&[rng.random()], place + rng.random_range(0..24)).unwrap();
                }
                _ => {}
            }
            match receiver.take(now()) {
                Ok(Some(record)) => {
                    taken += 1;
                    match record.slot {
                        Some(slot) => drop(receiver.answer(slot, &Outcome::Done, &[0; 9000])),
                        None => receiver.settle(record.place),
                    }
                }
                Ok(None) => {}
                Err(_) => {
                    corrupt += 1;
                    assert!(receiver.is_finished());
                }
            }
        }
    }
    assert!(corrupt > 500 && taken > 5000, "{corrupt} corrupt, {taken} taken");
}

#[test]
fn a_node_can_map_every_log_that_its_shards_admit() {
    let (file, ..) = log();
    let receivers: Result<Vec<_>, _> =
        (0..Bell::COUNT).map(|_| Receiver::map(file.as_fd())).collect();
    receivers.unwrap();
}

#[test]
fn no_call_is_lost_while_a_log_goes_idle() {
    const CALLS: u32 = 100_000;
    let ((_file, sender, mut receiver), (mut doorbell, bells)) = (log(), Doorbell::new().unwrap());
    let (ringer, mut rests) = (Ringer::map(bells.as_fd()).unwrap(), 0);
    let payload = |number: u32| number.to_le_bytes().repeat(number as usize % 700);
    let began = now();
    let is_in_time = || assert!(now() - began < Duration::from_secs(100), "a call was lost");
    thread::scope(|scope| {
        scope.spawn(|| {
            for number in 0..CALLS {
                let data = payload(number);
                let request = Request::Close { open: OpenId(number.into()) };
                let published = loop {
                    is_in_time();
                    let waited =
                        || sender.ask(&SYNC, &[IoSlice::new(&data)]).map(|it| it.published);
                    match if number % 8 == 0 { sender.tell(&request) } else { waited() } {
                        Ok(published) => break published,
                        Err(_) => thread::yield_now(),
                    }
                };
                if published.is_idle {
                    ringer.ring(Bell::new(7));
                }
            }
        });
        let (mut number, mut is_idle) = (0, false);
        while number < CALLS {
            is_in_time();
            if is_idle && doorbell.take().is_none() {
                continue;
            }
            receiver.wake();
            while let Some(record) = receiver.take(now()).unwrap() {
                if let Some(slot) = record.slot {
                    assert!(record.payload == payload(number));
                    drop(receiver.answer(slot, &Outcome::Done, &[]));
                } else {
                    assert_eq!(record.request, Request::Close { open: OpenId(number.into()) });
                    receiver.settle(record.place);
                }
                number += 1;
            }
            is_idle = receiver.go_idle();
            rests += u32::from(is_idle);
        }
    });
    assert!(rests > 0);
}

#[test]
fn a_log_that_often_goes_idle_uses_only_a_few_pages() {
    let (mut receiver, file) = Receiver::create().unwrap();
    let sender = Sender::map(file.as_fd()).unwrap();
    for _ in 0..5000 {
        let _waiter = sender.ask(&SYNC, &[IoSlice::new(&[7; 100])]).unwrap();
        receiver.wake();
        let slot = receiver.take(now()).unwrap().unwrap().slot.unwrap();
        receiver.attach(slot, &[7; 500]);
        drop(receiver.answer(slot, &Outcome::Done, &[]));
        assert!(receiver.go_idle());
    }
    assert_eq!(rustix::fs::fstat(&file).unwrap().st_blocks * 512, 3 * 4096);
}
