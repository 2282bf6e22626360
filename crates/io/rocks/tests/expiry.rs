//! Deleted contents leave the store's files on request.

mod rig;

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use emberfs_rocks::{Config, Order};
use emberfs_store::{MemoryShelf, Priority, Shelf, ShelfId};
use emberfs_types::{Edit, Kind};
use rig::support::{History, VOLUME};
use rig::{MIB, Mounted, Store, eventually};

/// Whether any file under `dir` has these bytes. Files may be deleted meanwhile.
fn is_anywhere(dir: &Path, marker: &[u8]) -> bool {
    fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path()).any(|path| {
        if path.is_dir() {
            return is_anywhere(&path, marker);
        }
        fs::read(path).unwrap_or_default().windows(marker.len()).any(|bytes| bytes == marker)
    })
}

#[test]
fn an_erased_marker_is_nowhere() {
    let (disk, mut history, mut erased) =
        (Mounted::tmpfs(128 * MIB), History::default(), Vec::new());
    // Small contents are kept in the index.
    for (number, len) in [100, 5000].into_iter().cycle().take(1000).enumerate() {
        let file = history.create(Kind::File);
        history.append(file, len);
        let marker = Edit::decode(&history.records.last().unwrap().body).unwrap().data.slice(..32);
        erased.extend([10, 11, 998, 999].contains(&number).then_some((file, marker)));
    }
    let mut store = Store::start(&disk.path());
    store.digest(&history);
    store.checkpoint();
    let backup = store.service.snapshots().take(VOLUME).unwrap();
    for (file, _) in &erased {
        history.remove(*file);
    }
    store.digest(&history);
    store.checkpoint();
    let deleted = Some(SystemTime::now());
    store.service.expire_deleted().unwrap();
    // The backup keeps them, but a search can miss a table that a compaction replaces meanwhile.
    eventually(|| erased.iter().all(|(_, marker)| is_anywhere(&disk.path(), marker)));
    assert_eq!(store.service.expired_before(), None);

    drop((store, backup));
    let store = Store::start(&disk.path());
    eventually(|| store.service.expired_before() >= deleted);
    // RocksDB unlinks the old tables on another thread.
    eventually(|| !erased.iter().any(|(_, marker)| is_anywhere(&disk.path(), marker)));
    store.check(&history);
}

#[test]
fn an_erased_marker_is_in_no_pack() {
    let (disk, mut history) = (Mounted::tmpfs(128 * MIB), History::default());
    let [_, (file, marker), _] = [(); 3].map(|()| {
        let file = history.create(Kind::File);
        history.append(file, 5000);
        (file, Edit::decode(&history.records.last().unwrap().body).unwrap().data.slice(..32))
    });
    let shelf = Arc::new(MemoryShelf::new(ShelfId(1)));
    let is_packed = || {
        shelf.list().unwrap().into_iter().any(|(pack, len)| {
            let mut bytes = vec![0; len as usize];
            shelf.read(pack, 0, &mut bytes, Priority::Background).is_ok()
                && bytes.windows(marker.len()).any(|it| it == marker)
        })
    };
    let start = |lap| {
        let (shelves, log_bytes) = (vec![shelf.clone() as Arc<dyn Shelf>], 4 * MIB);
        let config = Config { cache_bytes: 16 * MIB, log_bytes, shelves, lap, ..Config::default() };
        Store::with_config(&disk.path(), config).unwrap()
    };
    let mut store = start(Duration::from_secs(1 << 50));
    store.digest(&history);
    store.service.cold().order(Order::AgeAll).wait(Duration::from_secs(90)).unwrap().unwrap();
    history.remove(file);
    store.digest(&history);
    let deleted = Some(SystemTime::now());
    store.service.expire_deleted().unwrap();
    eventually(|| store.service.expired_before().is_some());
    assert!(is_packed() && store.service.expired_before() < deleted);

    drop(store);
    let store = start(Duration::from_secs(2));
    eventually(|| store.service.expired_before() >= deleted);
    assert!(!is_packed());
    eventually(|| !is_anywhere(&disk.path(), &marker));
}
