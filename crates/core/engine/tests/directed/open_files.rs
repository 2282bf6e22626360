//! A node whose recovery table has no room for another open file.

use std::time::Duration;

use emberfs_types::{Errno, FileId, Handle, Name, Op, Reply};

use crate::rig::{A, D, Open, Rig, create};

fn top(number: u64) -> Open {
    Open { node: D, pid: 1000, file: FileId::ROOT, handle: Handle(1000 + number) }
}

/// Creates files that are named by their numbers, and keeps them open, until one is refused.
fn fill(rig: &mut Rig) -> Vec<Open> {
    let make = |number: u64| match rig.call(top(number), create(&number.to_string())) {
        Ok(Reply::Found(file, _)) => Some(Open { file, ..top(number) }),
        Err(Errno::ENFILE) => None,
        other => panic!("{other:?}"),
    };
    (0..100).map_while(make).collect()
}

fn name(number: usize) -> Name {
    Name::new(number.to_string().as_bytes()).unwrap()
}

#[test]
fn a_reload_forgets_no_open_file_however_many_there_are() {
    let mut rig = Rig::new();
    let files = fill(&mut rig);
    rig.reload(D);
    for number in 0..files.len() {
        let removal = Op::Remove { name: name(number), directory: false };
        rig.call(Open { node: A, ..top(0) }, removal).unwrap();
    }
    rig.run(Duration::from_secs(10));
    for file in files {
        rig.call(file, Op::GetAttr).expect("an open file has been reclaimed");
    }
}

#[test]
fn an_open_beyond_the_limit_changes_nothing_and_works_after_a_close() {
    let mut rig = Rig::new();
    let files = fill(&mut rig);
    let again = Open { file: files[0].file, ..top(500) };
    assert_eq!(rig.call(again, Op::Open { access: 4 }), Err(Errno::ENFILE));
    assert_eq!(rig.call(top(0), Op::Lookup(name(files.len()))), Err(Errno::ENOENT));
    rig.call(files[1], Op::Release).unwrap();
    assert_eq!(rig.call(top(501), create("0")), Err(Errno::EEXIST));
    rig.call(again, Op::Open { access: 4 }).unwrap();
}
