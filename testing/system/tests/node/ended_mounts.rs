//! Processes that outlive their node's mount.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::process::ExitStatusExt;
use std::process::{Child, Command, Stdio};

use emberfs_harness::{Cluster, Signal, send_signal, wait_for};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::process::{Pid, PidfdFlags, pidfd_open};

use crate::small_cluster;

/// Ends a node's supervisor with this signal, and starts another.
fn restart_node(cluster: &Cluster, node: u32, signal: Signal) {
    let open = |pid| pidfd_open(Pid::from_raw(u32::cast_signed(pid)).unwrap(), PidfdFlags::empty());
    let processes = cluster.processes(node).unwrap().map(|pid| open(pid).unwrap());
    send_signal(cluster.supervisor(node).unwrap(), signal).unwrap();
    for process in processes {
        poll(&mut [PollFd::new(&process, PollFlags::IN)], None).unwrap();
    }
    cluster.start(node).unwrap();
    cluster.wait_until_healthy().unwrap();
}

/// The process ends with its standard input, and so with the test.
fn spawn(command: &mut Command) -> Child {
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap()
}

fn has_thread(pid: u32, name: &str) -> bool {
    let mut threads = fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
    threads.any(|it| fs::read_to_string(it.path().join("comm")).is_ok_and(|it| it.trim() == name))
}

#[test]
fn a_script_that_shares_a_lock_of_an_ended_mount_cannot_overwrite_the_next_holders_work() {
    // The lock's taker exits at once, and `tee` is started only after the restarts.
    const SCRIPT: &str = "exec 9>$0/lock; flock 9; echo; read go; \
        echo child | tee $0/list; echo shell >$0/list";
    let cluster = small_cluster().start().unwrap();
    let (near, far) = (cluster.mount(3), cluster.mount(2));
    for signals in [&[Signal::TERM][..], &[Signal::KILL, Signal::TERM]] {
        let mut job = spawn(Command::new("sh").args(["-c", SCRIPT]).arg(&near));
        job.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        for &signal in signals {
            restart_node(&cluster, 3, signal);
        }
        let lock = File::open(far.join("lock")).unwrap();
        lock.lock().unwrap();
        fs::write(far.join("list"), "the next holder's").unwrap();
        fs::write(near.join("other"), "a bystander is not fenced").unwrap();

        job.stdin.as_mut().unwrap().write_all(b"\n").unwrap();
        let ended = job.wait().unwrap();
        assert_eq!(fs::read_to_string(far.join("list")).unwrap(), "the next holder's");
        assert!(!ended.success());
        let is_forgotten = || (!has_thread(cluster.pid(3).unwrap(), "ended-locks")).then_some(());
        wait_for("the lost lock to be forgotten", is_forgotten).unwrap();
    }
}

#[test]
fn the_end_of_a_mount_kills_the_fail_stop_programs_that_use_it_and_no_others() {
    let program = fs::canonicalize("/usr/bin/cmp").unwrap();
    let option = format!("--fail-stop={}", program.display());
    let cluster = small_cluster().options([option]).start().unwrap();
    let file = |node| cluster.mount(node).join("file");
    fs::write(file(1), "").unwrap();
    // It opens its file, and then waits for its standard input.
    let start = |command: &mut Command| {
        let child = spawn(command.arg("-"));
        let call = || fs::read_to_string(format!("/proc/{}/syscall", child.id())).ok();
        let reading = format!("{} 0x0 ", libc::SYS_read);
        wait_for("its read", || call().filter(|it| it.starts_with(&reading))).unwrap();
        child
    };
    let cmp = || Command::new(&program);
    for signal in [Signal::TERM, Signal::KILL] {
        let users = [
            start(cmp().arg(file(3))),
            start(cmp().arg(file(3)).env("LD_PRELOAD", cluster.preload().unwrap())),
            start(cmp().arg("/dev/null").current_dir(cluster.mount(3))),
        ];
        let mut bystander = start(cmp().arg(file(2)));
        restart_node(&cluster, 3, signal);
        let signals = users.map(|mut user| user.wait().unwrap().signal());
        assert_eq!(signals, [Some(libc::SIGKILL); 3]);
        assert!(bystander.wait().unwrap().success());
    }
}
