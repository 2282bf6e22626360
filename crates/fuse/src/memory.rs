//! Keeps true what the kernel remembers of open files: their sizes, and the pages that mappings,
//! `sendfile` and `splice` have read. What is to be done is decided here, and done by the
//! [warden].
//!
//! Invariants:
//! - A size is raised only after the pages that were read at a smaller one are gone. The last of
//!   them is padded with zeros, which would otherwise pass for data.
//! - No page or size outlives the engine's word that it will tell of the file's changes (R10).
//! - While a file may be [blind](crate::blinding), no reply is given that would show it.

use std::collections::btree_map::Entry;
use std::collections::{BTreeSet, VecDeque};
use std::io::{self, ErrorKind, Read, Write};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::time::Duration;

use emberfs_types::{CallId, FileId, Inode, Instant, Outdated, Position, Timestamp, VolumeId};
use rustc_hash::FxHashMap;

use crate::device::Parcel;
use crate::guards::{Guards, MARGIN, now};
use crate::intent::Intent;
use crate::tether::rouse;
use crate::warden::{self, FRAME, Order, Report};

/// How often the guarded files are looked over, and their deadlines put off.
const ROUND: Duration = Duration::from_millis(200);

/// No reply is held for more rounds than this. Its caller may have a lock of the kernel's that the
/// warden is waiting for, by way of an `unlink` in the top directory.
const HOLD_ROUNDS: u32 = 5;

/// How many files that nobody waits for are revealed at once. More would only be in the way of the rest.
const REVEALING_MAX: usize = 8;

/// Beyond this many sizes, all are forgotten. An open needs only those from just before it.
const SHOWN_MAX: usize = 1 << 12;

/// A volume is *lapsing* from this long before its deadline. Callers that get no replies from then
/// on are not in the midst of using one when their files are blinded, and begin no new append.
const LAPSING: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub struct Memory {
    warden: Option<Link>,
    /// As the warden has been told.
    guards: Guards,
    /// The files that may have been blinded, and those that the warden has been told to reveal since.
    blind: BTreeSet<FileId>,
    /// A file that is in both has been blinded again meanwhile.
    revealing: BTreeSet<FileId>,
    /// The least and the greatest size in the answers since each file was last opened.
    shown: FxHashMap<FileId, (u64, u64)>,
    /// The most that the warden's lookups may show of files with pages. It lasts only while they are
    /// watched without a break, so no change beyond it has been answered.
    caps: FxHashMap<FileId, u64>,
    truncations: FxHashMap<FileId, Truncation>,
    /// By file, the refresh that the warden is making, and at most two more to come.
    refreshes: FxHashMap<FileId, Vec<Refresh>>,
    pub refreshed: VecDeque<Outdated>,
    /// The library's appends that the kernel now knows of.
    pub raised: VecDeque<CallId>,
    /// Whether the warden may poll for news of other writers.
    pub may_poll: bool,
    round_at: Instant,
    /// A deadline cannot wait for the next round.
    is_due: bool,
}

/// What the engine says of its watches.
pub trait Watches {
    /// Whether it tells of the changes to a file.
    fn covers(&self, file: FileId) -> bool;
    /// Until when it is sure to, for the files of a volume.
    fn until(&self, volume: VolumeId) -> Instant;
}

/// The kernel takes the size in the reply to a truncation, whatever it has been told meanwhile.
#[derive(Debug)]
enum Truncation {
    /// With the size in the latest news of the file since then.
    Asked(Option<u64>),
    /// No news has come since, and the kernel may have yet to take the reply in.
    Answered,
}

#[derive(Debug)]
struct Refresh {
    outdated: Outdated,
    follows_truncation: bool,
    /// The reply to a truncation is among those `held`.
    holds_truncation: bool,
    held: Vec<Parcel>,
    appends: Vec<CallId>,
    /// How many rounds it has lasted.
    rounds: u32,
}

#[derive(Debug)]
struct Link {
    stream: UnixStream,
    pid: u32,
    unsent: Vec<u8>,
    unread: Vec<u8>,
}

