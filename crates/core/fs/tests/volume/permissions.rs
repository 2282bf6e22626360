//! Linux's rules, for callers that the kernel has not checked.

use emberfs_types::{Caller, Errno, InodeId, Kind, Op, SetAttr, SetTime, Timestamp};

use crate::fixture::*;

const OWNER: u32 = 100;
const MEMBER: u32 = 101;
const OTHER_USER: u32 = 102;
const GROUP: u32 = 50;

const OK: Result<(), Errno> = Ok(());
const EACCES: Result<(), Errno> = Err(Errno::EACCES);
const EPERM: Result<(), Errno> = Err(Errno::EPERM);

/// Each user has a group of the same number. All but the other user are also in [`GROUP`].
fn user(uid: u32) -> Caller {
    let groups = if uid == OTHER_USER { vec![] } else { vec![GROUP] };
    Caller { uid, gid: uid, groups: Some(groups), ..process(uid) }
}

fn owned(primary: &mut Primary, dir: InodeId, name: &str, kind: Kind, mode: u16) -> InodeId {
    let inode = primary.make(dir, name, kind);
    primary.run(inode, &chown(Some(OWNER), Some(GROUP))).unwrap();
    primary.run(inode, &chmod(mode)).unwrap();
    inode
}

/// Checks what the owner, a member of the group and any other user get. Root may do anything, and so
/// may any user whom the kernel has let through.
#[track_caller]
fn check(primary: &mut Primary, inode: InodeId, op: &Op, expected: [Result<(), Errno>; 3]) {
    let mut outcome = |caller| primary.plan(&caller, inode, op).answer.map(drop);
    assert_eq!([OWNER, MEMBER, OTHER_USER].map(|uid| outcome(user(uid))), expected);
    assert_eq!(outcome(user(0)), OK);
    assert_eq!(outcome(Caller { groups: None, ..user(OTHER_USER) }), OK);
}

#[track_caller]
fn check_file(mode: u16, op: &Op, expected: [Result<(), Errno>; 3]) {
    let mut primary = Primary::new();
    let file = owned(&mut primary, ROOT, "file", Kind::File, mode);
    check(&mut primary, file, op, expected);
}

/// The directory holds `file`, which is the member's.
#[track_caller]
fn check_dir(mode: u16, op: impl Fn(InodeId) -> Op, expected: [Result<(), Errno>; 3]) {
    let mut primary = Primary::new();
    let dir = owned(&mut primary, ROOT, "dir", Kind::Directory, mode);
    let file = primary.make(dir, "file", Kind::File);
    primary.run(file, &chown(Some(MEMBER), None)).unwrap();
    check(&mut primary, dir, &op(dir), expected);
}

#[test]
fn only_the_first_class_that_matches_counts() {
    check_file(0o640, &Op::Open { access: 4 }, [OK, OK, EACCES]);
    check_file(0o640, &Op::Open { access: 6 }, [OK, EACCES, EACCES]);
    check_file(0o067, &Op::Open { access: 2 }, [EACCES, OK, OK]);
    check_file(0o707, &Op::Open { access: 1 }, [OK, EACCES, OK]);
}

#[test]
fn root_cannot_run_what_nobody_can() {
    let mut primary = Primary::new();
    let file = owned(&mut primary, ROOT, "file", Kind::File, 0o666);
    assert_eq!(primary.plan(&user(0), file, &Op::Open { access: 1 }).answer.map(drop), EACCES);
}

#[test]
fn names_need_search_to_find_and_write_to_change() {
    check_dir(0o716, |_| lookup("file"), [OK, OK, EACCES]);
    check_dir(0o752, |_| create("new", Kind::File, 0o600), [OK, EACCES, EACCES]);
    check_dir(0o775, |_| unlink("file"), [OK, OK, EACCES]);
    check_dir(0o775, |dir| rename("file", dir, "new"), [OK, OK, EACCES]);
    check_dir(0o777, |_| rename("file", ROOT, "new"), [EACCES; 3]);
    check_dir(0o777, |_| create("null", Kind::CharDevice, 0o600), [EPERM; 3]);
    check_dir(0o777, |_| create("pipe", Kind::Fifo, 0o600), [OK; 3]);
}

