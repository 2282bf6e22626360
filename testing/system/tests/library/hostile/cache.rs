//! What a lying process can get out of the entries for its cache, and out of the control page.

use std::fs::{self, File};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::sync::atomic::Ordering::SeqCst;

use emberfs_harness::wait_for;
use emberfs_shm::{ChannelFiles, ControlView, FileCall, Handshake, PathCall, Request, Start};
use emberfs_types::Name;

use super::{Liar, Scene, check_alone, on_path};
use crate::{NOBODY, chmod, in_child, is_root};

#[test]
fn the_cache_entries_in_a_reply_show_nothing_that_the_kernel_would_deny() {
    check_alone(|cluster| {
        if !is_root() {
            return;
        }
        let scene = Scene::set(cluster);
        let folder = scene.mount.join("folder");
        fs::create_dir(&folder).unwrap();
        let mut names: Vec<_> = (0..4).map(|it| format!("hidden-{it}")).collect();
        names.sort_by_key(|name| Name::new(name.as_bytes()).unwrap().cookie());
        for name in &names {
            fs::write(folder.join(name), "contents").unwrap();
            chmod(&folder.join(name), if *name == names[0] { 0o666 } else { 0o622 });
        }
        File::open(&folder).unwrap().sync_all().unwrap();
        in_child(|| {
            crate::privileges::switch_to(NOBODY);
            let liar = Liar::connect(&scene);
            let shows = |call, path: &str, text: &str| {
                let request = on_path(Start::Mount, call, NOBODY);
                let batch = liar.ask_for_batch(request, path.as_bytes()).1;
                batch.windows(text.len()).any(|it| it == text.as_bytes())
            };
            let (stat, open) =
                (PathCall::Stat { follow: true }, |flags| PathCall::Open { flags, mode: 0 });
            let [first, second] = [0, 1].map(|at| format!("folder/{}", names[at]));
            assert!(shows(open(libc::O_RDONLY), &first, "contents"));
            assert!(!shows(open(libc::O_RDONLY), &second, "contents"));
            assert!(!shows(open(libc::O_WRONLY), &second, "contents"));
            assert!(!shows(stat, &second, "contents"));
            assert!(!shows(stat, "vault/secret", "secret"));

            // Stat-ahead gives away names, so it needs the right to list at that very moment.
            let (file, open) = liar.open("folder", libc::O_RDONLY).unwrap();
            let list =
                || liar.ask(Request::File { file, open, call: FileCall::List { after: 0 } }, b"");
            list();
            assert!(shows(stat, &first, &names[1]));
            list();
            in_child(|| {
                crate::privileges::switch_to(0);
                chmod(&folder, 0o711);
            });
            assert!(shows(stat, &first, &names[0]) && !shows(stat, &first, &names[1]));
        });
    });
}

#[test]
fn the_control_page_cannot_be_written_and_does_not_say_which_file_has_changed() {
    check_alone(|cluster| {
        let (path, mut changed) = (cluster.mount(1).join("file"), Vec::new());
        let scene = Scene::set(cluster);
        fs::write(&path, "").unwrap();
        for _ in 0..2 {
            let socket = UnixStream::connect(&scene.socket).unwrap();
            let (_, ChannelFiles { control: page, .. }) =
                wait_for("a handshake", || Handshake::receive(socket.as_fd())).unwrap();
            let reopened =
                File::options().write(true).open(format!("/proc/self/fd/{}", page.as_raw_fd()));
            assert!(reopened.and_then(|it| it.write_at(b"x", 0)).is_err());
            assert!(rustix::fs::ftruncate(&page, 0).is_err());
            let view = ControlView::map(page.as_fd()).unwrap();
            let (counters, len) = (view.generations(), size_of_val(view.generations()));
            let start = counters.as_ptr().cast_mut().cast();
            assert_eq!(unsafe { libc::mprotect(start, len, libc::PROT_WRITE) }, -1);

            let read = || counters.iter().map(|it| it.load(SeqCst)).collect::<Vec<_>>();
            let before = read();
            chmod(&path, 0o600);
            changed.push(
                read().iter().zip(before).map(|(now, then)| *now != then).collect::<Vec<_>>(),
            );
            crate::faults::restart(cluster);
            cluster.move_volume(&cluster.mount(1), 1).unwrap();
        }
        // The same change to the same file, under another daemon's key.
        assert!(changed[0].contains(&true) && changed[0] != changed[1]);
    });
}
