//! What the commands print of a name that a user has chosen.

use std::fs;
use std::process::Command;

use emberfs_system::EMBERFS;

use crate::{Repo, builder, healthy, json_of, text};

#[test]
fn no_control_character_of_a_name_reaches_the_terminal() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let mount = cluster.mount(1);
    let file = mount.join("start\x1b[2J\u{9b}2J\r\nforged");
    let check = |command: &mut Command| {
        let output = command.output().unwrap();
        let printed = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        let is_safe = |line: &str| !line.contains(char::is_control) && !line.starts_with("forged");
        assert!(printed.contains("forged") && printed.split('\n').all(is_safe), "{printed:?}");
    };
    let undelete = |options: &[&str]| {
        let mut command = Command::new(*EMBERFS);
        command.arg("undelete").arg(&mount).arg("--since=1h").args(options);
        command
    };
    cluster.emberfs(&[&"volume", &"set", &mount, &"--keep-deleted=1d"]).unwrap();
    fs::write(&file, "old").unwrap();
    fs::remove_file(&file).unwrap();
    check(&mut undelete(&["--dry-run"]));
    check(&mut undelete(&["--dry-run", "--json"]));
    let report = json_of(&mut undelete(&["--dry-run", "--json"]));
    assert_eq!(Some(text(&report["restored"][0])), file.to_str());
    fs::write(&file, "new").unwrap();
    check(&mut undelete(&[]));
    repo.run(&mount);
    check(&mut repo.command(&[&"restore", &"/", &"--into", &mount]));
    let into = repo.path("into");
    fs::create_dir_all(into.join(file.file_name().unwrap())).unwrap();
    check(&mut repo.command(&[&"restore", &"/", &"--into", &into, &"--keep-going"]));
}
