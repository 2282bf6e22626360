//! Writes a sorted run, one table at a time.
//!
//! ```text
//! ┌──────┬──────┬─────┬──────────────────────────────────────┐
//! │ rows │ rows │ ... │ footer: each block's first key, place │
//! └──────┴──────┴─────┴──────────────────────────────────────┘
//! ```

use std::mem;

use super::{Footer, Row, Run, Table};
use crate::Result;
use crate::crypto::Cipher;
use crate::manifest::{BackupId, Object, ObjectId};
use crate::repository::VolumeStore;

/// A lookup reads one block of each run, so blocks are small: about 3 KB.
const BLOCK_ROWS: usize = 96;
const TABLE_BYTES: usize = 1 << 20;

pub struct RunWriter<'a> {
    volume: &'a VolumeStore<'a>,
    /// The table that is being filled. Tables have odd numbers, and packs even ones.
    id: ObjectId,
    cipher: Cipher,
    bytes: Vec<u8>,
    footer: Footer,
    rows: Vec<Row>,
    written: Vec<(Table, Object)>,
}

impl<'a> RunWriter<'a> {
    pub fn new(volume: &'a VolumeStore<'a>, backup: BackupId) -> Self {
        let id = ObjectId { backup, number: 1 };
        let (bytes, footer, rows, written) = Default::default();
        Self { volume, id, cipher: volume.cipher(id), bytes, footer, rows, written }
    }

    /// Adds a row whose key is greater than all before it.
    pub fn push(&mut self, row: Row) -> Result<()> {
        self.rows.push(row);
        if self.rows.len() == BLOCK_ROWS {
            self.end_block();
        }
        if self.bytes.len() >= TABLE_BYTES { self.end_table() } else { Ok(()) }
    }

    /// The run, and the objects that hold its tables.
    pub fn finish(mut self) -> Result<(Run, Vec<(ObjectId, Object)>)> {
        self.end_block();
        self.end_table()?;
        let objects = self.written.iter().map(|(table, object)| (table.id, *object)).collect();
        Ok((Run { tables: self.written.into_iter().map(|(table, _)| table).collect() }, objects))
    }

    fn end_block(&mut self) {
        if let Some((first, _)) = self.rows.first() {
            let block = self.cipher.append_value(&mut self.bytes, &self.rows);
            self.footer.push((first.clone(), block));
            self.rows.clear();
        }
    }

    fn end_table(&mut self) -> Result<()> {
        let blocks = mem::take(&mut self.footer);
        let Some((first, _)) = blocks.first() else { return Ok(()) };
        let footer = self.cipher.append_value(&mut self.bytes, &blocks);
        let object = self.volume.put_object(self.id, mem::take(&mut self.bytes))?;
        self.written.push((Table { id: self.id, first: first.clone(), footer }, object));
        self.id.number += 2;
        self.cipher = self.volume.cipher(self.id);
        Ok(())
    }
}
