//! What a node is told about the inodes that it watches, and when.

use std::time::Duration;

use emberfs_types::PageCacheRole::{Cached, Uncached};
use emberfs_types::{
    Create, Errno, FileId, InodeId, Kind, Name, NodeId, Op, Place, RenameMode, Reply, Subject,
    WatchEvent,
};

use crate::rig::{A, B, C, D, Open, Rig, create, write};

const A_WHILE: Duration = Duration::from_secs(2);
const URGENT: WatchEvent = WatchEvent::Rescan { inode: InodeId::ROOT, is_urgent: true };

fn place(name: &str) -> Place {
    Place { dir: InodeId::ROOT, name: Name::new(name.as_bytes()).unwrap() }
}

fn created(name: &str) -> WatchEvent {
    WatchEvent::Created { at: place(name), is_directory: false }
}

/// Has `watcher` watch the top directory, and gives that directory as a process on `writer` has it.
fn watch_top(rig: &mut Rig, watcher: NodeId, writer: NodeId) -> Open {
    let top = Open { file: FileId::ROOT, ..rig.create(writer) };
    pass_time(rig);
    rig.watch(watcher, FileId::ROOT);
    assert_eq!(heard(rig, watcher), []);
    top
}

fn pass_time(rig: &mut Rig) {
    rig.date.seconds += 60;
    rig.run(A_WHILE);
}

fn make(rig: &mut Rig, top: Open, name: &str) -> Open {
    let open = Open { handle: rig.new_handle(), ..top };
    let Ok(Reply::Found(file, _)) = rig.call(open, create(name)) else { panic!("no file") };
    Open { file, ..open }
}

fn make_dir(rig: &mut Rig, top: Open, name: &str) -> Open {
    let Op::Create(file) = create(name) else { unreachable!() };
    let make_dir = Op::Create(Create { kind: Kind::Directory, ..file });
    let open = Open { handle: rig.new_handle(), ..top };
    let Ok(Reply::Found(file, _)) = rig.call(open, make_dir) else { panic!("no directory") };
    Open { file, ..open }
}

fn written(name: &str) -> WatchEvent {
    WatchEvent::Written(Subject::Named(place(name)))
}

/// Has another node take over from `A`, and takes the rescan that `D` then gets.
fn take_over(rig: &mut Rig) {
    rig.lose(|from, to, _| from == A || to == A);
    rig.run(3 * A_WHILE);
    assert!(matches!(heard(rig, D)[..], [WatchEvent::Rescan { .. }]));
}

fn heard(rig: &mut Rig, node: NodeId) -> Vec<WatchEvent> {
    rig.run(A_WHILE);
    rig.take_events(node)
}

#[test]
fn events_come_once_and_in_order_although_messages_are_lost() {
    let rig = &mut Rig::new();
    let top = watch_top(rig, D, A);
    let count = std::cell::Cell::new(0);
    rig.lose(move |_, _, text| text.contains("Watch") && count.replace(count.get() + 1) % 3 == 0);
    let (name, to_name) = (place("a").name, place("b").name);
    make(rig, top, "a");
    let (to_dir, mode) = (InodeId::ROOT, RenameMode::Replace);
    rig.call(top, Op::Rename { name, to_dir, to_name: to_name.clone(), mode }).unwrap();
    rig.call(top, Op::Remove { name: to_name, directory: false }).unwrap();
    rig.run(A_WHILE);
    let (from, to, is_directory) = (Some(place("a")), Some(place("b")), false);
    let moved = WatchEvent::Moved { from, to, is_directory };
    let removed = WatchEvent::Removed { at: place("b"), is_directory };
    assert_eq!(heard(rig, D), [created("a"), moved, removed]);
}

#[test]
fn an_event_waits_for_its_commit() {
    let rig = &mut Rig::new();
    let file = rig.create(A);
    pass_time(rig);
    rig.watch(A, file.file);
    assert_eq!(heard(rig, A), []);
    rig.hung = vec![B, C];
    rig.call(file, write("mail")).unwrap();
    rig.run(Duration::from_millis(500));
    assert_eq!(rig.take_events(A), []);
    rig.hung.clear();
    assert_eq!(heard(rig, A), [WatchEvent::Written(Subject::Itself(file.file.inode))]);
}

