//! Tells damage from a disk that fails its reads for a while (R18).
//!
//! Both give `EIO`. But a bad sector fails every time, while the rest of the disk can be read.
//!
//! Invariant: nothing is given up unless it has failed twice, and the disk has answered after each failure.
//! So one spell of errors costs nothing, wherever it begins and ends.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use crate::OpenError;
use crate::spare_tables::SPARES;

/// How many files of each directory a probe reads.
const SAMPLES: usize = 16;

/// Makes an attempt to read the store that `index` belongs to, and repeats it if it meets damage.
pub fn confirm<T>(
    index: &Path,
    mut attempt: impl FnMut() -> Result<T, OpenError>,
) -> Result<T, OpenError> {
    let mut probed = || match attempt() {
        Err(error) if error.is_damage() => probe(index).and(Err(error)),
        outcome => outcome,
    };
    probed().or_else(|error| if error.is_damage() { probed() } else { Err(error) })
}

/// The contents of a spare copy in `index`. One that is missing or has a bad sector has none.
pub fn read_spare(index: &Path, name: impl AsRef<Path>) -> Result<Vec<u8>, OpenError> {
    let read = || match fs::read(index.join(SPARES).join(&name)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        read => read.map_err(|error| OpenError::Damaged(error.to_string())),
    };
    confirm(index, read)
        .or_else(|error| if error.is_damage() { Ok(Vec::new()) } else { Err(error) })
}

/// Fails if the disk cannot give the first page of most of the files in and beside `index`.
pub fn probe(index: &Path) -> Result<(), OpenError> {
    let (mut answered, mut failed) = (0, 0);
    for dir in [index.to_owned(), index.join(SPARES), index.with_file_name("segments")] {
        if !dir.try_exists()? {
            continue;
        }
        for entry in fs::read_dir(dir)?.take(SAMPLES) {
            let Ok(entry) = entry else {
                failed += 1;
                break;
            };
            if !entry.file_type()?.is_file() {
                continue;
            }
            match read_first_page(&entry.path()) {
                Ok(bytes) => answered += usize::from(bytes > 0),
                // The file system has no direct I/O.
                Err(error) if error.kind() == ErrorKind::InvalidInput => {}
                Err(_) => failed += 1,
            }
        }
    }
    if failed > answered { Err(OpenError::Unreadable) } else { Ok(()) }
}

/// The read is direct, because the page cache would answer for a disk that does not.
fn read_first_page(path: &Path) -> io::Result<usize> {
    #[repr(align(4096))]
    struct Page([u8; 4096]);
    let mut page = Page([0; 4096]);
    File::options().read(true).custom_flags(libc::O_DIRECT).open(path)?.read(&mut page.0)
}

#[test]
fn only_damage_that_is_met_twice_is_reported() {
    let dir = tempfile::tempdir().unwrap();
    for (failures, is_damaged) in [(0, false), (1, false), (2, true)] {
        let mut errors = (0..failures).map(|_| OpenError::Damaged("a read has failed".into()));
        let outcome = confirm(&dir.path().join("index"), || errors.next().map_or(Ok(()), Err));
        assert_eq!(outcome.is_err_and(|it| it.is_damage()), is_damaged);
    }
}
