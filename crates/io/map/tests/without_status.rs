//! A real etcd behind a proxy that denies `Maintenance.Status`, as 3.5.30 does to every user but root.

use std::process::Command;

use bytes::Bytes;
use emberfs_harness::{EtcdCluster, tool, wait_for};
use emberfs_map::{EtcdSettings, Location};
use emberfs_types::{NodeId, Placement, VolumeId};
use h2::server::SendResponse;
use h2::{RecvStream, SendStream};
use http::{Request, Response};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;

type Outcome = Result<(), Box<dyn std::error::Error + Send + Sync>>;

async fn copy(mut from: RecvStream, mut to: SendStream<Bytes>) -> Outcome {
    while let Some(data) = from.data().await {
        to.send_data(data?, false)?;
    }
    match from.trailers().await? {
        Some(trailers) => Ok(to.send_trailers(trailers)?),
        None => Ok(to.send_data(Bytes::new(), true)?),
    }
}

/// Passes on a call that has one request and one reply.
async fn relay(
    member: String,
    call: Request<RecvStream>,
    mut caller: SendResponse<Bytes>,
) -> Outcome {
    if call.uri().path().ends_with("Maintenance/Status") {
        let denial = Response::builder()
            .header("content-type", "application/grpc")
            .header("grpc-status", "7")
            .header("grpc-message", "etcdserver: permission denied");
        return Ok(caller.send_response(denial.body(())?, true).map(drop)?);
    }
    let (client, connection) = h2::client::handshake(TcpStream::connect(member).await?).await?;
    tokio::spawn(connection);
    let (head, body) = call.into_parts();
    let (reply, sink) = client.ready().await?.send_request(Request::from_parts(head, ()), false)?;
    copy(body, sink).await?;
    let (head, body) = reply.await?.into_parts();
    copy(body, caller.send_response(Response::from_parts(head, ()), false)?).await
}

/// The way to the first member, for as long as the runtime lives.
fn proxy(etcd: &EtcdCluster) -> (Runtime, Location) {
    let (runtime, member) = (Runtime::new().unwrap(), etcd.endpoints()[0].replace("http://", ""));
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let endpoints = vec![format!("http://{}", listener.local_addr().unwrap())];
    let serve = async |socket, member: String| -> Outcome {
        let mut connection = h2::server::handshake(socket).await?;
        while let Some((call, caller)) = connection.accept().await.transpose()? {
            tokio::spawn(relay(member.clone(), call, caller));
        }
        Ok(())
    };
    runtime.spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            tokio::spawn(serve(socket, member.clone()));
        }
    });
    let settings = EtcdSettings { endpoints, prefix: "/test".into(), ..EtcdSettings::default() };
    (runtime, Location::Etcd(settings))
}

#[test]
fn the_map_works_and_a_client_without_a_watermark_notices_a_lower_term_or_a_new_token() {
    let mut etcd = EtcdCluster::start(&[]).unwrap();
    let (_runtime, location) = proxy(&etcd);
    let read = || wait_for("the map", || location.open().ok()?.read(VolumeId::ROOT).ok()?).unwrap();
    let root = Placement { copies: [1, 2, 3].map(NodeId).into(), ..Placement::default() };
    let map = location.open().unwrap();
    wait_for("the map", || map.create(&root).ok()).unwrap();
    let young = etcd.save_snapshot().unwrap();
    // A restored etcd may need more than one election too.
    for _ in 0..5 {
        (0..EtcdCluster::MEMBERS).for_each(|member| etcd.kill(member).unwrap());
        (0..EtcdCluster::MEMBERS).for_each(|member| etcd.restart(member).unwrap());
        assert_eq!(read(), root);
    }
    wait_for("the map", || map.raise_watermark(NodeId(1), &Ok).ok()).unwrap();
    let old = etcd.save_snapshot().unwrap();
    for (snapshot, flags) in [(old, &[][..]), (young, &["--initial-cluster-token=new"])] {
        etcd.restore_snapshot_with(&snapshot, flags).unwrap();
        assert!(read().is_restored, "{flags:?}");
    }
}

#[test]
fn a_full_etcd_is_reported() {
    let etcd = EtcdCluster::start(&["--quota-backend-bytes=100000".into()]).unwrap();
    let (_runtime, location) = proxy(&etcd);
    let map = location.open().unwrap();
    assert_eq!(wait_for("the map", || map.alarm().ok()).unwrap(), None);
    let mut fill = Command::new(tool("etcdctl").unwrap());
    fill.args(["--endpoints", &etcd.endpoints()[0], "put", "large", &"x".repeat(100_000)]);
    let alarm = wait_for("the alarm", || fill.output().ok().and(map.alarm().ok()?)).unwrap();
    assert!(alarm.contains("NOSPACE"), "{alarm}");
}
