//! Blanks: real descriptors that are opened ahead of time, and bound to a file later.
//!
//! Only the kernel can make a descriptor that raw system calls accept (R15), and it puts the caller
//! to sleep four times over it. So for a process that keeps opening files to write them, the
//! [`opener`] does that in advance, on inodes that stand for nothing yet, and queues the descriptors
//! in the process's socket. An `open` is then a walk, and taking the next from the queue. From then
//! on the kernel's requests about that inode are [translated](aliases).
//!
//! Invariants:
//! - A blank is bound only after the opener has closed its own copy, and at most once.
//! - The core raises its size only while the kernel can be given no page of it: as it is bound, and
//!   later only if it is write-only.
//! - The kernel judges some calls by the owner and the size that it remembers. So a blank is made
//!   with the owner of the file that it will stand for, and if it is write-only it is told of each
//!   append made here.

mod aliases;
pub mod opener;
mod stock;

use std::io;
use std::os::fd::AsFd;
use std::path::Path;

use emberfs_channel::Outcome;
use emberfs_fuse::Notifier;
use emberfs_types::{
    Answer, Arrival, Call, CallId, Caller, FileId, Handle, Inode, InodeId, Kind, Op, Reply,
    Timestamp, VolumeId,
};
use rustc_hash::FxHashMap;

use crate::channel::{Bound, ChannelId, Ticket};
use crate::{Awaited, Server};
pub use aliases::discard;
use aliases::{Aliases, Meaning};
use opener::{Opener, Order, PRESSES};
use stock::Blank;
pub use stock::{Sort, Stock};

/// A directory in which blanks are made. Only the opener is shown it. Its inode is its number.
#[derive(Default)]
struct Press {
    customer: Option<ChannelId>,
    reads: bool,
    /// What the opener has made there, and not yet closed.
    in_hand: Option<Blank>,
}

pub struct Blanks {
    /// Without one, every file is opened by ticket.
    opener: Option<Opener>,
    kernel: Notifier,
    aliases: Aliases,
    presses: [Press; PRESSES as usize],
    /// Where each blank is in stock.
    stocked: FxHashMap<InodeId, ChannelId>,
    last: u64,
    /// Appends through the mount, to files that the kernel knows by more than one inode.
    appends: FxHashMap<CallId, FileId>,
}

impl Blanks {
    pub fn new(runtime_dir: &Path, kernel: Notifier, opener: Option<Opener>) -> io::Result<Self> {
        Ok(Self {
            opener,
            kernel,
            aliases: Aliases::recover(runtime_dir)?,
            presses: Default::default(),
            stocked: FxHashMap::default(),
            last: 0,
            appends: FxHashMap::default(),
        })
    }

    /// The microsecond since boot, so that a new daemon need not know what the last one gave out.
    fn next_inode(&mut self) -> InodeId {
        loop {
            self.last = (emberfs_channel::now().0 / 1000).max(self.last + 1);
            let inode = InodeId(self.last % (1 << InodeId::BITS));
            if inode.0 >= PRESSES.into() && self.aliases.file(inode).is_none() {
                return inode;
            }
        }
    }

    /// Tells the kernel where an append has ended, under each alias of the file. It
    /// counts a descriptor's offset after its own appends from there.
    fn appended(&self, file: FileId, end: u64) {
        for inode in self.aliases.of(file) {
            self.kernel.raise_size(blank_file(inode), end);
        }
    }

    /// The same for an append through the library, whose own descriptor is told too if that cannot
    /// wait for a reader. Returns whether it was.
    pub fn appended_through(&self, bound: &Bound, end: u64, may_be_read: bool) -> bool {
        let Bound { file, known_as, .. } = *bound;
        self.appended(file, end);
        let is_unread = known_as == file && !may_be_read;
        if is_unread {
            self.kernel.raise_size(file, end);
        }
        (is_unread || self.aliases.of(file).any(|it| blank_file(it) == known_as))
            && !self.kernel.is_resting()
    }
}

const fn blank_file(inode: InodeId) -> FileId {
    FileId { volume: VolumeId::BLANKS, inode }
}

fn found(file: FileId, kind: Kind, (uid, gid): (u32, u32)) -> Reply {
    let mode = if kind == Kind::Directory { 0o300 } else { 0o200 };
    Reply::Found(file, Inode { uid, gid, ..Inode::empty(kind, mode, Timestamp::default()) })
}

impl Server {
    /// Makes a call about a bound blank into one about its file. Answers one about any other.
    pub(crate) fn translate(&mut self, id: CallId, call: &mut Call) -> Option<Answer> {
        let blanks = &mut self.blanks;
        let is_opener = blanks.opener.as_ref().is_some_and(|it| it.is(call.caller.process));
        if is_opener && call.op != Op::Release {
            if let Some(reply) = self.serve_opener(call) {
                return Some(Ok(reply));
            }
        } else if call.file.volume == VolumeId::BLANKS
            && let Err(errno) = blanks.aliases.translate(call)
        {
            if call.op != Op::Release {
                return Some(Err(errno));
            }
            let inode = call.file.inode;
            if let Some(id) = blanks.stocked.remove(&inode)
                && let Some(channel) = self.channels.get_mut(&id)
            {
                channel.stock.ready.retain(|blank| blank.inode != inode);
            }
            return Some(Ok(Reply::Done));
        }
        let appends = matches!(&call.op, Op::Write(write) if write.offset.is_none());
        if appends && self.blanks.aliases.of(call.file).next().is_some() {
            self.blanks.appends.insert(id, call.file);
        }
        None
    }

