//! Keeps the shards' credentials current: the node's own files, and the list of revocations.
//!
//! The map carries the list, but is not trusted with it. A node adopts only a later list that the
//! authority has signed, keeps that on its disk, and writes it back if the map shows anything less.

use std::cmp::Ordering;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use emberfs_net::Tls;
use emberfs_shm::now;
use tracing::{info, warn};

use super::Coordinator;
use crate::certificate::{REVOCATIONS_FILE, load_tls};

pub struct Keys {
    tls: Tls,
    /// The map's list, as it was last seen. Until there is one, the shards listen to no peer.
    in_map: Option<Vec<u8>>,
}

impl Keys {
    pub const fn new(tls: Tls) -> Self {
        Self { tls, in_map: None }
    }

    pub const fn tls(&self) -> &Tls {
        &self.tls
    }
}

impl Coordinator {
    pub(super) fn learn_revocations(&mut self, list: Vec<u8>) {
        let Some(Keys { tls, in_map }) = &mut self.keys else { return };
        let order = tls.offer_revocations(&list);
        if order == Ordering::Less {
            // The map of a new cluster has no list until a node writes the first, which is empty.
            if !list.is_empty() || !tls.revocations().serials.is_empty() {
                warn!("the map's list of revoked certificates is old or forged; putting ours back");
            }
            self.map.restore_revocations(list.clone(), tls.revocations().pem.clone());
        }
        if in_map.replace(list).is_none() || order == Ordering::Greater {
            self.apply_keys();
        }
    }

    pub(super) fn reload_keys(&mut self) -> Result<(), String> {
        let refused = |error| {
            format!(
                "the node keeps its present certificates. Correct the files at once, since a restart or a \
                 new connection to etcd reads them: {error}"
            )
        };
        let loaded = load_tls(&self.about.config).map_err(refused)?;
        let Some((keys, mut tls)) = self.keys.as_mut().zip(loaded) else {
            return Err("this node has no certificates, because `plaintext` is on".into());
        };
        // Both are verified afresh, so a list that only a retired authority has signed is dropped.
        for list in [&keys.tls.revocations().pem].into_iter().chain(&keys.in_map) {
            tls.offer_revocations(list);
        }
        keys.tls = tls;
        self.apply_keys();
        Ok(())
    }

    /// Returns once every shard has closed the connections that the credentials rule out.
    fn apply_keys(&self) {
        let Some(Keys { tls, in_map: Some(_) }) = &self.keys else { return };
        let shared = tls.clone();
        self.common.mailboxes.ask_all(move |shard| shard.net().set_tls(shared, now()));
        info!(keys = ?tls.status(), "using these certificates");
        let file = self.about.config.data_dir.join(REVOCATIONS_FILE);
        if let Err(error) = save(&file, &tls.revocations().pem) {
            warn!(file = %file.display(), "only the map keeps the revocations; check this disk: {error}");
        }
    }
}

fn save(file: &Path, list: &[u8]) -> io::Result<()> {
    if fs::read(file).unwrap_or_default() == list {
        return Ok(());
    }
    let draft = file.with_added_extension("new");
    let mut written = File::create(&draft)?;
    written.write_all(list)?;
    written.sync_all()?;
    fs::rename(draft, file)?;
    File::open(file.parent().expect("a file is in a directory"))?.sync_all()
}