#[test]
fn no_writer_waits_for_a_deaf_watcher_which_gets_a_rescan_for_what_overflowed() {
    let rig = &mut Rig::large();
    let top = watch_top(rig, D, A);
    rig.lose(|_, to, text| to == D && text.contains("Watch"));
    let began = rig.now();
    for number in 0..5000 {
        let open = Open { handle: rig.new_handle(), ..top };
        let id = rig.begin(open, create(&format!("m{number}")));
        let Ok(Reply::Found(file, _)) = rig.finish(id) else { panic!("no file") };
        rig.call(Open { file, ..open }, Op::Release).unwrap();
    }
    assert!(rig.now() - began < Duration::from_secs(5));
    rig.heal();
    let events = heard(rig, D);
    assert!((4096..5000).contains(&events.len()), "{}", events.len());
    assert_eq!((events.first(), events.last()), (Some(&created("m0")), Some(&URGENT)));
}

#[test]
fn a_change_that_overtakes_its_watch_gives_a_rescan() {
    let rig = &mut Rig::new();
    let top = Open { file: FileId::ROOT, ..rig.create(A) };
    pass_time(rig);
    rig.lose(|_, _, text| text.contains("Watch"));
    rig.watch(D, FileId::ROOT);
    make(rig, top, "early");
    rig.heal();
    assert_eq!(heard(rig, D), [URGENT]);
}

#[test]
fn a_takeover_gives_a_rescan_which_is_urgent_if_an_event_was_lost() {
    for is_lost in [false, true] {
        let rig = &mut Rig::new();
        let top = watch_top(rig, D, B);
        rig.lose(|from, to, text| (from, to) == (A, D) && text.contains("Watch"));
        if is_lost {
            make(rig, top, "lost");
        }
        rig.lose(|from, to, _| from == A || to == A);
        rig.run(3 * A_WHILE);
        let rescan = WatchEvent::Rescan { inode: InodeId::ROOT, is_urgent: is_lost };
        assert_eq!(heard(rig, D), [rescan]);
        make(rig, top, "later");
        assert_eq!(heard(rig, D), [created("later")]);
    }
}

#[test]
fn a_directory_hears_of_files_that_were_opened_before_its_watch_and_before_a_takeover() {
    let rig = &mut Rig::large();
    let top = Open { file: FileId::ROOT, ..rig.create(D) };
    // These share a hint, so that a search takes several pages.
    let names = (0..).map(|it| format!("m{it}")).filter(|it| place(it).name.cookie().0 >> 55 == 7);
    let files: Vec<_> = names.take(80).map(|name| (make(rig, top, &name), name)).collect();
    watch_top(rig, D, D);
    let write_all = |rig: &mut Rig| {
        for (file, name) in &files {
            rig.call(*file, write("line")).unwrap();
            assert_eq!(heard(rig, D), [written(name)]);
        }
    };
    write_all(rig);
    take_over(rig);
    write_all(rig);
}

/// A file that `D` has open as `log` in a directory that it watches, and whose latest name is in another.
fn log_with_a_stale_hint(rig: &mut Rig) -> Open {
    let top = Open { file: FileId::ROOT, ..rig.create(D) };
    let (log, name) = (make(rig, top, "log"), place("copy").name);
    let other = make_dir(rig, top, "other");
    rig.call(other, Op::Link { name, target: log.file.inode }).unwrap();
    pass_time(rig);
    // The first lookup brings a lease, which hides the second from the primary.
    rig.call(top, Op::Lookup(place("log").name)).unwrap();
    rig.watch(D, FileId::ROOT);
    rig.run(Duration::from_millis(100));
    rig.call(top, Op::Lookup(place("log").name)).unwrap();
    log
}

#[test]
fn a_write_tells_the_next_primary_which_name_is_watched() {
    let rig = &mut Rig::new();
    let log = log_with_a_stale_hint(rig);
    rig.call(log, write("line")).unwrap();
    assert_eq!(heard(rig, D), [written("log")]);
    take_over(rig);
    rig.call(log, write("line")).unwrap();
    assert_eq!(heard(rig, D), [written("log")]);
}

#[test]
fn a_directorys_watch_hears_of_a_file_that_is_open_by_an_earlier_link() {
    let rig = &mut Rig::new();
    let log = log_with_a_stale_hint(rig);
    take_over(rig);
    rig.call(log, write("line")).unwrap();
    assert_eq!(heard(rig, D), [written("log")], "a write is not reported");
}

#[test]
fn a_write_is_reported_under_every_watched_name_as_the_watches_begin() {
    let rig = &mut Rig::new();
    let top = Open { file: FileId::ROOT, ..rig.create(B) };
    let log = make(rig, top, "log");
    let dirs = ["a", "b", "c"].map(|name| make_dir(rig, top, name));
    for dir in dirs {
        rig.call(dir, Op::Link { name: place("log").name, target: log.file.inode }).unwrap();
    }
    let mut expected = Vec::new();
    for dir in dirs {
        pass_time(rig);
        rig.watch(D, dir.file);
        assert_eq!(heard(rig, D), []);
        expected.push(WatchEvent::Written(Subject::Named(Place {
            dir: dir.file.inode,
            ..place("log")
        })));
        expected.sort();
        rig.call(log, write("line")).unwrap();
        let mut events = heard(rig, D);
        events.sort();
        assert_eq!(events, expected);
    }
}

