//! The lock table against a model that keeps one mode for each owner and byte, and its queue.

use std::collections::BTreeMap;

use LockMode::{Exclusive, Shared, Unlocked};
use emberfs_lease::locks::HELD_MAX;
use emberfs_lease::{Holder, LockTable};
use emberfs_types::{
    Change, Errno, Handle, InodeId, Lock, LockMode, LockOwner, MetaKey, ProcessId, SessionId,
};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

const FILE: InodeId = InodeId(5);
const OTHER_FILE: InodeId = InodeId(6);

type Table = LockTable<u32>;

/// Process `who`, on one of two machines.
fn holder(who: u32) -> Holder {
    Holder { session: SessionId((who % 2).into()), process: ProcessId { pid: who, started: 0 } }
}

/// Tokens repeat from one machine to the other, as the kernels' do.
fn range(who: u32, mode: LockMode, start: u64, end: u64) -> Lock {
    Lock { owner: LockOwner::Range((who / 2).into()), mode, start, end, pid: who }
}

fn whole(who: u32, mode: LockMode) -> Lock {
    range(who, mode, 0, Lock::END)
}

fn flock(who: u32, mode: LockMode) -> Lock {
    Lock { owner: LockOwner::Flock(Handle((who / 2).into())), ..whole(who, mode) }
}

fn set(table: &mut Table, inode: InodeId, lock: Lock) -> Result<bool, Errno> {
    table.set(inode, holder(lock.pid), lock)
}

/// A blocking call that cannot have its lock yet. Its token is its process.
#[track_caller]
fn block(table: &mut Table, inode: InodeId, lock: Lock) -> Result<(), Errno> {
    assert_eq!(set(table, inode, lock), Err(Errno::EAGAIN));
    table.wait(inode, holder(lock.pid), lock, lock.pid)
}

fn grants(table: &mut Table, inode: InodeId) -> Vec<u32> {
    std::iter::from_fn(|| table.grant_next(inode)).map(|(token, ..)| token).collect()
}

/// The last stands for all the bytes from there on.
const BYTES: u64 = 12;

/// The mode in which each process holds each byte.
#[derive(Clone, Debug, Default, PartialEq)]
struct Model(BTreeMap<(u32, u64), LockMode>);

fn bytes(lock: &Lock) -> impl Iterator<Item = u64> + use<> {
    lock.start..=lock.end.min(BYTES - 1)
}

impl Model {
    fn blocks(&self, lock: &Lock) -> bool {
        self.0.iter().any(|(&(who, byte), &mode)| {
            who != lock.pid
                && bytes(lock).any(|wanted| wanted == byte)
                && lock.mode != Unlocked
                && (mode, lock.mode) != (Shared, Shared)
        })
    }

    fn set(&mut self, lock: &Lock) {
        self.0.extend(bytes(lock).map(|byte| ((lock.pid, byte), lock.mode)));
        self.0.retain(|_, mode| *mode != Unlocked);
    }

    /// Also checks that no two of the table's locks overlap or could have been merged.
    fn of(table: &Table) -> Self {
        let mut model = Self::default();
        for (_, _, lock) in table.locks() {
            let before = lock.start.checked_sub(1).and_then(|byte| model.0.get(&(lock.pid, byte)));
            assert_ne!(before, Some(&lock.mode));
            for byte in bytes(&lock) {
                assert_eq!(model.0.insert((lock.pid, byte), lock.mode), None);
            }
        }
        model
    }
}

