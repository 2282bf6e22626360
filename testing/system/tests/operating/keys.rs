//! Stolen files, and the rotation of the authority, on real nodes and real etcd.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use emberfs_admin::Config;
use emberfs_harness::{Cluster, EtcdCluster, Port, Signal, deliver, send_signal, tool, wait_for};
use emberfs_map::{Etcd, EtcdSettings, Location};
use emberfs_net::{Authority, Credentials, Querier, Tls};
use emberfs_system::EMBERFS;
use emberfs_types::{Member, MemberState, NodeId};
use tempfile::TempDir;

use crate::{SMALL, expect, outcome, while_repeating};

/// A copy of a node's files, used by a client that makes none of the node's own checks.
struct Thief {
    files: TempDir,
    config: Config,
}

impl Thief {
    fn rob(dir: &Path) -> Self {
        let files = tempfile::tempdir().unwrap();
        for file in fs::read_dir(dir).unwrap().map(|it| it.unwrap().path()) {
            if file.is_file() {
                fs::copy(&file, files.path().join(file.file_name().unwrap())).unwrap();
            }
        }
        Self { config: Config::load(&files.path().join("config.toml")).unwrap(), files }
    }

    /// Whether a node answers a new connection. The thief knows the public `ca.pem` of `admin`.
    fn is_answered_by(&self, node: u32, address: &str, admin: &Path) -> bool {
        let read = |path: &Path| fs::read_to_string(path).unwrap();
        let credentials = Credentials {
            authority: read(&admin.join("ca.pem")),
            certificate: read(&self.config.tls.certificate),
            key: read(&self.config.tls.key),
        };
        let (cluster, tls) = (self.config.qualified_name(), Some(Tls::new(&credentials).unwrap()));
        let querier = Querier { cluster, node: self.config.node, tls };
        match querier.ask(NodeId(node), address, Duration::from_mins(1)) {
            Ok(answer) => !answer.is_empty(),
            Err(error) => {
                assert_ne!(error.kind(), std::io::ErrorKind::ConnectionRefused, "{node} is down");
                false
            }
        }
    }

    /// Runs `etcdctl` with the stolen credentials, and returns whether etcd allowed it.
    fn etcdctl(&self, line: &str) -> bool {
        let Location::Etcd(etcd) = &self.config.map else { panic!("the map is not in etcd") };
        let mut command = Command::new(tool("etcdctl").unwrap());
        command.arg(format!("--endpoints={}", etcd.endpoints.join(",")));
        if etcd.ca.is_some() {
            command.args(["--cacert=etcd-ca.pem", "--cert=node.pem", "--key=node.key"]);
        }
        command.args(line.replace("PREFIX", &etcd.prefix).split(' ')).current_dir(&self.files);
        outcome(&mut command).0 == 0
    }
}

/// A supervisor, and its mount point.
struct Server(Child, PathBuf);

impl Drop for Server {
    fn drop(&mut self) {
        send_signal(self.0.id(), Signal::TERM).unwrap();
        let _ = self.0.wait();
        emberfs_daemon::mount_point::unseal(&self.1);
    }
}

/// Servers that are set up as in deploy.md. `admin` is the authority's directory, and `etcN` is node
/// N's /etc/emberfs.
struct Site {
    servers: Vec<Server>,
    ports: Vec<Port>,
    etcd: EtcdCluster,
    dir: TempDir,
}

