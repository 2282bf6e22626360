//! Opens the shared area with a node's settings, and sets it aside if it is damaged.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use emberfs_admin::Config;
use emberfs_journal::FileJournal;
use emberfs_rocks::Upstream;
use emberfs_store::Shelf;
use emberfs_types::{Index, StoredCopy, VolumeId};
use tracing::error;

use crate::{Error, dirs};

/// The engine's part of the caches is one in this many. The shared area has the rest.
pub const ENGINE_CACHE_SHARE: usize = 4;

/// An open shared area, and the copies that it holds.
pub type Store = (emberfs_rocks::Reader, emberfs_rocks::Service, BTreeMap<VolumeId, StoredCopy>);

/// The node's journal, if that is open. No erasure ends without it.
#[derive(Debug)]
struct Journal(Option<Mutex<FileJournal>>);

impl Upstream for Journal {
    fn overwrite(&self, records: &[(VolumeId, Index)], sleep: &dyn Fn(Duration) -> bool) -> bool {
        self.0.as_ref().is_some_and(|it| emberfs_spin::lock(it).overwrite(records, sleep))
    }
}

pub fn open<W>(
    config: &Config,
    journal: Option<FileJournal>,
    shelves: &[Arc<dyn Shelf>],
    waker: impl Fn() -> W,
) -> Result<Store, Error>
where
    W: Fn() + Send + Sync + 'static,
{
    let dir = config.store_dir();
    let journal: Arc<dyn Upstream> = Arc::new(Journal(journal.map(Mutex::new)));
    let start = || {
        let settings = emberfs_rocks::Config {
            cache_bytes: config.cache_bytes() - config.cache_bytes() / ENGINE_CACHE_SHARE,
            log_bytes: config.journal_bytes(),
            journal: Some(Arc::clone(&journal)),
            shelves: shelves.into(),
            hot_bytes: config.hot_mb.map_or(u64::MAX, |mb| u64::from(mb) << 20),
            ..emberfs_rocks::Config::default()
        };
        emberfs_rocks::Service::start(&dir, settings, waker())
    };
    let store = match start() {
        Err(error) if error.is_damage() => {
            error!("{error}; setting the shared area aside, to fill a new one from the peers");
            emberfs_rocks::set_aside(&dir).map_err(Error::file(&dir))?;
            start()?
        }
        store => store?,
    };
    // This keeps the mail private even if somebody opens `data_dir` up while the node runs.
    dirs::make_private(&dir, "data_dir").map(|()| store)
}
