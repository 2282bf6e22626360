//! `bench tree`: one process creates many small files, and then `ls -lR` and `tar c` walk them.
//!
//! Nothing is synced, as when an archive is unpacked. The two programs are the system's own. They
//! write to memory, and their output is checked after the clock has stopped.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read, Seek};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use rustix::fs::{MemfdFlags, memfd_create};
use serde::Serialize;

use crate::load::now;
use crate::message::Id;

const FILES_PER_DIRECTORY: u64 = 100;
const DIRECTORIES_PER_PARENT: u64 = 32;

/// The options of `bench tree`.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// Where to make the tree
    #[arg(long, value_name = "PATH")]
    dir: PathBuf,
    /// How many files of 1 to 8 KB it has
    #[arg(long, default_value_t = 100_000)]
    files: u64,
    /// Leave the tree where it is, instead of removing it once it is checked
    #[arg(long)]
    keep: bool,
    /// Print JSON instead of a table
    #[arg(long)]
    json: bool,
}

/// One timed step. The names are those of the other benchmarks' JSON.
#[derive(Serialize)]
struct Step {
    started_s: f64,
    seconds: f64,
    ops_per_s: f64,
}

#[derive(Serialize)]
struct Report {
    files: u64,
    create: Step,
    ls: Step,
    tar: Step,
}

/// Each file's path from the root, starting with `./`, and what it holds.
type Files = BTreeMap<String, Id>;

pub fn run(options: &Options) -> Result<()> {
    let run: u64 = rand::random();
    let root = options.dir.join(format!("tree-{run:x}"));
    let file = |sequence: u64| {
        let dir = sequence / FILES_PER_DIRECTORY;
        let path = format!("./{}/{dir}/{sequence}", dir / DIRECTORIES_PER_PARENT);
        (path, Id { run, writer: 0, sequence })
    };
    let files: Files = (0..options.files).map(file).collect();
    let time = |step: &dyn Fn() -> Result<()>| {
        let start = now();
        step()?;
        let seconds = now().saturating_sub(start).as_secs_f64();
        let ops_per_s = options.files as f64 / seconds;
        anyhow::Ok(Step { started_s: start.as_secs_f64(), seconds, ops_per_s })
    };

    let create = time(&|| create(&root, &files))?;
    nix::unistd::syncfs(File::open(&root)?)?;
    let (listing, archive) = (memory_file()?, memory_file()?);
    let ls = time(&|| capture(&root, &["ls", "-lR", "."], &listing))?;
    let tar = time(&|| capture(&root, &["tar", "c", "."], &archive))?;
    check_listing(listing, files.clone()).context("`ls -lR` is wrong")?;
    check_archive(archive, files).context("`tar c` is wrong")?;

    let report = Report { files: options.files, create, ls, tar };
    if options.json {
        println!("{}", serde_json::to_string(&report)?);
    } else {
        println!("{} files, every name, size and byte checked", report.files);
        for (name, step) in
            [("create", report.create), ("ls -lR", report.ls), ("tar c", report.tar)]
        {
            println!("  {name:<8}{:7.2} s{:9.0} files a second", step.seconds, step.ops_per_s);
        }
    }
    if !options.keep {
        fs::remove_dir_all(root)?;
    }
    Ok(())
}

fn create(root: &Path, files: &Files) -> Result<()> {
    fs::create_dir_all(root).with_context(|| format!("cannot make {}", root.display()))?;
    let mut made = "";
    for (path, id) in files {
        let (dir, name) = path[2..].rsplit_once('/').expect("a file is in a directory");
        if std::mem::replace(&mut made, dir) != dir {
            fs::create_dir_all(root.join(dir))?;
        }
        fs::write(root.join(dir).join(name), id.mail())?;
    }
    Ok(())
}

fn memory_file() -> Result<File> {
    Ok(memfd_create("output", MemfdFlags::CLOEXEC)?.into())
}

/// Runs a program in `dir`, and leaves `output` positioned at the start of what it printed.
fn capture(dir: &Path, words: &[&str], mut output: &File) -> Result<()> {
    let mut command = Command::new(words[0]);
    command.args(&words[1..]).current_dir(dir).env("LC_ALL", "C").stdout(output.try_clone()?);
    ensure!(command.status()?.success(), "{command:?} failed");
    Ok(output.rewind()?)
}

fn check_listing(listing: File, mut missing: Files) -> Result<()> {
    let mut dir = String::new();
    for line in BufReader::new(listing).lines() {
        let line = line?;
        if let Some(heading) = line.strip_suffix(':') {
            heading.clone_into(&mut dir);
        } else if let [mode, _, _, _, size, .., name] =
            line.split_whitespace().collect::<Vec<_>>()[..]
            && !mode.starts_with('d')
        {
            let expected = missing.remove(&format!("{dir}/{name}")).map(Id::mail_len);
            ensure!(expected == Some(size.parse()?), "in {dir}: {line}");
        }
    }
    ensure!(missing.is_empty(), "{} files are missing", missing.len());
    Ok(())
}

fn check_archive(archive: File, mut missing: Files) -> Result<()> {
    for entry in tar::Archive::new(BufReader::new(archive)).entries()? {
        let (mut entry, mut bytes) = (entry?, Vec::new());
        if !entry.header().entry_type().is_dir() {
            let path = String::from_utf8_lossy(&entry.path_bytes()).into_owned();
            entry.read_to_end(&mut bytes)?;
            ensure!(missing.remove(&path).map(Id::mail) == Some(bytes), "{path} is wrong");
        }
    }
    ensure!(missing.is_empty(), "{} files are missing", missing.len());
    Ok(())
}