#[test]
fn a_sticky_directory_protects_names_from_other_users() {
    check_dir(0o1777, |_| unlink("file"), [OK, OK, EPERM]);
    check_dir(0o1777, |dir| rename("file", dir, "new"), [OK, OK, EPERM]);

    let mut primary = Primary::new();
    let dir = owned(&mut primary, ROOT, "dir", Kind::Directory, 0o1777);
    primary.make(dir, "roots", Kind::File);
    primary.make(ROOT, "source", Kind::File);
    primary.run(ROOT, &chmod(0o777)).unwrap();
    check(&mut primary, ROOT, &rename("source", dir, "roots"), [OK, EPERM, EPERM]);
}

#[test]
fn a_directory_must_be_writable_to_change_parents() {
    let mut primary = Primary::new();
    primary.run(ROOT, &chmod(0o777)).unwrap();
    owned(&mut primary, ROOT, "moved", Kind::Directory, 0o755);
    let to = owned(&mut primary, ROOT, "to", Kind::Directory, 0o777);
    check(&mut primary, ROOT, &rename("moved", ROOT, "new"), [OK; 3]);
    check(&mut primary, ROOT, &rename("moved", to, "new"), [OK, EACCES, EACCES]);
}

#[test]
fn another_users_file_can_be_linked_only_if_it_is_harmless() {
    for (mode, expected) in
        [(0o664, [OK, OK, EPERM]), (0o4666, [OK, EPERM, EPERM]), (0o2676, [OK, EPERM, EPERM])]
    {
        let mut primary = Primary::new();
        primary.run(ROOT, &chmod(0o777)).unwrap();
        let file = owned(&mut primary, ROOT, "file", Kind::File, mode);
        check(&mut primary, ROOT, &link("new", file), expected);
    }
}

#[test]
fn attributes_are_the_owners_to_set() {
    check_file(0o666, &chmod(0o600), [OK, EPERM, EPERM]);
    check_file(0o666, &chown(Some(MEMBER), None), [EPERM; 3]);
    check_file(0o666, &chown(Some(OWNER), Some(OWNER)), [OK, EPERM, EPERM]);
    check_file(0o666, &chown(None, Some(OTHER_USER)), [EPERM; 3]);
    check_file(0o000, &chown(None, None), [OK; 3]);
}

#[test]
fn a_writer_may_touch_and_truncate_but_not_choose_a_time() {
    let (now, then) = (Some(SetTime::Now), Some(SetTime::At(Timestamp::default())));
    let times = |atime, mtime| Op::SetAttr(SetAttr { atime, mtime, ..SetAttr::default() });
    check_file(0o464, &times(now, now), [OK, OK, EACCES]);
    check_file(0o464, &times(None, now), [OK, EPERM, EPERM]);
    check_file(0o464, &times(then, then), [OK, EPERM, EPERM]);
    check_file(0o464, &truncate(0), [EACCES, OK, EACCES]);
    let ftruncate = SetAttr { size: Some(0), mtime: now, opened: true, ..SetAttr::default() };
    check_file(0o000, &Op::SetAttr(ftruncate), [OK; 3]);
}

#[test]
fn set_id_bits_do_not_survive_a_change_of_owner_or_contents() {
    let punch = Op::Allocate { offset: 0, len: 1, zero: true, grow: false, drop_setid: false };
    let checked_by_kernel = Caller { groups: None, ..user(MEMBER) };
    let kill = Op::SetAttr(SetAttr { size: Some(0), drop_setid: true, ..SetAttr::default() });
    let cases = [
        (Kind::File, 0o6777, user(0), chown(Some(MEMBER), None), 0o777),
        (Kind::File, 0o6767, user(0), chown(Some(MEMBER), None), 0o2767),
        (Kind::Directory, 0o6777, user(0), chown(Some(MEMBER), None), 0o6777),
        (Kind::File, 0o6777, user(0), write(None, "x"), 0o6777),
        (Kind::File, 0o6777, user(MEMBER), write(None, "x"), 0o777),
        (Kind::File, 0o6767, user(OTHER_USER), write(None, "x"), 0o767),
        (Kind::File, 0o6777, user(MEMBER), truncate(1), 0o777),
        (Kind::File, 0o6777, user(MEMBER), punch, 0o777),
        (Kind::File, 0o6777, checked_by_kernel.clone(), write(None, "x"), 0o6777),
        (Kind::File, 0o6777, checked_by_kernel, kill, 0o777),
        (Kind::File, 0o600, user(OWNER), chmod(0o2755), 0o2755),
        (Kind::File, 0o600, Caller { groups: Some(vec![]), ..user(OWNER) }, chmod(0o2755), 0o755),
    ];
    for (kind, before, caller, op, after) in cases {
        let mut primary = Primary::new();
        let file = owned(&mut primary, ROOT, "file", kind, before);
        primary.call(&caller, file, &op).answer.unwrap();
        assert_eq!(primary.stat(file).mode, after, "{before:o} {caller:?} {op:?}");
    }
}