impl Memory {
    pub fn connect(&mut self, runtime_dir: &Path) -> io::Result<BorrowedFd<'_>> {
        let mut stream = UnixStream::connect(runtime_dir.join(warden::SOCKET))?;
        let pid = rustix::net::sockopt::socket_peercred(&stream)?.pid.as_raw_pid().cast_unsigned();
        rouse(pid);
        let mut frame = [0; FRAME];
        while let Ok(Report::Inherited(Some((file, has_pages)))) =
            stream.read_exact(&mut frame).map(|()| postcard::from_bytes(&frame))?
        {
            self.guards.files.insert(file, has_pages);
            self.guards.deadlines.insert(file.volume, Instant::default());
        }
        stream.set_nonblocking(true)?;
        let link = Link { stream, pid, unsent: Vec::new(), unread: Vec::new() };
        Ok(self.warden.insert(link).stream.as_fd())
    }

    pub fn is_warden(&self, pid: u32) -> bool {
        self.warden.as_ref().is_some_and(|warden| warden.pid == pid)
    }

    /// False if there is no warden.
    pub fn order(&mut self, order: Order) -> bool {
        let Some(warden) = &mut self.warden else { return false };
        warden.unsent.extend(warden::frame(&order));
        warden.flush();
        true
    }

    /// Notes that the kernel could read a watched file from memory, or is reading pages of it.
    pub fn guard(&mut self, file: FileId, has_pages: bool) {
        if self.guards.files.get(&file) >= Some(&has_pages) {
            return;
        }
        if let Entry::Vacant(entry) = self.guards.deadlines.entry(file.volume) {
            // It serves until the end of this turn.
            let deadline = *entry.insert(now() + MARGIN);
            self.order(Order::Stand(file.volume, deadline));
            self.is_due = true;
        }
        self.guards.files.insert(file, has_pages);
        self.order(Order::Guard { file, has_pages });
    }

    pub fn has_pages(&self, file: FileId) -> bool {
        self.guards.files.get(&file) == Some(&true)
    }

    pub fn is_guarded(&self, file: FileId) -> bool {
        self.guards.files.contains_key(&file)
    }

    /// If a file is about to be blinded or has been, and is not to be revealed yet: the deadline.
    pub fn lapsing(&self, file: FileId) -> Option<Instant> {
        let deadline = *self.guards.deadlines.get(&file.volume)?;
        (self.warden.is_some() && self.is_guarded(file) && deadline - now() < LAPSING)
            .then_some(deadline)
    }

    pub fn may_be_blind(&self, file: FileId) -> bool {
        self.blind.contains(&file) || self.revealing.contains(&file) || self.lapsing(file).is_some()
    }

    /// Notes that the kernel may have a page that is padded from here on.
    pub fn cap(&mut self, file: FileId, end: u64) {
        if self.has_pages(file) {
            self.caps.entry(file).and_modify(|cap| *cap = end.min(*cap)).or_insert(end);
        }
    }

    /// Notes that the kernel has itself changed a file, and must not be set back.
    pub fn uncap(&mut self, file: FileId) {
        self.caps.remove(&file);
    }

    /// Makes the answer to a lookup of the warden's safe. The kernel takes its size before it drops the
    /// pages, so the rest of a greater one is left to a refresh.
    pub fn looked_at(&mut self, file: FileId, inode: &mut Inode) {
        // To be revealed while a page is being read, a file must look the same twice.
        if self.revealing.contains(&file) && self.has_pages(file) {
            self.cap(file, inode.size);
            inode.mtime = Timestamp::default();
        }
        if let Some(&cap) = self.caps.get(&file).filter(|&&cap| cap < inode.size) {
            self.correct(file, inode.size, false);
            inode.size = cap;
        }
    }

    /// Notes the size that an answer gives the kernel.
    pub fn shown(&mut self, file: FileId, size: u64) {
        if self.shown.len() == SHOWN_MAX {
            self.shown.clear();
        }
        let (least, greatest) = self.shown.entry(file).or_insert((size, size));
        (*least, *greatest) = (size.min(*least), size.max(*greatest));
    }

    /// Notes the size of a file as it is opened, and so begins to be watched. The kernel was shown it
    /// a moment ago, when it checked the caller's rights. But of two answers that are on their way at
    /// once it keeps the first that it takes in, which may be the older.
    pub fn opened(&mut self, file: FileId, size: u64) {
        let shown = self.shown.remove(&file);
        if shown != Some((size, size)) {
            self.correct(file, size, shown.is_some_and(|(_, greatest)| greatest > size));
        }
    }

    /// Takes news of our own, for which the engine does not wait.
    pub fn correct(&mut self, file: FileId, size: u64, shrunk: bool) {
        let (position, foreign, end) = (Position::default(), false, u64::MAX);
        self.refresh(Outdated { file, size, shrunk, foreign, start: 0, end, position });
    }

    /// Takes news of an append that the library has made, which will be among the [`Self::raised`].
    pub fn raise(&mut self, append: CallId, file: FileId, size: u64) {
        let (position, shrunk, foreign, end) = (Position::default(), false, true, u64::MAX);
        self.refresh(Outdated { file, size, shrunk, foreign, start: 0, end, position });
        match self.refreshes.get_mut(&file).and_then(|refreshes| refreshes.last_mut()) {
            Some(refresh) => refresh.appends.push(append),
            None => self.raised.push_back(append),
        }
    }

    /// Notes that the kernel is itself setting a file's size. Returns whether there has been news
    /// since that was last noted.
    pub fn truncating(&mut self, file: FileId) -> bool {
        if self.truncations.len() >= SHOWN_MAX {
            self.truncations.retain(|_, it| matches!(it, Truncation::Asked(_)));
        }
        matches!(
            self.truncations.insert(file, Truncation::Asked(None)),
            Some(Truncation::Asked(Some(_)))
        )
    }

    /// Whether the kernel is waiting for the reply to a truncation, and so keeps no attributes.
    pub fn is_truncating(&self, file: FileId) -> bool {
        matches!(self.truncations.get(&file), Some(Truncation::Asked(_)))
            || self.refreshes.get(&file).into_iter().flatten().any(|it| it.holds_truncation)
    }

    /// Gives the result of a truncation the size in any later news, and keeps older news from undoing it.
    pub fn truncated(&mut self, file: FileId, result: Option<&mut Inode>) {
        self.uncap(file);
        let asked = self.truncations.insert(file, Truncation::Answered);
        let Some(inode) = result else { return };
        if let Some(Truncation::Asked(Some(size))) = asked {
            inode.size = size;
        }
        for Refresh { outdated, .. } in self.refreshes.get_mut(&file).into_iter().flatten() {
            outdated.size = outdated.size.min(inode.size);
        }
        let is_held = !self.has_pages(file);
        if let Some(last) = self.refreshes.get_mut(&file).and_then(|it| it.last_mut()) {
            last.holds_truncation |= is_held;
        }
    }

    pub fn refresh(&mut self, outdated: Outdated) {
        let file = outdated.file;
        let is_news = outdated.position != Position::default();
        let follows_truncation = match self.truncations.get_mut(&file).filter(|_| is_news) {
            Some(Truncation::Asked(latest)) => {
                *latest = Some(outdated.size);
                false
            }
            Some(Truncation::Answered) => self.truncations.remove(&file).is_some(),
            None => false,
        };
        let (holds_truncation, held, appends, rounds) = Default::default();
        let refresh =
            Refresh { outdated, follows_truncation, holds_truncation, held, appends, rounds };
        match self.refreshes.get_mut(&file).map(Vec::as_mut_slice) {
            None => self.begin(refresh),
            // The last may be holding the reply to the truncation.
            Some([_, .., last]) if !follows_truncation => {
                let size =
                    if is_news { outdated.size } else { outdated.size.max(last.outdated.size) };
                last.outdated = Outdated { size, ..last.outdated.followed_by(outdated) };
            }
            Some(_) => self.refreshes.entry(file).or_default().push(refresh),
        }
    }

    fn begin(&mut self, refresh: Refresh) {
        let Outdated { file, size, shrunk, foreign, start, end, .. } = refresh.outdated;
        // Raising a blind file's size does nothing, and an older answer could yet reveal it.
        let look = shrunk || self.may_be_blind(file);
        let (start, end) = if self.has_pages(file) { (start, end) } else { (0, 0) };
        let poll = foreign && self.may_poll;
        let order = if refresh.follows_truncation {
            Order::RefreshTruncated { file, size, has_pages: start < end }
        } else {
            Order::Refresh { file, size, look, start, end, poll }
        };
        if self.order(order) {
            self.refreshes.insert(file, vec![refresh]);
        } else {
            self.end(refresh);
        }
    }

    fn end(&mut self, Refresh { outdated, held, appends, .. }: Refresh) {
        self.caps.entry(outdated.file).and_modify(|cap| *cap = outdated.size.max(*cap));
        held.into_iter().for_each(Parcel::deliver);
        self.raised.extend(appends);
        self.refreshed.extend((outdated.position != Position::default()).then_some(outdated));
    }

    /// Where a reply waits until the kernel knows all that is now known of a file, if it does not.
    pub fn holding(&mut self, file: FileId) -> Option<&mut Vec<Parcel>> {
        Some(&mut self.refreshes.get_mut(&file)?.last_mut()?.held)
    }

    /// Takes the warden's reports, until there is one on a call: its id, and what is meant by it.
    pub fn hear_warden(&mut self) -> Option<(u64, Intent)> {
        loop {
            match self.warden.as_mut()?.next_report()? {
                Report::Inspected { call, intent } => return Some((call, intent)),
                Report::Revealed(file, has_size) => {
                    self.revealing.remove(&file);
                    self.is_due |= has_size;
                    self.blind.extend((!has_size && self.is_guarded(file)).then_some(file));
                }
                Report::Refreshed(file) => {
                    let refreshes = self.refreshes.remove(&file).expect("it was ordered");
                    let mut refreshes = refreshes.into_iter();
                    self.end(refreshes.next().expect("one is being made"));
                    if let Some(next) = refreshes.next() {
                        self.begin(next);
                        self.refreshes.entry(file).or_default().extend(refreshes);
                    }
                }
                Report::Inherited(_) => panic!("the warden greets only once"),
            }
        }
    }

    /// Puts off the deadlines, and reveals what can be: first the files that are `awaited`.
    /// Returns when it must next be called.
    pub fn tend(&mut self, now: Instant, awaited: &[FileId], watches: &impl Watches) -> Instant {
        if self.guards.deadlines.is_empty() && self.refreshes.is_empty() {
            return Instant::NEVER;
        }
        let is_round = now >= self.round_at;
        if is_round {
            self.round_at = now + ROUND;
            self.make_round(watches);
        }
        if std::mem::take(&mut self.is_due) || is_round || !awaited.is_empty() {
            for (volume, old) in self.guards.deadlines.clone() {
                self.put_off(volume, old, watches.until(volume));
            }
            self.reveal(awaited);
        }
        self.round_at
    }

    fn reveal(&mut self, awaited: &[FileId]) {
        let is_ready = |file: &&FileId| self.blind.contains(file) && self.lapsing(**file).is_none();
        let room = REVEALING_MAX.saturating_sub(self.revealing.len());
        let others = self.blind.iter().filter(is_ready).take(room);
        for file in awaited.iter().filter(is_ready).chain(others).copied().collect::<Vec<_>>() {
            if self.revealing.insert(file) {
                self.blind.remove(&file);
                self.order(Order::Reveal(file));
            }
        }
    }

    fn make_round(&mut self, watches: &impl Watches) {
        self.warden.iter().for_each(|warden| rouse(warden.pid));
        for refresh in self.refreshes.values_mut().flatten() {
            refresh.rounds += 1;
            if refresh.rounds > HOLD_ROUNDS {
                refresh.held.drain(..).for_each(Parcel::deliver);
                refresh.holds_truncation = false;
                self.raised.extend(refresh.appends.drain(..));
            }
        }
        let closed = self.guards.files.extract_if(.., |&file, _| !watches.covers(file));
        for (file, _) in closed.collect::<Vec<_>>() {
            self.blind.remove(&file);
            self.uncap(file);
            self.order(Order::Dismiss(file));
        }
        let mut deadlines = std::mem::take(&mut self.guards.deadlines);
        deadlines.retain(|&volume, _| self.guards.files_in(volume).next().is_some());
        self.guards.deadlines = deadlines;
    }

    fn put_off(&mut self, volume: VolumeId, old: Instant, until: Instant) {
        let new = Instant(until.0.saturating_sub(MARGIN.as_nanos() as u64));
        let is_behind =
            |this: &mut Self| this.warden.as_mut().is_some_and(|warden| !warden.flush());
        if new == old || is_behind(self) || !self.order(Order::Stand(volume, new)) {
            return;
        }
        self.guards.deadlines.insert(volume, new);
        // The clock is read only now, as we may have been frozen before the order was given.
        if is_behind(self) || now() >= old {
            self.blind.extend(self.guards.files_in(volume).map(|(file, _)| file));
            self.caps.retain(|file, _| file.volume != volume);
        }
    }
}

