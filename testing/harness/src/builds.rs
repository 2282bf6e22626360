//! Two builds of emberfs, of which one at a time is installed.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use rustix::fs::{CWD, RenameFlags, renameat_with};
use tempfile::TempDir;

/// Copies of two builds. Each daemon and client runs the one that was installed when it started.
pub struct Builds(TempDir);

impl Builds {
    /// Copies the builds with these `emberfs` commands into a directory `under` this one, and
    /// installs the first. Both get the first's `emberfs-lab`.
    pub fn stage(first: &Path, second: &Path, under: &Path) -> Result<Self> {
        let this = Self(tempfile::Builder::new().prefix("emberfs-builds-").tempdir_in(under)?);
        for (command, name) in [(first, "installed"), (second, "other")] {
            let found = Command::new(command).args(["exec", "printenv", "LD_PRELOAD"]).output();
            let found = found.with_context(|| format!("cannot run {}", command.display()))?;
            ensure!(found.status.success(), "{}", String::from_utf8_lossy(&found.stderr));
            let library = PathBuf::from(String::from_utf8(found.stdout)?.trim_end());
            let dir = this.0.path().join(name);
            fs::create_dir(&dir)?;
            // A program that this process had open for writing could fail to start with `ETXTBSY`.
            let mut copy = Command::new("cp");
            copy.args([command, &library, &first.with_file_name("emberfs-lab"), &dir]);
            ensure!(copy.status()?.success(), "cannot copy {}", command.display());
        }
        Ok(this)
    }

    /// The installed `emberfs` command.
    pub fn command(&self) -> PathBuf {
        self.0.path().join("installed/emberfs")
    }

    /// Replaces the installed build with the other, as the package manager would.
    pub fn install_other(&self) -> Result<()> {
        let [installed, other] = ["installed", "other"].map(|name| self.0.path().join(name));
        Ok(renameat_with(CWD, &installed, CWD, &other, RenameFlags::EXCHANGE)?)
    }
}
