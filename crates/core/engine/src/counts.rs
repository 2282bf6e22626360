//! Maps of counts, which have no entry for zero.

use std::hash::Hash;

use rustc_hash::FxHashMap;

pub fn count_down<K: Eq + Hash>(counts: &mut FxHashMap<K, u32>, key: &K) {
    let count = counts.get_mut(key).expect("it has been counted");
    *count -= 1;
    if *count == 0 {
        counts.remove(key);
    }
}
