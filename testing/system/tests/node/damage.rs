//! Bytes that a disk has changed are never served, and are replaced from a peer.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use emberfs_admin::health::Health;
use emberfs_harness::{Cluster, Signal, wait_for};

use crate::{
    JOURNAL_MB, assert_everywhere, config, deliver, mail, small_cluster, status, wait_for_log,
};

/// Where these bytes are, in the files of a directory.
fn find(dir: &Path, bytes: &[u8]) -> Vec<(PathBuf, u64)> {
    let mut places = Vec::new();
    for path in fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path()) {
        let contents = fs::read(&path).unwrap_or_default();
        let matches = contents.windows(bytes.len()).enumerate().filter(|(_, at)| *at == bytes);
        places.extend(matches.map(|(offset, _)| (path.clone(), offset as u64)));
    }
    places
}

fn wait_until_stored(dir: &Path, bytes: &[u8]) -> Vec<(PathBuf, u64)> {
    let stored = || Some(find(dir, bytes)).filter(|places| !places.is_empty());
    wait_for("the mail to be stored", stored).unwrap()
}

/// Waits for these bytes to reach a directory, and then changes one of them.
fn spoil(dir: &Path, bytes: &[u8]) {
    spoil_at(wait_until_stored(dir, bytes), bytes);
}

/// Finds the bytes on every node before it changes any. The search takes seconds, in which the scrub
/// could repair one copy from the next.
fn spoil_everywhere(cluster: &Cluster, bytes: &[u8]) {
    let places =
        cluster.nodes().flat_map(|node| wait_until_stored(&segments(cluster, node), bytes));
    spoil_at(places.collect(), bytes);
}

fn spoil_at(places: Vec<(PathBuf, u64)>, bytes: &[u8]) {
    for (path, offset) in places {
        let file = File::options().write(true).open(path).unwrap();
        file.write_all_at(&[!bytes[100]], offset + 100).unwrap();
    }
}

fn segments(cluster: &Cluster, node: u32) -> PathBuf {
    config(cluster, node).store_dir().join("segments")
}

fn wait_for_repair(cluster: &Cluster, node: u32, bytes: &[u8]) {
    let dir = segments(cluster, node);
    wait_for("the repair", || find(&dir, bytes).pop()).unwrap();
    // A patch is counted only after its bytes have been written.
    wait_for("the count", || (status(cluster, node).store.imported_bytes > 0).then_some(()))
        .unwrap();
}

#[test]
fn a_damaged_record_is_not_replayed() {
    let cluster = small_cluster().start().unwrap();
    cluster.wait_until_healthy().unwrap();
    let messages = [1, 2, 3].map(|seed| mail(seed, 3000));
    let journal = config(&cluster, 1).journal_dir();
    for message in &messages {
        deliver(&cluster.mount(1).join("inbox"), message).unwrap();
        // The other two can commit it, and only a later flush here shows damage for what it is.
        wait_until_stored(&journal, message);
    }
    cluster.nodes().for_each(|node| cluster.kill(node).unwrap());
    spoil(&journal, &messages[0]);
    // Otherwise the record would be mended from its mirror.
    let inverted: Vec<_> = messages[0].iter().map(|byte| !byte).collect();
    spoil_at(find(&journal, &inverted), &inverted);
    cluster.nodes().for_each(|node| cluster.start(node).unwrap());
    wait_for_log(&cluster, 1, "the journal is damaged");
    assert_everywhere(&cluster, "inbox", &messages.concat());

    cluster.wait_until_healthy().unwrap();
    cluster.move_volume(&cluster.mount(1), 1).unwrap();
    assert_everywhere(&cluster, "inbox", &messages.concat());
}

#[test]
fn a_damaged_block_that_is_read_is_never_served_and_is_repaired() {
    let cluster = small_cluster().start().unwrap();
    let message = mail(1, 3000);
    deliver(&cluster.mount(1).join("inbox"), &message).unwrap();
    spoil(&segments(&cluster, 1), &message);
    // Until the primary hears of the digest, it reads the record in its memory.
    let read_from_disk = || {
        assert!(fs::read(cluster.mount(1).join("inbox")).unwrap() == message);
        find(&segments(&cluster, 1), &message).pop()
    };
    wait_for("a read to meet the damage", read_from_disk).unwrap();
    wait_for_repair(&cluster, 1, &message);
    assert_everywhere(&cluster, "inbox", &message);
}

