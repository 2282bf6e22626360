//! What the mail tier is told of where its mailboxes are.

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::os::unix::net::UnixStream;
use std::process::Stdio;
use std::time::Duration;

use emberfs_admin::Config;
use emberfs_admin::moves::{Location, SOCKET};
use emberfs_harness::{Cluster, EtcdCluster, HANG_TIMEOUT, Signal, wait_for};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::{config, small_cluster};

/// The status, and the body as it comes.
fn request(cluster: &Cluster, node: u32, line: &str) -> (u32, BufReader<TcpStream>) {
    let mut stream = TcpStream::connect(cluster.http(node).unwrap()).unwrap();
    stream.set_read_timeout(Some(HANG_TIMEOUT)).unwrap();
    stream.write_all(format!("{line} HTTP/1.0\r\n\r\n").as_bytes()).unwrap();
    let mut reader = BufReader::new(stream);
    let lines = reader.by_ref().lines().map(Result::unwrap);
    let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
    (head[0].split(' ').nth(1).unwrap().parse().unwrap(), reader)
}

/// The path and the primary that the next line gives.
fn next(reader: &mut impl BufRead) -> (String, u32) {
    let found: Location = serde_json::from_str(&reader.lines().next().unwrap().unwrap()).unwrap();
    (found.path, found.primary.0)
}

#[test]
fn a_move_is_told_by_http_by_events_and_by_command() {
    let mut cluster = small_cluster().start().unwrap();
    let volume = cluster.mount(1).join("a b");
    cluster.emberfs(&[&"volume", &"create", &volume]).unwrap();
    cluster.stop(Signal::TERM).unwrap();
    let told = cluster.dir().join("told");
    let file = cluster.node_dir(2).join("config.toml");
    let mut config: Config = toml::from_str(&fs::read_to_string(&file).unwrap()).unwrap();
    let script = r#"echo "$EMBERFS_EVENT $EMBERFS_PATH $EMBERFS_PRIMARY" >>"$0""#;
    config.on_move = ["sh", "-c", script, told.to_str().unwrap()].map(String::from).into();
    fs::write(&file, config.to_toml()).unwrap();
    cluster.run().unwrap();
    cluster.wait_until_healthy().unwrap();
    cluster.move_volume(&volume, 1).unwrap();

    let _silent = TcpStream::connect(cluster.http(3).unwrap()).unwrap();
    let locate = || next(&mut request(&cluster, 3, "GET /locate/a%20b/ada/cur").1);
    wait_for("node 3 to hear", || (locate() == ("/a b".into(), 1)).then_some(())).unwrap();
    assert_eq!(next(&mut request(&cluster, 3, "GET /locate/a%20bc").1).0, "/");
    for (line, status) in [("GET /", 404), ("PUT /events", 405), ("GET /locate/..", 400), ("", 400)]
    {
        assert_eq!(request(&cluster, 3, line).0, status, "{line}");
    }

    let mut by_http = request(&cluster, 3, "GET /events").1;
    let mut command = cluster.command();
    let mut events = command.arg("events").arg(cluster.mount(3)).stdout(Stdio::piped()).spawn();
    let events = events.as_mut().unwrap();
    let mut by_command = BufReader::new(events.stdout.take().unwrap());
    let all = BTreeSet::from(["/", "/a b"].map(String::from));
    assert_eq!(BTreeSet::from([next(&mut by_http).0, next(&mut by_http).0]), all);
    assert_eq!(BTreeSet::from([next(&mut by_command).0, next(&mut by_command).0]), all);

    let is_told = |what: &str| {
        let last = |text: String| text.lines().rfind(|line| line.contains("/a b")) == Some(what);
        wait_for(what, || fs::read_to_string(&told).is_ok_and(last).then_some(())).unwrap();
    };
    for (to, what) in [(2, "gained /a b 2"), (1, "lost /a b 1")] {
        cluster.move_volume(&volume, to).unwrap();
        assert_eq!(next(&mut by_http), ("/a b".into(), to));
        assert_eq!(next(&mut by_command), ("/a b".into(), to));
        is_told(what);
    }

    // The command outlives the daemon that it listens to, and repeats nothing.
    cluster.move_volume(&cluster.mount(1), 1).unwrap();
    cluster.kill(3).unwrap();
    cluster.move_volume(&volume, 2).unwrap();
    cluster.start(3).unwrap();
    let news = std::iter::repeat_with(|| next(&mut by_command)).find(|(path, _)| path != "/");
    assert_eq!(news, Some(("/a b".into(), 2)));
    drop(cluster);
    assert!(!events.wait().unwrap().success(), "it says that the mount has gone");
}

#[test]
fn idle_subscribers_shut_nobody_out() {
    let files = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: files, maximum: files }).unwrap();
    let cluster = small_cluster().start().unwrap();
    let socket = config(&cluster, 1).runtime_dir().join(SOCKET);
    let subscribe = || BufReader::new(UnixStream::connect(&socket).unwrap());
    // More than a node keeps.
    let mut idle: Vec<_> =
        (0..1100).map(|_| (request(&cluster, 1, "GET /events").1, subscribe())).collect();
    for path in ["/metrics", "/healthz", "/readyz", "/locate/", "/events"] {
        assert_eq!(request(&cluster, 1, &format!("GET {path}")).0, 200, "{path}");
    }
    assert_eq!(next(&mut subscribe()).0, "/");
    idle[0].0.read_to_end(&mut Vec::new()).expect("the oldest has been closed");
}

#[test]
fn requests_that_wait_for_the_map_hold_up_no_probe() {
    let etcd = EtcdCluster::start(&[]).unwrap();
    let cluster = small_cluster().nodes(4).options(["--etcd", &etcd.endpoints().join(",")]);
    let cluster = cluster.start().unwrap();
    // Node 4 has no copy of the root volume, so it asks the map, and waits half a second each time.
    (0..3).for_each(|member| etcd.pause(member).unwrap());
    let send = |_| {
        let mut stream = TcpStream::connect(cluster.http(4).unwrap()).unwrap();
        stream.write_all(b"GET /locate/ HTTP/1.0\r\n\r\n").map(|()| stream).unwrap()
    };
    let waiting: Vec<_> = (0..100).map(send).collect();
    std::thread::sleep(Duration::from_millis(50));
    assert_eq!(request(&cluster, 4, "GET /healthz").0, 200);
    for stream in waiting {
        assert!(std::io::read_to_string(stream).unwrap().contains(r#""path":"/""#));
    }
}
