//! The holder, which ends the mount of a node that is killed whole. Scripted cases show what it answers.

use std::fs;
use std::io::ErrorKind;
use std::process::Stdio;

use emberfs_harness::{Cluster, Signal, send_signal, wait_for};

use crate::gate::{kill_whole, stop};
use crate::{cluster, inbox, read};

/// The pid of node 2's holder.
pub fn find(cluster: &Cluster) -> Option<u32> {
    let mount = format!(r#"EMBERFS_GATE_HOLDER={{"mount":"{}""#, cluster.mount(2).display());
    let read =
        |pid: u32, name| fs::read_to_string(format!("/proc/{pid}/{name}")).unwrap_or_default();
    let pids = fs::read_dir("/proc").unwrap().flatten();
    pids.filter_map(|it| it.file_name().to_str()?.parse().ok())
        .find(|&pid| read(pid, "comm") == "gate-holder\n" && read(pid, "environ").contains(&mount))
}

fn wait_for_dead_mount(cluster: &Cluster) {
    let look = || fs::metadata(cluster.mount(2).join("inbox")).err();
    wait_for("the mount to end", || look().filter(|it| it.kind() == ErrorKind::NotConnected))
        .unwrap();
}

fn wait_for_no_holder(cluster: &Cluster) {
    wait_for("the holder to end", || find(cluster).is_none().then_some(())).unwrap();
}

#[test]
fn a_holder_ends_with_a_node_that_stops_even_if_it_is_frozen() {
    let cluster = cluster(3);
    let _file = inbox(&cluster, 2).unwrap();
    send_signal(find(&cluster).unwrap(), Signal::STOP).unwrap();
    stop(&cluster);
    wait_for_dead_mount(&cluster);
    wait_for_no_holder(&cluster);
}

#[test]
fn a_frozen_holder_ends_the_mount_of_a_killed_node_and_lasts_as_long_as_that() {
    let cluster = cluster(3);
    let (file, holder) = (inbox(&cluster, 2).unwrap(), find(&cluster).unwrap());
    send_signal(holder, Signal::STOP).unwrap();
    kill_whole(&cluster);
    wait_for_dead_mount(&cluster);
    emberfs_fuse::unmount(&cluster.mount(2)).unwrap();
    read(&file).unwrap_err();
    assert_eq!(find(&cluster), Some(holder));
    drop(file);
    wait_for_no_holder(&cluster);
}

#[test]
fn a_holder_is_run_by_its_launcher_or_without_one_that_fails() {
    let cluster = cluster(3);
    for (launcher, is_launched) in [("env LAUNCHED=1", true), ("false", false), ("/nowhere", false)]
    {
        stop(&cluster);
        wait_for_no_holder(&cluster);
        let mut node = cluster.command();
        node.args(["node", "--config"]).arg(cluster.node_dir(2).join("config.toml"));
        let mut node =
            node.env("EMBERFS_HOLDER_LAUNCHER", launcher).stderr(Stdio::null()).spawn().unwrap();
        wait_for("the node", || inbox(&cluster, 2).ok()).unwrap();
        std::thread::spawn(move || node.wait());
        let environment = fs::read_to_string(format!("/proc/{}/environ", find(&cluster).unwrap()));
        assert_eq!(environment.unwrap().split('\0').any(|it| it == "LAUNCHED=1"), is_launched);
    }
}
