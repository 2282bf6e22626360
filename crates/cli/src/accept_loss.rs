//! `emberfs accept-loss`: the only way in which a volume restarts empty or older than it was (R17),
//! or a copy drops what may be the last sound version of some data (R18).

use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::Args;
use emberfs_admin::{self as admin, Request};
use emberfs_replication::{Loss, WaitingFor};
use emberfs_types::{Position, ThinSeat};

use crate::volume_of::is_top;
use crate::{links, list, print, status};

const IMPORT: &str = "the copies that can be reached are damaged where this node has older data, \
    which may still be current. This node's copy catches up, and THAT DATA WILL BE LOST.";

#[derive(Args)]
pub struct Arguments {
    /// The top directory of the volume, under a mount
    path: PathBuf,
    /// Apply to every waiting volume that has a copy on this node
    #[arg(long)]
    all: bool,
    /// Accept the loss and restart the volume. Without this, nothing is changed
    #[arg(long)]
    yes: bool,
}

pub fn run(Arguments { path, all, yes }: &Arguments) -> Result<()> {
    let path = &links::follow_existing(path)?;
    let (named, node) = (admin::locate(path)?, status::ask(path)?);
    // If this node has not heard of the volume that is meant, it names the one above.
    ensure!(
        *all || is_top(path, &named)?,
        "this node knows no volume whose top is {}, which it takes for a part of {}. Name a \
         volume's top directory, on a node that holds a copy",
        path.display(),
        named.path
    );
    let mut copies = node.engine.replication.volumes.clone();
    copies.retain(|copy| *all || copy.volume == named.volume);
    ensure!(
        !copies.is_empty(),
        "this node holds no copy of the volume; run the command on one of nodes {}",
        list(&named.copies)
    );
    let withholding: Vec<_> =
        copies.iter().filter(|copy| copy.withholds_import).map(|copy| copy.volume).collect();
    let losses = copies.into_iter().filter_map(|copy| match copy.waiting_for {
        Some(WaitingFor::Loss(loss)) => Some((copy.volume, loss, copy.thin_seat)),
        _ => None,
    });
    let losses: Vec<_> = losses.collect();
    ensure!(
        !losses.is_empty() || !withholding.is_empty(),
        "no loss is waiting to be accepted; see `emberfs status`"
    );
    for volume in withholding {
        print(&format!("volume {}: {IMPORT}", node.path_of(volume)));
        if *yes {
            admin::ask(path, &Request::AcceptImport(volume))?;
        }
    }
    for (volume, loss, thin_seat) in losses {
        print(&format!("volume {}: {}", node.path_of(volume), describe(&loss)));
        if let Some(warning) = thin_seat.and_then(|seat| describe_seat(seat, &loss)) {
            print(&warning);
        }
        if *yes {
            admin::ask(path, &Request::AcceptLoss(volume, loss.best))?;
        }
    }
    ensure!(*yes, "nothing has been changed; to accept this loss, add --yes");
    print("The loss is accepted. Follow the recovery with `emberfs status`.");
    Ok(())
}

/// What else follows from a loss while a thin copy has a seat.
fn describe_seat(ThinSeat { node, owner, .. }: ThinSeat, loss: &Loss) -> Option<String> {
    if node == loss.best_node {
        Some(format!(
            "That copy is thin. If the other two are empty, ALL OLDER MAIL IS ONLY ON NODE {owner}, and the \
             volume restarts once that node is back. If its disks are gone too, see \"Thin copies\" in the runbook."
        ))
    } else {
        (loss.nodes.len() > 1 && loss.nodes.contains(&node)).then(|| {
            format!(
                "If both are given up, node {owner} takes its seat back from node {node}. BE SURE THAT THEY ARE OFF, \
                 and not just cut off, since together they can go on confirming writes."
            )
        })
    }
}

fn describe(Loss { nodes, best_node, best }: &Loss) -> String {
    let nodes = list(nodes);
    if *best == Position::default() {
        format!("nodes {nodes} have lost their copies. It restarts EMPTY: EVERY FILE WILL BE LOST.")
    } else {
        format!(
            "nodes {nodes} have lost data, or are given up. It restarts from node {best_node}'s copy, which ends at \
             position {best}. EVERY LATER WRITE WILL BE LOST, which includes all that was written \
             while node {best_node} was away."
        )
    }
}
