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
//! - It is write-only, so the kernel is given no page of it.
//! - The kernel judges some calls by the owner and the size that it remembers. So a blank is made
//!   with the owner of the file that it will stand for, and is told of each append made here.

mod aliases;
pub mod opener;

use std::collections::VecDeque;
use std::io;
use std::os::fd::AsFd;
use std::path::Path;
use std::time::Duration;

use emberfs_channel::{Binding, Knock, Outcome};
use emberfs_fuse::Notifier;
use emberfs_types::{
    Answer, Arrival, Call, CallId, Caller, FileId, Handle, Inode, InodeId, Instant, Kind, Op,
    Reply, Timestamp, VolumeId,
};
use rustc_hash::FxHashMap;

use crate::channel::{Bound, ChannelId, Ticket};
use crate::{Awaited, Server};
pub use aliases::discard;
use aliases::{Aliases, Meaning};
use opener::{Opener, Order, PRESSES};

/// The most blanks that a process has in stock. It gets more when a quarter are left.
const STOCK: usize = 16;
/// An order that has not been filled in this time has failed.
const ORDER_LASTS: Duration = Duration::from_secs(1);

/// A user and a group.
pub type Owner = (u32, u32);

#[derive(Clone, Copy)]
struct Blank {
    inode: InodeId,
    /// The kernel's name for the open file.
    handle: Handle,
    owner: Owner,
}

/// The blanks that wait in one process's socket, in order.
#[derive(Default)]
pub struct Stock {
    ready: VecDeque<Blank>,
    /// How many are on order, and when to give up on them.
    coming: usize,
    due: Instant,
    /// Whose files the process has lately opened, and how many in a row.
    owner: Owner,
    run: usize,
}

impl Stock {
    /// The owner of the files that could be opened now.
    pub fn fits(&self) -> Option<Owner> {
        self.ready.front().map(|blank| blank.owner)
    }

    /// Notes an open that a blank could serve. Returns how many more to order.
    fn note(&mut self, owner: Owner, now: Instant) -> usize {
        self.run =
            if std::mem::replace(&mut self.owner, owner) == owner { self.run + 1 } else { 0 };
        if self.run >= STOCK {
            // The process throws these away as it comes to them.
            self.ready.retain(|blank| blank.owner == owner);
        }
        let is_low = self.ready.len() <= STOCK / 4 && self.fits().is_none_or(|it| it == owner);
        if !is_low || (self.coming > 0 && now < self.due) {
            return 0;
        }
        (self.coming, self.due) = (self.run.min(STOCK - self.ready.len()), now + ORDER_LASTS);
        self.coming
    }
}

/// A directory in which blanks are made. Only the opener is shown it. Its inode is its number.
#[derive(Default)]
struct Press {
    customer: Option<ChannelId>,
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
    pub fn appended(&self, file: FileId, end: u64) {
        for inode in self.aliases.of(file) {
            self.kernel.raise_size(blank_file(inode), end);
        }
    }
}

const fn blank_file(inode: InodeId) -> FileId {
    FileId { volume: VolumeId::BLANKS, inode }
}

fn found(file: FileId, kind: Kind, (uid, gid): Owner) -> Reply {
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
            let Knock { channel, binding: Binding(number) } = Knock::from_name(name.as_bytes())?;
            blanks.presses.get_mut(number as usize)?.customer = Some(ChannelId(channel));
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
                let (inode, owner) = (blanks.next_inode(), stock.map_or(itself, |it| it.owner));
                blanks.presses[at].in_hand = Some(Blank { inode, handle, owner });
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
    pub(crate) fn restock(&mut self, id: ChannelId, file: &Inode) {
        let channel = self.channels.get_mut(&id).expect("a channel outlives its calls");
        let count = channel.stock.note((file.uid, file.gid), self.now);
        if count > 0
            && let (Some(opener), Some(socket)) = (&self.blanks.opener, &channel.socket)
        {
            opener.order(Order { channel: id.0, count }, socket.as_fd());
        }
    }

    /// Makes the process's next blank stand for a file that the engine has opened for it as
    /// `handle`. If it cannot, closes that again.
    pub(crate) fn bind_blank(
        &mut self,
        id: ChannelId,
        Ticket { binding, file, inode, created, .. }: Ticket,
        handle: Handle,
    ) -> Option<Outcome> {
        let channel = self.channels.get_mut(&id).expect("a channel outlives its calls");
        let blanks = &mut self.blanks;
        let binds = |blank: &mut Blank| {
            blank.owner == (inode.uid, inode.gid)
                && !blanks.kernel.is_resting()
                && blanks.aliases.bind(blank.inode, blank.handle, Meaning { file, handle })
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
        self.bind(id, binding, Bound::new(file, handle, libc::W_OK as u8));
        Some(Outcome::Blank { file, created, blank: blank_file(blank.inode) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ADA: Owner = (1, 1);
    const BOB: Owner = (2, 2);

    /// Opens a file of each owner, with orders filled at once. Gives how many got a blank, and how
    /// many blanks were made.
    fn open(stock: &mut Stock, owners: impl Iterator<Item = Owner>) -> (usize, usize) {
        owners.fold((0, 0), |(served, made), owner| {
            let blank = stock.ready.pop_front_if(|blank| blank.owner == owner);
            let count = stock.note(owner, Instant(0));
            stock.coming = 0;
            let new = Blank { inode: InodeId(0), handle: Handle(0), owner };
            stock.ready.extend(std::iter::repeat_n(new, count));
            assert!(stock.ready.len() <= STOCK);
            (served + usize::from(blank.is_some()), made + count)
        })
    }

    #[test]
    fn a_process_that_opens_one_file_gets_no_blank_and_one_that_goes_on_never_lacks_one() {
        let stock = &mut Stock::default();
        assert_eq!(open(stock, [ADA].into_iter()), (0, 0));
        assert_eq!(open(stock, [ADA; 100].into_iter()).0, 99);
    }

    #[test]
    fn the_stock_follows_a_new_owner_but_not_a_new_one_for_each_delivery() {
        let stock = &mut Stock::default();
        assert_eq!(open(stock, (1..100).flat_map(|user| [(user, user); 2])), (0, 1));
        assert_eq!(open(stock, [BOB; 100].into_iter()).0, 100 - STOCK - 1);
    }
}
