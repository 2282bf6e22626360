//! Measures the processor time that the protocol itself takes, with no network, disk or encoding:
//! for one commit, summed over all three nodes, and for a turn with nothing to do.
//!
//! `cargo run --release -p emberfs-replication --example cost`

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use emberfs_replication::{Config, Output, Replicator};
use emberfs_types::{
    Event, Incarnation, Instant, MapEvent, MapRequest, NodeId, NullJournal, Placement, StoreEvent,
    StoreJob, VolumeId,
};

const NODES: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(2)];
const ROUNDS: u32 = 1_000_000;

fn placement(volume: VolumeId) -> Placement {
    let (path, copies) = (String::new(), NODES.to_vec());
    Placement { volume, path, primary: NODES[0], copies, ..Placement::default() }
}

/// Runs the nodes until none has anything to say. Every disk answers at once.
fn settle(cores: &mut [Replicator<NullJournal>; 3], map: &mut [Placement], now: Instant) {
    let mut is_busy = true;
    while std::mem::take(&mut is_busy) {
        for from in NODES {
            let at = from.0 as usize;
            cores[at].turn(now);
            let written = cores[at].journal_mut().0;
            cores[at].handle_event(now, Event::Flushed(written));
            cores[at].turn(now);
            while let Some(output) = cores[at].poll() {
                let event = match output {
                    Output::Send(to, message) => {
                        cores[to.0 as usize].handle_message(now, from, message);
                        is_busy = true;
                        continue;
                    }
                    Output::Map(MapRequest::Read(v)) => {
                        Event::Map(MapEvent::Read(map[v.0 as usize].clone()))
                    }
                    Output::Map(MapRequest::Swap { new, .. }) => {
                        map[new.volume.0 as usize] = (*new).clone();
                        Event::Map(MapEvent::Swapped(*new))
                    }
                    Output::Store(StoreJob::Digest(volume, records)) => {
                        let last = records[records.len() - 1].position;
                        Event::Store(StoreEvent::Digested(volume, last))
                    }
                    _ => continue,
                };
                cores[at].handle_event(now, event);
                is_busy = true;
            }
        }
    }
}

fn main() {
    for volumes in [1, 100] {
        let mut now = Instant(1);
        let mut map: Vec<_> = (0..volumes).map(VolumeId).map(placement).collect();
        let mut cores = NODES.map(|node| {
            let config = Config { node, incarnation: Incarnation(1), log_bytes: 256 << 20 };
            let journal = NullJournal::default();
            let mut core =
                Replicator::new(config, journal, BTreeMap::new(), BTreeMap::new(), now, now);
            for entry in &map {
                core.handle_event(now, Event::Map(MapEvent::Seen(entry.clone())));
            }
            core
        });
        for _ in 0..100 {
            now = now + Duration::from_millis(1);
            settle(&mut cores, &mut map, now);
        }

        let body = Bytes::from(vec![0; 4096]);
        let start = std::time::Instant::now();
        for round in 0..ROUNDS {
            now = now + Duration::from_micros(10);
            let volume = VolumeId(round % volumes);
            let position = cores[0].append(volume, body.clone());
            settle(&mut cores, &mut map, now);
            assert_eq!(cores[0].committed(volume), position.index);
        }
        let commit = start.elapsed() / ROUNDS;

        let start = std::time::Instant::now();
        for _ in 0..ROUNDS {
            std::hint::black_box(cores[0].turn(now));
        }
        let idle = start.elapsed() / ROUNDS;
        println!("{volumes:3} volumes: {commit:?} a commit, {idle:?} an idle turn");
    }
}
