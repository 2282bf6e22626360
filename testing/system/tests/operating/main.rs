//! What an operator sees of a real cluster, and installs to get one.

mod audit;
mod certificates;
mod cluster_view;
mod du;
mod false_health;
mod fsck;
mod guides;
mod keys;
mod misconfiguration;
mod monitoring;
mod output;
mod package;
mod screens;

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

use emberfs_harness::{Cluster, deliver};
use emberfs_system::EMBERFS;

const SMALL: [&str; 2] = ["--journal-mb=32", "--cache-mb=32"];

fn healthy_cluster() -> Cluster {
    let cluster = Cluster::builder(*EMBERFS).options(SMALL).start().unwrap();
    cluster.wait_until_healthy().unwrap();
    cluster
}

fn packaging(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../packaging").join(name)
}

/// A command's exit code, and all that it printed.
fn outcome(command: &mut Command) -> (i32, String) {
    let output = command.output().unwrap_or_else(|error| panic!("{command:?}: {error}"));
    let printed = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    (output.status.code().unwrap_or(-1), printed)
}

/// Runs a command that must exit with `code` and print each of `phrases`.
#[track_caller]
fn expect(command: &mut Command, code: i32, phrases: &[&str]) -> String {
    let (found, printed) = outcome(command);
    let is_right = found == code && phrases.iter().all(|phrase| printed.contains(phrase));
    assert!(
        is_right,
        "{command:?} should give {code} and {phrases:?}, not {found} and:\n{printed}"
    );
    printed
}

/// The status code and the body.
fn get(address: &str, path: &str) -> io::Result<(u32, String)> {
    let (mut stream, mut response) = (TcpStream::connect(address)?, String::new());
    write!(stream, "GET {path} HTTP/1.0\r\n\r\n")?;
    stream.read_to_string(&mut response)?;
    let (head, body) = response.split_once("\r\n\r\n").ok_or(io::ErrorKind::UnexpectedEof)?;
    Ok((head.split(' ').nth(1).unwrap().parse().unwrap(), body.into()))
}

/// Runs `look` while another thread does `work` over and over.
fn while_repeating<T>(mut work: impl FnMut(u64) + Send, look: impl FnOnce() -> T) -> T {
    struct Over<'a>(&'a AtomicBool);
    impl Drop for Over<'_> {
        fn drop(&mut self) {
            self.0.store(true, Relaxed);
        }
    }
    let is_over = AtomicBool::new(false);
    thread::scope(|scope| {
        scope.spawn(|| (0..u64::MAX).take_while(|_| !is_over.load(Relaxed)).for_each(&mut work));
        let _over = Over(&is_over);
        look()
    })
}
