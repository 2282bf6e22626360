//! Quick backups, and the check that finds damage in the objects which they use again.

use std::fs;

use emberfs_harness::{Cluster, deliver, wait_for};
use serde_json::Value;

use crate::schedule::metrics;
use crate::{Repo, builder, healthy, noise, number, tree};

impl Repo {
    fn listed(&self) -> Vec<Value> {
        self.ok(&[&"list"]).as_array().unwrap().clone()
    }

    fn spoil_largest_object(&self) {
        let pack = self.objects("data").into_iter().max_by_key(|it| it.metadata().unwrap().len());
        let mut bytes = fs::read(pack.as_ref().unwrap()).unwrap();
        bytes[1000] ^= 1;
        fs::write(pack.unwrap(), bytes).unwrap();
    }
}

fn with_mail() -> (Cluster, Repo) {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    fs::create_dir(cluster.mount(1).join("ada")).unwrap();
    deliver(&cluster.mount(1).join("ada/old"), &noise(1, 1 << 20)).unwrap();
    (cluster, repo)
}

#[test]
fn a_quick_backup_is_listed_as_unchecked_until_verify_has_read_it_and_replaces_what_that_finds() {
    let (cluster, repo) = with_mail();
    let home = cluster.mount(1).join("ada");
    let (first, quick) = (repo.run(&home), || repo.ok(&[&"run", &"--quick", &home])[0].clone());
    deliver(&home.join("new"), b"mail").unwrap();
    let second = quick();
    assert_eq!(
        (&second["checked_whole"], &second["checked_as_of"]),
        (&false.into(), &first["time"])
    );
    repo.ok(&[&"prune", &"--keep-last=1"]);
    assert_eq!(repo.listed(), [first, second]);
    repo.ok(&[&"verify"]);
    repo.ok(&[&"prune", &"--keep-last=1"]);
    assert!(matches!(&repo.listed()[..], [only] if only["checked_whole"] == true));

    repo.spoil_largest_object();
    repo.fails(&[&"verify"], "damaged");
    assert_eq!(repo.listed()[0]["damaged_objects"], 1);
    assert_eq!(quick()["damaged_objects"], 0);
    assert_eq!(repo.restore("/ada", &[]), tree::describe(&home));
}

#[test]
fn the_nodes_check_a_backup_and_replace_a_damaged_one_without_waiting_for_the_interval() {
    let (mut cluster, repo) = with_mail();
    let home = cluster.mount(1).join("ada");
    repo.run(&home);
    repo.spoil_largest_object();
    let spoilt = repo.ok(&[&"run", &"--quick", &home])[0].clone();
    repo.configure(&mut cluster, "interval_s = 3600");
    let is_replaced = |it: &Value| it["id"] != spoilt["id"] && it["checked_whole"] == true;
    wait_for("a checked backup", || repo.listed().pop().filter(is_replaced)).unwrap();
    assert_eq!(repo.restore("/ada", &[]), tree::describe(&home));
    let ratio = r#"emberfs_volume_backup_checked_ratio{volume="0",path="/"} 1"#;
    let is_known =
        || cluster.nodes().all(|node| metrics(&cluster, node).contains(ratio)).then_some(());
    wait_for("every copy to hear of the check", is_known).unwrap();
    let check = cluster.status(1).unwrap()["backup"]["volumes"][0]["check"].clone();
    assert!(number(&check["age_seconds"]) < 600 && check["damaged_objects"] == 0, "{check}");
}

#[test]
fn with_verify_days_the_schedule_reads_no_old_object_and_keeps_the_checked_backup() {
    let (mut cluster, repo) = with_mail();
    let first = repo.run(&cluster.mount(1));
    repo.configure(&mut cluster, "interval_s = 1\nverify_days = 7\nkeep = { last = 1, daily = 0 }");
    let mut seen = std::collections::BTreeSet::new();
    let has_thinned = || {
        let listed = repo.listed();
        seen.extend(listed.iter().map(|it| it["id"].to_string()));
        (seen.len() > 3 && listed.len() == 2).then_some(listed)
    };
    let listed = wait_for("some backups to expire", has_thinned).unwrap();
    assert_eq!((&listed[0]["id"], &listed[1]["checked_whole"]), (&first["id"], &false.into()));
}