fn any_lock() -> impl Strategy<Value = Lock> {
    let modes = prop::sample::select(vec![Shared, Exclusive, Unlocked]);
    (0..4u32, modes, 0..BYTES, 0..BYTES).prop_map(|(who, mode, a, b)| {
        range(who, mode, a.min(b), if a.max(b) == BYTES - 1 { Lock::END } else { a.max(b) })
    })
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::with_cases(2000) })]

    #[test]
    fn ranges_split_and_merge_as_bytes_would_and_survive_in_a_metadata_entry(
        locks in prop::collection::vec(any_lock(), 0..40),
    ) {
        let (mut table, mut model) = (Table::default(), Model::default());
        for lock in locks {
            let (before, blocked) = (model.clone(), model.blocks(&lock));
            prop_assert_eq!(table.test(FILE, holder(lock.pid).session, &lock).is_some(), blocked);
            if !blocked {
                model.set(&lock);
            }
            let expected = if blocked { Err(Errno::EAGAIN) } else { Ok(model != before) };
            prop_assert_eq!(set(&mut table, FILE, lock), expected);
            prop_assert_eq!(
                table.locks().any(|(_, it, held)| (it.session, held.owner) == (holder(lock.pid).session, lock.owner)),
                model.0.keys().any(|(who, _)| *who == lock.pid)
            );

            let meta = table.meta_change(FILE);
            table = Table::default();
            if let Change::PutMeta(_, meta) = meta {
                table.restore(FILE, &meta).unwrap();
            }
            prop_assert_eq!(&Model::of(&table), &model);
        }
    }

    /// Whatever has been asked for, once those who can run let go, everyone else gets a turn.
    #[test]
    fn waiters_are_granted_only_what_is_free_and_none_is_diverged(
        calls in prop::collection::vec((any_lock(), any::<bool>()), 0..40),
    ) {
        let mut table = Table::default();
        let mut models = BTreeMap::from([FILE, OTHER_FILE].map(|file| (file, Model::default())));
        let mut waiting = [false; 4];
        let calls = calls.into_iter().map(|(lock, first)| (lock, if first { FILE } else { OTHER_FILE }));
        let letting_go = (0..4).flat_map(|who| [FILE, OTHER_FILE].map(|file| (whole(who, Unlocked), file)));
        for (lock, file) in calls.chain(letting_go.cycle().take(8 * 5)) {
            if waiting[lock.pid as usize] {
                continue;
            }
            let mut granted = Vec::new();
            match set(&mut table, file, lock) {
                Ok(_) => granted.push(lock),
                Err(_) => waiting[lock.pid as usize] = block(&mut table, file, lock).is_ok(),
            }
            granted.extend(std::iter::from_fn(|| table.grant_next(file)).map(|(.., lock)| lock));
            let model = models.get_mut(&file).unwrap();
            for lock in granted {
                prop_assert!(!model.blocks(&lock));
                model.set(&lock);
                waiting[lock.pid as usize] = false;
            }
        }
        prop_assert_eq!(waiting, [false; 4]);
    }
}

#[test]
fn waiters_are_served_in_order_of_arrival() {
    let mut table = Table::default();
    set(&mut table, FILE, whole(0, Exclusive)).unwrap();
    for who in 1..300 {
        block(&mut table, FILE, whole(who, Exclusive)).unwrap();
    }
    for who in (0..300).cycle().take(600) {
        set(&mut table, FILE, whole(who, Unlocked)).unwrap();
        block(&mut table, FILE, whole(who, Exclusive)).unwrap();
        assert_eq!(grants(&mut table, FILE), [(who + 1) % 300]);
    }
}

#[test]
fn readers_do_not_overtake_a_writer_until_it_gives_up() {
    let mut table = Table::default();
    set(&mut table, FILE, range(0, Shared, 0, 9)).unwrap();
    block(&mut table, FILE, range(1, Exclusive, 0, 9)).unwrap();
    block(&mut table, FILE, range(2, Shared, 0, 9)).unwrap();
    block(&mut table, FILE, range(3, Shared, 9, 10)).unwrap();
    assert_eq!(set(&mut table, FILE, range(4, Exclusive, 11, 20)), Ok(true));
    assert_eq!(grants(&mut table, FILE), []);

    assert!(table.cancel(FILE, &1));
    assert!(!table.cancel(FILE, &1));
    assert_eq!(grants(&mut table, FILE), [2, 3]);
}

#[test]
fn a_holder_does_not_queue_behind_those_who_wait_for_it() {
    let mut table = Table::default();
    set(&mut table, FILE, whole(0, Shared)).unwrap();
    set(&mut table, OTHER_FILE, whole(2, Exclusive)).unwrap();
    block(&mut table, FILE, whole(1, Exclusive)).unwrap();
    assert_eq!(set(&mut table, FILE, range(0, Exclusive, 9, 9)), Ok(true));
    // If 2 queued behind 1, which waits for 0, which waits for 2, none would ever run.
    block(&mut table, OTHER_FILE, whole(0, Exclusive)).unwrap();
    assert_eq!(set(&mut table, FILE, range(2, Shared, 0, 0)), Ok(true));
}

