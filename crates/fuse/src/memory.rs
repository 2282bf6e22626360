//! Keeps true what the kernel remembers of open files: their sizes, and the pages that mappings,
//! `sendfile` and `splice` have read. What is to be done is decided here, and done by the
//! [warden].
//!
//! Invariants:
//! - A size is raised only after the pages that were read at a smaller one are gone. The last of
//!   them is padded with zeros, which would otherwise pass for data.
//! - No page outlives the engine's word that it will tell of the file's changes (R10).

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::time::Duration;

use emberfs_types::{FileId, Instant, Outdated, Position};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::device::Parcel;
use crate::warden::{self, FRAME, Order, PATIENCE, Report};

/// How often the files that have pages are looked over, and the warden hears from us.
const ROUND: Duration = Duration::from_millis(200);

/// No reply is held for more rounds than this. Its caller may have a lock of the kernel's that the
/// warden is waiting for, by way of an `unlink` in the top directory.
const HOLD_ROUNDS: u32 = 5;

/// Beyond this many sizes, all are forgotten. An open needs only those from just before it.
const SHOWN_MAX: usize = 1 << 12;

/// Pages go this long before the engine's word runs out, as we may freeze just short of a round.
const MARGIN: Duration = PATIENCE.saturating_mul(2);

#[derive(Debug, Default)]
pub struct Memory {
    warden: Option<Link>,
    /// The open files of which the kernel has read pages.
    paged: FxHashSet<FileId>,
    /// The least and the greatest size in the answers since each file was last opened.
    shown: FxHashMap<FileId, (u64, u64)>,
    /// By file, the refresh that the warden is making, and at most one more to come.
    refreshes: FxHashMap<FileId, Vec<Refresh>>,
    pub refreshed: VecDeque<Outdated>,
    /// Whether the warden may poll for news of other writers.
    pub may_poll: bool,
    round_at: Instant,
}

