//! Stores the holds so that no writer can undo another's, even in a store without conditional writes.
//!
//! ```text
//! held/PATH_SINCE         the record of one hold, with the path
//! held/PATH_SINCE_ended   an empty object, which ends it
//! held/PATH_SINCE_file    the file that had the path when the hold was added, if the command could see it
//! holds                   the list of the holds that have not ended
//! ```
//!
//! No record is ever deleted. A hold counts if the list or a record has it, unless it has ended. The list covers
//! for a store whose listings are wrong, and the records for one that lets a write replace a later one.
//! Release 0.6 knows only the list, so a writer goes on until it has seen the list agree with the records.

use std::collections::BTreeSet;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::thread;
use std::time::Duration;

use chrono::Utc;

use super::{HeldFile, Holds};
use crate::crypto::is_pseudonym;
use crate::mutable::Mutable;
use crate::storage::{WRITES_MAX, back_off};
use crate::{Error, Repository, Result, names, parallel};

const LIST: &str = "holds";
/// This empty object shows if the list is lost.
const WITNESS: &str = "catalogs/holds";
const RECORDS: &str = "held";
const ENDED: &str = "_ended";
const FILE: &str = "_file";

impl Mutable for Holds {
    const IS_EXPENDABLE: bool = false;
}

impl Mutable for HeldFile {
    const IS_EXPENDABLE: bool = false;
}

/// A path, and the Unix time since which it has been held.
type Hold = (Vec<u8>, i64);

/// What has been read of the holds.
struct Stored {
    list: Holds,
    /// Those in the list or in the records. Some may have ended.
    begun: BTreeSet<Hold>,
    /// The names of the records of those that have ended.
    ended: BTreeSet<String>,
}

impl Stored {
    /// The list as it should be. A path that was held twice at once has the earlier time.
    fn complete(&self, repository: &Repository, list: &Holds) -> Holds {
        let all: BTreeSet<_> = list.0.clone().into_iter().chain(self.begun.clone()).collect();
        let live = all.into_iter().filter(|it| !self.ended.contains(&repository.hold_name(it)));
        let mut holds = Holds::default();
        live.for_each(|(path, since)| _ = holds.0.entry(path).or_insert(since));
        holds
    }
}

/// Whether this is the name of a record, or of an object that goes with one.
pub fn is_record(name: &str) -> bool {
    let own = name.strip_prefix(RECORDS).and_then(|it| it.strip_prefix('/'));
    let own = own.map(|it| it.strip_suffix(ENDED).or_else(|| it.strip_suffix(FILE)).unwrap_or(it));
    let parts = own.and_then(|it| it.split_once('_'));
    parts.is_some_and(|(path, since)| is_pseudonym(path) && names::is_written::<i64>(since))
}

impl Repository {
    /// The paths that are held. This fails unless it has read them all.
    pub fn holds(&self) -> Result<Holds> {
        let stored = self.stored_holds()?;
        Ok(stored.complete(self, &stored.list))
    }

    /// Holds or releases these paths, and returns all the holds. One that exists keeps its time.
    pub fn set_holds(&self, paths: &[impl AsRef<Path>], is_held: bool) -> Result<Holds> {
        let mut stored = self.stored_holds()?;
        let paths: BTreeSet<_> =
            paths.iter().map(|it| it.as_ref().as_os_str().as_bytes()).collect();
        if is_held {
            paths.iter().try_for_each(|path| self.begin_hold(path, &mut stored))?;
        } else {
            self.end_holds(&paths, &mut stored)?;
        }
        for attempt in 1..=WRITES_MAX {
            let change = |list: &mut Holds| *list = stored.complete(self, list);
            self.update_mutable(LIST, change).map_err(explain)?;
            let Stored { list, begun, ended } = self.stored_holds()?;
            stored.begun.extend(begun);
            stored.ended.extend(ended);
            if stored.complete(self, &list) == list {
                if list != Holds::default() {
                    self.storage.put(WITNESS, Vec::new())?;
                }
                return Ok(list);
            }
            back_off(attempt);
        }
        Err(Error::Unwritable(LIST.into()))
    }

    /// Has the hold on a file's path follow that file through renames, unless it follows one already.
    pub fn record_held_file(&self, holds: &Holds, file: &HeldFile) -> Result<()> {
        match self.name_of_held_file(holds, &file.path) {
            Some(name) if !self.storage.exists(&name)? => {
                self.storage.put(&name, self.seal(&name, file))
            }
            _ => Ok(()),
        }
    }

