//! `emberfs erase`: destroys a user's files, and has the nodes and the backups drop their bytes.
//!
//! It removes the tree, discards its files from the trash, and only then records the erasure, first in
//! the volume and then in the repository. Each step is idempotent, so an interrupted command can be run again.

mod discard;
mod places;
mod report;
mod target;
mod tree;

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::Args;
use emberfs_backup::Repository;
use emberfs_types::TrashOp;

use crate::backup::{Location, Ownership};
use crate::hold::NotHeld;
use crate::show::{safe, safe_lines};
use crate::{hold, undelete};
use target::Target;

#[derive(Args)]
#[expect(clippy::struct_excessive_bools, reason = "they are independent options")]
pub struct Arguments {
    /// Each user's directory or file, in a mount. It must lie within one volume, below its top. All are checked
    /// before the first is erased
    #[arg(value_name = "PATH", required = true)]
    paths: Vec<PathBuf>,
    /// Change nothing, and say what remains of an earlier erasure. The exit code is 0 if nothing does
    #[arg(long, conflicts_with_all = ["yes", "already_removed", "take_over"])]
    status: bool,
    /// Do not ask for confirmation
    #[arg(long, short)]
    yes: bool,
    /// Go on although neither the mount nor the trash has PATH. The disks and the backups still may
    #[arg(long)]
    already_removed: bool,
    /// Leave the backups alone. A restore can then bring PATH back
    #[arg(long, conflicts_with_all = ["repo", "key_file", "config", "take_over"])]
    skip_backup: bool,
    #[command(flatten)]
    location: Location,
    #[command(flatten)]
    ownership: Ownership,
    /// Print a line of JSON for each path
    #[arg(long)]
    json: bool,
}

/// What an erasure would destroy.
struct Doomed {
    path: PathBuf,
    live: usize,
    removed: usize,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    if arguments.status {
        let errors = arguments.paths.iter().filter_map(|path| arguments.report_status(path).err());
        let last = errors.reduce(|earlier, later| {
            eprintln!("emberfs: {}", safe_lines(&format!("{earlier:#}")));
            later
        });
        return last.map_or(Ok(()), Err);
    }
    let mut all: Vec<_> =
        arguments.paths.iter().map(|it| arguments.check(it)).collect::<Result<_>>()?;
    all.sort_by(|one, two| one.path.cmp(&two.path));
    if let Some([outer, inner]) = all.windows(2).find(|it| it[1].path.starts_with(&it[0].path)) {
        bail!("{} is given with {}, which covers it", safe(&inner.path), safe(&outer.path));
    }
    if !arguments.yes {
        confirm(&all)?;
    }
    for (done, Doomed { path, .. }) in all.iter().enumerate() {
        arguments.erase_and_report(path).map_err(|error| match all.len() - done - 1 {
            0 => error,
            left => error.context(format!("at {}, with {left} more paths untouched", safe(path))),
        })?;
    }
    Ok(())
}

/// Returns the erasure's time, and how many files stay because they are shared with other paths.
fn erase(
    target: &Target,
    repository: Option<&Repository>,
    _: NotHeld,
) -> Result<(emberfs_types::Timestamp, usize)> {
    // The operator may have taken long to answer.
    let files = target.list()?;
    if !files.is_empty() {
        target.remove()?;
    }
    let spared = discard::all(target, &files)?;
    ensure!(
        target.list()?.is_empty(),
        "{target} has been made again, so stop the user's logins and deliveries"
    );
    let time = target.record_erasure()?;
    if let Some(repository) = repository {
        repository.record_erasure(target.erasure(time))?;
    }
    Ok((time, spared))
}

impl Arguments {
    fn report_status(&self, path: &Path) -> Result<()> {
        let target = Target::find(path)?;
        let repository = self.open_repository(&target)?;
        report::status(&target, repository.as_ref().map(|it| &it.1), self.json)
    }