#[test]
fn a_damaged_block_that_nobody_reads_is_found_by_the_scrub_and_repaired() {
    let cluster = small_cluster().start().unwrap();
    let message = mail(1, 3000);
    deliver(&cluster.mount(1).join("inbox"), &message).unwrap();
    spoil(&segments(&cluster, 3), &message);
    wait_for_repair(&cluster, 3, &message);
    cluster.wait_until_healthy().unwrap();
    cluster.move_volume(&cluster.mount(1), 3).unwrap();
    assert_everywhere(&cluster, "inbox", &message);
}

#[test]
fn a_ruined_index_is_set_aside_and_the_copy_rebuilt() {
    let mut cluster = small_cluster().start().unwrap();
    let message = mail(1, 3000);
    deliver(&cluster.mount(1).join("inbox"), &message).unwrap();
    wait_for("a digest", || find(&segments(&cluster, 2), &message).pop()).unwrap();
    cluster.stop(Signal::TERM).unwrap();
    let store = config(&cluster, 2).store_dir();
    fs::remove_dir_all(store.join("index/spare")).unwrap();
    for path in fs::read_dir(store.join("index")).unwrap().map(|entry| entry.unwrap().path()) {
        fs::write(&path, mail(2, path.metadata().unwrap().len() as usize)).unwrap();
    }

    cluster.run().unwrap();
    assert!(store.with_extension("damaged-1").exists());
    cluster.wait_until_healthy().unwrap();
    cluster.move_volume(&cluster.mount(1), 2).unwrap();
    assert_everywhere(&cluster, "inbox", &message);
}

fn wait_for_loss(cluster: &Cluster) {
    let is_said = || status(cluster, 1).problems().iter().any(|it| it.what.contains("accept-loss"));
    wait_for("status to name the loss", || is_said().then_some(())).unwrap();
    assert_eq!(status(cluster, 1).health(), Health::Unavailable);
    let error = fs::read(cluster.mount(1).join("inbox")).unwrap_err();
    assert_eq!(error.raw_os_error(), Some(libc::EIO));
}

#[test]
fn a_volume_waits_for_data_directories_that_are_missing_at_boot() {
    let cluster = small_cluster().start().unwrap();
    let message = mail(1, 3000);
    deliver(&cluster.mount(1).join("inbox"), &message).unwrap();
    cluster.kill_together(&[1, 2, 3]).unwrap();
    let saved: Vec<_> = cluster.nodes().map(|node| cluster.save_disk(node).unwrap()).collect();
    cluster.nodes().for_each(|node| cluster.wipe_disk(node).unwrap());
    // The second time, the directories are no longer empty.
    for _ in 0..2 {
        cluster.nodes().for_each(|node| cluster.start(node).unwrap());
        wait_for_loss(&cluster);
        cluster.kill_together(&[1, 2, 3]).unwrap();
    }
    for (node, saved) in cluster.nodes().zip(&saved) {
        cluster.restore_disk(node, saved).unwrap();
        cluster.start(node).unwrap();
    }
    assert_everywhere(&cluster, "inbox", &message);
}

#[test]
fn a_volume_waits_for_shared_areas_that_are_missing_while_their_journals_are_there() {
    let cluster = small_cluster().start().unwrap();
    let messages = [1, 2].map(|seed| mail(seed, 3000));
    deliver(&cluster.mount(1).join("inbox"), &messages[0]).unwrap();
    push_out_of_journals(&cluster, &[1, 2, 3]);
    deliver(&cluster.mount(1).join("inbox"), &messages[1]).unwrap();
    cluster.kill_together(&[1, 2, 3]).unwrap();
    let stores: Vec<_> = cluster.nodes().map(|node| config(&cluster, node).store_dir()).collect();
    for store in &stores {
        fs::rename(store, store.with_extension("away")).unwrap();
    }
    for _ in 0..2 {
        cluster.nodes().for_each(|node| cluster.start(node).unwrap());
        wait_for_loss(&cluster);
        cluster.kill_together(&[1, 2, 3]).unwrap();
    }
    for (node, store) in cluster.nodes().zip(&stores) {
        fs::remove_dir_all(store).unwrap();
        fs::rename(store.with_extension("away"), store).unwrap();
        cluster.start(node).unwrap();
    }
    assert_everywhere(&cluster, "inbox", &messages.concat());
}

