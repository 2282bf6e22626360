//! `emberfs top` and `emberfs doctor`.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixListener;
use std::process::{self, Command};
use std::thread;
use std::time::Duration;

use emberfs_harness::wait_for;
use emberfs_system::EMBERFS;

use crate::{expect, healthy_cluster, while_repeating};

#[test]
fn top_names_the_busy_process_and_the_file_that_is_waited_for() {
    let cluster = healthy_cluster();
    let open = |node| {
        File::options().append(true).create(true).open(cluster.mount(node).join("index")).unwrap()
    };
    let update = |mut file: File| {
        move |_| {
            file.lock().and_then(|()| file.write_all(b"x")).and_then(|()| file.sync_all()).unwrap();
            thread::sleep(Duration::from_millis(5));
            file.unlock().unwrap();
        }
    };
    let look = || {
        let screen = expect(cluster.command().arg("top").arg(cluster.mount(1)), 0, &["node 1"]);
        let row =
            |start: &str| screen.lines().find(|it| it.trim().starts_with(start)).map(String::from);
        let file = row("one").filter(|row| row.ends_with("  /index"));
        Some([file?, row(&process::id().to_string())?, row("fsyncs")?, row("primary")?])
    };
    let [file, _, fsyncs, copy] = while_repeating(update(open(1)), || {
        while_repeating(update(open(2)), || wait_for("a second with traffic", look).unwrap())
    });
    assert_ne!(file.split_whitespace().nth(3), Some("0"), "no wait for a lock in {file}");
    assert!(!fsyncs.contains("p99 -"), "{fsyncs}");
    assert!(copy.contains("2: ") && copy.contains("3: "), "{copy}");
}

#[test]
fn doctor_passes_a_working_node_and_says_what_to_do_about_each_mistake() {
    let cluster = healthy_cluster();
    let dir = cluster.node_dir(1);
    let text = fs::read_to_string(dir.join("config.toml")).unwrap();
    let doctor = |from: &str, to: &str, code, phrases: &[&str]| {
        assert!(text.contains(from), "{from} is not in {text}");
        fs::write(dir.join("changed.toml"), text.replacen(from, to, 1)).unwrap();
        let mut command = Command::new(*EMBERFS);
        expect(command.args(["doctor", "--config"]).arg(dir.join("changed.toml")), code, phrases);
    };
    doctor("", "", 0, &["can run a node", "all 2 can be reached", "running, version"]);
    doctor("journal_mb = 32", "journal_mb = 1", 1, &["FAIL  config", "give a size"]);
    doctor("node = 1", "node = 2", 1, &["FAIL  tls", "issue new files"]);
    doctor("", "runtime_dir = \"/run/none\"\n", 1, &["FAIL  node", "correct `listen`"]);
    doctor("\"data\"", "\"elsewhere\"", 1, &["Put `data_dir` back", "Failures: 1."]);

    let worker = cluster.dir().join("dovecot/imap");
    fs::create_dir(cluster.dir().join("dovecot")).unwrap();
    assert!(Command::new("cp").arg("/bin/cat").arg(&worker).status().unwrap().success());
    let mut dovecot = Command::new(&worker).stdin(std::process::Stdio::piped()).spawn().unwrap();
    let advice = ["warn  dovecot", "dovecot/\" to `fail_stop`", "uidlist.lock\" to `lock_files`"];
    doctor("", "protect_dovecot = false\n", 0, &advice);
    dovecot.wait().unwrap();

    // A daemon of another release, whose status has other fields, must not stand in an upgrade's way.
    let other = UnixListener::bind(cluster.dir().join("admin.sock")).unwrap();
    thread::spawn(move || {
        let (stream, _) = other.accept().unwrap();
        BufReader::new(&stream).read_line(&mut String::new()).unwrap();
        (&stream).write_all(br#"{"heard":{"Ok":{"status":{}}}}"#).unwrap();
    });
    doctor("", "runtime_dir = \"../..\"\n", 0, &["running another version"]);

    cluster.kill(3).unwrap();
    fs::set_permissions(dir.join("node.key"), PermissionsExt::from_mode(0o644)).unwrap();
    fs::set_permissions(dir.join("data"), PermissionsExt::from_mode(0o755)).unwrap();
    let warnings = ["cannot reach node 3", "chmod 600", "chmod 700", "can lose confirmed mail"];
    doctor("", "log_dir = \"/dev/shm/journal\"\n", 0, &warnings);
}

#[test]
fn top_names_a_busy_file_that_nobody_has_open() {
    let cluster = healthy_cluster();
    let inbox = cluster.mount(1).join("mail/ada/inbox");
    cluster.emberfs(&[&"volume", &"create", &cluster.mount(1).join("mail")]).unwrap();
    fs::create_dir(inbox.parent().unwrap()).unwrap();
    File::create(&inbox).unwrap();
    let change = |n: u64| {
        fs::set_permissions(&inbox, PermissionsExt::from_mode(0o600 | (n as u32 & 0o77))).unwrap();
    };
    let look = || {
        let screen = expect(cluster.command().arg("top").arg(cluster.mount(1)), 0, &["node 1"]);
        screen.contains("  /mail/ada/inbox\n").then_some(())
    };
    while_repeating(change, || wait_for("the file's path", look).unwrap());
}

#[test]
fn top_and_the_metrics_name_the_busy_volume_and_its_home() {
    let cluster = healthy_cluster();
    let mail = cluster.mount(1).join("mail");
    cluster.emberfs(&[&"volume", &"create", &"--primary=2", &mail]).unwrap();
    fs::create_dir_all(mail.join("ada/cur")).unwrap();
    let deliver =
        |n: u64| emberfs_harness::deliver(&mail.join(format!("ada/cur/{n}")), b"mail").unwrap();
    let top = |options: &[&str]| -> serde_json::Value {
        let json =
            expect(cluster.command().args(["top", "--json"]).args(options).arg(&mail), 0, &[]);
        serde_json::from_str(&json).unwrap()
    };
    let is_busy = |row: &serde_json::Value| {
        row["fsyncs"].as_u64() > Some(0) && row["written_bytes"].as_u64() > Some(0)
    };
    let [home, volume] = while_repeating(deliver, || {
        [("homes", &[][..]), ("volumes", &["--cluster"])].map(|(table, options)| {
            wait_for("a second with traffic", || {
                Some(top(options)[table][0].take()).filter(is_busy)
            })
            .unwrap()
        })
    });
    assert_eq!(home["path"], "/mail/ada");
    assert_eq!((&volume["path"], &volume["node"]), (&"/mail".into(), &2.into()));
    expect(cluster.command().args(["top", "--cluster"]).arg(&mail), 0, &["VOLUME", "  /mail\n"]);

    let written = 4 * fs::read_dir(mail.join("ada/cur")).unwrap().count();
    let mut socket = std::net::TcpStream::connect(cluster.http(2).unwrap()).unwrap();
    socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    let page = std::io::read_to_string(socket).unwrap();
    let line = page
        .lines()
        .find(|it| it.starts_with("emberfs_volume_written_bytes_total") && it.contains("/mail"));
    assert!(line.unwrap().ends_with(&format!(" {written}")), "{line:?} for {written} bytes");
}
