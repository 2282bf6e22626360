//! `emberfs events`: where each volume is, and then each move, as lines of JSON.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use emberfs_admin::moves::{Location, SOCKET};
use emberfs_admin::{self as admin, mounts};
use emberfs_host::console;

/// How often a daemon that is down is tried.
const RETRY: Duration = Duration::from_millis(200);

/// Goes on through restarts of the daemon, until the mount has gone, or a line cannot be written.
pub fn run(path: &Path) -> Result<()> {
    let found = mounts::containing(path).map_err(|error| admin::Error::Path(path.into(), error))?;
    let (mount, _) = found.ok_or_else(|| admin::Error::NotMounted(path.into()))?;
    let connect = || admin::connect(&mount.runtime_dir, SOCKET);
    let mut stream = connect().map_err(admin::Error::Unreachable)?;
    let mut printed = BTreeMap::new();
    loop {
        let mut reader = BufReader::new(stream);
        let mut line = String::new();
        while reader.read_line(&mut line).is_ok() && line.ends_with('\n') {
            let news: Location = serde_json::from_str(&line).map_err(admin::Error::Garbled)?;
            let is_new = printed.insert(news.volume, news.clone()) != Some(news);
            if is_new && !console::out(&line) {
                return Ok(());
            }
            line.clear();
        }
        stream = loop {
            thread::sleep(RETRY);
            match connect() {
                Ok(stream) => break stream,
                Err(_) if matches!(mounts::containing(path), Ok(Some(_))) => {}
                Err(_) => return Err(admin::Error::NotMounted(path.into()).into()),
            }
        };
    }
}
