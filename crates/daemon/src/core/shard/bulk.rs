//! The thread that sends and receives a shard's snapshot chunks, over connections of its own.
//!
//! Encoding, encrypting and copying a megabyte takes about a millisecond at each end. On an engine thread, or on
//! the connection for records, every fsync would wait behind that. The engine still decides what is sent, but
//! handles only references to the bytes.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use emberfs_engine::Message;
use emberfs_net::{Accepted, Endpoint, Lane, Net, Settings, Traffic};
use emberfs_shm::now;
use emberfs_types::{NodeId, ShardId};

use super::Input;
use crate::core::coordinator::Notice;
use crate::core::mailbox::{self, Inbox, Mailbox, Mailboxes};
use crate::core::readiness::{PollSet, Ready, first_token};
use crate::core::wire::Wire;

const ORDERS_TOKEN: u64 = 0;
const SLEEP_MAX: Duration = Duration::from_hours(1);

type Task = Box<dyn FnOnce(&mut Net<Wire>) + Send>;

enum Order {
    Run(Task),
    Adopt(Accepted),
    Stop,
}

/// A shard's handle on the thread. The windows of the transfers bound both of its queues.
pub struct BulkLinks {
    orders: Mailbox<Order>,
    traffic: Arc<Mutex<BTreeMap<NodeId, Traffic>>>,
}

impl BulkLinks {
    pub fn start(shard: ShardId, settings: Settings, mailboxes: Mailboxes) -> io::Result<Self> {
        let ((orders, inbox), set, traffic) =
            (mailbox::channel()?, PollSet::new()?, Arc::default());
        set.add(&inbox, ORDERS_TOKEN)?;
        let settings =
            Settings { endpoint: Endpoint::Bulk(shard), send_workers: false, ..settings };
        let mut net = Net::new(settings, set.epoll(), first_token(shard))?;
        net.await_revocations();
        let thread = Thread { shard, net, set, inbox, mailboxes, traffic: Arc::clone(&traffic) };
        crate::core::spawn("bulk", || thread.run())?;
        Ok(Self { orders, traffic })
    }

    pub fn tell(&self, task: impl FnOnce(&mut Net<Wire>) + Send + 'static) {
        self.orders.post(Order::Run(Box::new(task)));
    }

    pub fn send(&self, to: NodeId, message: Message) {
        self.tell(move |net| net.send(to, Lane::Data, Wire::Engine(message)));
    }

    pub fn adopt(&self, accepted: Accepted) {
        self.orders.post(Order::Adopt(accepted));
    }

    /// Adds what has passed over these links to the shard's own counts.
    pub fn add_traffic(&self, totals: &mut BTreeMap<NodeId, Traffic>) {
        for (&peer, bulk) in emberfs_spin::lock(&self.traffic).iter() {
            let total = totals.entry(peer).or_default();
            total.sent_bytes += bulk.sent_bytes;
            total.received_bytes += bulk.received_bytes;
            total.dropped_messages += bulk.dropped_messages;
        }
    }
}

impl Drop for BulkLinks {
    fn drop(&mut self) {
        self.orders.post(Order::Stop);
    }
}

struct Thread {
    shard: ShardId,
    net: Net<Wire>,
    set: PollSet,
    inbox: Inbox<Order>,
    mailboxes: Mailboxes,
    traffic: Arc<Mutex<BTreeMap<NodeId, Traffic>>>,
}

impl Thread {
    fn run(mut self) {
        emberfs_host::lower_priority(5);
        emberfs_host::keep_to_bulk_processors();
        let (mut ready, mut arrived) = (Ready::default(), Vec::new());
        loop {
            for order in self.inbox.take() {
                match order {
                    Order::Run(task) => task(&mut self.net),
                    Order::Adopt(accepted) => self.net.adopt(accepted, now(), &mut arrived),
                    Order::Stop => return,
                }
            }
            for (token, flags) in ready.of(self.shard) {
                self.net.ready(token, flags, now(), &mut arrived);
            }
            *emberfs_spin::lock(&self.traffic) = self.net.traffic();
            for (from, wire) in arrived.drain(..) {
                if let Wire::Engine(message) = wire {
                    self.mailboxes.shard(self.shard).post(Input::Message(from, message.into()));
                }
            }
            let deadline = self.net.flush(now());
            while let Some((peer, name)) = self.net.pop_lookup() {
                self.mailboxes.coordinator().post(Notice::LookUp(peer, name));
            }
            let longest = if self.inbox.may_sleep() { SLEEP_MAX } else { Duration::ZERO };
            ready.wait(&self.set, longest.min(deadline - now())).expect("the set is valid");
            self.inbox.woke();
            if ready.has(ORDERS_TOKEN) {
                self.inbox.reset();
            }
        }
    }
}