impl Site {
    /// Runs `init` with these options. etcd does not yet trust the authority, and its authentication is off.
    fn found(nodes: usize, options: &str) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let openssl = |options: &str| {
            let request = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes";
            let mut command = Command::new("openssl");
            expect(
                command.args(request.split(' ').chain(options.split(' '))).current_dir(&dir),
                0,
                &[],
            );
        };
        let leaf = "-CA etcd-ca.pem -CAkey etcd-ca.key -addext basicConstraints=CA:FALSE";
        openssl("-subj /CN=authority -keyout etcd-ca.key -out etcd-ca.pem");
        openssl(&format!("{leaf} -subj /CN=root -keyout root.key -out root.pem"));
        openssl(&format!(
            "{leaf} -subj /O=etcd -keyout etcd.key -out etcd.pem -addext subjectAltName=IP:127.0.0.1"
        ));
        fs::copy(dir.path().join("etcd-ca.pem"), dir.path().join("trusted.pem")).unwrap();
        let no_revocations = Authority::generate("a").unwrap().sign_revocations("a", 0, &[].into());
        fs::write(dir.path().join("revoked.pem"), no_revocations.unwrap()).unwrap();
        let flag = |name, file| format!("--{name}-file={}", dir.path().join(file).display());
        let flags = [
            flag("cert", "etcd.pem"),
            flag("key", "etcd.key"),
            flag("trusted-ca", "trusted.pem"),
            flag("client-crl", "revoked.pem"),
            "--client-cert-auth".into(),
        ];
        let ports: Vec<_> = (0..nodes).map(|_| Port::reserve().unwrap()).collect();
        let addresses: Vec<_> = ports.iter().map(|port| port.address().to_string()).collect();
        let site =
            Self { servers: Vec::new(), ports, etcd: EtcdCluster::start(&flags).unwrap(), dir };
        let credentials = "--etcd-ca etcd-ca.pem --etcd-certificate root.pem --etcd-key root.key";
        let (urls, addresses) = (site.etcd.endpoints().join(","), addresses.join(" "));
        site.run(
            &format!("init --dir admin --etcd {urls} {credentials} {addresses}{options}"),
            0,
            "Founded",
        );
        site
    }

    /// Goes on until the nodes run, each with its own user in etcd.
    fn running(nodes: u32) -> Self {
        let mut site = Self::found(nodes as usize, "");
        site.update_etcd();
        site.enable_etcd_auth();
        site.start(1..=nodes);
        site
    }

    fn path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.dir.path().join(name)
    }

    fn mount(&self, node: u32) -> PathBuf {
        self.path(format!("mnt{node}"))
    }

    fn emberfs(&self, line: &str) -> Command {
        let mut command = Command::new(*EMBERFS);
        command.args(line.split(' ')).current_dir(&self.dir);
        command
    }

    #[track_caller]
    fn run(&self, line: &str, code: i32, phrase: &str) {
        expect(&mut self.emberfs(line), code, &[phrase]);
    }

    /// Runs `keys revoke`, which must fail only because etcd does not have the list yet.
    #[track_caller]
    fn revoke_on_nodes(&self, options: &str, phrase: &str) {
        let phrases = [phrase, "nodes refuse every", "may still write to etcd"];
        expect(&mut self.emberfs(&format!("keys revoke {options}")), 1, &phrases);
    }

    fn etcdctl_as_root(&self, endpoint: &str, line: &str) -> (i32, String) {
        let mut command = Command::new(tool("etcdctl").unwrap());
        command.args([
            "--cacert=etcd-ca.pem",
            "--cert=root.pem",
            "--key=root.key",
            "--endpoints",
            endpoint,
        ]);
        outcome(command.args(line.split(' ')).current_dir(&self.dir))
    }

    /// Gives etcd the present `ca.pem` and revocations, by restarting its members one at a time.
    fn update_etcd(&mut self) {
        let read = |name| fs::read_to_string(self.path(name)).unwrap();
        fs::write(self.path("trusted.pem"), read("etcd-ca.pem") + &read("admin/ca.pem")).unwrap();
        fs::write(self.path("revoked.pem"), read("admin/revoked.pem")).unwrap();
        for (member, endpoint) in self.etcd.endpoints().iter().enumerate() {
            self.etcd.kill(member).unwrap();
            self.etcd.restart(member).unwrap();
            wait_for("etcd", || (self.etcdctl_as_root(endpoint, "get x").0 == 0).then_some(()))
                .unwrap();
        }
    }

    fn enable_etcd_auth(&self) {
        for line in ["user add root --no-password", "auth enable"] {
            let (code, printed) = self.etcdctl_as_root(&self.etcd.endpoints().join(","), line);
            assert_eq!(code, 0, "{printed}");
        }
    }

    fn copy(&self, from: &str, node: u32) {
        let to = self.path(format!("etc{node}"));
        fs::create_dir_all(&to).unwrap();
        expect(
            Command::new("sh")
                .arg("-c")
                .arg(format!("cp admin/{from} etc{node}"))
                .current_dir(&self.dir),
            0,
            &[],
        );
    }

    fn reload(&self, node: u32) {
        self.run(&format!("keys reload mnt{node}"), 0, "reloaded");
    }

    fn send(&self, from: &str, node: u32) {
        self.copy(from, node);
        self.reload(node);
    }

    fn start(&mut self, nodes: impl Iterator<Item = u32> + Clone) {
        for node in nodes.clone() {
            let options = format!("--mount mnt{node} --data-dir data{node} {}", SMALL.join(" "));
            self.run(&format!("enroll {node} --dir admin {options}"), 0, "Copy");
            // The nodes share one machine, and a node that serves no HTTP is not healthy.
            let file = self.path(format!("admin/node/{node}/config.toml"));
            let mut config: toml::Table = fs::read_to_string(&file).unwrap().parse().unwrap();
            config.insert("http".into(), "127.0.0.1:0".into());
            fs::write(file, config.to_string()).unwrap();
            self.copy(&format!("node/{node}/*"), node);
            let mut command = Command::new("setpriv");
            command.args(["--pdeathsig=TERM", *EMBERFS, "node", "--config"]);
            command.arg(self.path(format!("etc{node}/config.toml")));
            let log = File::create(self.path(format!("log{node}"))).unwrap();
            self.servers.push(Server(command.stderr(log).spawn().unwrap(), self.mount(node)));
        }
        for node in nodes {
            let is_well = || outcome(&mut self.emberfs(&format!("status mnt{node}"))).0 == 0;
            wait_for("a healthy node", || is_well().then_some(())).unwrap();
        }
    }

    /// Those of nodes 1 to 3 that answer the thief.
    fn answering(&self, thief: &Thief) -> Vec<u32> {
        let address = |node: u32| self.ports[node as usize - 1].address().to_string();
        (1..=3).filter(|&it| thief.is_answered_by(it, &address(it), &self.path("admin"))).collect()
    }
}