#[derive(Debug)]
struct Refresh {
    outdated: Outdated,
    held: Vec<Parcel>,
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
        let stream = UnixStream::connect(runtime_dir.join(warden::SOCKET))?;
        stream.set_nonblocking(true)?;
        let pid = rustix::net::sockopt::socket_peercred(&stream)?.pid.as_raw_pid().cast_unsigned();
        let link = Link { stream, pid, unsent: Vec::new(), unread: Vec::new() };
        Ok(self.warden.insert(link).stream.as_fd())
    }

    pub fn is_warden(&self, pid: u32) -> bool {
        self.warden.as_ref().is_some_and(|warden| warden.pid == pid)
    }

    /// False if there is no warden.
    pub fn order(&mut self, order: Order) -> bool {
        let Some(warden) = &mut self.warden else { return false };
        // A warden that is behind has proof enough that we run.
        if warden.unsent.is_empty() || !matches!(order, Order::Stand) {
            warden.unsent.extend(warden::frame(&order));
        }
        warden.flush();
        true
    }

    /// Notes that the kernel is reading pages of a file.
    pub fn page_in(&mut self, file: FileId) {
        if self.paged.insert(file) {
            self.order(Order::Guard(file));
        }
    }

    pub fn has_pages(&self, file: FileId) -> bool {
        self.paged.contains(&file)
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

    /// Notes that the kernel is itself setting a file's size, so that older news does not undo that.
    pub fn resized(&mut self, file: FileId, size: u64) {
        for Refresh { outdated, .. } in self.refreshes.get_mut(&file).into_iter().flatten() {
            outdated.size = outdated.size.min(size);
        }
    }

    pub fn refresh(&mut self, outdated: Outdated) {
        let refresh = Refresh { outdated, held: Vec::new(), rounds: 0 };
        match self.refreshes.get_mut(&outdated.file) {
            None => self.begin(refresh),
            Some(refreshes) if refreshes.len() == 1 => refreshes.push(refresh),
            Some(refreshes) => refreshes[1].outdated = refreshes[1].outdated.followed_by(outdated),
        }
    }

    fn begin(&mut self, refresh: Refresh) {
        let Outdated { file, size, shrunk: look, foreign, start, end, .. } = refresh.outdated;
        let (start, end) = if self.has_pages(file) { (start, end) } else { (0, 0) };
        let poll = foreign && self.may_poll;
        if self.order(Order::Refresh { file, size, look, start, end, poll }) {
            self.refreshes.insert(file, vec![refresh]);
        } else {
            self.end(refresh);
        }
    }

    fn end(&mut self, Refresh { outdated, held, .. }: Refresh) {
        held.into_iter().for_each(Parcel::deliver);
        self.refreshed.extend((outdated.position != Position::default()).then_some(outdated));
    }

    /// Where a reply waits until the kernel knows all that is now known of a file, if it does not.
    pub fn holding(&mut self, file: FileId) -> Option<&mut Vec<Parcel>> {
        Some(&mut self.refreshes.get_mut(&file)?.last_mut()?.held)
    }

    /// Takes the warden's reports, until there is one on a call: its id, and whether it appends.
    pub fn hear_warden(&mut self) -> Option<(u64, bool)> {
        loop {
            match self.warden.as_mut()?.next_report()? {
                Report::Inspected { call, appends } => return Some((call, appends)),
                Report::Refreshed(file) => {
                    let refreshes = self.refreshes.remove(&file).expect("it was ordered");
                    let mut refreshes = refreshes.into_iter();
                    self.end(refreshes.next().expect("one is being made"));
                    refreshes.for_each(|next| self.begin(next));
                }
            }
        }
    }

    pub fn tend(
        &mut self,
        now: Instant,
        watched_until: impl Fn(FileId) -> Option<Instant>,
    ) -> Instant {
        let is_behind = self.warden.as_ref().is_some_and(|warden| !warden.unsent.is_empty());
        if self.paged.is_empty() && self.refreshes.is_empty() && !is_behind {
            return Instant::NEVER;
        }
        if now >= self.round_at {
            self.round_at = now + ROUND;
            self.order(Order::Stand);
            self.warden.iter().for_each(|it| warden::rouse(it.pid));
            for refresh in self.refreshes.values_mut().flatten() {
                refresh.rounds += 1;
                if refresh.rounds > HOLD_ROUNDS {
                    refresh.held.drain(..).for_each(Parcel::deliver);
                }
            }
            for file in self.paged.iter().copied().collect::<Vec<_>>() {
                match watched_until(file) {
                    None => _ = self.paged.remove(&file) && self.order(Order::Dismiss(file)),
                    Some(until) if until - now < MARGIN && !is_behind => {
                        self.order(Order::Purge(file));
                    }
                    Some(_) => {}
                }
            }
        }
        self.round_at
    }
}

impl Link {
    fn flush(&mut self) {
        // What the socket has no room for waits for the next order or report.
        if let Ok(sent) = self.stream.write(&self.unsent) {
            self.unsent.drain(..sent);
        }
    }

    fn next_report(&mut self) -> Option<Report> {
        if !self.unsent.is_empty() {
            self.flush();
        }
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
    use super::*;

    /// Whether an open at `size` waits for the warden, after answers that gave these sizes.
    fn corrects(memory: &mut Memory, shown: &[u64], size: u64) -> bool {
        for &size in shown {
            memory.shown(FileId::ROOT, size);
        }
        memory.opened(FileId::ROOT, size);
        memory.refreshes.drain().count() > 0
    }

    #[test]
    fn an_open_corrects_the_size_unless_every_answer_since_the_last_open_gave_it() {
        let (stream, _warden) = UnixStream::pair().unwrap();
        let link = Link { stream, pid: 0, unsent: Vec::new(), unread: Vec::new() };
        let memory = &mut Memory { warden: Some(link), ..Memory::default() };
        assert!(!corrects(memory, &[1, 1], 1));
        assert!(!corrects(memory, &[2, 2], 2));
        assert!(corrects(memory, &[2, 2], 3));
        assert!(corrects(memory, &[3, 4], 4));
        assert!(corrects(memory, &[4, 0], 0));
    }
}
