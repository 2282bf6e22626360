//! Orders that a stolen peer could give, or that reach a node late.

use std::io::ErrorKind;
use std::net::TcpListener;

use emberfs_admin::backup::{Message, Order, Stage};
use emberfs_admin::{self as admin, Request, Response};
use emberfs_backup::{Access, Secret};
use emberfs_harness::{Direction, deliver, wait_for};
use emberfs_types::{NodeId, Position, VolumeId};

use crate::{Repo, builder, healthy};

#[test]
fn an_order_can_use_neither_the_files_nor_the_role_of_the_node_that_takes_it() {
    let cluster = healthy(builder());
    let thief = TcpListener::bind("127.0.0.1:0").unwrap();
    thief.set_nonblocking(true).unwrap();
    let url = format!("http://{}", thief.local_addr().unwrap());
    let key = cluster.node_dir(1).join("node.key").display().to_string();
    let cases: [(&[(&str, &str)], _); 3] = [
        (
            &[
                ("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", &key),
                ("AWS_CONTAINER_CREDENTIALS_FULL_URI", &url),
            ],
            "does not accept AWS_CONTAINER",
        ),
        (&[("web_identity_token_FILE", &key)], "does not accept web_identity"),
        (&[("AWS_ENDPOINT_URL_S3", &url), ("AWS_PROFILE", "ignored")], "its own credentials"),
    ];
    for (id, (variables, phrase)) in (1..).zip(cases) {
        let variables =
            variables.iter().map(|&(name, value)| (name.into(), value.into())).collect();
        let access = Some(Access { url: "s3://x".into(), secret: Secret::generate(), variables });
        let (volume, report_to) = (VolumeId::ROOT, NodeId(3));
        let order =
            Order { id, volume, report_to, attempt: 0, access, full: false, scheduled: false };
        let run = Request::Backup(NodeId(1), Message::Run(order, Position::default()).into());
        admin::ask(&cluster.mount(3), &run).unwrap();
        let failure = || {
            assert_eq!(thief.accept().unwrap_err().kind(), ErrorKind::WouldBlock);
            match admin::ask(&cluster.mount(3), &Request::BackupReport(id)) {
                Ok(Response::BackupReport(Some(report))) => match report.stage {
                    Stage::Failed(why) => Some(why),
                    _ => None,
                },
                _ => None,
            }
        };
        let why = wait_for("the order to fail", failure).unwrap();
        assert!(why.contains(phrase), "{why}");
    }
}

#[test]
fn an_old_order_on_a_node_that_is_cut_off_does_not_make_a_new_volume_look_removed() {
    let (cluster, repo) = (healthy(builder().nodes(4)), Repo::in_directory());
    let mount = cluster.mount(1);
    deliver(&mount.join("older"), b"mail").unwrap();
    cluster.wait_until_healthy().unwrap();
    let taker = u32::try_from(repo.run(&mount)["node"].as_u64().unwrap()).unwrap();
    let new = cluster.mount(if taker == 1 { 2 } else { 1 }).join("new");
    cluster.cut(taker, None, Direction::Both).unwrap();
    let replicas = if taker == 3 { "2,4" } else { "3,4" };
    cluster.emberfs(&[&"volume", &"create", &new, &"--replicas", &replicas]).unwrap();
    deliver(&new.join("message"), b"mail").unwrap();
    repo.run(&new);

    let access = Some(Access::from_env(repo.url.clone(), Secret::read(&repo.path("key")).unwrap()));
    let (id, volume, report_to) = (1, VolumeId::ROOT, NodeId(taker));
    let order = Order { id, volume, report_to, attempt: 0, access, full: false, scheduled: false };
    let run = Request::Backup(report_to, Message::Run(order, Position::default()).into());
    admin::ask(&cluster.mount(taker), &run).unwrap();
    let has_ended = || match admin::ask(&cluster.mount(taker), &Request::BackupReport(id)) {
        Ok(Response::BackupReport(Some(it))) if !matches!(it.stage, Stage::Running(_)) => Some(()),
        _ => None,
    };
    wait_for("the order to end", has_ended).unwrap();
    let restored = repo.restore("/", &[]);
    assert!(restored.keys().any(|path| path.ends_with("new/message")), "{restored:?}");
}