#[test]
fn a_directory_hears_of_a_file_that_has_lost_its_latest_name() {
    let rig = &mut Rig::new();
    let top = Open { file: FileId::ROOT, ..rig.create(B) };
    let (log, other) = (make(rig, top, "log"), make_dir(rig, top, "other"));
    let name = place("copy").name;
    rig.call(other, Op::Link { name: name.clone(), target: log.file.inode }).unwrap();
    rig.call(other, Op::Remove { name, directory: false }).unwrap();
    watch_top(rig, D, B);
    rig.call(log, write("line")).unwrap();
    assert_eq!(heard(rig, D), [written("log")]);
}

#[test]
fn a_large_directory_hears_of_files_that_have_no_hints() {
    let rig = &mut Rig::large();
    let top = Open { file: FileId::ROOT, ..rig.create(D) };
    let files: Vec<_> = (0..1000).map(|it| make(rig, top, &format!("m{it}"))).collect();
    // A hint leads to a file's latest name, and goes with it.
    for file in &files {
        let name = place("link").name;
        rig.call(top, Op::Link { name: name.clone(), target: file.file.inode }).unwrap();
        rig.call(top, Op::Remove { name, directory: false }).unwrap();
    }
    let Ok(Reply::Found(_, inode)) = rig.call(top, Op::Lookup(place("m0").name)) else { panic!() };
    assert_eq!(inode.name_hint(), None);
    watch_top(rig, D, D);
    for number in (0..1000).step_by(100) {
        if number == 500 {
            take_over(rig);
        }
        rig.call(files[number], write("line")).unwrap();
        assert_eq!(heard(rig, D), [written(&format!("m{number}"))]);
    }
}

#[test]
fn a_subscription_that_has_expired_is_resumed_with_a_rescan() {
    let rig = &mut Rig::new();
    let top = watch_top(rig, D, A);
    rig.lose(|_, _, text| text.contains("Watch"));
    rig.run(6 * A_WHILE);
    make(rig, top, "missed");
    rig.heal();
    assert_eq!(heard(rig, D), [URGENT]);
}

/// The write leaves the directory's own time of change alone.
#[test]
fn a_write_before_the_primary_knows_of_its_directorys_watch_gives_a_rescan() {
    for is_inside in [true, false] {
        let rig = &mut Rig::new();
        let top = Open { file: FileId::ROOT, ..rig.create(A) };
        let dir = if is_inside { top } else { make_dir(rig, top, "other") };
        let file = make(rig, dir, "log");
        pass_time(rig);
        rig.lose(|_, _, text| text.contains("Watch"));
        rig.watch(D, FileId::ROOT);
        rig.call(file, write("news")).unwrap();
        rig.heal();
        assert_eq!(heard(rig, D), is_inside.then_some(URGENT).as_slice());
    }
}

#[test]
fn a_node_is_not_told_what_its_own_kernel_has_done() {
    let rig = &mut Rig::new();
    let top = watch_top(rig, B, B);
    rig.watch(A, FileId::ROOT);
    assert_eq!(heard(rig, A), []);
    let open = Open { handle: rig.new_handle(), ..top };
    let id = rig.begin_mounted(open, create("mounted"));
    rig.finish(id).unwrap();
    assert_eq!((heard(rig, A), heard(rig, B)), (vec![created("mounted")], vec![]));
}

/// A kernel sends such a rename only if the second link is newer than its lookup. It would raise the events of a move.
#[test]
fn a_watching_kernel_must_repeat_a_rename_between_two_links_of_one_file() {
    for (renamer, expected) in [(B, Err(Errno::ESTALE)), (D, Ok(Reply::Done))] {
        let rig = &mut Rig::new();
        let top = watch_top(rig, B, renamer);
        let (name, to_name) = (place("one").name, place("other").name);
        let target = make(rig, top, "one").file.inode;
        rig.call(top, Op::Link { name: to_name.clone(), target }).unwrap();
        let rename = Op::Rename { name, to_dir: InodeId::ROOT, to_name, mode: RenameMode::Replace };
        assert_eq!(rig.call(top, rename.clone()), Ok(Reply::Done));
        let id = rig.begin_mounted(top, rename);
        assert_eq!(rig.finish(id), expected);
    }
}

