//! A map of Larkspur's size, for nodes that do not exist.

use std::error::Error;
use std::ops::Range;

use emberfs_types::{
    Ancestor, FileId, InodeId, Member, Name, NodeId, Placement, Timestamp, VolumeId,
};
use etcd_client::{Client, Txn, TxnOp};
use serde_json::json;

pub const NODES: u32 = 1200;
pub const RACK: u32 = 40;
pub const VOLUMES: u32 = 38_000;

pub fn placement(volume: u32) -> Placement {
    let ancestor = |dir| Ancestor { dir, mode: 0o755, uid: 0, gid: 0, time: Timestamp::default() };
    let mail = FileId { inode: InodeId(1 << 40), ..FileId::ROOT };
    let copies = [0, 10 * RACK, 20 * RACK].map(|apart| NodeId((volume + apart) % NODES + 1));
    Placement {
        volume: VolumeId(volume),
        path: format!("/mail/{volume:04x}"),
        junction: Name::new(format!("{volume:04x}").as_bytes()).ok().map(|name| (mail, name)),
        way: [FileId::ROOT, mail].map(ancestor).into(),
        primary: copies[0],
        copies: copies.into(),
        ..Placement::default()
    }
}

fn member(node: u32) -> Member {
    let (address, rack) = (format!("mail{node}.invalid:7400"), Some(format!("r{}", node / RACK)));
    Member { rack, ..Member::new(NodeId(node), address) }
}

/// Writes entries a hundred at a time, with no news of them. Nodes that are not among `nodes`, unless
/// that is empty, are given no copies.
pub fn fill(
    endpoints: &[String],
    prefix: &str,
    nodes: Range<u32>,
    volumes: Range<u32>,
) -> Result<(), Box<dyn Error>> {
    let place = |volume| {
        let mut placement = placement(volume);
        for node in placement.copies.iter_mut().filter(|_| !nodes.is_empty()) {
            node.0 = nodes.start + node.0 % (nodes.end - nodes.start);
        }
        placement.primary = placement.copies[0];
        placement
    };
    store(endpoints, prefix, nodes.clone().map(member).collect(), volumes.map(place).collect())
}

/// As [`fill`], with these entries.
pub fn store(
    endpoints: &[String],
    prefix: &str,
    members: Vec<Member>,
    placements: Vec<Placement>,
) -> Result<(), Box<dyn Error>> {
    let put = |table, number: u32, entry: serde_json::Value| {
        TxnOp::put(format!("{prefix}/{table}/{number:010}"), entry.to_string(), None)
    };
    let members =
        members.into_iter().map(|it| put("node", it.node.0, json!({"version": 1, "member": it})));
    // As a node would write it, so that the first sending of a swap finds what it expects.
    let spell = |it: Placement| {
        let value =
            format!(r#"{{"version":1,"era":0,"placement":{}}}"#, serde_json::to_string(&it)?);
        Ok(TxnOp::put(format!("{prefix}/volume/{:010}", it.volume.0), value, None))
    };
    let volumes = placements.into_iter().map(spell).collect::<serde_json::Result<Vec<_>>>()?;
    let puts: Vec<_> = members.chain(volumes).collect();
    tokio::runtime::Runtime::new()?.block_on(async {
        let mut client = Client::connect(endpoints, None).await?;
        for batch in puts.chunks(100) {
            client.txn(Txn::new().and_then(batch)).await?;
        }
        Ok(())
    })
}