#[test]
fn only_the_operator_restarts_a_volume_from_a_copy_that_was_away() {
    let cluster = small_cluster().start().unwrap();
    let (mount, messages) = (cluster.mount(1), [1, 2].map(|seed| mail(seed, 3000)));
    deliver(&mount.join("inbox"), &messages[0]).unwrap();
    wait_until_stored(&config(&cluster, 3).journal_dir(), &messages[0]);
    cluster.wait_until_healthy().unwrap();
    cluster.kill(3).unwrap();
    deliver(&mount.join("inbox"), &messages[1]).unwrap();
    cluster.kill_together(&[1, 2]).unwrap();
    (1..=2).for_each(|node| cluster.wipe_disk(node).unwrap());
    cluster.nodes().for_each(|node| cluster.start(node).unwrap());
    wait_for_loss(&cluster);

    let preview = cluster.command().arg("accept-loss").arg(&mount).output().unwrap();
    let said = String::from_utf8_lossy(&preview.stdout);
    assert!(!preview.status.success() && said.contains("from node 3's copy"), "{said}");
    wait_for_loss(&cluster);
    let unknown = cluster.emberfs(&[&"accept-loss", &mount.join("new-volume"), &"--yes"]);
    assert!(unknown.unwrap_err().to_string().contains("knows no volume whose top"));
    cluster.emberfs(&[&"accept-loss", &mount, &"--yes"]).unwrap();
    assert_everywhere(&cluster, "inbox", &messages[0]);
    cluster.wait_until_healthy().unwrap();
}

#[test]
fn three_journals_with_different_damage_repair_each_other() {
    let cluster = small_cluster().start().unwrap();
    cluster.wait_until_healthy().unwrap();
    // Nothing may reach the shared areas, where it would be safe.
    cluster.nodes().for_each(|node| cluster.slow_digestion(node, 0).unwrap());
    let messages = [1, 2, 3, 4].map(|seed| mail(seed, 3000));
    let journal = |node| config(&cluster, node).journal_dir();
    for message in &messages {
        deliver(&cluster.mount(1).join("inbox"), message).unwrap();
        cluster.nodes().for_each(|node| drop(wait_until_stored(&journal(node), message)));
    }
    cluster.kill_together(&[1, 2, 3]).unwrap();
    for (node, message) in cluster.nodes().zip(&messages) {
        spoil(&journal(node), message);
        cluster.start(node).unwrap();
        cluster.heal(node).unwrap();
    }
    assert_everywhere(&cluster, "inbox", &messages.concat());
    cluster.wait_until_healthy().unwrap();
}

/// Makes every copy put what it has into its shared area, and out of its journal.
fn push_out_of_journals(cluster: &Cluster, nodes: &[u32]) {
    deliver(&cluster.mount(1).join("filler"), &mail(99, (2 * JOURNAL_MB) << 20)).unwrap();
    for &node in nodes {
        let copy = || status(cluster, node).engine.replication.volumes.remove(0);
        wait_for("a checkpoint", || Some(copy()).filter(|it| it.durable == it.last.index)).unwrap();
    }
}

fn wait_until_copies_agree(cluster: &Cluster) {
    wait_for("fsck to pass", || cluster.emberfs(&[&"fsck", &cluster.mount(1)]).ok()).unwrap();
}