#[test]
fn a_kernel_is_told_of_its_own_write_to_a_file_that_it_may_have_under_an_old_name() {
    let orders = [["watch", "open", "move"], ["open", "move", "watch"], ["watch", "move", "open"]];
    for (order, mover) in orders.into_iter().flat_map(|it| [(it, B), (it, D)]) {
        let rig = &mut Rig::new();
        let top = Open { file: FileId::ROOT, ..rig.create(mover) };
        let file = Open { node: D, handle: rig.new_handle(), ..make(rig, top, "old") };
        for step in order {
            let (name, to_name, mode) = (place("old").name, place("new").name, RenameMode::Replace);
            let rename = Op::Rename { name, to_dir: InodeId::ROOT, to_name, mode };
            match step {
                "watch" => rig.watch(D, FileId::ROOT),
                "open" => _ = rig.call_as(Cached, file, Op::Open { access: 6 }).unwrap(),
                _ => _ = rig.call_as(Uncached, top, rename).unwrap(),
            }
            heard(rig, D);
        }
        rig.call_as(Uncached, file, write("news")).unwrap();
        let expected = (mover != D).then(|| written("new"));
        assert_eq!(heard(rig, D), expected.as_slice(), "{order:?}");
    }
}

#[test]
fn a_kernel_is_told_of_its_own_write_to_a_file_that_it_has_taken_over_from_the_library() {
    for node in [A, D] {
        let rig = &mut Rig::new();
        let top = watch_top(rig, node, node);
        let file = Open { handle: rig.new_handle(), ..make(rig, top, "mail") };
        rig.call(file, Op::Open { access: 6 }).unwrap();
        heard(rig, node);
        rig.call(file, Op::GetAttr).unwrap();
        rig.call_as(Cached, file, Op::GetAttr).unwrap();
        rig.call_as(Uncached, file, write("news")).unwrap();
        assert_eq!(heard(rig, node), [written("mail")]);
    }
}

#[test]
fn a_kernels_change_that_fails_but_is_made_gives_its_node_a_rescan() {
    let rig = &mut Rig::new();
    let top = watch_top(rig, D, D);
    rig.lose(|_, to, _| to == D);
    let open = Open { handle: rig.new_handle(), ..top };
    let id = rig.begin_mounted(open, create("failed"));
    assert_eq!(rig.finish(id), Err(Errno::EIO));
    rig.heal();
    assert_eq!(heard(rig, D), [URGENT]);
    assert_eq!(heard(rig, D), []);
}

#[test]
fn a_failed_write_gives_its_directory_a_rescan_only_after_it_is_made() {
    for is_made in [true, false] {
        let rig = &mut Rig::new();
        let file = rig.create(D);
        watch_top(rig, D, D);
        let is_call =
            |from, _, text: &str| from == D && (text.contains("Call(") || text.contains("Cancel("));
        if is_made {
            rig.delay(is_call);
        } else {
            rig.lose(is_call);
        }
        let id = rig.begin_mounted(file, write("late"));
        assert_eq!(rig.finish(id), Err(Errno::EIO));
        assert_eq!(heard(rig, D), []);
        rig.heal();
        assert_eq!(heard(rig, D), is_made.then_some(URGENT).as_slice());
    }
}

#[test]
fn a_kernels_change_whose_answer_is_lost_with_its_session_gives_a_rescan() {
    let rig = &mut Rig::new();
    let top = watch_top(rig, D, D);
    // The session expires, and the subscription does not.
    rig.lose(|from, to, text| to == D || (from == D && text.contains("Renew")));
    let open = Open { handle: rig.new_handle(), ..top };
    let id = rig.begin_mounted(open, create("failed"));
    assert_eq!(rig.finish(id), Err(Errno::EIO));
    rig.run(2 * A_WHILE);
    rig.lose(|_, to, text| to == D && text.contains("CallReply"));
    rig.run(10 * A_WHILE);
    assert!(matches!(heard(rig, D)[..], [WatchEvent::Rescan { .. }]));
}

#[test]
fn writes_to_a_file_with_hundreds_of_names_share_a_sweep_and_each_name_hears_of_the_last() {
    let rig = &mut Rig::large();
    let top = Open { file: FileId::ROOT, ..rig.create(A) };
    let (log, names) = (make(rig, top, "m0"), || (0..600).map(|it| format!("m{it}")));
    for name in names().skip(1) {
        rig.call(top, Op::Link { name: place(&name).name, target: log.file.inode }).unwrap();
    }
    watch_top(rig, D, A);
    // The first write begins a sweep, which has passed some names when the others come.
    for (writes, sweeps) in [(1, 1), (5, 2)] {
        (0..writes).for_each(|_| _ = rig.begin(log, write("line")));
        let events = heard(rig, D);
        for event in names().map(|it| written(&it)) {
            assert_eq!(events.iter().filter(|&it| *it == event).count(), sweeps, "{event:?}");
        }
    }
}