#[test]
fn a_cycle_of_waiters_is_refused() {
    let mut table = Table::default();
    let file = |who: u32| InodeId((who % 3).into());
    for who in 0..3 {
        set(&mut table, file(who), whole(who, Exclusive)).unwrap();
    }
    block(&mut table, file(1), whole(0, Exclusive)).unwrap();
    block(&mut table, file(2), whole(1, Exclusive)).unwrap();
    assert_eq!(block(&mut table, file(0), whole(2, Exclusive)), Err(Errno::EDEADLK));
    table.cancel(file(1), &0);
    assert_eq!(block(&mut table, file(0), whole(2, Exclusive)), Ok(()));
}

#[test]
fn flock_and_fcntl_locks_ignore_each_other() {
    let mut table = Table::default();
    assert_eq!(set(&mut table, FILE, whole(0, Exclusive)), Ok(true));
    assert_eq!(set(&mut table, FILE, flock(1, Exclusive)), Ok(true));
    assert_eq!(set(&mut table, FILE, flock(2, Shared)), Err(Errno::EAGAIN));
}

#[test]
fn two_flock_readers_can_both_upgrade() {
    let mut table = Table::default();
    set(&mut table, FILE, flock(0, Shared)).unwrap();
    set(&mut table, FILE, flock(1, Shared)).unwrap();
    block(&mut table, FILE, flock(0, Exclusive)).unwrap();
    assert_eq!(set(&mut table, FILE, flock(1, Exclusive)), Ok(true));
    assert_eq!((table.locks().count(), grants(&mut table, FILE)), (1, vec![]));
    set(&mut table, FILE, flock(1, Unlocked)).unwrap();
    assert_eq!(grants(&mut table, FILE), [0]);
}

#[test]
fn an_ended_session_leaves_no_lock_and_no_waiter() {
    let mut table = Table::default();
    set(&mut table, FILE, whole(0, Exclusive)).unwrap();
    set(&mut table, OTHER_FILE, whole(3, Exclusive)).unwrap();
    block(&mut table, FILE, whole(1, Exclusive)).unwrap();
    block(&mut table, OTHER_FILE, whole(2, Exclusive)).unwrap();

    let lives = |it| it != holder(0).session;
    assert_eq!(table.retain_sessions(|it, _| lives(it), lives), [FILE, OTHER_FILE]);
    assert_eq!(table.meta_change(FILE), Change::RemoveMeta(MetaKey::Locks(FILE)));
    assert_eq!(grants(&mut table, FILE), [1]);
    assert_eq!(set(&mut table, OTHER_FILE, whole(3, Unlocked)), Ok(true));
    assert_eq!(grants(&mut table, OTHER_FILE), []);
}

#[test]
fn the_largest_note_is_under_64_kb() {
    let mut table = Table::default();
    let process = ProcessId { pid: u32::MAX, started: u64::MAX };
    let holder = Holder { session: SessionId(u64::MAX), process };
    let byte = |nth: usize| {
        let at = Lock::END - 2 * nth as u64;
        Lock { owner: LockOwner::Range(u64::MAX), ..range(u32::MAX, Shared, at, at) }
    };
    for nth in 0..HELD_MAX {
        table.set(FILE, holder, byte(nth)).unwrap();
    }
    assert_eq!(table.set(FILE, holder, byte(HELD_MAX)), Err(Errno::ENOLCK));
    assert!(matches!(table.meta_change(FILE), Change::PutMeta(_, meta) if meta.len() < 64_000));
    assert_eq!(table.set(FILE, holder, Lock { mode: Unlocked, ..byte(0) }), Ok(true));
}

#[test]
fn a_deadlock_is_found_among_any_number_of_readers() {
    let mut table = Table::default();
    for who in 1..=999 {
        set(&mut table, FILE, whole(who, Shared)).unwrap();
    }
    set(&mut table, OTHER_FILE, whole(0, Exclusive)).unwrap();
    block(&mut table, OTHER_FILE, whole(999, Exclusive)).unwrap();
    assert_eq!(block(&mut table, FILE, whole(0, Exclusive)), Err(Errno::EDEADLK));
}

#[test]
fn a_cycle_of_any_length_is_refused() {
    let mut table = Table::default();
    let file = |who: u32| InodeId((who % 1000).into());
    for who in 0..1000 {
        set(&mut table, file(who), whole(who, Exclusive)).unwrap();
    }
    for who in 0..999 {
        block(&mut table, file(who + 1), whole(who, Exclusive)).unwrap();
    }
    assert_eq!(block(&mut table, file(0), whole(999, Exclusive)), Err(Errno::EDEADLK));
}