    /// Must be shown the answer to each call through the mount, before the kernel is.
    pub fn observe(&mut self, id: CallId, answer: &Answer) {
        if let (Some(file), Ok(Reply::Written { end })) = (self.blanks.appends.remove(&id), answer)
        {
            self.blanks.appended(file, *end);
        }
    }

    /// Follows the opener through an order: it looks a press up by its customer's name, and then
    /// makes each blank, sends it, and closes it.
    fn serve_opener(&mut self, call: &Call) -> Option<Reply> {
        let (blanks, itself) = (&mut self.blanks, (call.caller.uid, call.caller.gid));
        if let Op::Lookup(name) = &call.op {
            let (number, channel, reads) = opener::press_named(name.as_bytes())?;
            let customer = Some(ChannelId(channel));
            *blanks.presses.get_mut(number as usize)? = Press { customer, reads, in_hand: None };
            return Some(found(blank_file(InodeId(number.into())), Kind::Directory, itself));
        }
        (call.file.volume == VolumeId::BLANKS).then_some(())?;
        let inode = call.file.inode;
        let holds_it = |press: &Press| press.in_hand.is_some_and(|blank| blank.inode == inode);
        let at = blanks.presses.iter().position(holds_it).unwrap_or(inode.0 as usize);
        let id = blanks.presses.get(at)?.customer?;
        let stock = self.channels.get_mut(&id).map(|channel| &mut channel.stock);
        match (&call.op, call.handle) {
            (Op::Create(_), Some(handle)) => {
                let (inode, owner) =
                    (blanks.next_inode(), stock.map_or(itself, |it| it.wanted.owner));
                let sort = Sort { owner, reads: blanks.presses[at].reads };
                blanks.presses[at].in_hand = Some(Blank { inode, handle, sort });
                Some(found(blank_file(inode), Kind::File, owner))
            }
            (Op::Lock { .. }, _) => {
                if let (Some(blank), Some(stock)) = (blanks.presses[at].in_hand.take(), stock)
                    && blanks.kernel.forget_attributes(blank_file(blank.inode))
                {
                    stock.coming = stock.coming.saturating_sub(1);
                    stock.ready.push_back(blank);
                    blanks.stocked.insert(blank.inode, id);
                }
                Some(Reply::Done)
            }
            _ => Some(found(call.file, Kind::Directory, itself)),
        }
    }

    /// Notes that a process has opened a file that a blank could stand for, and keeps it supplied.
    pub(crate) fn restock(&mut self, id: ChannelId, sort: Sort) {
        let opener = self.blanks.opener.as_ref().filter(|it| it.makes_readable || !sort.reads);
        let Some(opener) = opener else { return };
        let channel = self.channels.get_mut(&id).expect("a channel outlives its calls");
        let count = channel.stock.note(sort, self.now);
        if count > 0
            && let Some(socket) = &channel.socket
        {
            opener.order(Order { channel: id.0, count, reads: sort.reads }, socket.as_fd());
        }
    }

    /// Makes the process's next blank stand for a file that the engine has opened for it as
    /// `handle`. If it cannot, closes that again.
    pub(crate) fn bind_blank(
        &mut self,
        id: ChannelId,
        Ticket { binding, file, inode, created, .. }: Ticket,
        sort: Sort,
        handle: Handle,
    ) -> Option<Outcome> {
        let channel = self.channels.get_mut(&id).expect("a channel outlives its calls");
        let blanks = &mut self.blanks;
        let meaning = Meaning { file, handle, reads: sort.reads };
        let binds = |blank: &mut Blank| {
            blank.sort == sort
                && !blanks.kernel.is_resting()
                && blanks.aliases.bind(blank.inode, blank.handle, meaning)
        };
        let Some(blank) = channel.stock.ready.pop_front_if(binds) else {
            let caller = Caller { process: channel.process, uid: 0, gid: 0, groups: None };
            let (handle, op, arrival) = (Some(handle), Op::Release, Arrival::Waiting);
            let release = self.register(Awaited::Nobody);
            self.calls.push_back((release, Call { caller, file, handle, op, arrival }));
            return None;
        };
        blanks.stocked.remove(&blank.inode);
        blanks.kernel.raise_size(blank_file(blank.inode), inode.size);
        self.bind(id, binding, Bound::new(file, blank_file(blank.inode), handle, sort.access()));
        Some(Outcome::Blank { file, created, blank: blank_file(blank.inode) })
    }
}
