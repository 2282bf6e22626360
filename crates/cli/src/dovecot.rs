//! Checks that a node's settings cover the Dovecot that runs beside it.

use std::path::{Path, PathBuf};
use std::process::Command;

use emberfs_admin::{Config, DOVECOT};

/// The programs of Dovecot's services that are running, wherever it is installed.
pub fn running_programs() -> Vec<PathBuf> {
    let processes = procfs::process::all_processes().into_iter().flatten().flatten();
    let programs = processes.filter_map(|process| process.exe().ok());
    programs
        .filter(|program| program.parent().is_some_and(|dir| dir.ends_with("dovecot")))
        .collect()
}

/// The format, such as `maildir`, in which this machine's Dovecot keeps mail on `mount`. What a userdb says is missed.
pub fn format_on(mount: &Path) -> Option<String> {
    let output = Command::new("doveconf").arg("-n").output().ok()?;
    let settings = String::from_utf8_lossy(&output.stdout);
    // The inbox's namespace overrides the general settings, which in Debian name mbox.
    let inbox = settings.lines().skip_while(|&it| it != "namespace inbox {");
    let lines = inbox.take_while(|&it| it != "}").map(str::trim).chain(settings.lines());
    let value = |name| lines.clone().find_map(|it| it.strip_prefix(name)?.strip_prefix(" = "));
    // Dovecot 2.4 has split `mail_location` in two.
    let (format, path) = value("location").or_else(|| value("mail_location")).map_or_else(
        || value("mail_driver").zip(value("mail_path")),
        |location| location.split_once(':'),
    )?;
    let path = if path.starts_with('/') { path } else { value("mail_home")? };
    Path::new(path).starts_with(mount).then(|| format.into())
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