#[test]
fn revoked_files_open_neither_the_peers_nor_etcd() {
    let mut site = Site::found(4, "");
    site.run("enroll 1 --dir admin", 1, "add admin/ca.pem to its --trusted-ca-file");
    site.update_etcd();
    site.run("enroll 1 --dir admin", 1, "etcdctl auth enable");
    site.enable_etcd_auth();
    site.start(1..=4);
    let root_key = fs::read(site.path("root.key")).unwrap();
    assert!(
        fs::read_dir(site.path("etc4"))
            .unwrap()
            .all(|it| fs::read(it.unwrap().path()).unwrap() != root_key)
    );

    // Node 4 is in the thief's hands. It keeps running, leads a volume, and has connections open.
    site.run("volume create mnt1/led --primary 4 --replicas 1,2", 0, "");
    deliver(&site.mount(1).join("led/mail"), b"old").unwrap();
    let thief = Thief::rob(&site.path("etc4"));
    deliver(&site.mount(1).join("before"), b"private").unwrap();
    assert_eq!(fs::read(site.mount(4).join("before")).unwrap(), b"private");
    assert_eq!(site.answering(&thief), [1, 2, 3]);
    assert!(thief.etcdctl("put PREFIX/revoked forged"));
    for line in ["get /elsewhere", "user add accomplice --no-password", "auth disable"] {
        assert!(!thief.etcdctl(line), "{line}");
    }

    site.run("enroll 4 --dir admin", 1, "is running");
    let endpoint = site.etcd.endpoints().remove(0);
    assert_eq!(site.etcdctl_as_root(&endpoint, "snapshot save map.db").0, 0);
    site.run("keys revoke 9 --dir admin", 1, "no certificate of node 9");
    site.revoke_on_nodes("4 --dir admin", "All 3 nodes refuse");
    deliver(&site.mount(1).join("after"), b"private").unwrap();
    assert_eq!(fs::read(site.mount(4).join("after")).unwrap_err().raw_os_error(), Some(libc::EIO));
    wait_for("a takeover", || fs::read(site.mount(1).join("led/mail")).ok()).unwrap();
    deliver(&site.mount(1).join("led/mail"), b" and new").unwrap();
    assert_eq!(fs::read(site.mount(2).join("led/mail")).unwrap(), b"old and new");
    assert!(fs::read(site.mount(4).join("led/mail")).is_err());
    site.run("status mnt4", 2, "has been revoked");
    assert_eq!(site.answering(&thief), [0; 0]);
    for line in ["get PREFIX/revoked", "del PREFIX/revoked", "put PREFIX/node/0000000004 active"] {
        assert!(!thief.etcdctl(line), "{line}");
    }

    // Node 4 still listens, and now leads the fewest volumes, but gets none.
    let spread = outcome(&mut site.emberfs("volume create --spread mnt1/a mnt1/b mnt1/c"));
    let copies = spread.1.lines().map(|line| line.split_once("led by").unwrap().1);
    assert!(spread.0 == 0 && !copies.collect::<String>().contains('4'), "{spread:?}");
    site.run("volume move mnt1/a --to 4", 1, "these nodes are down: 4");

    // New files bring the running node back. Enrolling it once more revokes those too.
    site.run("doctor --config etc4/config.toml", 1, "has been revoked");
    site.run("enroll 4 --dir admin", 0, "Copy");
    site.send("node/4/*", 4);
    wait_for("node 4", || fs::read(site.mount(4).join("after")).ok()).unwrap();
    let second_thief = Thief::rob(&site.path("etc4"));
    assert_eq!(site.answering(&second_thief), [1, 2, 3]);
    site.servers.pop();
    site.start(4..=4);
    site.run("keys check --dir admin", 0, "All 4 nodes");
    assert_eq!(fs::read(site.mount(4).join("after")).unwrap(), b"private");
    for thief in [&thief, &second_thief] {
        assert_eq!(site.answering(thief), [0; 0]);
        assert!(!thief.etcdctl("get PREFIX/revoked"));
    }

    // A snapshot from before the theft has the thief's user, and lacks node 4's present one.
    site.etcd.restore_snapshot(&site.dir).unwrap();
    wait_for("etcd", || thief.etcdctl("get PREFIX/revoked").then_some(())).unwrap();
    assert_eq!(site.answering(&thief), [0; 0]);
    site.revoke_on_nodes("--dir admin", "All 4 nodes refuse");
    assert!(!thief.etcdctl("get PREFIX/revoked"));

    // etcd serves some requests without a user, until it has the list itself.
    assert!(thief.etcdctl("member list"));
    site.update_etcd();
    assert!(!thief.etcdctl("member list"));
    site.run("keys revoke --dir admin", 0, "All 4 nodes refuse");
    site.run("doctor --config etc4/config.toml", 0, "lists 4 nodes");
}

