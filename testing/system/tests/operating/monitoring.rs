//! Metrics, probes, alert rules and the dashboard, held against a node and against Prometheus.

use std::fs::{self, File};
use std::process::Command;

use emberfs_harness::{Direction, tool, wait_for};
use emberfs_system::EMBERFS;
use serde_json::{Value, json};

use crate::{expect, get, healthy_cluster, packaging};

fn promtool(arguments: &[&str]) -> Command {
    let mut command = Command::new(tool("promtool").unwrap());
    command.args(arguments);
    command
}

fn dashboard_queries() -> Vec<String> {
    let dashboard = fs::read(packaging("monitoring/dashboard.json")).unwrap();
    let dashboard: Value = serde_json::from_slice(&dashboard).unwrap();
    let panels = dashboard["panels"].as_array().unwrap();
    let targets = panels.iter().flat_map(|panel| panel["targets"].as_array().unwrap());
    targets.map(|it| it["expr"].as_str().unwrap().replace("$__rate_interval", "1m")).collect()
}

#[track_caller]
fn value(metrics: &str, series: &str) -> u64 {
    let found = metrics.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' '));
    found.unwrap_or_else(|| panic!("no {series} in:\n{metrics}")).parse().unwrap()
}

#[test]
fn prometheus_accepts_the_rules_and_the_dashboard_and_alerts_fire_when_they_should() {
    let rules = packaging("monitoring/alerts.yml");
    expect(promtool(&["check", "rules", "--lint-fatal"]).arg(rules), 0, &["SUCCESS"]);
    let cases = packaging("monitoring/alerts-test.yml");
    expect(promtool(&["test", "rules"]).arg(cases), 0, &["SUCCESS"]);

    let rule = |(n, query)| json!({"record": format!("query:{n}"), "expr": query});
    let rules: Vec<_> = dashboard_queries().into_iter().enumerate().map(rule).collect();
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, json!({"groups": [{"name": "panels", "rules": rules}]}).to_string()).unwrap();
    expect(promtool(&["check", "rules"]).arg(file.path()), 0, &["SUCCESS"]);
}

