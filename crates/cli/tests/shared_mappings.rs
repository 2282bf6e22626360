//! Where a cluster allows shared mappings, they show every write and never change the file.

#![allow(unsafe_code)]

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::process::Command;
use std::thread;
use std::time::Duration;

use emberfs_harness::{Cluster, tool};
use memmap2::MmapOptions;

const ROUNDS: u64 = 1000;

/// `None` on a kernel that is too old for shared mappings.
fn cluster() -> Option<Cluster> {
    let cluster = Cluster::builder(env!("CARGO_BIN_EXE_emberfs")).options(["--shared-mappings"]);
    match cluster.start() {
        Err(error) if format!("{error:#}").contains("shared_mappings needs Linux") => None,
        cluster => Some(cluster.unwrap()),
    }
}

fn one_page_file(cluster: &Cluster, round: u64) -> File {
    let path = cluster.mount(1).join(round.to_string());
    let file = File::options().read(true).write(true).create_new(true).open(path).unwrap();
    file.set_len(4096).unwrap();
    file
}

#[test]
fn fsx_passes_with_mapped_reads() {
    let Some(cluster) = cluster() else { return };
    let settings = cluster.dir().join("fsx.toml");
    fs::write(&settings, "[weights]\nmapwrite = 0\n").unwrap();
    for (node, other) in [(1, 2), (2, 3)] {
        let name = node.to_string();
        let mut fsx = Command::new(tool("fsx").unwrap());
        fsx.args(["-S", &name, "-N", "5000", "-P"]).arg(cluster.dir()).arg("-f").arg(&settings);
        let output = fsx.arg(cluster.mount(node).join(&name)).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));

        let read = |node| fs::read(cluster.mount(node).join(&name)).unwrap();
        assert!(read(node) == read(other));
    }
}

#[test]
fn a_mapping_shows_a_write_that_raced_with_its_page_fault() {
    let Some(cluster) = cluster() else { return };
    for round in 0..ROUNDS {
        let file = one_page_file(&cluster, round);
        // SAFETY: the bytes are only read, and any value is valid.
        let mapping = unsafe { MmapOptions::new().map(&file) }.unwrap();
        thread::scope(|scope| {
            scope.spawn(|| {
                thread::sleep(Duration::from_micros(round % 100));
                std::hint::black_box(mapping[3072]);
            });
            thread::sleep(Duration::from_micros(50));
            file.write_all_at(b"w", 1024).unwrap();
        });
        assert_eq!(mapping[1024], b'w', "round {round}");
    }
}

#[test]
fn a_store_through_a_mapping_never_undoes_a_write_and_is_never_lost_in_silence() {
    let Some(cluster) = cluster() else { return };
    for round in 0..ROUNDS {
        let file = one_page_file(&cluster, round);
        // SAFETY: the bytes are only written.
        let mut mapping = unsafe { MmapOptions::new().map_mut(&file) }.unwrap();
        let written = thread::scope(|scope| {
            scope.spawn(|| {
                thread::sleep(Duration::from_micros(round % 100));
                mapping[3072] = b'm';
            });
            thread::sleep(Duration::from_micros(50));
            file.write_all_at(b"w", 1024)
        });
        assert_eq!(mapping.flush().unwrap_err().raw_os_error(), Some(libc::EIO), "round {round}");
        let contents = fs::read(cluster.mount(2).join(round.to_string())).unwrap();
        assert_eq!((contents[1024] == b'w', contents[3072]), (written.is_ok(), 0), "round {round}");
    }
}

#[test]
fn the_library_refuses_a_writable_shared_mapping_outright() {
    let Some(cluster) = cluster() else { return };
    let mut fsx = cluster.command();
    fsx.args(["exec", "--"]).arg(tool("fsx").unwrap()).args(["-S", "1", "-N", "100", "-P"]);
    let output = fsx.arg(cluster.dir()).arg(cluster.mount(1).join("file")).output().unwrap();
    let complaint = String::from_utf8_lossy(&output.stderr);
    assert!(complaint.contains("ENODEV"), "{complaint}");
}