impl Link {
    /// Whether all is sent. What the socket has no room for waits for the next order or report.
    fn flush(&mut self) -> bool {
        if !self.unsent.is_empty()
            && let Ok(sent) = self.stream.write(&self.unsent)
        {
            self.unsent.drain(..sent);
        }
        self.unsent.is_empty()
    }

    fn next_report(&mut self) -> Option<Report> {
        self.flush();
        if let Err(error) =
            (&self.stream).take((FRAME - self.unread.len()) as u64).read_to_end(&mut self.unread)
        {
            assert_eq!(error.kind(), ErrorKind::WouldBlock, "the warden is gone: {error}");
            return None;
        }
        assert_eq!(self.unread.len(), FRAME, "the warden is gone");
        let report = postcard::from_bytes(&self.unread).expect("the warden writes only reports");
        self.unread.clear();
        Some(report)
    }
}

#[cfg(test)]
mod tests {
    use emberfs_types::Kind;

    use super::*;

    /// Whether an open at `size` waits for the warden, after answers that gave these sizes.
    fn corrects(memory: &mut Memory, shown: &[u64], size: u64) -> bool {
        for &size in shown {
            memory.shown(FileId::ROOT, size);
        }
        memory.opened(FileId::ROOT, size);
        memory.refreshes.drain().count() > 0
    }

