//! Stores the journals' positions in a node's [watermark](crate::watermark).
//!
//! An image of a server can boot an earlier release, which wipes or lowers the watermark's first key. So from
//! version 6 the positions are also under a second. The first keeps them, so that release 0.6 notices its own age.

use emberfs_types::{NodeId, StoredPositions};
use etcd_client::KeyValue;

use super::{Etcd, JOURNALS, OPERATIONS_MAX, WATERMARKS, puts};
use crate::watermark::{decode_positions, encode_positions};
use crate::{Error, Raise, Watermark};

impl Etcd {
    fn watermark_keys(&self, node: NodeId) -> [String; 2] {
        [WATERMARKS, JOURNALS].map(|table| self.key(table, node.0))
    }

    /// Each node's positions, and the revision of its first key, which every release writes.
    pub(super) fn read_positions(
        &self,
        nodes: &[NodeId],
    ) -> Result<Vec<(StoredPositions, i64)>, Error> {
        let (mut found, keys) = (Vec::new(), self.keys());
        let decode = |stored: &Option<KeyValue>, has_own_key| {
            let journals = decode_positions(stored.as_ref()?.value(), keys.as_ref())?;
            Some(StoredPositions { journals, has_own_key })
        };
        for nodes in nodes.chunks(OPERATIONS_MAX / 2) {
            let stored =
                self.get_each(nodes.iter().flat_map(|&it| self.watermark_keys(it)).collect())?;
            for [first, second] in stored.as_chunks().0 {
                let mut positions = decode(second, true).unwrap_or_default();
                positions.merge(&decode(first, false).unwrap_or_default());
                found.push((positions, first.as_ref().map_or(0, KeyValue::mod_revision)));
            }
        }
        Ok(found)
    }

    pub(super) fn replace_positions(
        &self,
        node: NodeId,
        raise: &Raise<'_>,
    ) -> Result<Watermark, Error> {
        let (stored, revision) = self.read_positions(&[node])?.pop().ok_or(Error::NoHistory)?;
        let StoredPositions { journals, has_own_key } = raise(stored)?;
        let keys = self.watermark_keys(node).into_iter().take(1 + usize::from(has_own_key));
        let value = encode_positions(&journals, self.keys().as_ref());
        self.write_watermark(node, revision, puts(keys, &value))
    }
}
