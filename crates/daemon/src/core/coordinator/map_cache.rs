//! Keeps what the daemon has heard of the map, so that the next daemon can serve while the map is down.
//!
//! The cache is memory of the supervisor's, and everything is added to it before the engines hear of
//! it. So a daemon that starts from it is no worse informed than one that had stayed up and been cut
//! off from the map, which R21 allows for. A daemon that soon lists the map does not use it.
//!
//! Each line has the cluster's name, a key, a rank and JSON. Of the lines with one key, the last of the highest rank counts.
//! The root volume's line comes last in a listing, so a cache without it is incomplete.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use emberfs_types::{Event, MapEvent, Member, Placement, VolumeId};
use serde::{Deserialize, Serialize};
use tracing::warn;

use super::Coordinator;
use crate::core::shard::Input;

const ROOT_KEY: &str = "volume-0";
/// The cache is compacted once it has doubled, and grown by this much more.
const SLACK: u64 = 1 << 20;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum Heard {
    Volume(Placement),
    Node(Member),
    /// The operator's order to remove a volume.
    Removal(VolumeId),
}

pub struct MapCache {
    /// `None` after a failure.
    file: Option<File>,
    /// What this cluster's lines begin with. The configuration may name another after a reload.
    prefix: String,
    len: u64,
    compact_at: u64,
    /// How much of it earlier daemons wrote, until this one has either used that or listed the map.
    inherited: Option<u64>,
}

impl MapCache {
    pub fn open(file: File, cluster: &str) -> Self {
        let prefix = format!("{cluster:?} ");
        let mut this = Self { file: Some(file), prefix, len: 0, compact_at: 0, inherited: None };
        this.attempt(|this, file| {
            this.len = file.metadata()?.len();
            // This also drops a line that a killed daemon has left unfinished.
            this.compact(file, 0)
        });
        (this.inherited, this.compact_at) = (Some(this.len), u64::MAX);
        this
    }

    pub fn add(&mut self, heard: &Heard) {
        let (key, rank) = match heard {
            // Within an epoch, nothing follows a removal.
            Heard::Volume(it) => {
                let rank = u128::from(it.epoch.0) * 2 + u128::from(it.is_removed());
                (format!("volume-{}", it.volume.0), rank)
            }
            Heard::Node(member) => (format!("node-{}", member.node.0), 0),
            Heard::Removal(volume) => (format!("removal-{}", volume.0), 0),
        };
        self.attempt(|this, file| {
            let line = format!("{}{key} {rank} {}\n", this.prefix, serde_json::to_string(heard)?);
            file.write_all_at(line.as_bytes(), this.len)?;
            this.len += line.len() as u64;
            match this.inherited.take_if(|_| key == ROOT_KEY) {
                Some(stale) => this.compact(file, stale),
                None if this.len >= this.compact_at => this.compact(file, 0),
                None => Ok(()),
            }
        });
    }

    /// All that it holds, in the order in which to tell the engines, unless it is incomplete or they
    /// have been told already.
    fn recall(&mut self) -> Vec<Heard> {
        let mut all = Vec::new();
        if self.inherited.take().is_some() {
            self.attempt(|this, file| {
                this.compact(file, 0)?;
                let text = this.read(file, 0)?;
                let json = text
                    .lines()
                    .filter_map(|line| line.strip_prefix(&this.prefix)?.splitn(3, ' ').nth(2));
                all = json.map(serde_json::from_str).collect::<Result<_, _>>()?;
                Ok(())
            });
        }
        // A volume is reported only after those inside it, and calls begin with the root volume.
        all.sort_by_key(|heard| match heard {
            Heard::Volume(it) => Reverse(it.path.len() * usize::from(it.volume != VolumeId::ROOT)),
            Heard::Node(_) => Reverse(usize::MAX),
            Heard::Removal(_) => Reverse(1),
        });
        if !matches!(all.last(), Some(Heard::Volume(it)) if it.volume == VolumeId::ROOT) {
            all.clear();
        }
        all
    }

    /// A cache that has missed something must never be used, so any failure empties it.
    fn attempt(&mut self, work: impl FnOnce(&mut Self, &File) -> io::Result<()>) {
        let Some(file) = self.file.take() else { return };
        match work(self, &file) {
            Ok(()) => self.file = Some(file),
            Err(error) => {
                warn!("the next daemon will serve nothing until the map answers: {error}");
                file.set_len(0).expect("memory can be freed");
            }
        }
    }

    /// The whole lines from `start` on.
    fn read(&self, file: &File, start: u64) -> io::Result<String> {
        let mut bytes = vec![0; (self.len - start) as usize];
        file.read_exact_at(&mut bytes, start)?;
        bytes.truncate(bytes.iter().rposition(|&byte| byte == b'\n').map_or(0, |end| end + 1));
        String::from_utf8(bytes).map_err(io::Error::other)
    }

