//! Ordinary programs, under every kind of descriptor.

use std::process::Command;

use emberfs_system::EMBERFS;

use crate::{Descriptors, LAZY, builder, check_alone_with, check_with, raw_contents};

const ALL: Descriptors = &["lazy", "real", "mixed"];

/// Runs a script under the library in an empty directory. `$OTHER` is that directory on another node.
fn check(shell: &str, script: &str, expected: &str) {
    check_with(ALL, |dir, other| {
        let script = format!("set -e; cd \"$DIR\"\n{{\n{script}\n}} > output");
        let output = Command::new(*EMBERFS)
            .args(["exec", shell, "-c", &script])
            .envs([("DIR", dir), ("OTHER", other), ("HOME", dir)])
            .output()
            .unwrap();
        assert!(output.status.success(), "{output:?}");
        assert_eq!(String::from_utf8_lossy(&output.stderr), "");
        assert_eq!(String::from_utf8_lossy(&raw_contents(&other.join("output"))), expected);
    });
}

const SHELL_SCRIPT: &str = r#"
    mkdir -p a/b; cd a/b
    exec 7> file; echo one >&7; (echo two >&7); sh -c 'echo three >&7'; echo four >> file
    while read line; do echo "<$line>"; done < file
    exec 8< file; rm file; cat /dev/fd/8 | wc -l
    printf '#!/bin/sh\necho ran\n' > run; chmod +x run; ./run
    cd ..; mv b c; echo */*; cd c; basename "$(pwd -P)"
    flock lock sh -c 'flock -n "$OTHER/a/c/lock" true || echo held'"#;
const SHELL_OUTPUT: &str = "<one>\n<two>\n<three>\n<four>\n4\nran\nc/run\nc\nheld\n";

#[test]
fn sh_redirects_globs_and_changes_directory() {
    check("sh", SHELL_SCRIPT, SHELL_OUTPUT);
}

#[test]
fn bash_redirects_globs_and_changes_directory() {
    check("bash", SHELL_SCRIPT, SHELL_OUTPUT);
}

const TREE: &str = "mkdir -p tree/a/b tree/empty; seq 300000 > tree/a/big; ln -s a/big tree/link
    for n in $(seq 50); do echo $n > tree/a/b/$n; done; chmod 751 tree/a/b/7; touch -d @1000 tree/a/b/8";

#[test]
fn cp_tar_and_rsync_copy_a_tree() {
    let script = format!(
        r#"{TREE}
        cp -a tree by-cp; mkdir by-tar; tar c -C tree . | tar xp -C by-tar; rsync -a tree/ by-rsync
        for copy in by-cp by-tar by-rsync; do
            diff -r tree "$OTHER/$copy"; stat -c %a $copy/a/b/7; stat -c %Y $copy/a/b/8
        done
        find by-cp -name '4?' -execdir cat {{}} + | wc -l; rm -r tree by-*; ls"#
    );
    check("sh", &script, "751\n1000\n751\n1000\n751\n1000\n10\noutput\n");
}

#[test]
fn git_commits_packs_and_clones() {
    let script = format!(
        r#"{TREE}
        git config --global user.name Ada; git config --global user.email ada@example.org
        (cd tree; git init -q -b main; git add .; git commit -qm one; git mv a z; git commit -qm two
        git gc -q; git fsck; git status -s)
        git clone -q "$OTHER/tree" clone; git -C clone log --format=%s; tail -1 clone/z/big"#
    );
    check("sh", &script, "two\none\n300000\n");
}

#[test]
fn sqlite_serialises_writers_on_two_nodes() {
    let script = r#"
        sql() { sqlite3 -cmd '.timeout 60000' "$@"; }
        sql db 'create table t (n); insert into t values (0)'
        for db in db "$OTHER/db"; do
            yes 'update t set n = n + 1;' | head -50 | sql "$db" &
        done
        wait; sql db 'select n from t; pragma integrity_check'"#;
    check("sh", script, "100\nok\n");
}

#[test]
fn python_uses_files_directories_mappings_and_children() {
    let script = r#"python3 - <<'END'
import fcntl, mailbox, mmap, os, select, shutil, subprocess
box = mailbox.Maildir("box")
for n in range(20):
    box.add(f"Subject: {n}\n\nbody")
shutil.copytree("box", "copy")
print(len(mailbox.Maildir(os.environ["OTHER"] + "/copy")))
shutil.rmtree("copy")
os.chdir("box")
with open("log", "w+") as log:
    log.write("parent\n"), log.flush()
    subprocess.run(["ls", "-d", "new"], stdout=log, check=True)
    log.write("again\n"), log.flush()
    print(mmap.mmap(log.fileno(), 0, access=mmap.ACCESS_COPY)[:], fcntl.fcntl(log, fcntl.F_GETSIG))
with open("log") as log:
    print(select.select([log], [], [])[0] == [log], log.isatty(), flush=True)
os.chdir("cur")
os.system("basename $(pwd -P)")
END"#;
    check("sh", script, "20\nb'parent\\nnew\\nagain\\n' 0\nTrue False\ncur\n");
}

#[test]
fn status_shows_how_each_program_was_served_after_it_has_exited() {
    check_alone_with(LAZY, builder(), |cluster| {
        let (mount, file) = (cluster.mount(1), cluster.mount(1).join("file"));
        cluster.emberfs(&[&"exec", &"touch", &file]).unwrap();
        cluster.emberfs(&[&"exec", &"--real-descriptors", &"cat", &file]).unwrap();
        let status = cluster.emberfs(&[&"status", &mount]).unwrap();
        let row = |program| -> Vec<_> {
            let row = status.lines().find(|line| line.ends_with(program)).expect(&status);
            row.split_whitespace().collect()
        };
        assert!(status.contains("in process  ring    FUSE    upgrades  program"), "{status}");
        assert_ne!(row(" touch")[2], "0.0%", "{status}");
        assert_eq!(row(" cat")[4], "1", "{status}");
    });
}
