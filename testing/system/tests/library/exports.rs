//! Every function of the C library is either hooked, or known to need no hook.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs};

use emberfs_system::EMBERFS;

fn exported_functions(library: &Path) -> BTreeSet<String> {
    let output = Command::new("nm").args(["-D", "--defined-only"]).arg(library).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    let function = |line: &str| match line.split(['@', ' ']).collect::<Vec<_>>()[..] {
        [.., "GLIBC_PRIVATE"] => None,
        [_, "T" | "W" | "i", name, ..] => Some(name.to_owned()),
        _ => None,
    };
    String::from_utf8(output.stdout).unwrap().lines().filter_map(function).collect()
}

/// The C library of this process, unless `EMBERFS_TEST_LIBC` names another `libc.so.6`.
fn libc_path() -> PathBuf {
    let maps = fs::read_to_string("/proc/self/maps").unwrap();
    let own = || maps.split_whitespace().find(|it| it.ends_with("/libc.so.6")).unwrap().into();
    env::var_os("EMBERFS_TEST_LIBC").unwrap_or_else(own).into()
}

#[test]
fn every_function_that_libc_exports_is_classified() {
    let lines = include_str!("unhooked.txt").lines().filter(|line| !line.starts_with('#'));
    let patterns: Vec<_> = lines.flat_map(str::split_whitespace).collect();
    let is_listed = |name: &&String| {
        let fits = |it: &&str| it.strip_suffix('*').map_or(it == name, |it| name.starts_with(it));
        patterns.iter().any(fits)
    };
    let hooked = exported_functions(&Path::new(*EMBERFS).with_file_name("libemberfs_preload.so"));
    let all = exported_functions(&libc_path());
    assert!(all.contains("open") && hooked.contains("open"));
    let unknown: Vec<_> = all.difference(&hooked).filter(|it| !is_listed(it)).collect();
    assert!(unknown.is_empty(), "hook these, or add them to unhooked.txt: {unknown:?}");
    let both: Vec<_> = hooked.iter().filter(is_listed).collect();
    assert!(both.is_empty(), "unhooked.txt would hide the loss of these hooks: {both:?}");
}
