//! The file that says that a restore is incomplete, and whether another attempt may keep what it has written.
//!
//! A file gets its times last, so one that has its size and times is complete. That proves nothing of a file
//! that was there before, came from another backup, or has been through a crash of a local disk. So the marker's
//! second line names the backups and the boot, and only an attempt that found no file in its way writes it.

use std::fs;
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::process::geteuid;

use super::target::Target;
use crate::{Result, Summary, crypto};

const NAME: &str = "EMBERFS-RESTORE-INCOMPLETE";
const SECOND_LINE_MAX: usize = 100;

pub struct Marker {
    pub name: PathBuf,
    first_line: String,
    /// What an earlier attempt at the same path has written, if there was one.
    found: Option<String>,
}

impl Marker {
    /// Chooses the name. The backup may hold a file with the usual one. And the marker of another path's
    /// restore must stay, or that restore would look complete.
    pub fn find(into: &Path, restored: &Path, is_in_backup: impl Fn(&Path) -> bool) -> Self {
        let first_line = format!(
            "A restore of {} into this directory is running, or has failed. Files are missing. To \
             finish it, give the same command again with --overwrite.\n",
            restored.display()
        );
        let mut name = PathBuf::from(NAME);
        loop {
            if !is_in_backup(&name) {
                let Ok(file) = fs::symlink_metadata(into.join(&name)) else {
                    return Self { name, first_line, found: None };
                };
                let is_own = file.uid() == geteuid().as_raw();
                let fits =
                    file.is_file() && file.len() <= (first_line.len() + SECOND_LINE_MAX) as u64;
                let found = match fits.then(|| fs::read_to_string(into.join(&name))) {
                    // An attempt that was killed before it had written its marker has restored nothing.
                    Some(Ok(text))
                        if is_own && (text.is_empty() || text.starts_with(&first_line)) =>
                    {
                        Some(text)
                    }
                    Some(Ok(text)) if text.starts_with(&first_line) => Some(first_line.clone()),
                    _ => None,
                };
                if found.is_some() {
                    return Self { name, first_line, found };
                }
            }
            name.as_mut_os_string().push("_");
        }
    }

    pub fn exists(&self) -> bool {
        self.found.is_some()
    }

    /// Writes the marker durably, and returns whether the complete files of an earlier attempt may be kept.
    pub fn write(&self, target: &Target, backups: &[Summary], overwrites: bool) -> Result<bool> {
        let whole = second_line(target, backups).map(|line| self.first_line.clone() + &line);
        if self.exists() && self.found == whole {
            return Ok(true);
        }
        if self.exists() && !overwrites {
            target.remove(&self.name)?;
        }
        let text = whole.as_ref().filter(|_| !overwrites).unwrap_or(&self.first_line);
        let mut new = target.make_file(&self.name)?;
        let written = new.file.write_all(text.as_bytes()).and_then(|()| new.file.sync_all());
        written.map_err(target.error(&self.name))?;
        target.publish(&new)?;
        Ok(false)
    }
}

fn second_line(target: &Target, backups: &[Summary]) -> Option<String> {
    // A volume commits its changes in order, so there a crash cannot keep the times and lose the bytes.
    let mut facts = if target.is_emberfs() {
        String::new()
    } else {
        fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?
    };
    facts.extend(backups.iter().map(|backup| backup.id.to_string()));
    let hash = u128::from_le_bytes(*crypto::hash(facts.as_bytes()).first_chunk()?);
    Some(format!("Attempt {hash:032x}\n"))
}
