//! Backups that the nodes take by themselves, and what an operator sees of them.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::Command;

use emberfs_harness::{Cluster, Signal, deliver, wait_for};
use emberfs_system::EMBERFS;

use crate::{Repo, builder, healthy, json_of, number, text};

pub fn metrics(cluster: &Cluster, node: u32) -> String {
    let mut stream = TcpStream::connect(cluster.http(node).unwrap()).unwrap();
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    let mut page = String::new();
    stream.read_to_string(&mut page).unwrap();
    page
}

#[test]
fn nodes_back_up_and_prune_on_schedule_through_a_takeover_and_report_the_age() {
    let (mut cluster, repo) = (healthy(builder()), Repo::in_directory());
    repo.configure(&mut cluster, "interval_s = 1\nkeep = { last = 2, daily = 0 }");
    let into = repo.path("into");
    let wait_for_backup_of = |cluster: &Cluster, mail: &str| {
        // A backup may fall between a create and its write, so the mail gets its name when it is whole.
        let draft = cluster.mount(3).join("draft");
        deliver(&draft, mail.as_bytes()).unwrap();
        fs::rename(draft, cluster.mount(3).join(mail)).unwrap();
        let restore = || repo.command(&[&"restore", &mail, &"--into", &into]).output().unwrap();
        wait_for("a scheduled backup", || restore().status.success().then_some(())).unwrap();
        assert_eq!(fs::read_to_string(into.join(mail)).unwrap(), mail);
    };
    wait_for_backup_of(&cluster, "first");
    wait_for_backup_of(&cluster, "second");
    let primary = cluster.locate(&cluster.mount(3)).unwrap().primary.0;
    cluster.move_volume(&cluster.mount(3), primary % 2 + 1).unwrap();
    cluster.kill(primary % 2 + 1).unwrap();
    cluster.wait_for_takeover(3, primary % 2 + 1).unwrap();
    wait_for_backup_of(&cluster, "third");

    // The repository and its key default to the node's.
    let config = cluster.node_dir(3).join("config.toml");
    let list = || {
        json_of(Command::new(*EMBERFS).args(["backup", "list", "--json", "--config"]).arg(&config))
    };
    let is_pruned = || (repo.objects("manifests").len() == 2).then_some(());
    wait_for("the first backup to expire", is_pruned).unwrap();
    assert!(list().as_array().unwrap().iter().all(|backup| backup["full"] == false));
    cluster.emberfs(&[&"backup", &"run", &cluster.mount(3)]).unwrap();

    let backup = cluster.status(3).unwrap()["backup"]["volumes"][0].clone();
    assert!(number(&backup["age_seconds"]) < 60 && backup["overdue"] == false, "{backup}");
    assert!(
        metrics(&cluster, 3).contains(r#"emberfs_volume_backup_age_seconds{volume="0",path="/"} "#)
    );
}

#[test]
fn the_schedule_of_a_new_cluster_does_not_bury_the_backups_of_the_old_one() {
    let (old, repo) = (healthy(builder()), Repo::in_directory());
    deliver(&old.mount(1).join("inbox"), b"mail").unwrap();
    let backup = repo.run(&old.mount(1));
    drop(old);

    let mut new = healthy(builder());
    repo.configure(&mut new, "interval_s = 1");
    let errors =
        || new.nodes().map(|node| new.status(node).unwrap()["backup"]["volumes"][0].clone());
    let refused = wait_for("a refusal", || errors().find(|it| !it["error"].is_null())).unwrap();
    assert!(text(&refused["error"]).contains("another cluster"), "{refused}");
    assert_eq!(repo.ok(&[&"list"]), serde_json::json!([backup]));

    repo.ok(&[&"restore", &"/", &"--into", &new.mount(1)]);
    repo.ok(&[&"run", &"--take-over", &new.mount(1)]);
    wait_for("the schedule", || (repo.objects("manifests").len() > 2).then_some(())).unwrap();
}

#[test]
fn a_backup_of_another_cluster_is_not_the_last_good_one() {
    let (old, repo) = (healthy(builder()), Repo::in_directory());
    repo.run(&old.mount(1));
    drop(old);

    let mut new = healthy(builder());
    repo.configure(&mut new, "interval_s = 3600");
    let backup = |node| new.status(node).unwrap()["backup"]["volumes"][0].clone();
    let is_known = |it: &serde_json::Value| !it["error"].is_null() || !it["time"].is_null();
    let known = wait_for("a refusal", || new.nodes().map(backup).find(is_known)).unwrap();
    assert!(
        known["time"].is_null() && text(&known["error"]).contains("another cluster"),
        "{known}"
    );
}

#[test]
fn a_new_cluster_with_the_name_of_the_old_one_does_not_bury_its_backups() {
    let (mut cluster, repo) = (healthy(builder()), Repo::in_directory());
    let (map, mount) = (cluster.dir().join("map"), cluster.mount(1));
    let copy = |from: &Path, to: &Path| {
        assert!(Command::new("cp").arg("-aT").args([from, to]).status().unwrap().success());
    };
    cluster.stop(Signal::TERM).unwrap();
    let empty: Vec<_> = cluster.nodes().map(|node| cluster.save_disk(node).unwrap()).collect();
    copy(&map, &repo.path("map"));
    cluster.run().unwrap();
    deliver(&mount.join("inbox"), b"mail").unwrap();
    let backup = repo.run(&mount);

    cluster.stop(Signal::TERM).unwrap();
    cluster.nodes().zip(&empty).for_each(|(node, disk)| cluster.restore_disk(node, disk).unwrap());
    fs::remove_dir_all(&map).unwrap();
    copy(&repo.path("map"), &map);
    cluster.run().unwrap();
    // Its log is longer than the old one's, and after the next restart its epoch is greater.
    (0..20).for_each(|number| deliver(&mount.join(number.to_string()), b"test").unwrap());
    repo.configure(&mut cluster, "interval_s = 1");
    let error = |node| cluster.status(node).unwrap()["backup"]["volumes"][0]["error"].clone();
    let errors = || cluster.nodes().map(error).filter_map(|it| it.as_str().map(str::to_owned));
    wait_for("a refusal", || errors().find(|it| it.contains("another cluster"))).unwrap();
    assert_eq!(repo.ok(&[&"list"]), serde_json::json!([backup]));
    repo.run(&mount);
    wait_for("the schedule", || (repo.objects("manifests").len() > 2).then_some(())).unwrap();
}

#[test]
fn the_schedule_of_a_new_cluster_does_not_bury_a_backup_whose_newest_manifest_is_damaged() {
    let (old, repo) = (healthy(builder()), Repo::in_directory());
    deliver(&old.mount(1).join("inbox"), b"mail").unwrap();
    repo.run(&old.mount(1));
    repo.run(&old.mount(1));
    drop(old);
    let manifests = repo.objects("manifests");
    fs::write(manifests.iter().max().unwrap(), b"damage").unwrap();

    let mut new = healthy(builder());
    // The owner's own schedule must not bury them either.
    let config = new.node_dir(1).join("config.toml");
    repo.ok(&[&"prune", &"--take-over", &"--keep-last=9", &"--config", &config]);
    repo.configure(&mut new, "interval_s = 1");
    let error = |node| new.status(node).unwrap()["backup"]["volumes"][0]["error"].clone();
    let is_refused = || new.nodes().any(|node| error(node).to_string().contains("another cluster"));
    let is_buried = || repo.objects("manifests") != manifests;
    wait_for("the schedule", || (is_refused() || is_buried()).then_some(())).unwrap();
    assert!(!is_buried());
}

#[test]
fn a_volume_is_backed_up_although_only_one_of_its_replicas_has_the_settings() {
    let (mut cluster, repo) = (healthy(builder()), Repo::in_directory());
    repo.configure_only(&[3], &mut cluster, "interval_s = 1");
    let (mail, into) = (cluster.mount(1).join("mail"), repo.path("into"));
    cluster.emberfs(&[&"volume", &"create", &mail, &"--primary=1", &"--replicas=2,3"]).unwrap();
    deliver(&mail.join("inbox"), b"mail").unwrap();
    let restore =
        || repo.command(&[&"restore", &"/mail/inbox", &"--into", &into]).output().unwrap();
    wait_for("a scheduled backup", || restore().status.success().then_some(())).unwrap();
    let has_schedule = r#"emberfs_volume_backup_scheduled{volume="1",path="/mail"} 1"#;
    let judges = [1, 3].map(|node| metrics(&cluster, node).contains(has_schedule));
    assert_eq!(judges, [false, true]);
}
