//! Checks that a node's settings cover the Dovecot that runs beside it.

use std::path::{Path, PathBuf};

use emberfs_admin::{Config, DOVECOT};

/// The programs of Dovecot's services that are running, wherever it is installed.
pub fn running_programs() -> Vec<PathBuf> {
    let processes = procfs::process::all_processes().into_iter().flatten().flatten();
    let programs = processes.filter_map(|process| process.exe().ok());
    programs
        .filter(|program| program.parent().is_some_and(|dir| dir.ends_with("dovecot")))
        .collect()
}

/// What a node's configuration lacks for these programs.
pub fn missing_settings(config: &Config, programs: &[PathBuf]) -> Vec<String> {
    let config = config.protections();
    let is_covered = |program: &&PathBuf| {
        config.fail_stop.iter().any(|prefix| program.to_string_lossy().starts_with(prefix))
    };
    let uncovered = programs.iter().find(|it| !is_covered(it)).map(PathBuf::as_path);
    let dir = uncovered.and_then(Path::parent);
    let dir = dir.map(|dir| format!("\"{}/\" to `fail_stop`", dir.display()));
    let names = DOVECOT.lock_files.iter().filter(|&name| !config.lock_files.contains(name));
    dir.into_iter().chain(names.map(|name| format!("{name:?} to `lock_files`"))).collect()
}