/// `keys revoke` deletes a node's user a moment before it writes the list.
#[test]
fn a_node_learns_of_its_revocation_although_etcd_has_just_refused_its_repair_of_the_list() {
    let site = Site::running(3);
    let as_root = |line: &str| {
        let run = || Some(site.etcdctl_as_root(&site.etcd.endpoints()[0], line));
        wait_for(line, || run().filter(|it| it.0 == 0)).unwrap().1
    };
    let users = as_root("user list");
    let user = users.lines().find(|it| it.starts_with("emberfs-node-3-")).unwrap();
    as_root(&format!("user delete {user}"));
    as_root("put /emberfs/mail/revoked forged");
    let is_repaired = || as_root("get /emberfs/mail/revoked").find("X509 CRL");
    wait_for("another node's repair", is_repaired).unwrap();

    site.revoke_on_nodes("3 --dir admin", "All 2 nodes refuse");
    let status = || outcome(&mut site.emberfs("status mnt3")).1;
    wait_for("node 3 to learn", || status().find("has been revoked")).unwrap();
}

#[test]
fn shared_credentials_need_no_change_to_etcd_and_bring_a_warning() {
    let mut site = Site::found(3, " --share-etcd-credentials");
    site.start(1..=3);
    let thief = Thief::rob(&site.path("etc3"));
    site.run("keys revoke 3 --dir admin", 0, "a revoked node can still rewrite the map");
    assert_eq!(site.answering(&thief), [0; 0]);
}

#[test]
fn a_thief_who_can_still_write_the_map_cannot_undo_a_revocation() {
    let etcd = EtcdCluster::start(&[]).unwrap();
    let builder = Cluster::builder(*EMBERFS).nodes(4).options(SMALL);
    let cluster = builder.options(["--etcd", &etcd.endpoints().join(",")]).start().unwrap();
    cluster.wait_until_healthy().unwrap();
    let keys = |line: &str, code, phrase| {
        expect(
            cluster.command().arg("keys").args(line.split(' ')).arg(cluster.dir()),
            code,
            &[phrase],
        );
    };
    let thief = Thief::rob(&cluster.node_dir(4));
    let map = thief.config.open_map().unwrap();
    let members = map.members().unwrap();
    let is_answered_by =
        |node: u32| thief.is_answered_by(node, &members[node as usize - 1].address, cluster.dir());
    let revocations_of = |node| cluster.status(node).ok()?["keys"]["revocations"].as_u64();
    assert!((1..=3).all(is_answered_by));
    let log = |node| fs::read_to_string(cluster.node_dir(node).join("log")).unwrap();
    assert!(cluster.nodes().all(|node| !log(node).contains("old or forged")));

    // Node 3 is away during the revocation.
    let old = fs::read(cluster.dir().join("revoked.pem")).unwrap();
    cluster.kill(3).unwrap();
    cluster.kill(4).unwrap();
    cluster.emberfs(&[&"node", &"forget", &"4", &cluster.mount(1)]).unwrap();
    keys("revoke 4 --dir", 1, "nodes 3 have not confirmed");
    let (latest, number) = (map.revocations().unwrap(), revocations_of(1));
    assert_ne!(latest, old);

    map.set_member(&Member { state: MemberState::Active, version: 99, ..members[3].clone() })
        .unwrap();
    let name = &thief.config.cluster;
    let forged =
        Authority::generate(name).unwrap().sign_revocations(name, u64::MAX, &[].into()).unwrap();
    let wait_for_repair = || {
        wait_for("the list to return", || (map.revocations().ok()? == latest).then_some(()))
            .unwrap();
    };
    for list in [&old[..], forged.as_bytes(), &latest[..latest.len() / 2], b"\xff"] {
        map.set_revocations(None, list).unwrap();
        assert!(!(1..=2).any(is_answered_by));
        wait_for_repair();
    }
    assert!(thief.etcdctl("del PREFIX/revoked"));
    wait_for_repair();
    cluster.start(3).unwrap();
    wait_for("node 3 to learn", || (revocations_of(3) == number).then_some(())).unwrap();
    assert!(!is_answered_by(3));

    // With every node down, nobody can put the list back, so each must remember it.
    cluster.kill_together(&[1, 2, 3]).unwrap();
    map.set_revocations(None, &old).unwrap();
    for node in [3, 2, 1] {
        cluster.start(node).unwrap();
        wait_for("the node", || revocations_of(node)).unwrap();
        assert!(!is_answered_by(node));
    }
    wait_for_repair();

    // The thief's own node has the map, and believes itself active.
    wait_for("a primary", || deliver(&cluster.mount(1).join("mail"), b"private").ok()).unwrap();
    cluster.start(4).unwrap();
    wait_for("the thief's node", || revocations_of(4)).unwrap();
    assert_eq!(
        fs::read(cluster.mount(4).join("mail")).unwrap_err().raw_os_error(),
        Some(libc::EIO)
    );

    // An authority that was restored from a backup does not take the revocation back either.
    fs::write(cluster.dir().join("revoked.pem"), &old).unwrap();
    keys("revoke --dir", 0, "All 3 nodes refuse");
    assert!(!(1..=3).any(is_answered_by));

    // Spoiled entries break every watch, but do not hide a revocation.
    assert!(
        thief.etcdctl("put PREFIX/era spoiled") && thief.etcdctl("put PREFIX/news/all spoiled")
    );
    let is_blind = |node| cluster.status(node).unwrap()["map_down"] == true;
    wait_for("the watches to fail", || (1..=3).all(is_blind).then_some(())).unwrap();
    let before = revocations_of(1);
    keys("revoke 3 --dir", 1, "cannot be listed");
    wait_for("node 1 to learn", || (revocations_of(1) > before).then_some(())).unwrap();

    // Without etcd, the operator can bring the list by hand.
    drop(etcd);
    keys("revoke 2 --dir", 1, "have not been told");
    let before = revocations_of(1);
    fs::copy(cluster.dir().join("revoked.pem"), cluster.node_dir(1).join("revoked.pem")).unwrap();
    cluster.emberfs(&[&"keys", &"reload", &cluster.mount(1)]).unwrap();
    assert!(revocations_of(1) > before);
}

