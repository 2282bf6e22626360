//! The names that changed files have in watched directories.
//!
//! A directory's inotify event needs a name, and a write has only the inode. The file may have been opened
//! before the watch began, at an earlier primary, or under a lease, so the primary cannot rely on having seen a
//! lookup. It accounts for each of the file's links, in the cheapest way that works:
//!
//! 1. It has seen the name being made or looked up.
//! 2. The inode says where to search: a file by its [`NameHint`], a directory by its parent.
//! 3. A *sweep* lists every watched directory that has not been listed for this file yet. It is paced, and all
//!    files that are waiting when it begins share it.
//!
//! Invariant: a change is reported under each of the file's names in watched directories, or that directory gets
//! a rescan. So forgetting a file costs only another search.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use emberfs_fs::{Miss, Volume};
use emberfs_types::{
    Inode, InodeId, Instant, Kind, NameHint, NodeId, Place, SharedArea, Subject, WatchEvent,
};

use super::name_search::NameSearch;
use super::watchers::{Changed, Subscribers, WatchNumber};

/// Beyond this many files and names, the files that have been known for longest are forgotten.
const SIZE_MAX: usize = 1 << 15;
/// A file with more links is reported only by sweeps, since each of its writes would hold up the shard.
const LINKS_MAX: usize = 256;
/// Beyond this many unfinished searches, a directory gets a rescan instead.
const SEARCHES_MAX: usize = 64;
/// A search or a sweep rests after so many pages, which holds it to about 50,000 names a second.
const PAGES_IN_A_STEP: u32 = 8;
const REST: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(super) struct WatchedNames {
    files: BTreeMap<InodeId, KnownFile>,
    /// The keys of `files`, oldest first.
    order: VecDeque<InodeId>,
    /// How many places `files` has in all.
    places: usize,
    searches: BTreeMap<InodeId, PacedSearch>,
    sweep: Option<Sweep>,
    /// The files that wait for the next sweep.
    unswept: BTreeSet<InodeId>,
    /// Events to queue, each with the node whose kernel has raised it.
    pub events: Vec<(WatchEvent, Option<NodeId>)>,
}

#[derive(Default)]
struct KnownFile {
    places: BTreeSet<Place>,
    /// `places` has its names in the directories of all watches up to this one.
    swept: WatchNumber,
    /// The last watch before its last change that needed a sweep.
    to_sweep: WatchNumber,
    /// The changes to report under each further name, with the node whose kernel has seen them.
    unreported: BTreeSet<(Changed, Option<NodeId>)>,
    /// Whether the next sweep must find its known names too.
    sweeps_afresh: bool,
    /// The kernels that have moved it, with `None` for the library.
    movers: BTreeSet<Option<NodeId>>,
}

impl KnownFile {
    fn awaits_sweep(&self) -> bool {
        self.swept < self.to_sweep || self.sweeps_afresh
    }
}

struct PacedSearch {
    search: NameSearch,
    pages: u32,
    rests_until: Instant,
}

impl From<NameSearch> for PacedSearch {
    fn from(search: NameSearch) -> Self {
        Self { search, pages: 0, rests_until: Instant(0) }
    }
}

struct Sweep {
    search: PacedSearch,
    files: BTreeSet<InodeId>,
    up_to: WatchNumber,
}

impl WatchedNames {
    /// One of a file's names, if any is known.
    pub fn any_name(&self, file: InodeId) -> Option<&Place> {
        self.files.get(&file)?.places.first()
    }

    /// Must see every name that is made.
    pub fn add(&mut self, file: InodeId, inode: &Inode, place: &Place, watches: &Subscribers) {
        let is_easy_to_find =
            inode.kind == Kind::Directory || inode.has_hint_of(place.dir, &place.name);
        if !is_easy_to_find || watches.any_on(place.dir) || self.files.contains_key(&file) {
            self.make_room(watches);
            self.file(file);
            self.learn(file, place);
        }
    }