#[test]
fn a_bad_byte_in_each_copy_of_a_mailbox_costs_no_message() {
    let cluster = small_cluster().start().unwrap();
    let mailbox = mail(1, 1 << 20);
    deliver(&cluster.mount(1).join("mbox"), &mailbox).unwrap();
    push_out_of_journals(&cluster, &[1, 2, 3]);
    for node in cluster.nodes() {
        spoil(&segments(&cluster, node), &mailbox[node as usize * 4096..][..200]);
    }
    assert!(fs::read(cluster.mount(2).join("mbox")).unwrap() == mailbox);
    wait_until_copies_agree(&cluster);
}

#[test]
fn a_block_that_is_lost_everywhere_fails_alone_and_is_named() {
    let cluster = small_cluster().start().unwrap();
    let (path, mailbox) = (cluster.mount(1).join("ann/mbox"), mail(1, 1 << 20));
    fs::create_dir(path.parent().unwrap()).unwrap();
    deliver(&path, &mailbox).unwrap();
    push_out_of_journals(&cluster, &[1, 2, 3]);
    spoil_everywhere(&cluster, &mailbox[8192..][..200]);

    let (file, mut block) = (File::open(&path).unwrap(), [0; 4096]);
    for offset in [8192, 4096, 8192, 12_288] {
        let read = file.read_exact_at(&mut block, offset as u64).map_err(|it| it.raw_os_error());
        assert_eq!(read, if offset == 8192 { Err(Some(libc::EIO)) } else { Ok(()) });
        assert!(read.is_err() || block == mailbox[offset..][..4096]);
    }
    for command in ["fsck", "status"] {
        let names_it = || {
            let output = cluster.command().arg(command).arg(cluster.mount(1)).output().unwrap();
            let said = String::from_utf8_lossy(&output.stdout);
            (!output.status.success() && said.contains(path.to_str().unwrap())).then_some(())
        };
        wait_for(command, names_it).unwrap();
    }
    drop(file);
    fs::remove_file(&path).unwrap();
    cluster.wait_until_healthy().unwrap();
}

#[test]
fn a_block_that_is_lost_everywhere_does_not_keep_the_primary_from_repairing_another() {
    let cluster = small_cluster().start().unwrap();
    let files = [1, 2].map(|it| (cluster.mount(1).join(it.to_string()), mail(it, 100_000)));
    for (path, bytes) in &files {
        deliver(path, bytes).unwrap();
    }
    push_out_of_journals(&cluster, &[1, 2, 3]);
    let [(lost, lost_bytes), (later, later_bytes)] = &files;
    spoil_everywhere(&cluster, &lost_bytes[8192..][..200]);
    assert_eq!(fs::read(lost).unwrap_err().raw_os_error(), Some(libc::EIO));

    let block = &later_bytes[8192..][..200];
    spoil(&segments(&cluster, 1), block);
    assert!(fs::read(later).unwrap() == *later_bytes);
    wait_for_repair(&cluster, 1, block);
}

#[test]
fn a_replaced_copy_keeps_the_last_sound_block_through_restarts_until_it_is_moved_back() {
    let cluster = small_cluster().nodes(4).start().unwrap();
    let (mount, message) = (cluster.mount(1), mail(1, 3000));
    deliver(&mount.join("inbox"), &message).unwrap();
    push_out_of_journals(&cluster, &[1, 2, 3]);
    cluster.kill(3).unwrap();
    let places = [1, 2].map(|node| wait_until_stored(&segments(&cluster, node), &message));
    spoil_at(places.concat(), &message);
    cluster.emberfs(&[&"node", &"drain", &"3", &mount]).unwrap();
    wait_for_log(&cluster, 1, "to=[1, 2, 4] joint=false");
    let copy = || status(&cluster, 4).engine.replication.volumes.pop();
    wait_for("node 4 to give up the repair", || copy()?.unrepairable).unwrap();

    cluster.kill_together(&[1, 2, 4]).unwrap();
    cluster.nodes().for_each(|node| cluster.start(node).unwrap());
    // Node 3 asks every two seconds whether it may erase its copy.
    thread::sleep(Duration::from_secs(9));

    cluster.emberfs(&[&"node", &"drain", &"--undo", &"3", &mount]).unwrap();
    cluster.move_volume(&mount, 3).unwrap();
    assert_everywhere(&cluster, "inbox", &message);
    wait_until_copies_agree(&cluster);
}

