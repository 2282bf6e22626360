//! Attaches entries for the process's cache to a reply, just before the reply is sent.
//!
//! [`Batch`] reads each entry from the engine at that moment, so the entry is current however long
//! the call took. Only files that the call has reached are included.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use emberfs_cache::{Batch, Identity, Source};
use emberfs_shm::{FileCall, READ_MAX, Slot};
use emberfs_types::{Caller, Cookie, LockMode, Op, R_OK, Reply, W_OK};

use crate::Server;
use crate::channel::ChannelId;
use crate::credentials::Credentials;
use crate::files::{FileRequest, checked};
use crate::listings::{encode_listing, list};
use crate::open_files::Entry;
use crate::paths::Job;

/// A process gets entries with so many replies after its last cache miss. That is more than a run of
/// stat-ahead, during which `tar` only opens files.
const REPLIES_PER_MISS: u32 = 128;
/// The same before its first miss. A process that only writes has this many for each shard.
const FIRST_REPLIES: u32 = 8;
/// A directory with fewer names is listed as it is opened. So many of a Maildir's fit in one reply.
const LISTED_WITH_OPEN: u32 = 256;

/// Tells whether a process is using its cache. Making entries takes the engine thread's time, which is
/// wasted on a process that only writes.
pub struct Demand {
    replies_since_miss: u32,
    has_missed: bool,
}

impl Default for Demand {
    fn default() -> Self {
        Self { replies_since_miss: REPLIES_PER_MISS - FIRST_REPLIES, has_missed: false }
    }
}

impl Demand {
    /// Counts a reply, and returns whether it should carry entries. A miss is a call that the cache
    /// could have answered.
    const fn note_reply(&mut self, is_miss: bool) -> bool {
        self.has_missed |= is_miss;
        self.replies_since_miss =
            if is_miss { 0 } else { self.replies_since_miss.saturating_add(1) };
        self.replies_since_miss <= REPLIES_PER_MISS
    }
}

impl Credentials {
    /// Which names a process may look up depends on nothing but its user and groups.
    pub(crate) fn identity(&self) -> Option<Identity> {
        let Caller { uid, gid, ref groups, .. } = self.caller;
        let hasher = BuildHasherDefault::<DefaultHasher>::default();
        let number = hasher.hash_one((uid, gid, groups.as_ref()?));
        let credentials = emberfs_cache::Credentials { uid, gid, version: self.version };
        Some(Identity { number, credentials, until: self.until })
    }
}

impl Server {
    /// Attaches the entries for a call on a path.
    pub(crate) fn attach_for_path(
        &mut self,
        (id, slot): (ChannelId, Slot),
        Job { walk, identity, will_list, .. }: &Job,
        source: &mut dyn Source,
    ) {
        let channel = self.channels.get_mut(&id).expect("a channel outlives its calls");
        let steps = walk.steps();
        let only_looks = steps.iter().all(|(_, op)| matches!(op, Op::Lookup(_) | Op::GetAttr));
        if !channel.demand.note_reply(only_looks || *will_list) || identity.is_none() {
            return;
        }
        let loggers = &self.open_files.loggers;
        let mut batch = Batch::new(source, loggers, (walk.caller(), id.0), *identity, READ_MAX);
        // Such a call has missed the process's cache, perhaps at a name that the node did not look up.
        if only_looks {
            for (dir, name) in channel.dentries.names() {
                batch.add_name(dir, name);
            }
        }
        for (at, (file, op)) in steps.iter().enumerate() {
            // What a lookup found is out of date if the next step gave the name a file, or moved it.
            let is_outdated = match (op, steps.get(at + 1)) {
                (Op::Lookup(found), Some((_, Op::Rename { name, .. }))) => found == name,
                (_, next) => matches!(next, Some((_, Op::Create(_)))),
            };
            if !is_outdated {
                batch.add_after(*file, op);
            }
        }
        if let Some(&(file, Op::Open { access: R_OK })) = steps.last() {
            batch.add_tail(&mut channel.tails, file);
        }
        if only_looks && let Some((dir, Op::Lookup(name))) = steps.last() {
            batch.add_following(&mut channel.stat_ahead, *dir, name);
            batch.add_siblings(&mut channel.siblings, *dir, name);
        }
        if *will_list && let Some((dir, _)) = walk.opened() {
            batch.add_whole_listing(dir, LISTED_WITH_OPEN, |parent, entries| {
                if let Some((first, _)) = entries.first() {
                    channel.stat_ahead.note_listing(dir, first.cookie());
                }
                encode_listing(dir, Cookie::START, parent, entries)
            });
        }
        channel.log.receiver.attach(slot, &batch.finish());
    }

    /// Attaches the entries for a call on an open file that succeeded. A listing comes with its
    /// encoding, and whether that is the last page.
    pub(crate) fn attach_for_file(
        &mut self,
        request: FileRequest,
        reply: &Reply,
        page: (&[u8], bool),
        source: &mut dyn Source,
    ) {
        let FileRequest { channel: id, slot, file, open, call, since } = request;
        let channel = self.channels.get_mut(&id).expect("a channel outlives its calls");
        let is_miss =
            matches!(call, FileCall::Stat | FileCall::Read { .. } | FileCall::List { .. });
        // A process looks at a file after it has locked it, and after an unlock only to see what it has written.
        let is_unlock = matches!(call, FileCall::Lock { mode, .. } | FileCall::Flock { mode, .. } if mode == LockMode::Unlocked);
        // Only a process that polls looks at a file that it can only append to.
        let polls = channel.demand.has_missed;
        let is_unseen = |it: &mut Entry| {
            (is_unlock && it.logs_on.is_none()) || (!polls && it.appends && it.open.access == W_OK)
        };
        if !channel.demand.note_reply(is_miss)
            || ((is_unlock || !polls)
                && self.open_files.get(channel.process, open).is_some_and(is_unseen))
        {
            return;
        }
        let caller = checked(channel.process);
        let taken = if let Reply::Data(data) = reply { data.len() } else { page.0.len() };
        let room = READ_MAX.saturating_sub(taken);
        let mut batch = Batch::new(source, &self.open_files.loggers, (&caller, id.0), None, room);
        match (call, reply) {
            (FileCall::Read { offset, len }, _) => {
                channel.tails.note_miss(file, offset, len);
                let exchange = (&Op::Read { offset, len }, reply);
                if !batch.add_read_ahead(&mut channel.read_ahead, file, exchange) {
                    batch.add_read(file, exchange, since);
                }
            }
            (FileCall::List { after }, Reply::Listing { entries, .. }) => {
                batch.add_listing(file, (&list(after), reply), since, page);
                if let (0, Some((first, _))) = (after, entries.first()) {
                    channel.stat_ahead.note_listing(file, first.cookie());
                }
            }
            _ => batch.add_after(file, &Op::GetAttr),
        }
        channel.log.receiver.attach(slot, &batch.finish());
    }
}
