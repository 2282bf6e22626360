//! R5: an answer waits for the uncommitted changes that it reveals, and for no others.

use emberfs_types::{Index, InodeId, Kind, Op};

use crate::fixture::*;

const ME: u32 = 10;
const OTHER: u32 = 20;

/// `/dir` with `file` and an empty `sub`, all committed.
fn tree() -> (Primary, [InodeId; 3]) {
    let mut primary = Primary::new();
    let dir = primary.make(ROOT, "dir", Kind::Directory);
    let file = primary.make(dir, "file", Kind::File);
    let sub = primary.make(dir, "sub", Kind::Directory);
    primary.volume.committed(primary.last());
    (primary, [dir, file, sub])
}

/// Makes the changes, and checks which of them (counted from 1) my call must wait for.
#[track_caller]
fn check(changes: &[(u32, InodeId, Op)], inode: InodeId, op: &Op, waits_for: Option<u64>) {
    let (mut primary, _) = tree();
    let before = primary.last();
    for (pid, inode, change) in changes {
        primary.call(&process(*pid), *inode, change).answer.unwrap();
    }
    let expected = Index(waits_for.map_or(0, |nth| before.0 + nth));
    assert_eq!(primary.plan(&process(ME), inode, op).commit_dependency, expected);
    primary.volume.committed(primary.last());
    assert_eq!(primary.plan(&process(ME), inode, op).commit_dependency, Index(0));
}

fn new(name: &str) -> Op {
    create(name, Kind::File, 0o644)
}

#[test]
fn a_read_waits_even_for_the_readers_own_writes() {
    let (_, [dir, file, _]) = tree();
    check(&[(ME, file, write(None, "x"))], file, &read(0, 1), Some(1));
    check(&[(ME, file, truncate(9)), (OTHER, dir, new("x"))], file, &read(0, 1), Some(1));
}

#[test]
fn a_read_at_the_end_waits_only_for_the_writes_of_others() {
    let (_, [_, file, _]) = tree();
    check(&[(ME, file, write(None, "x"))], file, &read(1, 9), None);
    check(&[(OTHER, file, write(None, "x")), (ME, file, truncate(1))], file, &read(1, 9), Some(1));
    check(&[(ME, file, write(None, "x")), (ME, file, truncate(0))], file, &read(0, 9), Some(2));
}

#[test]
fn own_names_and_attributes_are_free() {
    let (_, [dir, file, _]) = tree();
    check(&[(ME, file, write(None, "x"))], file, &Op::GetAttr, None);
    check(&[(ME, dir, new("x"))], dir, &lookup("x"), None);
    check(&[(ME, dir, new("x"))], dir, &new("x"), None);
    check(&[(ME, dir, unlink("file"))], dir, &lookup("file"), None);
    check(&[(ME, dir, new("x"))], dir, &LIST, None);
}

#[test]
fn the_names_and_attributes_of_others_are_waited_for() {
    let (_, [dir, file, sub]) = tree();
    let written = [(OTHER, file, write(None, "x"))];
    check(&written, file, &Op::GetAttr, Some(1));
    check(&written, file, &Op::Open { access: 4 }, Some(1));
    check(&written, dir, &lookup("file"), Some(1));
    check(&written, file, &chmod(0o600), Some(1));
    check(&written, sub, &link("x", file), Some(1));
    check(&[(OTHER, dir, new("x"))], dir, &lookup("x"), Some(1));
    check(&[(OTHER, dir, new("x"))], dir, &Op::GetAttr, Some(1));
    check(&[(OTHER, dir, unlink("file"))], dir, &LIST, Some(1));
    check(&[(OTHER, dir, unlink("file"))], dir, &new("file"), Some(1));
}

#[test]
fn an_error_waits_for_its_cause() {
    let (_, [dir, _, sub]) = tree();
    check(&[(OTHER, dir, new("x"))], dir, &new("x"), Some(1));
    check(&[(OTHER, dir, unlink("file"))], dir, &lookup("file"), Some(1));
    check(&[(OTHER, sub, new("x"))], dir, &rmdir("sub"), Some(1));
    check(&[(OTHER, dir, rmdir("sub"))], sub, &new("x"), Some(1));
}

#[test]
fn a_foreign_change_is_not_hidden_by_later_ones_of_my_own() {
    let (_, [dir, file, _]) = tree();
    let append = |pid| (pid, file, write(None, "x"));
    check(&[append(ME), append(OTHER), append(ME), append(ME)], file, &Op::GetAttr, Some(2));
    check(&[(OTHER, dir, unlink("file")), (ME, dir, new("file"))], dir, &lookup("file"), Some(1));
}

#[test]
fn a_call_about_one_name_waits_for_the_directory_but_not_for_its_other_names() {
    let (_, [dir, ..]) = tree();
    let changes = [(OTHER, dir, chmod(0o700)), (OTHER, dir, new("x")), (OTHER, dir, rmdir("sub"))];
    for op in [lookup("file"), lookup("absent"), new("y"), unlink("file"), rename("file", dir, "y")]
    {
        check(&changes[1..], dir, &op, None);
        check(&changes, dir, &op, Some(1));
    }
}

#[test]
fn a_write_waits_for_nothing() {
    let (_, [_, file, _]) = tree();
    check(&[(OTHER, file, write(None, "x"))], file, &write(None, "y"), None);
}

#[test]
fn what_an_earlier_primary_did_is_foreign_to_everyone() {
    let (mut primary, [dir, ..]) = tree();
    primary.call(&process(ME), dir, &new("x"));
    let created = primary.last();
    primary.take_over(primary.stream.len(), 0);
    assert_eq!(primary.plan(&process(ME), dir, &lookup("x")).commit_dependency, created);
}

#[test]
fn a_plan_names_the_inodes_whose_leases_matter() {
    let (mut primary, [dir, file, sub]) = tree();
    let victim = primary.make(sub, "victim", Kind::File);
    let cases = [
        (lookup("file"), vec![dir, file]),
        (lookup("absent"), vec![dir]),
        (new("file"), vec![dir, file]),
        (LIST, vec![dir]),
        (unlink("file"), vec![dir, file]),
        (rename("file", sub, "victim"), vec![dir, file, sub, victim]),
    ];
    for (op, expected) in cases {
        let mut touches = primary.plan(&process(ME), dir, &op).touches;
        touches.sort_unstable();
        assert_eq!(touches[..], expected, "{op:?}");
    }
}
