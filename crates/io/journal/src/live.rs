//! Tracks the live entries of the ring: unreleased records, and each volume's greatest seal and
//! latest metadata.
//!
//! The ring is reclaimed from its tail, one segment at a time. An entry belongs to the segment in
//! which it starts. A truncation is dead once it is the oldest entry, since all the records that it
//! cancels lie before it.

use std::collections::{BTreeMap, VecDeque};

use emberfs_types::{Epoch, Index, VolumeId};

use crate::format::{Cursor, Header, kind};

#[derive(Clone, Copy, Debug)]
struct Place {
    address: u64,
    size: u64,
}

#[derive(Clone, Debug, Default)]
struct Volume {
    /// In order of index, which copying forward makes differ from the order of address.
    records: VecDeque<(Index, Place)>,
    seal: Option<(Epoch, Place)>,
    metadata: Option<Place>,
}

#[derive(Clone, Debug)]
struct Segment {
    /// Where recovery would begin if this were the oldest.
    start: Cursor,
    live_bytes: u64,
}

#[derive(Clone, Debug)]
struct Segments {
    size: u64,
    /// Never empty. The last is being written.
    list: VecDeque<Segment>,
    /// The number of the oldest.
    first: u64,
    live_bytes: u64,
}

impl Segments {
    fn of(&mut self, place: Place) -> &mut Segment {
        &mut self.list[(place.address / self.size - self.first) as usize]
    }

    fn keep(&mut self, place: Place) {
        self.of(place).live_bytes += place.size;
        self.live_bytes += place.size;
    }

    fn forget(&mut self, place: Place) {
        self.of(place).live_bytes -= place.size;
        self.live_bytes -= place.size;
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Live {
    volumes: BTreeMap<VolumeId, Volume>,
    segments: Segments,
}

impl Live {
    pub fn new(segment_size: u64, tail: Cursor) -> Self {
        let list = VecDeque::from([Segment { start: tail, live_bytes: 0 }]);
        let first = tail.address / segment_size;
        let segments = Segments { size: segment_size, list, first, live_bytes: 0 };
        Self { volumes: BTreeMap::new(), segments }
    }

    /// Takes account of the ring's next entry, whether it was just written or just recovered.
    pub fn apply(&mut self, header: &Header) {
        let place = Place { address: header.address.get(), size: header.size() };
        let segments = &mut self.segments;
        while segments.first + segments.list.len() as u64 <= place.address / segments.size {
            segments.list.push_back(Segment { start: header.start(), live_bytes: 0 });
        }
        let Volume { records, seal, metadata } =
            self.volumes.entry(VolumeId(header.volume.get())).or_default();
        let (epoch, index) = (Epoch(header.epoch.get()), Index(header.index.get()));
        let mut forget_from = |first: Index| {
            while let Some((_, old)) = records.pop_back_if(|(index, _)| *index >= first) {
                segments.forget(old);
            }
        };
        match header.kind.get() {
            kind::TRUNCATE => forget_from(Index(index.0.saturating_add(1))),
            kind::RECORD => {
                forget_from(index);
                records.push_back((index, place));
                segments.keep(place);
            }
            kind::COPY => {
                match records.binary_search_by_key(&index, |(index, _)| *index) {
                    Ok(at) => segments.forget(std::mem::replace(&mut records[at].1, place)),
                    Err(at) => records.insert(at, (index, place)),
                }
                segments.keep(place);
            }
            kind::SEAL if seal.is_some_and(|(greatest, _)| greatest > epoch) => {}
            kind::SEAL => {
                if let Some((_, old)) = seal.replace((epoch, place)) {
                    segments.forget(old);
                }
                segments.keep(place);
            }
            kind::METADATA => {
                if let Some(old) = metadata.replace(place) {
                    segments.forget(old);
                }
                segments.keep(place);
            }
            other => unreachable!("an entry of kind {other} has a good checksum"),
        }
    }

    pub fn release(&mut self, volume: VolumeId, last: Index) {
        let Some(volume) = self.volumes.get_mut(&volume) else { return };
        while let Some((_, place)) = volume.records.pop_front_if(|(index, _)| *index <= last) {
            self.segments.forget(place);
        }
    }

    pub fn first_record(&self, volume: VolumeId) -> Option<Index> {
        self.volumes.get(&volume)?.records.front().map(|&(index, _)| index)
    }

    pub fn bytes(&self) -> u64 {
        self.segments.live_bytes
    }

    pub fn tail(&self) -> Cursor {
        self.segments.list[0].start
    }

    /// The live bytes of the oldest segment, unless it is still being written.
    pub fn oldest_bytes(&self) -> Option<u64> {
        (self.segments.list.len() > 1).then(|| self.segments.list[0].live_bytes)
    }

    pub fn drop_oldest(&mut self) {
        assert_eq!(self.oldest_bytes(), Some(0), "only a dead segment is dropped");
        self.segments.list.pop_front();
        self.segments.first += 1;
    }

    /// Whether this very entry is live, and not only a copy of it.
    pub fn contains(&self, header: &Header) -> bool {
        let volume = &self.volumes[&VolumeId(header.volume.get())];
        let place = if header.kind == kind::SEAL {
            volume.seal.map(|(_, place)| place)
        } else if header.kind == kind::METADATA {
            volume.metadata
        } else {
            let index = Index(header.index.get());
            let at = volume.records.binary_search_by_key(&index, |(index, _)| *index);
            at.ok().map(|at| volume.records[at].1)
        };
        place.is_some_and(|place| header.address == place.address)
    }

    /// The address of a volume's copy metadata.
    pub fn metadata(&self, volume: VolumeId) -> Option<u64> {
        self.volumes.get(&volume)?.metadata.map(|place| place.address)
    }

    /// Each volume, its greatest seal, and the addresses of its records in order of index.
    pub fn volumes(&self) -> impl Iterator<Item = (VolumeId, Epoch, impl Iterator<Item = u64>)> {
        self.volumes.iter().map(|(&id, volume)| {
            let sealed = volume.seal.map_or(Epoch(0), |(epoch, _)| epoch);
            (id, sealed, volume.records.iter().map(|(_, place)| place.address))
        })
    }
}