    pub(super) fn recorded_file(&self, holds: &Holds, path: &Path) -> Result<Option<HeldFile>> {
        let Some(name) = self.name_of_held_file(holds, path) else { return Ok(None) };
        match self.storage.get(&name) {
            Err(Error::Missing(_)) => self.expect_config().map(|()| None),
            bytes => bytes.and_then(|it| self.unseal(&name, &it)).map(Some).map_err(explain),
        }
    }

    fn name_of_held_file(&self, holds: &Holds, path: &Path) -> Option<String> {
        let (path, &since) = holds.0.get_key_value(path.as_os_str().as_bytes())?;
        Some(self.hold_name(&(path.clone(), since)) + FILE)
    }

    fn begin_hold(&self, path: &[u8], stored: &mut Stored) -> Result<()> {
        let now = Utc::now().timestamp();
        let since = stored.complete(self, &stored.list).0.get(path).copied();
        let mut hold = (path.to_vec(), since.unwrap_or(now));
        // The listing may lack an end, and this clock may be behind the one that began an earlier hold.
        while self.storage.exists(&format!("{}{ENDED}", self.hold_name(&hold)))? {
            stored.ended.insert(self.hold_name(&hold));
            hold.1 = now.max(hold.1 + 1);
        }
        let name = self.hold_name(&hold);
        self.storage.put(&name, self.seal(&name, &Holds([hold.clone()].into())))?;
        stored.begun.insert(hold);
        Ok(())
    }

    /// Release 0.6 reads no end, so it must never confirm a hold that has one. It would if that were still in the
    /// list, or if the path were held again within the second in which the hold began.
    fn end_holds(&self, paths: &BTreeSet<&[u8]>, stored: &mut Stored) -> Result<()> {
        let holds: BTreeSet<_> = stored.begun.iter().filter(|it| paths.contains(&*it.0)).collect();
        if holds.iter().any(|it| it.1 >= Utc::now().timestamp()) {
            thread::sleep(Duration::from_secs(1));
        }
        let unlist = |list: &mut Holds| {
            list.0.retain(|path, since| !holds.contains(&(path.clone(), *since)));
        };
        self.update_mutable(LIST, unlist).map_err(explain)?;
        for name in holds.iter().map(|it| self.hold_name(it)) {
            self.storage.put(&format!("{name}{ENDED}"), Vec::new())?;
            stored.ended.insert(name);
        }
        Ok(())
    }

    fn stored_holds(&self) -> Result<Stored> {
        let has_had_list = self.storage.exists(WITNESS)?;
        let list = match self.storage.get(LIST) {
            // A directory whose file system has been unmounted lacks every object.
            Err(Error::Missing(_)) if !has_had_list => self.expect_config().map(|()| None)?,
            bytes => Some(bytes.and_then(|it| self.unseal(LIST, &it)).map_err(explain)?),
        };
        let list: Holds = list.unwrap_or_default();
        let listed = self.storage.list(RECORDS)?;
        let ended: BTreeSet<_> =
            listed.iter().filter_map(|it| it.name.strip_suffix(ENDED).map(String::from)).collect();
        let mut begun: BTreeSet<_> = list.0.clone().into_iter().collect();
        let known: BTreeSet<_> = begun.iter().map(|it| self.hold_name(it)).collect();
        let unread = (listed.iter().map(|it| &it.name))
            .filter(|it| !it.ends_with(ENDED) && !it.ends_with(FILE))
            .filter(|it| !ended.contains(*it) && !known.contains(*it));
        let read = |name: &String| self.unseal::<Holds>(name, &self.storage.get(name)?);
        begun.extend(parallel::map(unread, read).map_err(explain)?.into_iter().flat_map(|it| it.0));
        Ok(Stored { list, begun, ended })
    }

    fn hold_name(&self, (path, since): &Hold) -> String {
        format!("{RECORDS}/{}_{since}", self.key.pseudonym(path))
    }
}

fn explain(error: Error) -> Error {
    let (Error::Missing(name) | Error::Damaged(name) | Error::Faulty(name)) = &error else {
        return error;
    };
    let witness = if name == LIST { format!(" and `{WITNESS}`") } else { String::new() };
    Error::Refused(format!(
        "the repository's object `{name}` cannot be read, so nothing is pruned or erased. Put back an earlier \
         version, or delete it{witness}, and add the holds again while no node has a schedule"
    ))
}
