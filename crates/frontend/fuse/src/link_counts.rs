//! Keeps the kernel from counting one removal of a link twice.
//!
//! When an `unlink` or a `rename` over a name succeeds, the kernel lowers the file's link count by itself. It
//! does so when the caller next runs. If another thread has been given the new count before that, the count can
//! reach 0, and `link` then gives `ENOENT` without a request. So such replies wait until the caller has
//! [taken](LateReplies) its own. The kernel holds the inode's lock until then, so a file has one removal at a time.
//!
//! If the remover's lookup found one link, the count reaches 0 although another machine may have given the file a
//! name since. The kernel discards the count in a reply that has waited, so a `link` is made to repeat its lookup.

use std::time::Duration;

use emberfs_types::{Answer, Errno, FileId, Instant, Reply};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::device::PendingReply;
use crate::page_cache::{LateReplies, Tracked, is_linking};

/// How long a reply waits for a remover that gets no processor, and how often that is looked at.
const HOLD_MAX: Duration = Duration::from_millis(500);
const POLL: Duration = Duration::from_micros(500);
/// How often the removals that nothing waits for are looked at.
const SWEEP: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub struct LinkCounts {
    removals: LateReplies,
    /// The removals that have no answer yet, by request, each with its file and the count that it found.
    asked: FxHashMap<u64, (FileId, u32)>,
    /// The files whose removal has been answered, and takes the kernel's count to 0.
    emptied: FxHashSet<FileId>,
    /// The replies that wait for a file's removal, and since when.
    held: FxHashMap<FileId, (Instant, Vec<Held>)>,
    swept: Instant,
}

#[derive(Debug)]
struct Held {
    reply: PendingReply,
    /// Its thread, if it answers a lookup.
    looker: Option<u32>,
}

impl Held {
    fn is_for_link(&self) -> bool {
        self.looker.is_some_and(is_linking)
    }
}

impl LinkCounts {
    /// Notes that a thread has made a request, and so has taken its last reply.
    pub fn note_request(&mut self, tid: u32) {
        if let Some(file) = self.removals.last_of(tid) {
            self.end(file);
        }
    }

    /// Notes a request that removes one of a file's `links`.
    pub fn begin(&mut self, unique: u64, tid: u32, (file, links): (FileId, u32)) {
        self.end(file);
        self.removals.begin(file, unique, tid);
        self.asked.insert(unique, (file, links));
    }

    /// Notes that a request has failed, and so lowers no count.
    pub fn note_failure(&mut self, unique: u64) {
        if let Some((file, _)) = self.asked.remove(&unique) {
            self.end(file);
        }
    }

    /// Must see every reply. Gives it back unless it has to wait.
    pub fn pass(
        &mut self,
        &Tracked { unique, tid, only_asks, .. }: &Tracked,
        is_lookup: bool,
        answer: &Answer,
        mut reply: PendingReply,
        now: Instant,
    ) -> Option<PendingReply> {
        match answer {
            Ok(Reply::Found(file, _)) if only_asks => {
                let Some(removal) = self.removals.get(*file) else { return Some(reply) };
                if !removal.is_taken() {
                    self.held
                        .entry(*file)
                        .or_insert((now, Vec::new()))
                        .1
                        .push(Held { reply, looker: is_lookup.then_some(tid) });
                    return None;
                }
            }
            Ok(_) => {
                if let Some((file, links)) = self.asked.remove(&unique) {
                    self.emptied
                        .extend((links == 1 && self.removals.get(file).is_some()).then_some(file));
                    reply.is_delivered = self.removals.answer(file, &mut 0);
                }
            }
            Err(_) => self.note_failure(unique),
        }
        Some(reply)
    }

    /// Delivers the replies that need wait no longer. Returns when this must next be called.
    pub fn tick(&mut self, now: Instant) -> Instant {
        let sweeps = now - self.swept >= SWEEP;
        if sweeps {
            self.swept = now;
        } else if self.held.is_empty() {
            return Instant::NEVER;
        }
        for file in self.removals.taken(|file, _| sweeps || self.held.contains_key(&file)) {
            self.end(file);
        }
        for (since, held) in self.held.values_mut().filter(|it| now - it.0 >= HOLD_MAX) {
            // A `link` would have to wait for the remover in any case.
            held.extract_if(.., |it| !it.is_for_link()).for_each(|it| it.reply.deliver());
            *since = now;
        }
        self.held.retain(|_, it| !it.1.is_empty());
        if self.held.is_empty() { Instant::NEVER } else { now + POLL }
    }

    fn end(&mut self, file: FileId) {
        self.removals.remove(file);
        let is_emptied = self.emptied.remove(&file);
        for held in self.held.remove(&file).into_iter().flat_map(|it| it.1) {
            if is_emptied && held.is_for_link() {
                held.reply.fail(Errno::ESTALE);
            } else {
                held.reply.deliver();
            }
        }
    }
}