#[test]
fn the_authority_is_rotated_under_load_and_no_call_fails() {
    let mut site = Site::running(3);
    let (node_thief, authority_thief) =
        (Thief::rob(&site.path("etc2")), Thief::rob(&site.path("etc2")));
    // Whoever has the old key can make certificates that no list names, even for etcd's root.
    let request = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=root -CA ca.pem -CAkey ca.key \
        -addext basicConstraints=CA:FALSE -addext subjectAltName=DNS:node-2.mail.emberfs";
    let mut forge = Command::new("openssl");
    forge.args(request.split_whitespace()).current_dir(site.path("admin"));
    forge.arg("-out").arg(&authority_thief.config.tls.certificate);
    expect(forge.arg("-keyout").arg(&authority_thief.config.tls.key), 0, &[]);
    for thief in [&node_thief, &authority_thief] {
        assert_eq!(site.answering(thief), [1, 2, 3]);
        assert!(thief.etcdctl("get PREFIX/revoked"));
    }

    // Each writer holds a lock throughout, which a lost session or a restart would take from it.
    let (mounts, rounds) =
        ([1, 2, 3].map(|node| site.mount(node)), [const { AtomicU64::new(0) }; 3]);
    let writer = |index: usize| {
        let name = format!("mailbox{index}");
        let mut mailbox = File::create(mounts[index].join(&name)).unwrap();
        mailbox.lock().unwrap();
        let (own, other, rounds) = (&mounts[index], &mounts[(index + 1) % 3], &rounds[index]);
        move |round: u64| {
            mailbox.write_all(&[7; 100]).unwrap();
            mailbox.sync_all().unwrap();
            assert_eq!(fs::metadata(other.join(&name)).unwrap().len(), 100 * (round + 1));
            let (message, text) = (format!("{name}.{round}"), round.to_string().repeat(1000));
            deliver(&own.join(&message), text.as_bytes()).unwrap();
            assert_eq!(fs::read_to_string(other.join(&message)).unwrap(), text);
            fs::remove_file(own.join(&message)).unwrap();
            rounds.fetch_add(1, Relaxed);
        }
    };
    let progress = || {
        for rounds in &rounds {
            let before = rounds.load(Relaxed);
            wait_for("the writers", || (rounds.load(Relaxed) > before + 5).then_some(())).unwrap();
        }
    };
    while_repeating(writer(0), || {
        while_repeating(writer(1), || while_repeating(writer(2), || rotate(&mut site, progress)));
    });

    for thief in [&node_thief, &authority_thief] {
        assert_eq!(site.answering(thief), [0; 0]);
        assert!(!thief.etcdctl("get PREFIX/revoked"));
    }
    // A move claims an epoch in etcd, so the running nodes have their new credentials there too.
    for node in [2, 3, 1] {
        site.run(&format!("volume move mnt1 --to {node}"), 0, "");
    }
}

/// The runbook's steps, with the mistakes that an operator could make. `progress` waits for the load.
fn rotate(site: &mut Site, progress: impl Fn()) {
    let distribute_authority = |site: &mut Site| {
        site.run("keys check --dir admin", 1, "Node 3 trusts other authorities");
        for node in 1..=3 {
            site.send("ca.pem", node);
            progress();
        }
        site.update_etcd();
    };
    progress();
    site.run("keys retire --dir admin", 1, "only one key");
    site.run("keys rotate --dir admin", 0, "new key");
    site.run("keys rotate --dir admin", 1, "under way");
    site.run("enroll 1 --dir admin --renew", 1, "nodes 2, 3 do not trust");
    distribute_authority(site);
    for node in 1..=3 {
        site.run("keys check --dir admin", 1, &format!("emberfs enroll {node} --renew"));
        site.run(&format!("enroll {node} --dir admin --renew"), 0, "keys reload");
        // The certificate that a node still uses is not superseded.
        site.run("keys revoke --superseded --dir admin", i32::from(node > 1), "All 3 nodes refuse");
        site.copy(&format!("node/{node}/node.pem"), node);
        site.run(&format!("keys reload mnt{node}"), 1, "keeps its present certificates");
        site.send(&format!("node/{node}/node.key"), node);
        progress();
    }
    site.run("keys retire --dir admin", 1, "still valid, for nodes 3");
    site.revoke_on_nodes("--superseded --dir admin", "Revoked node 3's");
    site.run("keys retire --dir admin", 0, "destroyed");
    distribute_authority(site);
    site.run("keys check --dir admin", 0, "All 3 nodes have the latest");
    progress();
}

