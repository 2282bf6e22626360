//! Random calls, each through a random node, and the same calls on a local directory.
//!
//! Nothing is synced, and few names are used, so the caches and leases of every node are forever
//! being outdated. Every result and every error must match.

use std::fs::{self, File, Permissions};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io::{self, Seek, SeekFrom};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};

use nix::fcntl::{AT_FDCWD, FallocateFlags, RenameFlags, fallocate, renameat2};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::runner::Mounts;

const SEEDS: u64 = 8;
const STEPS: usize = 2500;
const SLOTS: usize = 6;

#[derive(Debug)]
enum Step {
    MakeDir(PathBuf),
    RemoveDir(PathBuf),
    Remove(PathBuf),
    Rename(PathBuf, PathBuf, RenameFlags),
    Link(PathBuf, PathBuf),
    Symlink(PathBuf, PathBuf),
    Chmod(PathBuf, u32),
    Inspect(PathBuf),
    /// Opens a file into a slot, where it stays, on its node, whatever becomes of its name.
    Open(usize, PathBuf, i32),
    Use(usize, Use),
}

#[derive(Debug)]
enum Use {
    Write { offset: u64, len: usize, first: u8 },
    Read { offset: u64, len: usize },
    Truncate(u64),
    Allocate { flags: FallocateFlags, offset: u64, len: usize },
    Stat,
    Sync,
}

impl Step {
    fn random(rng: &mut StdRng) -> Self {
        let mut path = || {
            let depth = *[1, 1, 1, 2, 2, 3].choose(rng).unwrap();
            (0..depth).map(|_| ["a", "b", "c", "d"].choose(rng).unwrap()).collect()
        };
        let (one, other) = (path(), path());
        let slot = rng.random_range(0..SLOTS);
        let offset = rng.random_range(0..40_000);
        let len = if rng.random_ratio(1, 20) { 200_000 } else { rng.random_range(1..9000) };
        match rng.random_range(0..36) {
            0 | 1 => Self::MakeDir(one),
            2 | 3 => Self::RemoveDir(one),
            4..=6 => Self::Remove(one),
            7 | 8 => Self::Rename(one, other, RenameFlags::empty()),
            9 => Self::Rename(one, other, RenameFlags::RENAME_NOREPLACE),
            10 => Self::Rename(one, other, RenameFlags::RENAME_EXCHANGE),
            11 => Self::Link(one, other),
            12 => Self::Symlink(one, other),
            13 => Self::Chmod(one, 0o700 | rng.random_range(0..0o100)),
            14..=18 => Self::Inspect(one),
            19..=23 => {
                let flags =
                    [libc::O_CREAT, libc::O_CREAT, libc::O_EXCL, libc::O_TRUNC, libc::O_APPEND];
                Self::Open(slot, one, flags.choose_multiple(rng, 2).fold(0, |all, flag| all | flag))
            }
            24..=27 => Self::Use(slot, Use::Write { offset, len, first: rng.random() }),
            28..=30 => Self::Use(slot, Use::Read { offset, len }),
            31 => Self::Use(slot, Use::Truncate(offset)),
            32 => {
                let punch =
                    FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_KEEP_SIZE;
                let flags = if rng.random() { punch } else { FallocateFlags::empty() };
                Self::Use(slot, Use::Allocate { flags, offset, len })
            }
            33 | 34 => Self::Use(slot, Use::Stat),
            _ => Self::Use(slot, Use::Sync),
        }
    }

    /// Takes the step in `root`, and says what it saw.
    fn take(&self, root: &Path, slots: &mut [Option<File>]) -> io::Result<String> {
        let at = |path| root.join(path);
        match self {
            Self::MakeDir(path) => fs::create_dir(at(path))?,
            Self::RemoveDir(path) => fs::remove_dir(at(path))?,
            Self::Remove(path) => fs::remove_file(at(path))?,
            Self::Rename(from, to, flags) => rename(&at(from), &at(to), *flags)?,
            Self::Link(from, to) => fs::hard_link(at(from), at(to))?,
            Self::Symlink(target, path) => symlink(target, at(path))?,
            Self::Chmod(path, mode) => {
                fs::set_permissions(at(path), Permissions::from_mode(*mode))?;
            }
            Self::Inspect(path) => return inspect(&at(path)),
            Self::Open(slot, path, flags) => {
                let mut options = File::options();
                slots[*slot] =
                    Some(options.read(true).write(true).custom_flags(*flags).open(at(path))?);
            }
            Self::Use(slot, action) => {
                return action.on(slots[*slot].as_ref().ok_or(nix::Error::EBADF)?);
            }
        }
        Ok(String::new())
    }
}

