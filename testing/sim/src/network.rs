//! Carries messages, in their real encoding. Each pair of nodes has a lane for heartbeats and one for
//! the rest, in each direction. A lane keeps each shard's messages in order unless there is noise.

use std::collections::BTreeMap;
use std::time::Duration;

use emberfs_engine::Message;
use emberfs_types::{NodeId, ShardId};
use rand::Rng;

use crate::Path;
use crate::daemon::Input;
use crate::event_queue::Time;
use crate::world::{Event, World};

#[derive(Default)]
pub struct Network {
    /// By sender, receiver, and whether it is for heartbeats.
    lanes: BTreeMap<(NodeId, NodeId, bool), Lane>,
    pub noise: Noise,
    /// If this is not zero, chunks have a lane of their own, which carries one in this time.
    pub chunk_time: Duration,
    /// How much longer a node's messages take in each direction, and until when.
    delays: BTreeMap<NodeId, (Duration, Time)>,
}

#[derive(Default)]
struct Lane {
    last_arrivals: [Time; ShardId::COUNT],
    last_chunk: Time,
    drops_until: Time,
    holds_until: Time,
}

/// Each message has this chance of being lost, of being repeated, and of being late.
#[derive(Clone, Copy, Default)]
pub struct Noise {
    pub until: Time,
    pub chance: f64,
    pub latest: Duration,
}

impl Network {
    pub fn delay(&mut self, node: NodeId, by: Duration, until: Time) {
        self.delays.insert(node, (by, until));
    }

    /// Whether messages get from either to the other now.
    pub fn connects(&self, one: NodeId, other: NodeId, now: Time) -> bool {
        let lanes = [(one, other, false), (other, one, false)].map(|it| self.lanes.get(&it));
        lanes.into_iter().flatten().all(|lane| now >= lane.drops_until.max(lane.holds_until))
    }

    pub fn cut(&mut self, lane: (NodeId, NodeId, bool), until: Time, holds: bool) {
        let lane = self.lanes.entry(lane).or_default();
        let cut = if holds { &mut lane.holds_until } else { &mut lane.drops_until };
        *cut = until.max(*cut);
    }
}

impl World {
    pub fn send(&mut self, from: NodeId, to: NodeId, shard: ShardId, message: &Message) {
        let (now, latency) = (self.now(), self.about(self.setup.latency));
        let latency = latency + self.setup.layout.distance(from, to);
        let delays = [from, to].into_iter().filter_map(|node| self.network.delays.get(&node));
        let latency = delays.filter(|it| now < it.1).fold(latency, |sum, it| sum + it.0);
        let lane = self.network.lanes.entry((from, to, message.is_heartbeat())).or_default();
        if now < lane.drops_until {
            return;
        }
        let last = if message.is_chunk() && !self.network.chunk_time.is_zero() {
            lane.last_chunk = lane.last_chunk.max(now) + self.network.chunk_time;
            &mut lane.last_chunk
        } else {
            &mut lane.last_arrivals[shard.index()]
        };
        *last = (*last).max(now.max(lane.holds_until) + latency);
        let mut arrival = *last;
        let message = postcard::to_stdvec(message).expect("a message can be encoded");
        let Noise { until, chance, latest } = self.network.noise;
        if now < until {
            let belated = arrival + latest.mul_f64(self.rng.random::<f64>().powi(3));
            self.calm_at = self.calm_at.max(belated);
            let [is_lost, is_repeated, is_late] = [(); 3].map(|()| self.rng.random_bool(chance));
            if is_lost {
                return;
            } else if is_repeated {
                self.queue
                    .at(belated, Event::Arrival { from, to, shard, message: message.clone() });
            } else if is_late {
                arrival = belated;
            }
        }
        self.queue.at(arrival, Event::Arrival { from, to, shard, message });
    }

    /// A message goes to whichever daemon is running when it arrives.
    pub fn receive(&mut self, from: NodeId, to: NodeId, shard: ShardId, message: &[u8]) {
        if let Some(life) = self.life(to) {
            self.coverage[Path::Messages] += 1;
            let message = postcard::from_bytes(message).expect("a message can be decoded");
            self.give(life, &Input::Message(from, shard, Box::new(message)));
        }
    }
}
