//! Which files other nodes may have open, so that no change to them returns before its commit (R2).
//!
//! An fsync covers every completed change to its file. If a change could return on one node
//! and then be lost with the primary, nobody would be left to fail an fsync on another. So each route
//! sends a Bloom filter of its open files with its renewals. The filter includes the leased files,
//! which can be opened without a word to the primary. The primary adds what it has opened or leased for
//! the node since. Every error is towards waiting for a commit, and a lost report needs no resend.

use std::collections::BTreeMap;

use bytes::Bytes;
use emberfs_types::InodeId;
use serde::{Deserialize, Serialize};

use crate::message::RequestId;

const BYTES_PER_FILE: usize = 4;
const BYTES_MAX: usize = 4096;

/// With this many files nearly every bit would be set, so the filter says that all files may be open.
pub(crate) const LISTED_MAX: usize = 8 * BYTES_MAX;

/// Beyond this many files between two reports, a node is taken to have every file open.
const RECENT_MAX: usize = 1 << 16;

/// The files that a route had open or leased at one moment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct OpenFiles {
    /// It has what was opened or leased for the requests before this one.
    complete_before: RequestId,
    /// Orders the reports.
    number: RequestId,
    filter: Bytes,
}

/// A file's bits in a filter of `len` bytes. Releases must agree on these.
fn bits(inode: InodeId, len: usize) -> [(usize, u8); 3] {
    let mut hash = inode.0;
    [(); 3].map(|()| {
        hash = (hash ^ (hash >> 31)).wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        ((hash >> 32) as usize % len, 1 << (hash >> 29 & 7))
    })
}

impl OpenFiles {
    pub fn new(inodes: &[InodeId], complete_before: RequestId, number: RequestId) -> Self {
        let len = if inodes.is_empty() {
            0
        } else {
            (inodes.len() * BYTES_PER_FILE).clamp(64, BYTES_MAX)
        };
        let mut filter = vec![if inodes.len() < LISTED_MAX { 0 } else { u8::MAX }; len];
        for (byte, bit) in inodes.iter().flat_map(|&inode| bits(inode, len)) {
            filter[byte] |= bit;
        }
        Self { complete_before, number, filter: filter.into() }
    }

    pub fn may_have(&self, inode: InodeId) -> bool {
        let filter = &self.filter;
        !filter.is_empty()
            && bits(inode, filter.len()).iter().all(|&(byte, bit)| filter[byte] & bit != 0)
    }
}

/// What a primary knows of the files that one session has open.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct KnownOpen {
    report: Option<OpenFiles>,
    /// The files that the report may lack, each with the last request that opened or leased it.
    recent: BTreeMap<InodeId, RequestId>,
    /// The last such request that `recent` had no room for.
    overflow: Option<RequestId>,
}

impl KnownOpen {
    pub fn note(&mut self, inode: InodeId, request: RequestId) {
        if self.recent.len() < RECENT_MAX {
            let last = self.recent.entry(inode).or_default();
            *last = request.max(*last);
        } else {
            self.overflow = self.overflow.max(Some(request));
        }
    }

    pub fn take_report(&mut self, report: OpenFiles) {
        if self.report.as_ref().is_none_or(|older| older.number < report.number) {
            self.recent.retain(|_, request| *request >= report.complete_before);
            self.overflow.take_if(|request| *request < report.complete_before);
            self.report = Some(report);
        }
    }

    pub const fn is_reported(&self) -> bool {
        self.report.is_some()
    }

    pub fn may_have(&self, inode: InodeId) -> bool {
        self.overflow.is_some()
            || self.recent.contains_key(&inode)
            || self.report.as_ref().is_none_or(|report| report.may_have(inode))
    }
}

#[test]
fn golden() {
    let places = [InodeId(1), InodeId(77 << 20)].map(|inode| bits(inode, 64));
    emberfs_golden::Golden::new("open-files-entry").postcard::<KnownOpen>("entry").check();
    emberfs_golden::Golden::new("open-files-filter").text("bits", &format!("{places:?}")).check();
}
