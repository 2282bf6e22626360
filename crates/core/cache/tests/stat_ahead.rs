//! How many round trips a process needs to list a directory and `stat` its names.

use emberfs_cache::{
    Batch, Cache, Generations, Identity, Loggers, OwnWrites, Sequence, Source, StatAhead, Target,
    Topic, Validator, Validity,
};
use emberfs_types::{
    Caller, Cookie, Entry, FileId, Inode, InodeId, Instant, Kind, Name, Op, Reply, Timestamp,
};

const DIR: FileId = FileId::ROOT;

/// A directory of files.
struct Directory {
    generations: Generations,
    entries: Vec<(Name, Entry)>,
    is_readable: bool,
}

impl Directory {
    fn validity(&self, file: FileId) -> Validity {
        self.generations.validity(&[Topic::File(file)], Instant::NEVER)
    }
}

impl Source for Directory {
    fn resolve(&mut self, _: &Caller, dir: FileId, name: &Name) -> Option<(Target, Validity)> {
        let found = self.entries.iter().find(|(it, _)| it == name);
        Some((
            found.map(|(_, it)| (FileId { inode: it.inode, ..dir }, it.kind)),
            self.validity(dir),
        ))
    }

    fn peek(&mut self, _: &Caller, file: FileId, op: &Op) -> Option<(Reply, Validity)> {
        let reply = if let Op::List { after, limit } = *op {
            let rest = self.entries.iter().filter(|(name, _)| name.cookie() > after);
            Reply::Listing {
                parent: DIR.inode,
                entries: rest.take(limit as usize).cloned().collect(),
            }
        } else {
            let size = self.entries.len() as u64;
            Reply::Found(file, Inode { size, ..Inode::empty(Kind::File, 0, Timestamp::default()) })
        };
        Some((reply, self.validity(file)))
    }

    fn confirm(
        &mut self,
        _: &Caller,
        _: FileId,
        _: (&Op, &Reply),
        _: Sequence,
    ) -> Option<Validity> {
        None
    }

    fn permits(&self, _: &Caller, _: &Inode, _: u8) -> bool {
        self.is_readable
    }
}

struct Rig {
    dir: Directory,
    stat_ahead: StatAhead,
    cache: Box<Cache>,
    own_writes: OwnWrites,
}

impl Rig {
    /// A process that has just listed a directory of so many names.
    fn listed(count: u64) -> Self {
        let entry = |number: u64| {
            let name = Name::new(number.to_string().as_bytes()).unwrap();
            (name, Entry { inode: InodeId(number + 10), kind: Kind::File })
        };
        let mut entries: Vec<_> = (0..count).map(entry).collect();
        entries.sort_by_key(|(name, _)| name.cookie());
        let mut stat_ahead = StatAhead::default();
        stat_ahead.note_listing(DIR, entries[0].0.cookie());
        let dir =
            Directory { generations: Generations::private(&[1; 16]), entries, is_readable: true };
        Self { dir, stat_ahead, cache: Cache::boxed(), own_writes: OwnWrites::default() }
    }

    fn reply(&mut self, fill: impl FnOnce(&mut Batch, &mut StatAhead)) {
        let (loggers, caller) = (Loggers::default(), Caller::default());
        let mut batch =
            Batch::new(&mut self.dir, &loggers, (&caller, 0), Some(Identity::default()), 32 << 10);
        fill(&mut batch, &mut self.stat_ahead);
        self.cache.insert(&batch.finish(), self.own_writes.count());
    }

    fn validator(&self) -> Validator<'_> {
        let counters = self.dir.generations.counters();
        Validator { counters, own_writes: &self.own_writes, now: Instant(0) }
    }

    /// Looks up the names at these places in the listing, and counts the misses.
    fn stat(&mut self, places: impl Iterator<Item = usize>) -> usize {
        let misses = |&place: &usize| {
            let name = self.dir.entries[place].0.clone();
            let hit =
                self.cache.lookup(self.validator(), Identity::default(), DIR, name.as_bytes());
            if hit.is_none() {
                self.reply(|batch, stat_ahead| {
                    batch.add_name(DIR, &name);
                    batch.add_following(stat_ahead, DIR, &name);
                });
            }
            hit.is_none()
        };
        places.filter(misses).count()
    }
}

#[test]
fn runs_grow_while_the_process_follows_the_listing_even_after_it_has_strayed() {
    assert_eq!(Rig::listed(200).stat(0..200), 5);
    assert_eq!(Rig::listed(200).stat((197..200).chain(0..197)), 8);
}

#[test]
fn a_small_directory_comes_whole_with_the_second_name_out_of_order() {
    assert_eq!(Rig::listed(64).stat((0..64).rev()), 2);
    assert_eq!(Rig::listed(65).stat((0..65).rev()), 65);
}

#[test]
fn a_directory_that_can_no_longer_be_read_shows_no_further_name() {
    for places in [[0, 1, 2, 3], [3, 2, 1, 0]] {
        let mut rig = Rig::listed(4);
        rig.dir.is_readable = false;
        assert_eq!(rig.stat(places.into_iter()), 4);
    }
}

#[test]
fn only_a_whole_listing_comes_with_an_open_and_a_change_revokes_it() {
    for (count, expected) in [(7, Some((&[7][..], true))), (8, None)] {
        let mut rig = Rig::listed(count);
        rig.reply(|batch, _| {
            batch.add_whole_listing(DIR, 8, |_, all| (vec![all.len() as u8], true));
        });
        assert_eq!(rig.cache.listing(rig.validator(), DIR, Cookie::START), expected);
        rig.dir.generations.revoke(Topic::File(DIR));
        assert_eq!(rig.cache.listing(rig.validator(), DIR, Cookie::START), None);
    }
}