#[test]
fn a_set_group_id_directory_passes_on_its_group() {
    let cases = [
        (0o0777, OTHER_USER, Kind::File, 0o2755, (OTHER_USER, 0o2755)),
        (0o2777, OTHER_USER, Kind::File, 0o2755, (GROUP, 0o755)),
        (0o2777, MEMBER, Kind::File, 0o2755, (GROUP, 0o2755)),
        (0o2777, OTHER_USER, Kind::Directory, 0o755, (GROUP, 0o2755)),
    ];
    for (dir_mode, uid, kind, mode, expected) in cases {
        let mut primary = Primary::new();
        let dir = owned(&mut primary, ROOT, "dir", Kind::Directory, dir_mode);
        let (_, made) = found(primary.call(&user(uid), dir, &create("new", kind, mode)).answer);
        assert_eq!((made.uid, (made.gid, made.mode)), (uid, expected));
    }
}

#[test]
fn a_truncation_keeps_the_set_id_bits_only_for_a_caller_with_that_capability() {
    use emberfs_types::Capability::{Fowner, Fsetid};

    for (capability, kept) in [(Fsetid, 0o6755), (Fowner, 0o755)] {
        let (mut primary, mut caller) = (Primary::new(), user(OWNER));
        let file = owned(&mut primary, ROOT, "file", Kind::File, 0o6755);
        caller.add_capabilities(capability.bit(), &[[OWNER, 1]], &[[GROUP, 1]]);
        assert_eq!(found(primary.plan(&caller, file, &truncate(1)).answer).1.mode, kept);
    }
}

#[test]
fn a_capability_reaches_only_its_own_calls_and_the_ids_of_the_callers_namespace() {
    use emberfs_types::Capability::{Chown, DacOverride, DacReadSearch, Fowner};

    let mut primary = Primary::new();
    let sticky = owned(&mut primary, ROOT, "sticky", Kind::Directory, 0o1777);
    let closed = owned(&mut primary, ROOT, "closed", Kind::Directory, 0o700);
    let file = owned(&mut primary, sticky, "file", Kind::File, 0o600);
    owned(&mut primary, closed, "file", Kind::File, 0o600);
    let cases = [
        (sticky, unlink("file"), Fowner, EPERM),
        (sticky, rename("file", sticky, "other"), Fowner, EPERM),
        (file, chmod(0o666), Fowner, EPERM),
        (file, chown(Some(OTHER_USER), None), Chown, EPERM),
        (closed, unlink("file"), DacOverride, EACCES),
    ];
    for (inode, op, needed, refusal) in cases {
        for capability in [Chown, DacOverride, DacReadSearch, Fowner] {
            for (users, is_mapped) in
                [([OWNER, 1], true), ([0, OWNER], false), ([MEMBER, 9], false)]
            {
                let mut caller = user(OTHER_USER);
                caller.add_capabilities(capability.bit(), &[users], &[[GROUP, 1]]);
                let expected = if is_mapped && capability == needed { OK } else { refusal };
                let outcome = primary.plan(&caller, inode, &op).answer.map(drop);
                assert_eq!(outcome, expected, "{op:?} with {capability:?} over {users:?}");
            }
        }
    }
}
