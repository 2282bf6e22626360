//! Finds the programs for the tests in `tests/`, which run them on real clusters.

mod older_child;

use std::path::PathBuf;
use std::process::Command;
use std::sync::LazyLock;
use std::{env, thread};

pub use older_child::OlderChild;

/// The path of the `emberfs` command under test. It is in the directory that `EMBERFS_BUILD` names,
/// or else in that of the test's own profile.
pub static EMBERFS: LazyLock<&str> = LazyLock::new(|| {
    let own = || env::current_exe().unwrap().ancestors().nth(2).unwrap().into();
    let command = env::var_os("EMBERFS_BUILD").map_or_else(own, PathBuf::from).join("emberfs");
    assert!(command.exists(), "{} is missing: `scripts/quick` builds it", command.display());
    command.into_os_string().into_string().unwrap().leak()
});

/// The path of the last release's `emberfs` command. It is in the directory that `EMBERFS_OLD` names, or else
/// where `make last-release` puts it.
pub static LAST_RELEASE: LazyLock<&str> = LazyLock::new(|| {
    release_in(
        env::var_os("EMBERFS_OLD").map_or_else(|| tools().join("release-0.6"), PathBuf::from),
    )
});

/// The same for release 0.5, which is the last that can write the backups of protocol version 2.
pub static RELEASE_0_5: LazyLock<&str> = LazyLock::new(|| release_in(tools().join("release-0.5")));

fn tools() -> PathBuf {
    concat!(env!("CARGO_MANIFEST_DIR"), "/../../.tools").into()
}

fn release_in(mut command: PathBuf) -> &'static str {
    command.push("emberfs");
    assert!(command.exists(), "{} is missing: `make last-release` builds it", command.display());
    command.into_os_string().into_string().unwrap().leak()
}

/// Runs the calling test again under the library, and returns whether this is that run. Only there can a
/// change return before it is committed.
pub fn is_under_library() -> bool {
    is_run_by(&["exec", "--real-descriptors"])
}

/// The same with lazy descriptors. A real one keeps other nodes from getting its file's write lease.
pub fn is_under_lazy_library() -> bool {
    is_run_by(&["exec"])
}

fn is_run_by(command: &[&str]) -> bool {
    const VARIABLE: &str = "EMBERFS_TEST_UNDER_LIBRARY";
    if env::var_os(VARIABLE).is_some() {
        return true;
    }
    let mut again = Command::new(*EMBERFS);
    again.args(command).arg(env::current_exe().unwrap()).env(VARIABLE, "");
    again.args(["--exact", thread::current().name().unwrap(), "--nocapture"]);
    let output = again.output().unwrap();
    let printed = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(printed.contains("test result: ok. 1 passed"), "{printed}");
    false
}