    /// Keeps only the lines that count, of those from `start` on.
    fn compact(&mut self, file: &File, start: u64) -> io::Result<()> {
        let text = self.read(file, start)?;
        let mut kept = BTreeMap::<_, (u128, &str)>::new();
        for line in text.split_inclusive('\n') {
            let Some(rest) = line.strip_prefix(&self.prefix) else { continue };
            let mut words = rest.split(' ');
            let key = words.next().unwrap_or_default();
            let rank = words.next().unwrap_or_default().parse().map_err(io::Error::other)?;
            let best = kept.entry((key == ROOT_KEY, key)).or_default();
            if rank >= best.0 {
                *best = (rank, line);
            }
        }
        let text: String = kept.into_values().map(|(_, line)| line).collect();
        file.set_len(0)?;
        file.write_all_at(text.as_bytes(), 0)?;
        self.len = text.len() as u64;
        self.compact_at = 2 * self.len + SLACK;
        Ok(())
    }
}

impl Coordinator {
    /// Starts from the cache, if the map fails or is slow before this daemon has listed it.
    pub(super) fn fall_back_on_cache(&mut self) {
        let all = if self.map.is_down_or_late() { self.map_cache.recall() } else { Vec::new() };
        if all.is_empty() {
            return;
        }
        warn!(
            "the map does not answer in time, so this daemon goes on with what the last one knew"
        );
        let (nodes, volumes): (Vec<_>, Vec<_>) =
            all.into_iter().partition(|heard| matches!(heard, Heard::Node(_)));
        let member = |heard| if let Heard::Node(member) = heard { Some(member) } else { None };
        self.learn_members(nodes.into_iter().filter_map(member).collect());
        if let Some(list) = self.keys.as_ref().map(|keys| keys.tls().revocations().pem.clone()) {
            self.learn_revocations(list);
        }
        let mailboxes = &self.common.mailboxes;
        for heard in volumes {
            match heard {
                Heard::Volume(entry) => {
                    self.volumes.note_nonce(&entry);
                    self.backups.note_placement(&entry);
                    mailboxes.broadcast(|| Input::Event(Event::Map(MapEvent::Seen(entry.clone()))));
                }
                Heard::Removal(volume) => {
                    // This names only a number, so it must not erase a copy.
                    mailboxes.tell_all(move |shard| shard.engine().hide_volume(volume));
                }
                Heard::Node(_) => {}
            }
        }
    }
}

#[test]
fn golden() {
    emberfs_golden::Golden::new("map-cache").json::<Heard>("entry").check();
}

#[cfg(test)]
mod tests {
    use emberfs_types::{Epoch, NodeId};

    use super::*;

    fn volume(number: u32, path: &str, epoch: u64) -> Heard {
        let (volume, epoch, copies) = (VolumeId(number), Epoch(epoch), vec![NodeId(1)]);
        Heard::Volume(Placement {
            volume,
            path: path.into(),
            epoch,
            copies,
            ..Placement::default()
        })
    }

    fn start(file: &File, heard: &[Heard]) -> MapCache {
        let mut cache = MapCache::open(file.try_clone().unwrap(), "mail");
        for heard in heard {
            cache.add(heard);
        }
        cache
    }

    #[test]
    fn the_next_daemon_hears_the_latest_entries_and_orders_before_the_root_volume() {
        let file = tempfile::tempfile().unwrap();
        let removal = || Heard::Removal(VolumeId(2));
        let mut cache = start(&file, &[volume(2, "/a b/c", 1), volume(0, "/", 1), removal()]);
        (0..50_000).rev().for_each(|epoch| cache.add(&volume(1, "/a b", epoch)));
        assert!(cache.len < 2 * SLACK);
        file.write_all_at(b"\"mail\" volume-3 1 {\"Vol", cache.len).unwrap();
        let expected =
            [volume(2, "/a b/c", 1), volume(1, "/a b", 49_999), removal(), volume(0, "/", 1)];
        for _ in 0..2 {
            let mut cache = start(&file, &[]);
            assert_eq!(cache.recall(), expected);
            assert_eq!(cache.recall(), []);
        }
    }

    #[test]
    fn only_a_whole_listing_counts_and_it_replaces_what_was_there() {
        let file = tempfile::tempfile().unwrap();
        start(&file, &[volume(1, "/a", 1)]);
        assert_eq!(start(&file, &[]).recall(), []);
        assert_eq!(start(&file, &[volume(2, "/b", 1), volume(0, "/", 1)]).recall(), []);
        assert_eq!(start(&file, &[]).recall(), [volume(2, "/b", 1), volume(0, "/", 1)]);

        start(&file, &[volume(0, "/", 1)]);
        assert_eq!(MapCache::open(file, "another").recall(), []);
    }
}
