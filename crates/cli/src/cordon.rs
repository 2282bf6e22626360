//! `emberfs node cordon` and `uncordon`.
//!
//! They only change the node's entry in the map. The node sees that and hands its volumes over itself, also
//! those that it takes over later.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use emberfs_placement::Fleet;
use emberfs_types::{Member, MemberState, NodeId, Placement};

use crate::cluster::{Cluster, store_member, wait_for};
use crate::print;

pub fn cordon(mount: &Path, node: NodeId, is_dry_run: bool) -> Result<()> {
    let cluster = Cluster::behind(mount)?;
    let members = cluster.members()?;
    let member = find(&members, node)?;
    ensure!(!member.is_client, "node {node} is a client, which leads no volume");
    let fleet = Fleet::new(&members);
    let led = led_by(&cluster, node)?;
    let has_successor =
        |it: &&Placement| it.copies.iter().any(|&to| to != node && fleet.may_lead(to));
    if let Some(Placement { path, .. }) = led.iter().find(|it| !has_successor(it)) {
        bail!(
            "the other nodes that hold {path} are cordoned or drained; uncordon one of them, or move the volume"
        );
    }
    if is_dry_run {
        for placement in &led {
            print(&format!("Would hand over {}.", placement.path));
        }
        print(&format!("Node {node} would be cordoned."));
        return Ok(());
    }
    set(&cluster, member, true)?;
    print(&format!("Node {node} is cordoned."));
    let leads_none = || led_by(&cluster, node).ok().filter(Vec::is_empty);
    wait_for("its volumes to be handed over", leads_none).with_context(|| {
        format!(
            "node {node} still leads volumes. It hands each over once another copy has caught up: \
             see `emberfs status --cluster`"
        )
    })?;
    print("It leads no volume, and keeps its copies.");
    Ok(())
}

pub fn uncordon(mount: &Path, node: NodeId, is_dry_run: bool) -> Result<()> {
    let cluster = Cluster::behind(mount)?;
    let members = cluster.members()?;
    let member = find(&members, node)?;
    if !member.is_cordoned {
        print(&format!("Node {node} is not cordoned."));
    } else if is_dry_run {
        print(&format!("Node {node} would be uncordoned."));
    } else {
        set(&cluster, member, false)?;
        print(&format!(
            "Node {node} is uncordoned. It gets its share of the volumes back by itself."
        ));
    }
    Ok(())
}

fn find(members: &[Member], node: NodeId) -> Result<&Member> {
    let member = members.iter().find(|it| it.node == node && it.state != MemberState::Forgotten);
    member.with_context(|| format!("there is no node {node}: see `emberfs node list`"))
}

fn set(cluster: &Cluster, member: &Member, is_cordoned: bool) -> Result<()> {
    store_member(&*cluster.map, Some(member), Member { is_cordoned, ..member.clone() })
}

fn led_by(cluster: &Cluster, node: NodeId) -> Result<Vec<Placement>> {
    Ok(cluster.volumes()?.into_iter().filter(|it| it.primary == node).collect())
}
