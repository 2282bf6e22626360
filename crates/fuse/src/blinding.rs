//! Making the kernel ask about a file again, and giving it its size back. The warden does both.
//!
//! Without pages, the kernel still answers by itself at the end of a file. So a file is *blinded*:
//! its size is made so great that no read begins there. It is *revealed* by a lookup.
//!
//! Either can meet a page that is locked because it is being read, by a request that will not be
//! answered until we are done. So each step runs on a thread of its own, which is left behind.

use std::ops::Range;
use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicI64, AtomicUsize};
use std::sync::mpsc::{self, Sender};
use std::thread;
use std::time::Duration;

use emberfs_types::FileId;
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

use crate::device::Device;

/// The size of a blinded file. It is no round number, so that only an append is made there.
pub const BLIND: u64 = 0x7eb1_1d5e_a5ed_0b5d;

/// In the top directory, and for the warden alone, this, a file's number and a mark lead to that file.
const LOOK: &str = ".emberfs-look-";
/// How often a file is looked up before it is left blind. The waits double from [`STEP`].
const LOOKS_MAX: usize = 11;

/// A step that takes longer than this is taken to have met a locked page.
const STEP: Duration = Duration::from_millis(4);
/// Into how many parts a range that has one is cut, and how often for one file.
const PARTS: u64 = 16;
const CUTS_MAX: usize = 48;
const STEPS_MAX: usize = 4096;

static MARKS: AtomicI64 = AtomicI64::new(1);
static STEPS: AtomicUsize = AtomicUsize::new(0);

/// The file that the warden means by a name, and the access time that it wants to be shown.
pub fn looked_for(name: &[u8]) -> Option<(FileId, i64)> {
    let (file, mark) = str::from_utf8(name.strip_prefix(LOOK.as_bytes())?).ok()?.split_once('-')?;
    Some((FileId::from_number(file.parse().ok()?), mark.parse().ok()?))
}

/// Has the kernel ask for a file's attributes. Gives the size that it then has, and whether it has
/// kept the answer. The mark that shows this also keeps lookups from waiting for each other.
fn look(mount: &Path, file: FileId) -> Option<(u64, bool)> {
    let mark = MARKS.fetch_add(1, SeqCst);
    let path = mount.join(format!("{LOOK}{}-{mark}", file.number()));
    let kept = statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::BASIC_STATS).ok()?;
    Some((kept.stx_size, kept.stx_atime.tv_sec == mark))
}

/// The kernel keeps no attributes if it has learned anything since it asked for them, nor until it
/// has taken in the reply to a truncation.
pub fn look_until_kept(mount: &Path, file: FileId) {
    for attempt in 0..LOOKS_MAX {
        if look(mount, file).is_none_or(|(_, is_kept)| is_kept) {
            return;
        }
        thread::sleep(STEP * (1 << attempt) / 16);
    }
}

/// Whether the kernel could be given a blinded file's size. The lookup that does it goes on to wait
/// for the file's pages. The next finds nothing changed, and returns.
pub fn reveal(mount: &Path, file: FileId) -> bool {
    let (sender, sizes) = mpsc::channel();
    for attempt in 0..LOOKS_MAX {
        let mount = mount.to_owned();
        step(&sender, move || look(&mount, file));
        match sizes.recv_timeout(STEP * (1 << attempt)) {
            Ok(Some((BLIND, _))) | Err(_) => {}
            Ok(size) => return size.is_some(),
        }
    }
    false
}

/// Drops the pages of one file after another, and gives the files that took long. A thread for each
/// would make all of them take long.
pub fn sweep(device: &Device, mut files: &[FileId]) -> Vec<FileId> {
    let mut slow = Vec::new();
    while !files.is_empty() {
        let ((sender, swept), device, all) = (mpsc::channel(), device.clone(), files.to_vec());
        step(&mpsc::channel().0, move || {
            all.iter().try_for_each(|file| {
                device.drop_pages(file.number(), 0..u64::MAX);
                sender.send(())
            })
        });
        let count = std::iter::from_fn(|| swept.recv_timeout(STEP).ok()).count();
        files = &files[count..];
        slow.extend(files.split_off_first());
    }
    slow
}

/// Drops those pages of a file that are not being read, by cutting up each range that takes long.
pub fn purge(device: &Device, file: FileId) {
    let (page, (sender, done)) = (rustix::param::page_size() as u64, mpsc::channel());
    let begin = |pages: &Range<u64>| {
        let (device, pages) = (device.clone(), pages.clone());
        step(&sender, move || {
            device.drop_pages(file.number(), pages.start * page..pages.end * page);
            pages
        })
    };
    let mut slow: Vec<_> = std::iter::once(0..BLIND / page).filter(begin).collect();
    for _ in 0..CUTS_MAX {
        while !slow.is_empty()
            && let Ok(clear) = done.recv_timeout(STEP)
        {
            slow.retain(|pages| pages.start < clear.start || pages.end > clear.end);
        }
        let Some(at) = slow.iter().rposition(|pages| pages.end - pages.start > 1) else { return };
        let pages = slow.remove(at);
        let len = (pages.end - pages.start).div_ceil(PARTS);
        let part = |start| start..pages.end.min(start + len);
        slow.extend(pages.clone().step_by(len as usize).map(part).filter(begin));
    }
}

/// Whether any step is still under way.
pub fn is_busy() -> bool {
    STEPS.load(SeqCst) > 0
}

/// Begins something that may wait for the daemon, unless too much is waiting already.
fn step<T: Send + 'static>(done: &Sender<T>, work: impl FnOnce() -> T + Send + 'static) -> bool {
    let done = done.clone();
    let run = move || {
        _ = done.send(work());
        STEPS.fetch_sub(1, SeqCst);
    };
    let has_begun = STEPS.fetch_add(1, SeqCst) < STEPS_MAX
        && thread::Builder::new().name("warden".into()).spawn(run).is_ok();
    if !has_begun {
        STEPS.fetch_sub(1, SeqCst);
    }
    has_begun
}
