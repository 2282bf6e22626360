//! By default nothing can be mapped or run, since a mapping can show old bytes.

#![allow(unsafe_code)]

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::process::Command;

use emberfs_harness::wait_for;
use memmap2::{Mmap, MmapOptions};

use crate::{cluster, inbox, read};

fn map(file: &File) -> io::Result<Mmap> {
    // SAFETY: only the kernel reads the mapping.
    unsafe { MmapOptions::new().len(1).map_copy_read_only(file) }
}

#[test]
fn mappings_and_programs_are_refused_before_and_after_a_restart_of_the_daemon() {
    let cluster = cluster(3);
    let (old, program) = (inbox(&cluster, 2).unwrap(), cluster.mount(2).join("true"));
    fs::copy("/bin/true", &program).unwrap();
    let check = |name| {
        let made = File::create_new(cluster.mount(2).join(name)).unwrap();
        for file in [&old, &inbox(&cluster, 2).unwrap(), &made] {
            assert_eq!(map(file).unwrap_err().raw_os_error(), Some(libc::ENODEV));
        }
        assert_eq!(read(&old).unwrap(), "saved");
        assert_eq!(Command::new(&program).status().unwrap_err().raw_os_error(), Some(libc::EACCES));
    };
    check("before");
    cluster.kill(2).and_then(|()| cluster.start(2)).unwrap();
    wait_for("the node to be back", || read(&old).ok()).unwrap();
    check("after");
}

#[test]
fn a_file_can_be_opened_with_o_direct_unless_it_is_open_without_and_then_fills_no_page() {
    let cluster = cluster(3);
    let path = cluster.mount(2).join("inbox");
    let open_direct = || File::options().read(true).custom_flags(libc::O_DIRECT).open(&path);
    let plain = File::open(&path).unwrap();
    assert_eq!(open_direct().unwrap_err().raw_os_error(), Some(libc::EINVAL));
    drop(plain);

    let (_reader, writer) = io::pipe().unwrap();
    for file in &[open_direct(), File::open(&path), open_direct()].map(Result::unwrap) {
        assert_eq!(read(file).unwrap(), "saved");
        map(file).and_then(|mapping| Ok(rustix::io::write(&writer, &mapping)?)).unwrap_err();
    }
}

#[test]
fn an_open_with_o_direct_that_races_with_plain_ones_fails_only_with_einval() {
    let cluster = cluster(3);
    let path = cluster.mount(2).join("inbox");
    let open_and_read = |flags| read(&File::options().read(true).custom_flags(flags).open(&path)?);
    std::thread::scope(|scope| {
        scope.spawn(|| (0..500).for_each(|_| assert_eq!(open_and_read(0).unwrap(), "saved")));
        for error in (0..500).filter_map(|_| open_and_read(libc::O_DIRECT).err()) {
            assert_eq!(error.raw_os_error(), Some(libc::EINVAL));
        }
    });
}

#[test]
fn common_tools_need_no_mapping() {
    const SCRIPT: &str = "mkdir a; seq 100000 >a/list; cp -a a b; rsync -a b/ c; tar -cf t c; rm -r c
        tar -xf t; cmp a/list c/list; grep -c 99999 c/list; sort -rn c/list | head -1
        for again in 1 2; do dd if=a/list of=d bs=4k oflag=direct status=none; done; dd if=d bs=4k iflag=direct status=none | tail -1
        sqlite3 db 'create table t (n); insert into t values (7); select n from t'";
    let (cluster, mut shell) = (cluster(3), Command::new("sh"));
    let output = shell.args(["-ec", SCRIPT]).current_dir(cluster.mount(2)).output().unwrap();
    assert_eq!(output.stdout, b"1\n100000\n100000\n7\n", "{output:?}");
}
