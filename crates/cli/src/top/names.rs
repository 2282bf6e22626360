//! Finds the paths of busy files. A node knows its files only by number.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use emberfs_admin::Status;
use emberfs_admin::activity::Usage;
use emberfs_admin::usage::List;
use emberfs_types::{FileId, InodeId, Placement};

use super::{FILES_SHOWN, Sample};
use crate::index;
use crate::paths::Paths;

/// So that naming a file takes a moment even in a process with very many open.
const DESCRIPTORS_MAX: usize = 1024;
/// How long each of a search's two ways may take, and how often a search may begin.
const SEARCH_TIME: Duration = Duration::from_secs(3);
const SEARCH_EVERY: Duration = Duration::from_secs(5);

/// Paths as the cluster names them.
pub type Names = BTreeMap<FileId, PathBuf>;

/// Searches on a thread of its own, so that the screen goes on while a volume does not answer.
#[derive(Default)]
pub struct Search {
    found: Names,
    running: Option<JoinHandle<Names>>,
    began: Option<Instant>,
}

impl Search {
    /// Gives the sample the paths that are known, and begins to look for the others.
    pub fn complete(&mut self, sample: &mut Sample, wait: bool) {
        let Sample { status, busiest, runtime_dir, names } = sample;
        let of_open = |(file, usage): &(FileId, Usage)| {
            Some((*file, name_in(usage.pid, *file, &status.mount)?))
        };
        names.extend(busiest.files.iter().take(FILES_SHOWN).filter_map(of_open));
        let mut unnamed: Vec<_> = busiest.files.iter().map(|it| it.0).collect();
        unnamed.retain(|file| !names.contains_key(file));
        let is_due = self.began.is_none_or(|began| began.elapsed() >= SEARCH_EVERY);
        if is_due && self.running.is_none() && !unnamed.is_empty() {
            let (status, dir) = (status.clone(), runtime_dir.clone());
            self.running = Some(thread::spawn(move || find(&status, &dir, &unnamed)));
            self.began = Some(Instant::now());
        }
        if let Some(search) = self.running.take_if(|search| wait || search.is_finished()) {
            self.found = search.join().expect("it does not panic");
        }
        for (file, name) in &self.found {
            names.entry(*file).or_insert_with(|| name.clone());
        }
    }
}

/// Asks the volumes' indexes. Where that is refused, as for an ordinary user, it lists directories as that user.
fn find(status: &Status, runtime_dir: &Path, files: &[FileId]) -> Names {
    let question = |placement: &Placement| {
        let own = files.iter().filter(|file| file.volume == placement.volume);
        let inodes: Vec<InodeId> = own.map(|file| file.inode).collect();
        let node =
            if placement.copies.contains(&status.node) { status.node } else { placement.primary };
        let request = index::first_page(node, placement.volume, List::Paths(inodes.clone()));
        (!inodes.is_empty()).then(|| ((placement.clone(), inodes), request))
    };
    let questions = status.placements.iter().filter_map(question).collect();
    let (mut names, mut refused, deadline) =
        (Names::new(), Vec::new(), Instant::now() + SEARCH_TIME);
    index::ask_all(runtime_dir, questions, Some(deadline), |(placement, inodes), answer, _| {
        let Ok(page) = answer else { return refused.push((placement.clone(), inodes.clone())) };
        for (&inode, (path, _)) in inodes.iter().zip(page.largest).filter(|it| !it.1.0.is_empty()) {
            let path = Path::new(&placement.path).join(OsStr::from_bytes(&path));
            names.insert(FileId { volume: placement.volume, inode }, path.components().collect());
        }
    });
    let began = Instant::now();
    for (placement, inodes) in refused {
        let (inodes, left) =
            (inodes.into_iter().take(FILES_SHOWN), SEARCH_TIME.saturating_sub(began.elapsed()));
        for (inode, path) in Paths::find(&status.mount, &placement, inodes.collect(), left).found()
        {
            let file = FileId { volume: placement.volume, inode };
            names.extend(inside(&path, &status.mount).map(|name| (file, name)));
        }
    }
    names
}

/// The kernel knows the names of the files that are open.
fn name_in(pid: u32, file: FileId, mount: &Path) -> Option<PathBuf> {
    let wanted = format!("ino:\t{}", file.number());
    fs::read_dir(format!("/proc/{pid}/fd")).ok()?.take(DESCRIPTORS_MAX).flatten().find_map(|fd| {
        let name = inside(&fs::read_link(fd.path()).ok()?, mount)?;
        let about = fs::read_to_string(format!("/proc/{pid}/fdinfo/{}", fd.file_name().display()));
        about.ok()?.lines().any(|line| line == wanted).then_some(name)
    })
}

fn inside(path: &Path, mount: &Path) -> Option<PathBuf> {
    Some(Path::new("/").join(path.strip_prefix(mount).ok()?))
}