#[test]
fn the_dashboard_counts_the_volumes_whose_nodes_have_all_gone() {
    let series = [
        (r#"up{instance="a"}"#, "1 0x120"),
        (r#"up{instance="b"}"#, "1x100 0x20"),
        (r#"emberfs_cluster_volumes{instance="b"}"#, "2x100 stale"),
        (r#"emberfs_volume_available{instance="a",volume="1"}"#, "1 stale"),
        (r#"emberfs_replica_in_sync{instance="a",volume="1"}"#, "1 stale"),
        (r#"emberfs_volume_available{instance="b",volume="2"}"#, "1x100 stale"),
        (r#"emberfs_replica_in_sync{instance="b",volume="2"}"#, "1x100 stale"),
    ];
    let series = series.map(|(series, values)| json!({"series": series, "values": values}));
    // The first two panels count the volumes that are unavailable, and those that are short of a copy.
    let checks = dashboard_queries().into_iter().take(2).flat_map(|query| {
        [("0m", 0), ("2m", 1), ("90m", 1), ("110m", 2)].map(|(time, count)| {
            json!({"expr": query, "eval_time": time, "exp_samples": [{"labels": "{}", "value": count}]})
        })
    });
    let checks: Vec<_> = checks.collect();
    let test = json!({"interval": "1m", "input_series": series, "promql_expr_test": checks});
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, json!({"tests": [test]}).to_string()).unwrap();
    expect(promtool(&["test", "rules"]).arg(file.path()), 0, &["SUCCESS"]);
}

#[test]
fn a_node_reports_what_the_rules_and_the_dashboard_ask_for_and_follows_a_fault() {
    let cluster = healthy_cluster();
    let ask = |node, path| get(&cluster.http(node).unwrap(), path).unwrap();
    let (_, before) = ask(1, "/metrics");
    let page = cluster.dir().join("metrics");
    fs::write(&page, &before).unwrap();
    expect(promtool(&["check", "metrics"]).stdin(File::open(page).unwrap()), 0, &[]);
    let asked = ["monitoring/alerts.yml", "monitoring/dashboard.json"];
    let asked = asked.map(|name| fs::read_to_string(packaging(name)).unwrap()).concat();
    let words = asked.split(|it: char| !it.is_ascii_alphanumeric() && it != '_');
    for name in words.filter(|word| word.starts_with("emberfs_")) {
        let is_sampled = before.lines().any(|line| line.split([' ', '{']).next() == Some(name));
        assert!(is_sampled, "no node reports {name}");
    }

    let (volume, count) = (cluster.mount(1).join("mail"), "emberfs_cluster_volumes");
    for (verb, expected) in [("create", 2), ("remove", 1)] {
        cluster.emberfs(&[&"volume", &verb, &volume]).unwrap();
        wait_for(count, || (value(&ask(2, "/metrics").1, count) == expected).then_some(()))
            .unwrap();
    }
    let (_, before) = ask(1, "/metrics");

    // Each fsync is counted once, and as no shorter than the flushes that it waits for.
    let delay = std::time::Duration::from_millis(60);
    cluster.nodes().for_each(|node| cluster.slow_disk(node, delay).unwrap());
    for _ in 0..5 {
        // On the bare mount the write would wait for the flushes, and leave the fsync nothing to wait for.
        let inbox = format!("of={}", cluster.mount(1).join("inbox").display());
        cluster
            .emberfs(&[&"exec", &"dd", &"if=/dev/zero", &inbox, &"count=1", &"conv=fsync"])
            .unwrap();
    }
    cluster.nodes().for_each(|node| cluster.heal(node).unwrap());
    let (_, after) = ask(1, "/metrics");
    let added = |series: &str| value(&after, series) - value(&before, series);
    assert_eq!(added("emberfs_fsync_duration_seconds_count"), 5);
    assert!(added(r#"emberfs_fsync_duration_seconds_bucket{le="0.01"}"#) < 5);

    let in_sync = r#"emberfs_replica_in_sync{volume="0",path="/",replica="3"}"#;
    assert_eq!((value(&before, in_sync), value(&before, "emberfs_health")), (1, 0));
    assert_eq!((ask(3, "/healthz").0, ask(3, "/readyz").0), (200, 200));
    cluster.cut(3, None, Direction::Both).unwrap();
    let why = wait_for("node 3 to be unready", || Some(ask(3, "/readyz")).filter(|it| it.0 == 503));
    assert!(why.unwrap().1.len() > 20);
    assert_eq!((ask(3, "/healthz").0, ask(1, "/readyz").0), (200, 200));
    let noticed = || Some(ask(1, "/metrics").1).filter(|metrics| value(metrics, in_sync) == 0);
    assert_eq!(value(&wait_for("the primary to notice", noticed).unwrap(), "emberfs_health"), 1);
}

#[test]
fn every_eio_is_counted_by_its_cause_and_a_flood_of_them_is_logged_once_a_second() {
    const CALLS: u64 = 1000;
    let cluster = healthy_cluster();
    let count = |cause: &str| {
        let (_, metrics) = get(&cluster.http(3).unwrap(), "/metrics").unwrap();
        value(&metrics, &format!(r#"emberfs_eio_total{{cause="{cause}"}}"#))
    };
    let log = || fs::read_to_string(cluster.node_dir(3).join("log")).unwrap();
    let file = File::create(cluster.mount(3).join("inbox")).unwrap();
    file.lock().unwrap();
    assert_eq!(count("no_primary"), 0);

    cluster.cut(3, None, Direction::Both).unwrap();
    let started = std::time::Instant::now();
    (0..CALLS).for_each(|_| _ = file.sync_all().unwrap_err());
    assert_eq!(count("no_primary"), CALLS);
    let lines = log().matches(r#"cause="no_primary""#).count() as u64;
    assert!((1..=started.elapsed().as_secs() + 1).contains(&lines), "{lines} lines");

    // For 750 ms, a call on this file counts as queued behind the one that timed out, and may share its cause.
    std::thread::sleep(std::time::Duration::from_millis(750));
    cluster.heal(3).unwrap();
    wait_for("the node to rejoin", || fs::metadata(cluster.mount(3).join("inbox")).ok()).unwrap();
    assert_eq!(count("fenced"), 1, "the first stat after the loss of the lock fails");
    file.sync_all().unwrap_err();
    assert_eq!(count("fenced"), 2);

    cluster.kill(3).unwrap();
    fs::metadata(cluster.mount(3).join("inbox")).unwrap_err();
    wait_for("the supervisor's line", || log().find(r#"cause="daemon_down""#)).unwrap();
}

#[test]
fn elections_and_changes_of_membership_are_logged() {
    let cluster = emberfs_harness::Cluster::builder(*EMBERFS).options(crate::SMALL);
    let cluster = cluster.nodes(4).start().unwrap();
    let log = |node| fs::read_to_string(cluster.node_dir(node).join("log")).unwrap();
    let wait_for_lines = |lines: &[&str]| {
        for line in lines {
            wait_for(line, || cluster.nodes().find(|&node| log(node).contains(line))).unwrap();
        }
    };
    cluster.kill(1).unwrap();
    let epoch = cluster.wait_for_takeover(2, 1).unwrap().epoch;
    wait_for_lines(&["election: no primary is heard volume=0 epoch=1 last_primary=1"]);
    for step in ["election: asking for votes", "election: voting", "election: won", "the primary"] {
        wait_for_lines(&[&format!("{step} volume=0 epoch={epoch}")]);
    }
    cluster.emberfs(&[&"node", &"drain", &"1", &cluster.mount(2)]).unwrap();
    wait_for_lines(&[
        "replacing a copy volume=0 outgoing=1 incoming=4",
        "to=[4, 2, 3] joint=false",
    ]);
}