    /// Must see every name that is removed.
    pub fn remove(&mut self, file: InodeId, place: &Place) {
        let was_known = self.files.get_mut(&file).is_some_and(|it| it.places.remove(place));
        self.places -= usize::from(was_known);
    }

    pub fn note_move(&mut self, file: InodeId, own_kernel: Option<NodeId>) {
        self.files.entry(file).and_modify(|it| _ = it.movers.insert(own_kernel));
    }

    /// Whether a file is known to have been moved without a node's kernel. That kernel may have looked up the old
    /// name just before, and opened the file just after.
    pub fn was_moved_past(&self, file: InodeId, node: NodeId) -> bool {
        self.files.get(&file).is_some_and(|it| it.movers.iter().any(|&mover| mover != Some(node)))
    }

    /// Reports a change under the file's known names, and has the others searched for.
    pub fn report(
        &mut self,
        file: InodeId,
        inode: &Inode,
        change @ (changed, own_kernel): (Changed, Option<NodeId>),
        watches: &Subscribers,
    ) {
        let is_directory = inode.kind == Kind::Directory;
        let links = if is_directory { inode.links.min(1) } else { inode.links } as usize;
        if links > LINKS_MAX {
            let known = self.file(file);
            known.unreported.insert(change);
            (known.to_sweep, known.sweeps_afresh) = (watches.last(), true);
            self.unswept.insert(file);
            return self.make_room(watches);
        }
        let known = || self.files.get(&file).into_iter().flat_map(|it| &it.places);
        self.events
            .extend(known().map(|it| (changed.event(Subject::Named(it.clone())), own_kernel)));
        let unknown = links.saturating_sub(known().count());
        if unknown == 0 || file == InodeId::ROOT {
            return;
        }
        let hint =
            inode.name_hint().filter(|_| !known().any(|it| inode.has_hint_of(it.dir, &it.name)));
        let mut dirs: BTreeSet<_> = hint.into_iter().flat_map(|it| watches.matching(it)).collect();
        dirs.extend(Some(inode.parent).filter(|&it| is_directory && watches.any_on(it)));
        let needs_sweep = unknown > usize::from(is_directory || hint.is_some())
            && self.files.get(&file).is_none_or(|it| it.swept < watches.last());
        if dirs.is_empty() && !needs_sweep {
            return;
        }
        self.begin_search(file, dirs, hint);
        let known = self.file(file);
        known.unreported.insert(change);
        if needs_sweep {
            known.to_sweep = watches.last();
            self.unswept.insert(file);
        }
        self.make_room(watches);
    }

    fn begin_search(&mut self, file: InodeId, dirs: BTreeSet<InodeId>, hint: Option<NameHint>) {
        if dirs.is_empty() || self.searches.contains_key(&file) {
            return;
        }
        if self.searches.len() < SEARCHES_MAX {
            self.searches.insert(file, NameSearch::new(dirs, hint).into());
        } else {
            self.rescan(dirs);
        }
    }

    fn file(&mut self, file: InodeId) -> &mut KnownFile {
        self.files.entry(file).or_insert_with(|| {
            self.order.push_back(file);
            KnownFile::default()
        })
    }

    fn learn(&mut self, file: InodeId, place: &Place) {
        let Some(known) = self.files.get_mut(&file).filter(|it| !it.places.contains(place)) else {
            return;
        };
        known.places.insert(place.clone());
        self.places += 1;
        for &(changed, own_kernel) in &known.unreported {
            self.events.push((changed.event(Subject::Named(place.clone())), own_kernel));
        }
    }

    fn make_room(&mut self, watches: &Subscribers) {
        while self.files.len() + self.places > SIZE_MAX {
            let file = self.order.pop_front().expect("every place has a file");
            let known = self.files.remove(&file).expect("the two have the same files");
            self.places -= known.places.len();
            if let Some(unfinished) = self.searches.remove(&file) {
                self.rescan(unfinished.search.into_dirs());
            }
            if known.awaits_sweep() {
                // The sweeps have fallen behind. One rescan of everything stands in for all of them.
                self.rescan(watches.after(WatchNumber::default()));
                let mut waiting = std::mem::take(&mut self.unswept);
                waiting.extend(self.sweep.take().into_iter().flat_map(|it| it.files));
                for file in waiting {
                    self.files
                        .entry(file)
                        .and_modify(|it| (it.to_sweep, it.sweeps_afresh) = (it.swept, false));
                    self.settle(file);
                }
            }
        }
    }