#[test]
fn a_block_that_is_lost_everywhere_costs_a_backup_only_its_file() {
    let (cluster, dir) = (small_cluster().start().unwrap(), tempfile::tempdir().unwrap());
    let backup = |line: &str| {
        let line = line.replace("MOUNT", cluster.mount(1).to_str().unwrap());
        let line = line.replace("DIR", dir.path().to_str().unwrap());
        let mut command = cluster.command();
        command.arg("backup").args(line.split(' ')).arg("--repo").arg(dir.path().join("repo"));
        let output = command.arg("--key-file").arg(dir.path().join("key")).output().unwrap();
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        if output.status.success() { Ok(said) } else { Err(said) }
    };
    let read = |name: &str| fs::read(dir.path().join(name)).ok();
    let (mailbox, path) = (mail(1, 1 << 20), cluster.mount(1).join("mbox"));
    deliver(&path, &mailbox).unwrap();
    push_out_of_journals(&cluster, &[1, 2, 3]);
    backup("init").and_then(|_| backup("run MOUNT")).unwrap();
    spoil_everywhere(&cluster, &mailbox[8192..][..200]);

    // The first of these backups finds the mailbox changed, and the second finds it unchanged.
    deliver(&path, b"more").unwrap();
    for name in ["first", "second"] {
        deliver(&cluster.mount(1).join(name), name.as_bytes()).unwrap();
        let said = backup("run MOUNT").unwrap_err();
        assert!(said.contains("hold all the others"), "{said}");
        let said = backup(&format!("restore / --into DIR/{name} --keep-going")).unwrap_err();
        assert!(said.contains("mbox: part of inode"), "{said}");
        assert_eq!(read(&format!("{name}/{name}")).unwrap(), name.as_bytes());
        assert_eq!(read(&format!("{name}/mbox")), None);
    }
    // The last backup that has the mailbox does not expire.
    backup("prune --keep-last 1").unwrap();
    assert!(backup("verify").unwrap_err().contains("1 of 2 backups are good"));

    File::options().write(true).open(&path).unwrap().write_all_at(&mailbox, 0).unwrap();
    backup("run MOUNT").and_then(|_| backup("restore / --into DIR/last")).unwrap();
    assert!(read("last/mbox").unwrap() == [&mailbox[..], b"more"].concat());
}

#[test]
fn a_bad_bit_in_each_index_costs_no_message() {
    for present in [&[1, 2, 3][..], &[1, 2]] {
        let cluster = small_cluster().start().unwrap();
        cluster.wait_until_healthy().unwrap();
        if !present.contains(&3) {
            cluster.kill(3).unwrap();
        }
        let message = |number: u64| (format!("message-{number}"), mail(number, 600));
        for (name, bytes) in (0..3000).map(message) {
            fs::write(cluster.mount(1).join(name), bytes).unwrap();
        }
        push_out_of_journals(&cluster, present);
        cluster.kill_together(present).unwrap();
        for &node in present {
            let index = config(&cluster, node).store_dir().join("index");
            // Leaves the repair to the peers.
            fs::remove_dir_all(index.join("spare")).unwrap();
            let name = format!("message-{}", 700 * node);
            let places = find(&index, name.as_bytes());
            assert!(!places.is_empty());
            for (path, offset) in places {
                File::options().write(true).open(path).unwrap().write_all_at(b"M", offset).unwrap();
            }
        }
        cluster.nodes().for_each(|node| cluster.start(node).unwrap());
        wait_until_copies_agree(&cluster);
        for (name, bytes) in (0..3000).map(message) {
            assert!(fs::read(cluster.mount(3).join(name)).unwrap() == bytes);
        }
        for &node in present {
            wait_for_log(&cluster, node, "the index is rebuilt");
            assert!(
                !config(&cluster, node)
                    .store_dir()
                    .with_extension("damaged-1")
                    .join("segments")
                    .exists()
            );
        }
    }
}