    /// Fails unless the path can be erased, and changes nothing.
    fn check(&self, path: &Path) -> Result<Doomed> {
        let target = Target::find(path)?;
        crate::standby::expect_none(&target.cluster, target.placement.volume)?;
        expect_no_hold(&target, self.open_repository(&target)?.as_ref().map(|it| &it.1))?;
        discard::expect_supported(&target)?;
        let live = target.list()?;
        let discard::Found { own, copies, .. } = discard::in_trash(&target, &live)?;
        if let Some(copy) = copies.first() {
            bail!("a restore has set some files of {target} aside. Erase {} first", safe(copy));
        }
        let removed = own.len();
        ensure!(
            live.len() + removed > 0 || self.already_removed || target.erased_at()?.is_some(),
            "{target} does not exist, and the trash has nothing of it. If the path is right, give \
             --already-removed"
        );
        Ok(Doomed { path: target.path, live: live.len(), removed })
    }

    fn erase_and_report(&self, path: &Path) -> Result<()> {
        let target = Target::find(path)?;
        let (url, repository) = self.open_repository(&target)?.unzip();
        // The operator may have taken long to answer.
        let not_held = expect_no_hold(&target, repository.as_ref())?;
        if let Some(repository) = &repository {
            self.ownership.assume(repository, &target.cluster.config)?;
        }
        let (time, spared) = erase(&target, repository.as_ref(), not_held)
            .context("the erasure is NOT complete; run the command again with --already-removed")?;
        report::erased(&target, time, spared, url.as_deref(), self.json);
        let holds = repository.and_then(|it| it.holds().ok()).unwrap_or_default();
        if holds.around(target.placement.path.as_ref()).next().is_some() {
            eprintln!(
                "Warning: a hold on another path may keep this volume's backups. The erased bytes then stay in the \
                 repository until it ends, though no restore gives them."
            );
        }
        Ok(())
    }

    /// The repository and its URL, if the volume has one.
    fn open_repository(&self, target: &Target) -> Result<Option<(String, Repository)>> {
        // This also fails if the cluster is too old to record an erasure.
        let trash = undelete::ask(&target.cluster, target.placement.volume, TrashOp::Report)?;
        let has_backups = self.location.is_explicit()
            || target.cluster.config.backup.is_some()
            || trash.is_some_and(|trash| trash.mark.is_some());
        if self.skip_backup || !has_backups {
            return Ok(None);
        }
        let open = || {
            let access = self.location.access(Some(&target.path))?;
            let (repository, config) = (Repository::open(&access)?, &target.cluster.config);
            if self.status {
                repository.check_name(&config.name_in_backups(), config.cluster_id)?;
            } else {
                self.ownership.check(&repository, config)?;
            }
            anyhow::Ok(Some((access.url, repository)))
        };
        open().context("the volume's backups cannot be used (--skip-backup leaves them alone)")
    }
}

fn expect_no_hold(target: &Target, repository: Option<&Repository>) -> Result<NotHeld> {
    let files = LazyCell::new(|| {
        let mut files = target.list()?;
        files.append(&mut discard::in_trash(target, &files)?.own);
        anyhow::Ok(files.into_keys().chain(target.way()?).collect::<BTreeSet<_>>())
    });
    let meets =
        |inode| files.as_ref().map(|it| it.contains(&inode)).map_err(|it| anyhow!("{it:#}"));
    let (volume, top) = (target.placement.volume, &target.placement.path);
    hold::Doomed { volume, top, path: &target.inside, meets: &meets }
        .expect_no_hold(&target.cluster, repository)
        .with_context(|| format!("cannot erase {target}"))
}

fn confirm(all: &[Doomed]) -> Result<()> {
    for Doomed { path, live, removed } in all {
        eprintln!(
            "This destroys {}: {live} files and directories, and {removed} more in the trash.",
            safe(path)
        );
    }
    let name = match all {
        [only] => only.path.file_name().unwrap_or_default().to_string_lossy().into_owned(),
        _ => format!("{} paths", all.len()),
    };
    eprint!(
        "Neither `undelete` nor a restore will bring them back.\nType \"{}\" to go on: ",
        name.escape_debug()
    );
    let mut answer = String::new();
    io::stdin().read_line(&mut answer)?;
    ensure!(answer.trim() == name, "not confirmed, so nothing was erased. A script can give --yes");
    Ok(())
}
