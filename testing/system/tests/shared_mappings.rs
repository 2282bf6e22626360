//! Shared mappings can only be read, under the library and with `mappings`. Whoever asks for more is told so.

#![allow(unsafe_code)]

use std::fs;
use std::io::{Read, Write};
use std::os::unix::fs::FileExt;
use std::process::{Command, Stdio};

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

fn map(file: &fs::File) -> std::io::Result<memmap2::Mmap> {
    // SAFETY: the tests load only bytes that the file has, and expect them to change.
    unsafe { memmap2::MmapOptions::new().len(1 << 16).map(file) }
}

fn load(mapping: &memmap2::Mmap, at: usize) -> u8 {
    // SAFETY: the reference is to a byte of the mapping.
    unsafe { std::ptr::read_volatile(&raw const mapping[at]) }
}

fn create(cluster: &Cluster, node: u32) -> fs::File {
    cluster.wait_for_library(node).unwrap();
    let file = fs::File::create_new(cluster.mount(node).join(format!("file{node}"))).unwrap();
    file.write_all_at(&[0], 0).unwrap();
    file
}

#[test]
fn a_read_only_mapping_needs_the_setting() {
    if emberfs_system::is_under_library() {
        let cluster = Cluster::builder(*EMBERFS).start().unwrap();
        assert_eq!(map(&create(&cluster, 1)).unwrap_err().raw_os_error(), Some(libc::ENODEV));
    }
}

#[test]
fn a_read_only_mapping_shows_each_write_of_its_process_and_cannot_be_made_writable() {
    if !emberfs_system::is_under_library() {
        return;
    }
    let cluster = Cluster::builder(*EMBERFS).options(["--mappings"]).start().unwrap();
    for node in [1, 2] {
        let file = create(&cluster, node);
        let mapping = map(&file).unwrap();
        file.lock().unwrap();
        for value in 1..=200 {
            for at in [0, 100 * usize::from(value)] {
                file.write_all_at(&[value], at as u64).unwrap();
                assert_eq!(load(&mapping, at), value, "on node {node}");
            }
        }
        assert_eq!(mapping.make_mut().unwrap_err().raw_os_error(), Some(libc::EACCES));
        // SAFETY: the mapping is refused.
        let writable = unsafe { memmap2::MmapMut::map_mut(&file) };
        assert_eq!(writable.unwrap_err().raw_os_error(), Some(libc::ENODEV));
        let anonymous = memmap2::MmapMut::map_anon(1).unwrap().make_read_only().unwrap();
        anonymous.make_mut().unwrap();
    }
}

#[test]
fn a_read_only_mapping_shows_the_writes_of_a_process_that_could_log_them_and_of_another_node() {
    const WRITER: &str = "import os, sys
file = os.open(sys.argv[1], os.O_WRONLY)
for line in sys.stdin:
    os.pwrite(file, bytes([int(line)]), 0)
    if sys.argv[2] != '1':
        os.fsync(file)
    print(flush=True)";
    if !emberfs_system::is_under_library() {
        return;
    }
    let cluster = Cluster::builder(*EMBERFS).options(["--mappings"]).start().unwrap();
    let file = create(&cluster, 1);
    for node in [1, 2] {
        let mut python = Command::new("python3");
        python.args(["-c", WRITER]).arg(cluster.mount(node).join("file1")).arg(node.to_string());
        let mut writer = python.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let mut write = |value: u8| {
            writeln!(writer.stdin.as_mut().unwrap(), "{value}").unwrap();
            writer.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        };
        (0..20).for_each(&mut write);
        let mapping = map(&file).unwrap();
        for value in (0..=255).cycle().take(1000) {
            write(value);
            assert_eq!(load(&mapping, 0), value, "from node {node}");
        }
        writer.wait().unwrap();
    }
}

#[test]
fn a_read_only_mapping_shows_what_was_written_under_the_lock_of_another_file() {
    const WRITER: &str = "import fcntl, os, sys
file, lock = (os.open(path, os.O_RDWR) for path in sys.argv[1:3])
for line in sys.stdin:
    fcntl.flock(lock, fcntl.LOCK_EX)
    if sys.argv[3] == 'true':
        fcntl.flock(file, fcntl.LOCK_EX)
    print(flush=True)
    for value in 0, int(line):
        os.pwrite(file, bytes([value]), 0)
    fcntl.flock(lock, fcntl.LOCK_UN)
    fcntl.flock(file, fcntl.LOCK_UN)";
    if !emberfs_system::is_under_library() {
        return;
    }
    let cluster = Cluster::builder(*EMBERFS).options(["--mappings"]).start().unwrap();
    for reader in [1, 2] {
        let (mapping, name) = (map(&create(&cluster, reader)).unwrap(), format!("file{reader}"));
        let lock = fs::File::create(cluster.mount(reader).join("lock")).unwrap();
        for (node, locks_both) in [(1, true), (2, false), (2, true), (3, true)] {
            let mut python = Command::new("python3");
            python.args(["-c", WRITER, &name, "lock", &locks_both.to_string()]);
            python.current_dir(cluster.mount(node)).stdin(Stdio::piped()).stdout(Stdio::piped());
            let mut writer = python.spawn().unwrap();
            for value in 1..=200 {
                writeln!(writer.stdin.as_mut().unwrap(), "{value}").unwrap();
                writer.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
                lock.lock().unwrap();
                assert_eq!(load(&mapping, 0), value, "on node {reader}, from node {node}");
                lock.unlock().unwrap();
            }
            writer.wait().unwrap();
        }
    }
}
