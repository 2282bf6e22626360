//! Where a cluster allows shared mappings, they agree with `read` and `write` on their own machine.

use std::fs;
use std::process::Command;

use emberfs_harness::{Cluster, tool};

#[test]
fn fsx_passes_with_mapped_reads_and_writes() {
    let cluster = Cluster::builder(env!("CARGO_BIN_EXE_emberfs")).options(["--shared-mappings"]);
    let cluster = match cluster.start() {
        Err(error) if format!("{error:#}").contains("shared_mappings needs Linux") => return,
        cluster => cluster.unwrap(),
    };
    for (node, other) in [(1, 2), (2, 3)] {
        let name = node.to_string();
        let mut fsx = Command::new(tool("fsx").unwrap());
        fsx.args(["-S", &name, "-N", "5000", "-P"]).arg(cluster.dir());
        let output = fsx.arg(cluster.mount(node).join(&name)).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));

        let read = |node| fs::read(cluster.mount(node).join(&name)).unwrap();
        assert!(read(node) == read(other));
    }
}