    fn with_warden() -> (Memory, UnixStream) {
        let (stream, warden) = UnixStream::pair().unwrap();
        let link = Link { stream, pid: 0, unsent: Vec::new(), unread: Vec::new() };
        (Memory { warden: Some(link), ..Memory::default() }, warden)
    }

    /// The refresh would go on looking until the kernel had the reply that waits for it.
    #[test]
    fn a_truncation_lasts_for_as_long_as_its_reply_is_held() {
        let ((mut memory, mut warden), file) = (with_warden(), FileId::ROOT);
        memory.correct(file, 1, true);
        memory.truncating(file);
        memory.truncated(file, Some(&mut Inode::empty(Kind::File, 0, Timestamp::default())));
        assert!(memory.holding(file).is_some() && memory.is_truncating(file));

        warden.write_all(&warden::frame(&Report::Refreshed(file))).unwrap();
        memory.warden.as_ref().unwrap().stream.set_nonblocking(true).unwrap();
        memory.hear_warden();
        assert!(!memory.is_truncating(file));
    }

    #[test]
    fn an_open_corrects_the_size_unless_every_answer_since_the_last_open_gave_it() {
        let (memory, _warden) = &mut with_warden();
        assert!(!corrects(memory, &[1, 1], 1));
        assert!(!corrects(memory, &[2, 2], 2));
        assert!(corrects(memory, &[2, 2], 3));
        assert!(corrects(memory, &[3, 4], 4));
        assert!(corrects(memory, &[4, 0], 0));
    }
}
