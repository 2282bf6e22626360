//! Changes bytes in the files of a node's shared area, as a failing disk does.

use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use rand::Rng;
use rand::rngs::SmallRng;

/// Most of a segment is dead data, so the damage must be dense to meet any that is live.
const BYTES_PER_FLIP: u64 = 16 << 10;
const FLIPS_MAX: u64 = 2000;

/// The bytes of one file that have been inverted.
pub struct Flips {
    file: File,
    offsets: Vec<u64>,
}

impl Flips {
    /// Inverts each byte again. Those that the node has freed meanwhile no longer matter.
    pub fn toggle(&self) -> io::Result<()> {
        for &offset in &self.offsets {
            let mut byte = [0];
            if self.file.read_at(&mut byte, offset)? == 1 {
                self.file.write_all_at(&[!byte[0]], offset)?;
            }
        }
        Ok(())
    }
}

/// Inverts bytes all over the segments of the store in `dir`, which may be running.
pub fn damage_segments(dir: &Path, rng: &mut SmallRng) -> io::Result<Vec<Flips>> {
    let damage = |(file, len): (File, u64)| {
        let count = len.div_ceil(BYTES_PER_FLIP).min(FLIPS_MAX);
        let flips = Flips { file, offsets: (0..count).map(|_| rng.random_range(0..len)).collect() };
        flips.toggle().map(|()| flips)
    };
    open_all(&dir.join("segments"), None)?.into_values().map(damage).collect()
}

/// Inverts a byte in each table of the index of the store in `dir`, or only in the tables that the
/// node can restore without its peers.
pub fn damage_index(dir: &Path, only_restorable: bool, rng: &mut SmallRng) -> io::Result<()> {
    let index = dir.join("index");
    let spares = open_all(&index.join("spare"), Some("sst"))?;
    for (name, (file, len)) in open_all(&index, Some("sst"))? {
        // A table without a spare copy is so new that damage to its end would cost the whole index.
        let Some(&(_, spare_len)) = spares.get(&name) else { continue };
        let first = if only_restorable { len.saturating_sub(spare_len / 2) } else { len / 8 };
        Flips { file, offsets: vec![rng.random_range(first..len)] }.toggle()?;
    }
    Ok(())
}

/// The files in a directory that are not empty, by name and with their lengths.
fn open_all(dir: &Path, extension: Option<&str>) -> io::Result<BTreeMap<OsString, (File, u64)>> {
    // A running node may delete one at any time.
    let open = |entry: fs::DirEntry| {
        let path =
            Some(entry.path()).filter(|path| path.extension() == extension.map(OsStr::new))?;
        let file = File::options().read(true).write(true).open(path).ok()?;
        let len = file.metadata().ok()?.len();
        (len > 0).then(|| (entry.file_name(), (file, len)))
    };
    Ok(fs::read_dir(dir)?.flatten().filter_map(open).collect())
}
