//! A second cluster, which has been restored from the repository of one that still runs.

use std::fs;
use std::process::Command;

use emberfs_harness::wait_for;
use emberfs_system::EMBERFS;

use crate::{Repo, builder, expect_failure, healthy, number, text};

const REFUSAL: &str = "belongs to another cluster";

#[test]
fn a_drill_changes_no_backup_unless_it_takes_the_repository_over() {
    let (live, mut drill, repo) = (healthy(builder()), healthy(builder()), Repo::in_directory());
    fs::create_dir(live.mount(1).join("ada")).unwrap();
    fs::write(live.mount(1).join("ada/inbox"), "mail").unwrap();
    let (_, newest) = (repo.run(&live.mount(1)), repo.run(&live.mount(1)));
    // Release 0.5 did not record the owner.
    fs::remove_file(repo.path("repo/owner")).unwrap();
    let listed = repo.ok(&[&"list"]);

    let (mount, config) = (drill.mount(1), drill.node_dir(1).join("config.toml"));
    repo.ok(&[&"restore", &"/", &"--into", &mount]);
    drill.emberfs(&[&"volume", &"create", &mount.join("scratch")]).unwrap();
    repo.configure(&mut drill, "interval_s = 1\nkeep = { last = 1, daily = 0 }");
    let is_refused = |volume: usize| {
        let error =
            |node| drill.status(node).unwrap()["backup"]["volumes"][volume]["error"].clone();
        drill.nodes().map(error).find(|it| it.as_str().is_some_and(|it| it.contains(REFUSAL)))
    };
    wait_for("the schedule's refusals", || is_refused(0).and(is_refused(1))).unwrap();
    repo.fails(&[&"run", &"--recursive", &mount], REFUSAL);
    repo.fails(&[&"prune", &"--config", &config], REFUSAL);
    repo.ok(&[&"run", &"--take-over", &"--dry-run", &mount]);
    repo.ok(&[&"prune", &"--take-over", &"--dry-run", &"--config", &config]);
    let mut erase = Command::new(*EMBERFS);
    expect_failure(erase.args(["erase", "--yes"]).arg(mount.join("ada")), REFUSAL);
    assert!(mount.join("ada/inbox").exists());
    assert_eq!(repo.ok(&[&"list"]), listed);
    assert_eq!(repo.run(&live.mount(1))["cluster"], newest["cluster"]);

    let taken = repo.ok(&[&"run", &"--take-over", &mount]);
    assert_ne!(text(&taken[0]["cluster"]), text(&newest["cluster"]));
    repo.fails(&[&"run", &live.mount(1)], REFUSAL);
    repo.ok(&[&"run", &"--take-over", &live.mount(1)]);
}

#[test]
fn a_cluster_is_degraded_as_soon_as_its_schedule_finds_the_repository_taken_over() {
    let (mut live, drill, repo) = (healthy(builder()), healthy(builder()), Repo::in_directory());
    repo.configure(&mut live, "interval_s = 1");
    let backups =
        || live.nodes().map(|it| live.status(it).unwrap()["backup"]["volumes"][0].clone());
    wait_for("a backup", || backups().all(|it| !it["time"].is_null()).then_some(())).unwrap();
    let config = drill.node_dir(1).join("config.toml");
    repo.ok(&[&"prune", &"--take-over", &"--keep-last=9", &"--config", &config]);

    let overdue = wait_for("the news", || backups().find(|it| it["overdue"] == true)).unwrap();
    // Otherwise no backup is overdue before it is a minute old.
    assert!(number(&overdue["age_seconds"]) < 60 && text(&overdue["error"]).contains(REFUSAL));
    repo.ok(&[&"run", &"--take-over", &live.mount(1)]);
    live.wait_until_healthy().unwrap();
}