    fn rescan(&mut self, dirs: impl IntoIterator<Item = InodeId>) {
        let rescan = |inode| (WatchEvent::Rescan { inode, is_urgent: true }, None);
        self.events.extend(dirs.into_iter().map(rescan));
    }

    /// Forgets a file's changes, unless a name may yet be found for them.
    fn settle(&mut self, file: InodeId) {
        if let Some(known) = self.files.get_mut(&file)
            && !known.awaits_sweep()
            && !self.searches.contains_key(&file)
        {
            known.unreported.clear();
            self.unswept.remove(&file);
        }
    }

    pub fn is_idle(&self) -> bool {
        self.searches.is_empty()
            && self.sweep.is_none()
            && self.unswept.is_empty()
            && self.events.is_empty()
    }

    /// When the next search ends its rest.
    pub fn next_step(&self, now: Instant) -> Option<Instant> {
        let searches = self.searches.values().chain(self.sweep.iter().map(|it| &it.search));
        searches.map(|it| it.rests_until).filter(|&it| it > now).min()
    }

    /// Goes on with every search and the sweep, and gives what they need from the disk.
    pub fn advance(
        &mut self,
        (volume, area): (&Volume, &impl SharedArea),
        watches: &Subscribers,
        now: Instant,
    ) -> Vec<Miss> {
        let mut misses = Vec::new();
        for (file, mut search) in std::mem::take(&mut self.searches) {
            if self.step(&mut search, &[file].into(), (volume, area), now, &mut misses) {
                self.settle(file);
            } else {
                self.searches.insert(file, search);
            }
        }
        while let Some(mut sweep) = self.sweep.take().or_else(|| self.begin_sweep(watches)) {
            if !self.step(&mut sweep.search, &sweep.files, (volume, area), now, &mut misses) {
                self.sweep = Some(sweep);
                break;
            }
            for file in sweep.files {
                self.files.entry(file).and_modify(|it| it.swept = sweep.up_to);
                self.settle(file);
            }
        }
        misses
    }

    fn begin_sweep(&mut self, watches: &Subscribers) -> Option<Sweep> {
        let files = std::mem::take(&mut self.unswept);
        for file in &files {
            if let Some(known) = self.files.get_mut(file).filter(|it| it.sweeps_afresh) {
                self.places -= std::mem::take(&mut known.places).len();
                (known.swept, known.sweeps_afresh) = Default::default();
            }
        }
        let swept = files.iter().filter_map(|it| self.files.get(it)).map(|it| it.swept).min()?;
        let search = NameSearch::new(watches.after(swept).collect(), None).into();
        Some(Sweep { search, files, up_to: watches.last() })
    }

    /// Lists as far as memory and the pace allow. Returns whether the search is over.
    fn step(
        &mut self,
        PacedSearch { search, pages, rests_until }: &mut PacedSearch,
        files: &BTreeSet<InodeId>,
        (volume, area): (&Volume, &impl SharedArea),
        now: Instant,
        misses: &mut Vec<Miss>,
    ) -> bool {
        while let Some(dir) = search.dir() {
            if now < *rests_until {
                return false;
            }
            match search.next_page(volume, area) {
                Ok(page) => (page.into_iter().filter(|it| files.contains(&it.1.inode)))
                    .for_each(|(name, entry)| self.learn(entry.inode, &Place { dir, name })),
                Err(miss @ Miss::Cold(_)) => {
                    misses.push(miss);
                    return false;
                }
                Err(Miss::Damaged(_)) => {
                    self.rescan([dir]);
                    search.skip_dir();
                }
            }
            *pages = (*pages + 1) % PAGES_IN_A_STEP;
            if *pages == 0 {
                *rests_until = now + REST;
            }
        }
        true
    }
}
