//! The node settings that Dovecot needs, as its example gives them. The daemon knows nothing of Dovecot.

use std::path::{Path, PathBuf};

use emberfs_admin::Config;
use serde::Deserialize;

/// The contents of `examples/dovecot/emberfs.toml`.
#[derive(Deserialize)]
pub struct DovecotSettings {
    /// For [`Config::fail_stop`].
    pub fail_stop: Vec<String>,
    /// For [`Config::lock_files`].
    pub lock_files: Vec<String>,
}

impl DovecotSettings {
    /// The example's settings.
    pub fn example() -> Self {
        let text = include_str!("../../../examples/dovecot/emberfs.toml");
        toml::from_str(text).expect("the example is valid")
    }
}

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
    let is_covered = |program: &&PathBuf| {
        config.fail_stop.iter().any(|prefix| program.to_string_lossy().starts_with(prefix))
    };
    let uncovered = programs.iter().find(|it| !is_covered(it)).map(PathBuf::as_path);
    let dir = uncovered.and_then(Path::parent);
    let dir = dir.map(|dir| format!("\"{}/\" to `fail_stop`", dir.display()));
    let names = DovecotSettings::example().lock_files.into_iter();
    let names = names.filter(|name| !config.lock_files.contains(name));
    dir.into_iter().chain(names.map(|name| format!("{name:?} to `lock_files`"))).collect()
}
