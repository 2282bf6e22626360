//! The checks by which `emberfs doctor` tries the settings that name something outside the node.

use std::net::{TcpStream, ToSocketAddrs};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;
use std::{env, thread};

use anyhow::{Context, Result, ensure};
use emberfs_admin::Config;
use emberfs_admin::backup::Settings;
use emberfs_backup::Repository;

use crate::list;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// Well within the time that systemd gives a reload.
const REPOSITORY_TIMEOUT: Duration = Duration::from_secs(15);

pub fn http(config: &Config, running: Option<&Config>) -> Result<String> {
    emberfs_daemon::settings::check_address(config.http, running.map(|it| it.http))
        .with_context(|| format!("correct `http`; {} cannot be used", config.http))?;
    Ok(config.http.to_string())
}

pub fn backup(settings: &Settings) -> Result<String> {
    let access = settings.access().context("correct `backup.key_file`")?;
    let (sender, opened) = std::sync::mpsc::channel();
    thread::spawn(move || sender.send(Repository::open(&access).map(drop)));
    let opened = opened.recv_timeout(REPOSITORY_TIMEOUT);
    opened.with_context(|| format!("{} does not answer", settings.repo))??;
    Ok(format!("the key opens {}", settings.repo))
}

pub fn on_move(program: &str) -> Result<String> {
    let can_run =
        |path: &Path| path.metadata().is_ok_and(|it| it.is_file() && it.mode() & 0o111 != 0);
    let search = env::var_os("PATH").unwrap_or_default();
    ensure!(
        can_run(program.as_ref())
            || env::split_paths(&search).any(|dir| can_run(&dir.join(program))),
        "{program:?} is not a program. Give it and each of its arguments as a string of its own"
    );
    Ok(program.into())
}

pub fn endpoints(urls: &[String]) -> Result<String> {
    let is_silent = |url: &&String| {
        let address = url.rsplit("://").next().unwrap_or_default().trim_end_matches('/');
        let mut addresses = address.to_socket_addrs().into_iter().flatten();
        !addresses.any(|it| TcpStream::connect_timeout(&it, CONNECT_TIMEOUT).is_ok())
    };
    let silent: Vec<_> = urls.iter().filter(is_silent).collect();
    ensure!(
        silent.is_empty(),
        "cannot reach {}: start etcd there, or correct `endpoints`",
        list(silent)
    );
    Ok(format!("all {} endpoints can be reached", urls.len()))
}
