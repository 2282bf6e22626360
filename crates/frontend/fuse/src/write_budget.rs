//! Bounds the memory that users' unanswered writes take in the daemon.
//!
//! Each request is copied, so threads that all write one buffer cost the daemon far more than their
//! owner. The mount has one queue, and so we cannot leave one user's requests in the kernel.

use std::sync::{Arc, Mutex, MutexGuard};

use emberfs_types::Errno;
use rustc_hash::FxHashMap;

/// A user may hold as much as all users together leave free of this, and so at most half of it.
const TOTAL_MAX: usize = 1 << 30;
/// A write of up to this size is never refused. Its thread costs the kernel about as much.
const SMALL_MAX: usize = 64 << 10;

#[derive(Clone, Debug, Default)]
pub struct WriteBudget(Arc<Mutex<Held>>);

#[derive(Debug, Default)]
struct Held {
    total: usize,
    by_user: FxHashMap<u32, usize>,
}

/// One write's part of the budget, until it is dropped.
#[derive(Debug)]
pub struct Charge {
    budget: WriteBudget,
    uid: u32,
    len: usize,
}

impl WriteBudget {
    fn held(&self) -> MutexGuard<'_, Held> {
        self.0.lock().expect("a panic ends the daemon")
    }

    /// Gives `ENOMEM` if the user has too much under way. Root has no limit.
    pub fn charge(&self, uid: u32, len: usize) -> Result<Option<Charge>, Errno> {
        if uid == 0 || len <= SMALL_MAX {
            return Ok(None);
        }
        let held = &mut *self.held();
        let own = held.by_user.get(&uid).copied().unwrap_or(0) + len;
        if own + held.total + len > TOTAL_MAX {
            return Err(Errno(libc::ENOMEM));
        }
        held.total += len;
        held.by_user.insert(uid, own);
        Ok(Some(Charge { budget: self.clone(), uid, len }))
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        let held = &mut *self.budget.held();
        held.total -= self.len;
        let own = held.by_user.get_mut(&self.uid).expect("a charge is counted");
        *own -= self.len;
        if *own == 0 {
            held.by_user.remove(&self.uid);
        }
    }
}

#[test]
fn a_greedy_user_leaves_room_for_others_and_gets_its_own_back() {
    let budget = WriteBudget::default();
    let fill = |uid| std::iter::from_fn(|| budget.charge(uid, 1 << 20).ok()?).collect::<Vec<_>>();
    let held = [1, 2].map(fill);
    assert_eq!(held.each_ref().map(Vec::len), [512, 256]);
    assert!(budget.charge(1, SMALL_MAX).is_ok() && budget.charge(0, TOTAL_MAX).is_ok());
    drop(held);
    assert_eq!(fill(1).len(), 512);
}