impl Use {
    fn on(&self, mut file: &File) -> io::Result<String> {
        match *self {
            Self::Write { offset, len, first } => {
                let data: Vec<u8> = (0..len).map(|n| first.wrapping_add((n % 251) as u8)).collect();
                file.write_all_at(&data, offset)?;
            }
            Self::Read { offset, len } => {
                let mut data = vec![0; len];
                return file.read_at(&mut data, offset).map(|len| digest(&data[..len]));
            }
            Self::Truncate(len) => file.set_len(len)?,
            Self::Allocate { flags, offset, len } => {
                fallocate(file, flags, offset.cast_signed(), (len as u64).cast_signed())?;
            }
            Self::Stat => {
                let (end, stat) = (file.seek(SeekFrom::End(0))?, file.metadata()?);
                return Ok(format!("{end} {} {:o} {}", stat.len(), stat.mode(), stat.nlink()));
            }
            Self::Sync => file.sync_all()?,
        }
        Ok(String::new())
    }
}

fn rename(from: &Path, to: &Path, flags: RenameFlags) -> nix::Result<()> {
    renameat2(AT_FDCWD, from, AT_FDCWD, to, flags)
}

fn digest(data: &[u8]) -> String {
    let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one(data);
    format!("{} bytes, {hash:x}", data.len())
}

/// All that file systems agree on about a file, or about a tree.
fn inspect(path: &Path) -> io::Result<String> {
    let stat = fs::symlink_metadata(path)?;
    let contents = if stat.is_dir() {
        let entry = |entry: io::Result<fs::DirEntry>| {
            let entry = entry?;
            let is_dir = entry.file_type()?.is_dir();
            Ok(format!("{} {is_dir}: {}", entry.file_name().display(), inspect(&entry.path())?))
        };
        let mut entries = fs::read_dir(path)?.map(entry).collect::<io::Result<Vec<_>>>()?;
        entries.sort();
        entries.join("; ")
    } else if stat.is_symlink() {
        format!("{} {} -> {}", stat.nlink(), stat.len(), fs::read_link(path)?.display())
    } else {
        format!("{} {} {}", stat.nlink(), stat.len(), digest(&fs::read(path)?))
    };
    Ok(format!("{:o} ({contents})", stat.mode()))
}

pub fn random_calls_through_three_mounts_match_a_local_file_system(mounts: &Mounts) {
    let local = tempfile::tempdir().unwrap();
    for seed in 0..SEEDS {
        let reference = local.path().join(seed.to_string());
        let roots = crate::runner::paths(mounts, &seed.to_string());
        fs::create_dir(&reference).unwrap();
        fs::create_dir(&roots[0]).unwrap();

        let mut rng = StdRng::seed_from_u64(seed);
        let (mut ours, mut theirs) = ([const { None }; SLOTS], [const { None }; SLOTS]);
        let mut history = Vec::new();
        for number in 0..STEPS {
            let (node, step) = (rng.random_range(0..3), Step::random(&mut rng));
            let outcome = |result: io::Result<String>| result.map_err(|error| error.to_string());
            let expected = outcome(step.take(&reference, &mut theirs));
            let got = outcome(step.take(&roots[node], &mut ours));
            history.push(format!("{number}: node {}: {step:?} = {got:?}", node + 1));
            let recent = || history[history.len().saturating_sub(30)..].join("\n");
            assert_eq!(got, expected, "seed {seed}, after\n{}", recent());
        }
        for root in &roots {
            assert_eq!(inspect(root).unwrap(), inspect(&reference).unwrap(), "seed {seed}");
        }
    }
}
