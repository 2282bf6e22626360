//! A call fails with `ESTALE` if another machine has changed what its kernel relies on.

use emberfs_types::{
    Create, Errno, FileId, InodeId, Kind, Name, Op, Premise, RenameMode, Reply, SetAttr,
};

use crate::rig::{A, B, D, Open, Rig, create, write};

fn name(text: &str) -> Name {
    Name::new(text.as_bytes()).unwrap()
}

fn make_directory(rig: &mut Rig, top: Open, name: &str) -> InodeId {
    let Op::Create(file) = create(name) else { panic!("it is a create") };
    let made = rig.call(top, Op::Create(Create { kind: Kind::Directory, ..file }));
    let Ok(Reply::Found(dir, _)) = made else { panic!("{made:?}") };
    dir.inode
}

fn rename(from: &str, to: &str) -> Op {
    let (to_dir, mode) = (InodeId::ROOT, RenameMode::Replace);
    Op::Rename { name: name(from), to_dir, to_name: name(to), mode }
}

#[test]
fn no_call_succeeds_whose_kernel_would_take_a_live_directory_for_removed() {
    let remove = Op::Remove { name: name("box"), directory: true };
    for node in [A, D] {
        for op in [remove.clone(), rename("fresh", "box")] {
            for fate in ["stays", "removed", "moved"] {
                let mut rig = Rig::new();
                let [here, there] =
                    [node, B].map(|node| Open { file: FileId::ROOT, ..rig.create(node) });
                make_directory(&mut rig, here, "fresh");
                let found = make_directory(&mut rig, here, "box");
                if fate != "stays" {
                    let away = if fate == "moved" { rename("box", "old") } else { remove.clone() };
                    rig.call(there, away).unwrap();
                    make_directory(&mut rig, there, "box");
                }
                rig.premise = Some(Premise::Removes(found));
                let expected = if fate == "moved" { Err(Errno::ESTALE) } else { Ok(Reply::Done) };
                assert_eq!(rig.call(here, op.clone()), expected, "{op:?}, {fate}");
            }
        }
    }
}

#[test]
fn a_change_that_was_allowed_for_roots_sake_fails_once_the_file_has_another_owner() {
    let mut rig = Rig::new();
    let file = rig.create(D);
    rig.premise = Some(Premise::IsRoots);
    let give_away = Op::SetAttr(SetAttr { uid: Some(1000), ..SetAttr::default() });
    rig.call(file, give_away).unwrap();
    let open_up = Op::SetAttr(SetAttr { mode: Some(0o777), ..SetAttr::default() });
    assert_eq!(rig.call(file, open_up), Err(Errno::ESTALE));
}

#[test]
fn two_names_count_as_links_only_while_both_lead_to_the_file() {
    let both =
        Op::LookupLink { name: name("held"), other_dir: InodeId::ROOT, other_name: name("free") };
    for node in [A, D] {
        let mut rig = Rig::new();
        let file = rig.create(B);
        let [here, there] =
            [node, B].map(|node| Open { file: FileId::ROOT, ..rig.open(node, file.file) });
        let link = |to| Op::Link { name: name(to), target: file.file.inode };
        rig.call(there, link("free")).unwrap();
        assert_eq!(rig.call(here, both.clone()), Err(Errno::ESTALE));
        rig.call(there, rename("free", "held")).unwrap();
        assert_eq!(rig.call(here, both.clone()), Err(Errno::ESTALE));
        rig.call(there, link("free")).unwrap();
        rig.call(file, write("more")).unwrap();
        assert!(matches!(rig.call(here, both.clone()), Ok(Reply::Found(it, _)) if it == file.file));

        make_directory(&mut rig, there, "other");
        let mode = RenameMode::Exchange;
        let swap =
            Op::Rename { name: name("other"), to_dir: InodeId::ROOT, to_name: name("free"), mode };
        rig.call(there, swap).unwrap();
        assert_eq!(rig.call(here, both.clone()), Err(Errno::ESTALE));
    }
}