#[test]
fn a_stolen_seal_key_forges_nothing_once_it_has_been_rotated_under_load() {
    let mut site = Site::running(4);
    let thief = Thief::rob(&site.path("etc1"));
    let own = Config::load(&site.path("etc2/config.toml")).unwrap();
    let forge = |node| {
        let map = thief.config.open_map().unwrap();
        let model = own.open_map().unwrap().members().unwrap().remove(0);
        let state = MemberState::Forgotten;
        map.set_member(&Member { node: NodeId(node), state, ..model }).unwrap();
        own.open_map().unwrap().members().unwrap().iter().any(|it| it.node == NodeId(node))
    };
    assert!(forge(8));

    let (from, to) = (site.mount(2), site.mount(3));
    let writer = |round: u64| {
        let (name, text) = (format!("message{round}"), round.to_string().repeat(1000));
        deliver(&from.join(&name), text.as_bytes()).unwrap();
        assert_eq!(fs::read_to_string(to.join(&name)).unwrap(), text);
    };
    // Each move claims an epoch in etcd, and writes an entry that the other nodes must accept.
    let hand_around = |site: &Site| {
        for node in [2, 3, 1] {
            site.run(&format!("volume move mnt1 --to {node}"), 0, "");
        }
    };
    while_repeating(writer, || {
        site.run("keys retire --seal --dir admin", 1, "only one key");
        site.run("keys rotate --seal --dir admin", 0, "new key");
        site.run("keys rotate --seal --dir admin", 1, "under way");
        for node in 1..=4 {
            site.run("keys retire --seal --dir admin", 1, &format!("Node {node} has another"));
            site.send("seal.key", node);
            hand_around(&site);
        }
        site.run("keys check --dir admin", 0, "retire --seal");
        site.run("keys retire --seal --dir admin", 0, "destroyed");
        for node in 1..=4 {
            site.run("keys check --dir admin", 1, &format!("Node {node} has another"));
            site.send(&format!("node/{node}/seal.key"), node);
            hand_around(&site);
        }
        site.run("keys check --dir admin", 0, "All 4 nodes have the latest");
    });

    assert!(!forge(9));
    let listed = thief.config.open_map().unwrap().members();
    assert!(matches!(listed, Err(emberfs_map::Error::RetiredKey)), "{listed:?}");
    // Node 4 has no copy, so its entry has not been written since it started.
    assert_eq!(own.open_map().unwrap().members().unwrap().len(), 5);
    for wrong in [b"1234\n".into(), fs::read(thief.files.path().join("seal.key")).unwrap()] {
        fs::write(site.path("etc1/seal.key"), wrong).unwrap();
        site.run("keys reload mnt1", 1, "keeps its present keys");
    }
    site.copy("seal.key", 1);
    hand_around(&site);
    site.servers.clear();
    site.start(1..=4);
    assert_eq!(fs::read_to_string(site.mount(4).join("message0")).unwrap(), "0".repeat(1000));
}

#[test]
fn a_revoked_primary_stays_out_until_it_is_enrolled_on_purpose() {
    let site = Site::running(4);
    deliver(&site.mount(1).join("before"), b"private").unwrap();
    site.revoke_on_nodes("1 --dir admin", "All 3 nodes refuse");
    assert_eq!(fs::read(site.mount(2).join("before")).unwrap(), b"private");
    deliver(&site.mount(2).join("after"), b"private").unwrap();
    assert_eq!(fs::read(site.mount(1).join("after")).unwrap_err().raw_os_error(), Some(libc::EIO));

    // Node 1 is still active in the map, and still listens.
    let mut remote = site.emberfs("--remote admin node list mnt2");
    expect(remote.env("EMBERFS_SSH", "true"), 0, &["Running on node 2"]);
    // The runbook's rotation renews the nodes in a loop.
    site.run("enroll 1 --dir admin --renew", 1, "are revoked");
    site.run("enroll 1 --dir admin", 0, "Copy");
    site.send("node/1/*", 1);
    wait_for("node 1", || fs::read(site.mount(1).join("after")).ok()).unwrap();
}

#[test]
fn a_remote_command_passes_over_a_node_that_takes_connections_but_does_not_answer() {
    let mut site = Site::running(3);
    drop(site.servers.remove(0));
    let listen = || std::net::TcpListener::bind(site.ports[0].address()).ok();
    let _frozen = wait_for("node 1's port", listen).unwrap();
    let mut remote = site.emberfs("--remote admin status");
    assert!(!expect(remote.env("EMBERFS_SSH", "true"), 0, &["Running on"]).contains("node 1"));
}

#[test]
fn a_remote_command_does_not_keep_the_authority_locked() {
    let site = Site::running(3);
    let mut remote = site.emberfs("--remote admin node forget 3");
    expect(
        remote.env("EMBERFS_SSH", "flock --nonblock --conflict-exit-code 7 admin false"),
        1,
        &["Running on"],
    );
}

