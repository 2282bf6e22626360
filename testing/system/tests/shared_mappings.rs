//! Shared mappings are never offered, and whoever asks for them is told so.

use std::fs;

use emberfs_admin::Config;
use emberfs_harness::{Cluster, tool};
use emberfs_system::EMBERFS;

#[test]
fn the_setting_of_earlier_releases_is_refused() {
    let cluster = Cluster::builder(*EMBERFS).start().unwrap();
    let (file, copy) = (cluster.node_dir(1).join("config.toml"), cluster.node_dir(1).join("copy"));
    let load = |value: bool| {
        let text = format!("shared_mappings = {value}\n{}", fs::read_to_string(&file).unwrap());
        fs::write(&copy, text).unwrap();
        Config::load(&copy)
    };
    load(false).unwrap();
    assert!(load(true).unwrap_err().to_string().contains("no longer offers"));
}

#[test]
fn the_library_refuses_a_shared_mapping_outright() {
    let cluster = Cluster::builder(*EMBERFS).start().unwrap();
    let mut fsx = cluster.command();
    fsx.args(["exec", "--"]).arg(tool("fsx").unwrap()).args(["-S", "1", "-N", "100", "-P"]);
    let output = fsx.arg(cluster.dir()).arg(cluster.mount(1).join("file")).output().unwrap();
    let complaint = String::from_utf8_lossy(&output.stderr);
    assert!(complaint.contains("ENODEV"), "{complaint}");
}
