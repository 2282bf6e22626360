//! Finds the programs for the tests in `tests/`, which run them on real clusters.

use std::env;
use std::path::PathBuf;
use std::sync::LazyLock;

/// The path of the `emberfs` command under test. It is in the directory that `EMBERFS_BUILD` names,
/// or else in that of the test's own profile.
pub static EMBERFS: LazyLock<&str> = LazyLock::new(|| {
    let own = || env::current_exe().unwrap().ancestors().nth(2).unwrap().into();
    let command = env::var_os("EMBERFS_BUILD").map_or_else(own, PathBuf::from).join("emberfs");
    assert!(command.exists(), "{} is missing: `scripts/quick` builds it", command.display());
    command.into_os_string().into_string().unwrap().leak()
});