#[test]
fn a_node_that_knows_itself_revoked_does_not_advise_a_renewal() {
    let site = Site::running(4);
    site.revoke_on_nodes("4 --dir admin", "All 3 nodes refuse");
    site.copy("revoked.pem", 4);
    site.run("doctor --config etc4/config.toml", 1, "`emberfs enroll 4`");
}

#[test]
fn a_rotation_from_an_old_backup_keeps_the_revocations() {
    let site = Site::running(4);
    let (thief, old) = (Thief::rob(&site.path("etc4")), fs::read(site.path("admin/revoked.pem")));
    site.revoke_on_nodes("4 --dir admin", "All 3 nodes refuse");
    fs::write(site.path("admin/revoked.pem"), old.unwrap()).unwrap();
    site.run("keys rotate --dir admin", 0, "new key");
    assert!(!thief.etcdctl("get PREFIX/revoked"));
    site.revoke_on_nodes("3 --dir admin", "All 2 nodes refuse");
}

#[test]
fn a_certificate_that_the_records_lack_is_not_overlooked() {
    let mut site = Site::running(3);
    let backup = fs::read(site.path("admin/issued.toml")).unwrap();
    site.run("enroll 3 --dir admin --renew", 0, "keys reload");
    site.send("node/3/*", 3);
    fs::write(site.path("admin/issued.toml"), backup).unwrap();
    site.run("keys revoke 3 --dir admin", 1, "Node 3 uses a certificate that issued.toml lacks");

    site.run("keys rotate --dir admin", 0, "new key");
    site.update_etcd();
    for node in 1..=3 {
        site.run("enroll 1 --dir admin --renew", 1, "3 do not trust");
        site.send("ca.pem", node);
    }
    site.run("enroll 3 --dir admin", 0, "Copy");
    for node in 1..=2 {
        site.run(&format!("enroll {node} --dir admin --renew"), 0, "keys reload");
        site.send(&format!("node/{node}/*"), node);
    }
    site.run("keys revoke --superseded --dir admin", 1, "Revoked node 2's");
    site.run("keys retire --dir admin", 1, "for nodes 3");
    site.send("node/3/*", 3);
    site.run("keys retire --dir admin", 0, "destroyed");
}

#[test]
fn a_stolen_authority_cannot_disable_revocation_beyond_its_rotation() {
    let mut site = Site::running(3);
    let read = |name| fs::read_to_string(site.path(name)).unwrap();
    let stolen = Authority::load(&read("admin/ca.pem"), &read("admin/ca.key")).unwrap();
    let last = stolen.sign_revocations("mail", u64::MAX, &[].into()).unwrap();
    let map = Config::load(&site.path("etc1/config.toml")).unwrap().open_map().unwrap();
    map.set_revocations(None, last.as_bytes()).unwrap();
    for node in 1..=3 {
        let status = || outcome(&mut site.emberfs(&format!("status --json mnt{node}"))).1;
        let adopted = format!("\"revocations\":{}", u64::MAX);
        wait_for("the thief's list", || status().contains(&adopted).then_some(())).unwrap();
    }
    site.run("keys revoke --dir admin", 1, "has another list");

    site.run("keys rotate --dir admin", 0, "new key");
    (1..=3).for_each(|node| site.send("ca.pem", node));
    site.update_etcd();
    for node in 1..=3 {
        site.run(&format!("enroll {node} --dir admin --renew"), 0, "keys reload");
        site.send(&format!("node/{node}/node.*"), node);
    }
    site.run("keys revoke --superseded --dir admin", 1, "has another list");
    site.run("keys retire --dir admin", 0, "destroyed");
    (1..=3).for_each(|node| site.send("ca.pem", node));
    site.revoke_on_nodes("--dir admin", "All 3 nodes refuse");

    let thief = Thief::rob(&site.path("etc3"));
    site.revoke_on_nodes("3 --dir admin", "All 2 nodes refuse");
    assert!(!site.answering(&thief).iter().any(|node| [1, 2].contains(node)));
}

#[test]
fn a_user_that_an_interrupted_command_left_without_rights_gets_them() {
    let mut site = Site::found(3, "");
    site.update_etcd();
    site.enable_etcd_auth();
    site.run("enroll 1 --dir admin", 0, "Copy");
    let (node, endpoints) =
        (Thief::rob(&site.path("admin/node/1")), site.etcd.endpoints().join(","));
    let users = site.etcdctl_as_root(&endpoints, "user list").1;
    let user = users.lines().find(|it| it.starts_with("emberfs-node-1-")).unwrap();
    site.etcdctl_as_root(&endpoints, &format!("user revoke-role {user} emberfs:/emberfs/mail"));
    assert!(!node.etcdctl("get PREFIX/revoked"));
    site.run("keys revoke --dir admin", 1, "Node 1 does not answer");
    assert!(node.etcdctl("get PREFIX/revoked"));
}

