//! Scans the rows of some inodes, and downloads only the blocks that may hold them.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use emberfs_types::InodeId;
use quick_cache::sync::Cache;

use super::{Cursor, Footer, Index, Key, Row, Rows, Run, TABLES_CACHED, Table, flatten};
use crate::crypto::Block;
use crate::manifest::ObjectId;
use crate::{Result, parallel};

/// More blocks of one table than this are downloaded in one request, with all that lies between them.
const REQUESTS_MAX: usize = 16;

type SealedBlocks = Vec<(Block, Bytes)>;

pub struct Selection<'a> {
    index: &'a Index<'a>,
    inodes: &'a BTreeSet<InodeId>,
    tables: Cache<ObjectId, Arc<SealedBlocks>>,
}

impl<'a> Selection<'a> {
    pub fn new(index: &'a Index<'a>, inodes: &'a BTreeSet<InodeId>) -> Self {
        Self { index, inodes, tables: Cache::new(2 * TABLES_CACHED) }
    }

    /// As [`Index::scan`], for these inodes alone.
    pub fn scan(&self, runs: usize) -> Cursor<'_> {
        Cursor::new(self.index.runs[..runs].iter().map(|run| self.rows(run)))
    }

    /// The inodes of a Maildir lie all over the volume, so the tables are downloaded side by side.
    fn rows<'b>(&'b self, run: &'b Run) -> Rows<'b> {
        let tables: Vec<_> = self.wanted(&run.tables, |table| &table.first).collect();
        let groups: Vec<_> = tables.chunks(parallel::THREADS).map(<[_]>::to_vec).collect();
        let fetch = |table: &Table| {
            Ok((table.id, self.tables.get_or_insert_with(&table.id, || self.download(table))?))
        };
        Box::new(groups.into_iter().flat_map(move |group| {
            let tables = parallel::map(group, fetch).map(Vec::into_iter);
            flatten(tables.map(|all| all.flat_map(|(id, blocks)| self.rows_in(id, blocks))))
        }))
    }

    fn rows_in(
        &self,
        table: ObjectId,
        blocks: Arc<SealedBlocks>,
    ) -> impl Iterator<Item = Result<Row>> {
        let cipher = self.index.volume.cipher(table);
        (0..blocks.len()).flat_map(move |at| {
            let (block, sealed) = &blocks[at];
            flatten(cipher.open_value(block.offset, sealed).map(|rows: Vec<Row>| {
                rows.into_iter().filter(|(key, _)| self.inodes.contains(&key.inode)).map(Ok)
            }))
        })
    }

    fn download(&self, table: &Table) -> Result<Arc<SealedBlocks>> {
        let (cipher, storage) = (self.index.volume.cipher(table.id), self.index.volume.storage());
        let span = |from: Block, to: Block| (cipher.object.clone(), from.offset.into()..to.end());
        let footer = storage.get_ranges(&[span(table.footer, table.footer)])?.remove(0);
        let footer: Footer = cipher.open_value(table.footer.offset, &footer)?;
        let blocks: Vec<_> = self.wanted(&footer, |it| &it.0).map(|it| it.1).collect();
        let sealed = match blocks[..] {
            [first, .., last] if blocks.len() > REQUESTS_MAX => {
                let all = storage.get_ranges(&[span(first, last)])?.remove(0);
                let from = |block: &Block| all.slice((block.offset - first.offset) as usize..);
                blocks.iter().map(|block| from(block).slice(..block.len as usize)).collect()
            }
            _ => storage.get_ranges(&blocks.iter().map(|&it| span(it, it)).collect::<Vec<_>>())?,
        };
        Ok(Arc::new(blocks.into_iter().zip(sealed).collect()))
    }

    /// Which of these consecutive parts, each known by its first key, may hold a row of the inodes.
    fn wanted<'b, T>(
        &'b self,
        parts: &'b [T],
        first: fn(&T) -> &Key,
    ) -> impl Iterator<Item = &'b T> {
        let ends = parts.iter().skip(1).map(move |it| first(it).inode).chain([InodeId(u64::MAX)]);
        parts.iter().zip(ends).filter_map(move |(part, end)| {
            self.inodes.range(first(part).inode..=end).next().map(|_| part)
        })
    }
}