#[test]
fn a_primary_that_is_cut_off_from_etcd_learns_of_a_revocation_from_its_replicas() {
    let etcd = EtcdCluster::start(&[]).unwrap();
    let builder = Cluster::builder(*EMBERFS).nodes(4).options(SMALL);
    let cluster = builder.options(["--etcd", &etcd.endpoints().join(",")]).start().unwrap();
    cluster.wait_until_healthy().unwrap();
    deliver(&cluster.mount(1).join("mail"), b"private").unwrap();
    assert_eq!(fs::read(cluster.mount(4).join("mail")).unwrap(), b"private");

    // Only node 2 is given the list.
    drop(etcd);
    let mut revoke = cluster.command();
    expect(revoke.args(["keys", "revoke", "4", "--dir"]).arg(cluster.dir()), 1, &["not been told"]);
    fs::copy(cluster.dir().join("revoked.pem"), cluster.node_dir(2).join("revoked.pem")).unwrap();
    cluster.emberfs(&[&"keys", &"reload", &cluster.mount(2)]).unwrap();
    let number = |node| cluster.status(node).unwrap()["keys"]["revocations"].clone();
    wait_for("the primary to learn", || (number(1) == number(2)).then_some(())).unwrap();
    let is_refused = || fs::read(cluster.mount(4).join("mail")).err();
    wait_for("the thief to be refused", is_refused).unwrap();
}

#[test]
fn a_revocation_succeeds_only_once_every_member_of_etcd_has_it() {
    let mut site = Site::running(4);
    site.run("enroll 4 --dir admin --renew", 0, "write in a nested transaction");
    site.revoke_on_nodes("4 --dir admin", "Revoked node 4's");
    site.update_etcd();
    site.run("keys revoke --dir admin", 0, "All 3 nodes refuse");

    // A member that is down may come back with any list.
    site.etcd.kill(2).unwrap();
    site.revoke_on_nodes("--dir admin", &site.etcd.endpoints()[2]);

    // It is asked even if its URL was not given to `init`.
    let mut spec = emberfs::cluster_spec::ClusterSpec::load(&site.path("admin")).unwrap();
    let Location::Etcd(etcd) = &mut spec.map else { panic!("the map is not in etcd") };
    etcd.endpoints.pop();
    spec.save(&site.path("admin")).unwrap();
    site.revoke_on_nodes("--dir admin", &site.etcd.endpoints()[2]);
}

#[test]
fn a_revoked_certificate_loses_its_open_connections_to_etcd_without_a_restart() {
    let mut site = Site::running(4);
    let thief = Thief::rob(&site.path("etc4"));
    let Location::Etcd(stolen) = &thief.config.map else { panic!("the map is not in etcd") };
    let connect = |url: &String| {
        Etcd::open(&EtcdSettings { endpoints: vec![url.clone()], ..stolen.clone() }).unwrap()
    };
    let endpoints = site.etcd.endpoints();
    let open: Vec<_> = endpoints.iter().map(connect).collect();
    let writes = |etcd: &Etcd| etcd.may_write_nested().is_ok_and(|it| it);
    wait_for("the thief", || open.iter().all(writes).then_some(())).unwrap();

    site.revoke_on_nodes("4 --dir admin", "Revoked node 4's");
    fs::copy(site.path("admin/revoked.pem"), site.path("revoked.pem")).unwrap();
    assert!(!endpoints.iter().map(connect).any(|it| writes(&it)));
    wait_for("the open connections", || open.iter().all(writes).then_some(())).unwrap();

    // A kernel that cannot end a connection makes the script ask for a restart.
    symlink("/bin/echo", site.path("systemctl")).unwrap();
    let path = format!("{}:{}", site.dir.path().display(), std::env::var("PATH").unwrap());
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/etcd/disconnect.sh");
    for url in &endpoints {
        let port = url.rsplit(':').next().unwrap();
        let (code, printed) = outcome(Command::new(script).arg(port).env("PATH", &path));
        assert_eq!(code, 0, "{printed}");
        if printed.contains("restart etcd") {
            eprintln!("{printed}");
            site.update_etcd();
            break;
        }
    }
    assert!(!open.iter().any(writes));
    site.run("keys revoke --dir admin", 0, "All 3 nodes refuse");
    site.run("volume create mnt1/later --primary 1 --replicas 2,3", 0, "");
}

#[test]
fn two_clusters_that_are_founded_with_one_name_are_told_apart() {
    let [one, two] = [(); 2].map(|()| {
        let site = Site::found(3, " --share-etcd-credentials");
        site.run("enroll 1 --dir admin", 0, "Copy");
        (Config::load(&site.path("admin/node/1/config.toml")).unwrap(), site)
    });
    assert_eq!(one.0.cluster, two.0.cluster);
    assert_ne!(one.0.qualified_name(), two.0.qualified_name());
    let (Location::Etcd(own), Location::Etcd(mut theirs)) = (&one.0.map, two.0.map.clone()) else {
        panic!("the map is not in etcd")
    };
    assert!(Config { map: two.0.map.clone(), ..one.0.clone() }.open_map().is_err());
    theirs.seal_key.clone_from(&own.seal_key);
    let stranger = Config { map: Location::Etcd(theirs), ..one.0.clone() }.open_map().unwrap();
    let is_refused = || matches!(stranger.members(), Err(emberfs_map::Error::Foreign));
    wait_for("a refusal", || is_refused().then_some(())).unwrap();
}
