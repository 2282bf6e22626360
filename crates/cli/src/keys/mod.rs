//! `emberfs keys`: revoking certificates, and rotating the authority and the key of the seals.
//!
//! Revocations travel through the map, because they are signed and only move forward. The authority's
//! own certificate does not: only root on a server can change whom that server trusts.

mod issuer;
mod seal;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Subcommand};
use emberfs_admin::summary::Summary;
use emberfs_admin::{self as admin, Request};
use emberfs_net::KeyStatus;
use emberfs_types::NodeId;

pub use self::issuer::{Issued, Issuer};
use crate::cluster::with_retries;
use crate::survey::Survey;
use crate::{list, node_id, print, status};

/// How long a node that answers may take to learn of a revocation.
const CONFIRM_TIMEOUT: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(200);
const COPY_AND_RELOAD: &str = "to /etc/emberfs on the server, and run `emberfs keys reload` there";
const MISSING: &str = "is missing from the map. A node that is up puts its entry back, so run this \
    command again. Revoke it only if it is gone";
const UNRECORDED: &str = "uses a certificate that issued.toml lacks, so it cannot be revoked. Restore \
    the latest issued.toml, or see \"Rotating the authority\" in the runbook";

#[derive(Subcommand)]
pub enum Command {
    /// Shut out a node's certificates for good, from its peers and from etcd
    ///
    /// The command waits until the other nodes have confirmed. It fails for as long as a revoked
    /// certificate can write to etcd, which may have to be restarted with the list. With neither NODE nor --superseded, it
    /// only repeats the earlier revocations and corrects etcd's users, as is needed after etcd has been
    /// restored.
    Revoke {
        /// The node whose files are stolen, or no longer needed
        #[arg(value_parser = node_id)]
        node: Option<NodeId>,
        /// Revoke every certificate whose node is running with a newer one
        #[arg(long, conflicts_with = "node")]
        superseded: bool,
        #[command(flatten)]
        dir: Dir,
    },
    /// Ask every node whether its certificate, authority, revocations and seal.key are the latest
    Check(Dir),
    /// Begin to replace the authority's key, or seal.key. Both keys are valid until `retire`
    Rotate(Rotation),
    /// Finish a rotation, by destroying the old key
    Retire(Rotation),
    /// Have this server's node use the certificates and the seal.key in its files, without a restart
    Reload {
        /// A mount, or any path inside one [default: this server's mount]
        mount: Option<PathBuf>,
    },
}

#[derive(Args)]
pub struct Dir {
    /// The directory that `emberfs init` made
    #[arg(long)]
    dir: PathBuf,
}

#[derive(Args)]
pub struct Rotation {
    /// Change seal.key, which authenticates the map's entries, and not the authority's key
    #[arg(long)]
    seal: bool,
    #[command(flatten)]
    dir: Dir,
}

/// What each node that has a valid certificate, or answers, says of its keys, or why it says nothing.
type Reports = BTreeMap<NodeId, Result<KeyStatus, String>>;

pub fn run(command: Command) -> Result<()> {
    match command {
        Command::Revoke { node: Some(node), dir, .. } => revoke_node(&dir.dir, node),
        Command::Revoke { superseded, dir, .. } => {
            let mut issuer = Issuer::open(&dir.dir)?;
            let old = if superseded { find_superseded(&issuer)? } else { Vec::new() };
            revoke(&mut issuer, &old)
        }
        Command::Check(Dir { dir }) => check(&Issuer::open(&dir)?),
        Command::Rotate(Rotation { seal: true, dir }) => seal::rotate(&Issuer::open(&dir.dir)?),
        Command::Retire(Rotation { seal: true, dir }) => seal::retire(&Issuer::open(&dir.dir)?),
        Command::Rotate(Rotation { dir, .. }) => rotate(&mut Issuer::open(&dir.dir)?),
        Command::Retire(Rotation { dir, .. }) => retire(&mut Issuer::open(&dir.dir)?),
        Command::Reload { mount } => {
            let mount = status::or_only_mount(mount.as_deref())?;
            admin::ask(&mount, &Request::ReloadKeys)?;
            let number = status::ask(&mount)?.keys.map_or(0, |keys| keys.revocations);
            print(&format!(
                "The node has reloaded its certificates and keys. Its list of revocations is number {number}."
            ));
            Ok(())
        }
    }
}

/// Revokes every certificate of a node.
pub fn revoke_node(dir: &Path, node: NodeId) -> Result<()> {
    let mut issuer = Issuer::open(dir)?;
    ensure!(
        issuer.knows(node),
        "{} records no certificate of node {node}; check the number with `emberfs node list`",
        dir.display()
    );
    let certificates: Vec<_> = issuer.valid().filter(|it| it.node == node).collect();
    revoke(&mut issuer, &certificates)
}

/// Revokes certificates, without asking who has heard.
pub fn revoke_unconfirmed(issuer: &mut Issuer, certificates: &[Issued]) -> Result<()> {
    issuer.revoke(certificates)?;
    for Issued { node, serial, .. } in certificates {
        print(&format!("Revoked node {node}'s certificate {serial}."));
    }
    issuer.spec.etcd_warning().into_iter().for_each(print);
    Ok(())
}

/// Fails unless every member of etcd is seen to keep the revoked certificates from writing.
pub fn expect_etcd_closed(issuer: &Issuer) -> Result<()> {
    let members = issuer.unconfirmed_etcd_members()?;
    ensure!(
        members.is_empty(),
        "a revoked certificate may still write to etcd, through {}. Give {} to its members and \
         end their open connections, as `update_etcd` in deploy.md does without a restart. Then \
         confirm with `emberfs keys revoke`",
        list(members.iter()),
        issuer.file(emberfs_admin::certificate::REVOCATIONS_FILE).display()
    );
    Ok(())
}

fn revoke(issuer: &mut Issuer, certificates: &[Issued]) -> Result<()> {
    revoke_unconfirmed(issuer, certificates)?;
    let (began, latest) = (Instant::now(), issuer.revocations.number);
    let mut reports = survey(issuer)?;
    // After a restore of etcd, the nodes can put their entries back only now that they have users again.
    let is_awaited = |report: &Result<KeyStatus, String>| {
        report.as_ref().map_or_else(|why| why == MISSING, |it| it.revocations < latest)
    };
    while reports.values().any(is_awaited) && began.elapsed() < CONFIRM_TIMEOUT {
        thread::sleep(POLL);
        reports = survey(issuer)?;
    }
    let problems = problems(issuer, &reports, |_, keys| revocation_problem(issuer, keys));
    let etcd = expect_etcd_closed(issuer);
    let summary =
        "have not confirmed the revocations; one that is down learns of them as it starts";
    conclude(&problems, summary)
        .inspect_err(|_| etcd.as_ref().err().iter().for_each(|it| eprintln!("emberfs: {it}")))?;
    print(&format!("All {} nodes refuse every revoked certificate.", reports.len()));
    etcd
}

fn find_superseded(issuer: &Issuer) -> Result<Vec<Issued>> {
    let mut superseded = Vec::new();
    for (node, report) in survey(issuer)? {
        let own: Vec<_> = issuer.valid().filter(|it| it.node == node).collect();
        let in_use =
            report.ok().and_then(|keys| own.iter().position(|it| it.serial == keys.certificate));
        superseded.extend(&own[..in_use.unwrap_or(0)]);
    }
    Ok(superseded)
}

fn check(issuer: &Issuer) -> Result<()> {
    let (reports, authorities) = (survey(issuer)?, issuer.authority.serials());
    let problem = |node, keys: &KeyStatus| {
        let own: Vec<_> = issuer.valid().filter(|it| it.node == node).collect();
        let newest = own.last().filter(|it| it.serial == keys.certificate);
        Some(if keys.authorities != authorities {
            format!(
                "trusts other authorities. Copy {} {COPY_AND_RELOAD}",
                issuer.file("ca.pem").display()
            )
        } else if newest.is_none() {
            format!(
                "does not use its newest certificate. Copy node.pem and node.key {COPY_AND_RELOAD}"
            )
        } else if newest.map(|it| &it.authority) != authorities.last() {
            format!("has a certificate from the old key. Run `emberfs enroll {node} --renew`")
        } else if own.len() > 1 {
            "has an older certificate that is still valid. Run `emberfs keys revoke --superseded`"
                .into()
        } else {
            revocation_problem(issuer, keys)?
        })
    };
    conclude(&problems(issuer, &reports, problem), "need attention")?;
    print(&format!("All {} nodes have the latest certificates and revocations.", reports.len()));
    if authorities.len() > 1 {
        print("Finish the rotation with `emberfs keys retire`.");
    }
    seal::check(issuer)
}

fn rotate(issuer: &mut Issuer) -> Result<()> {
    ensure!(
        issuer.authority.serials().len() == 1,
        "a rotation is under way; `emberfs keys check` says what remains to be done"
    );
    // This directory may be an old backup, and from now on it ignores the list that is in the map.
    issuer.revoke(&[])?;
    issuer.add_key()?;
    print("The authority has a new key, and the old one is still valid.");
    print_how_to_distribute(issuer);
    print(
        "Then renew each node with `emberfs enroll NODE --renew`: see \"Rotating the authority\" in the runbook.",
    );
    issuer.revoke(&[])
}

fn retire(issuer: &mut Issuer) -> Result<()> {
    let [.., _, newest] = issuer.authority.serials()[..] else {
        bail!("the authority has only one key; a rotation begins with `emberfs keys rotate`");
    };
    let mut behind = survey(issuer)?;
    behind.retain(|&node, report| {
        issuer.valid().any(|it| it.node == node && it.authority != newest)
            || report.as_ref().is_ok_and(|keys| !issuer.is_valid(keys.certificate))
    });
    ensure!(
        behind.is_empty(),
        "certificates from the old key are still valid, for nodes {}; `emberfs keys check` says what to do",
        list(behind.keys())
    );
    // Once the nodes trust only the new key, the map must have a list that it has signed.
    issuer.revoke(&[])?;
    issuer.retire_old_keys()?;
    print(
        "The old key is destroyed, but any copy of it works until the nodes have the new ca.pem.",
    );
    print_how_to_distribute(issuer);
    print("Then confirm with `emberfs keys check`.");
    Ok(())
}

fn print_how_to_distribute(issuer: &Issuer) {
    let file = issuer.file("ca.pem");
    print(&format!("For each node, copy {} {COPY_AND_RELOAD}.", file.display()));
    if issuer.spec.etcd_with_users().is_some() {
        print(
            "Replace it in etcd's --trusted-ca-file too, and restart etcd's members one at a time.",
        );
    }
}

/// During a rotation, checks that a certificate from the new key would not cut its node off.
pub fn expect_new_key_trusted(issuer: &Issuer, by_peers_of: NodeId) -> Result<()> {
    let [.., _, newest] = issuer.authority.serials()[..] else { return Ok(()) };
    let mut reports = survey(issuer)?;
    reports.retain(|&node, report| {
        node != by_peers_of && report.as_ref().is_ok_and(|it| !it.authorities.contains(&newest))
    });
    ensure!(
        reports.is_empty(),
        "nodes {} do not trust the authority's new key yet; for each, copy {} {COPY_AND_RELOAD}",
        list(reports.keys()),
        issuer.file("ca.pem").display()
    );
    Ok(())
}

/// The authority's records say who must answer, since a thief may have edited the map. Other nodes
/// count if they do answer, since the records may be an old backup.
fn summaries(issuer: &Issuer) -> Result<BTreeMap<NodeId, Result<Summary, String>>> {
    let map = issuer.spec.open_map()?;
    let members = with_retries(|| map.members()).with_context(|| {
        format!(
            "the nodes cannot be listed, so check etcd. Meanwhile `emberfs keys reload` on a server shows \
             whether it has the list of revocations number {}",
            issuer.revocations.number
        )
    })?;
    let survey = Survey::take_as_authority(issuer, &members)?;
    let report = |node| match survey.of(node) {
        Some(Ok(summary)) => Ok(summary.clone()),
        Some(Err(why)) => {
            Err(format!("does not answer ({why}). Start it, or revoke it if it is gone"))
        }
        None if members.iter().all(|it| it.node != node) => Err(MISSING.into()),
        None => Err(format!("is forgotten. Run `emberfs keys revoke {node}`")),
    };
    let nodes = issuer.valid().map(|it| it.node).chain(survey.answers().map(|(node, _)| node));
    Ok(nodes.map(|node| (node, report(node))).collect())
}

fn survey(issuer: &Issuer) -> Result<Reports> {
    let keys = |summary: Summary| summary.keys.ok_or("runs an older emberfs. Upgrade it".into());
    Ok(summaries(issuer)?.into_iter().map(|(node, it)| (node, it.and_then(keys))).collect())
}

fn revocation_problem(issuer: &Issuer, keys: &KeyStatus) -> Option<String> {
    (keys.revocations != issuer.revocations.number).then(|| {
        let file = issuer.file(emberfs_admin::certificate::REVOCATIONS_FILE);
        format!(
            "has another list of revocations. Run `emberfs keys revoke`, or if it cannot reach etcd, copy {} {COPY_AND_RELOAD}",
            file.display()
        )
    })
}

fn problems(
    issuer: &Issuer,
    reports: &Reports,
    judge: impl Fn(NodeId, &KeyStatus) -> Option<String>,
) -> Vec<(NodeId, String)> {
    let problem = |(&node, report): (&NodeId, &Result<KeyStatus, String>)| {
        let problem = match report {
            Err(why) => why.clone(),
            Ok(keys) if !issuer.is_valid(keys.certificate) => UNRECORDED.into(),
            Ok(keys) => judge(node, keys)?,
        };
        Some((node, problem))
    };
    reports.iter().filter_map(problem).collect()
}

/// Prints each node's problem, and fails if there is any.
fn conclude(problems: &[(NodeId, String)], summary: &str) -> Result<()> {
    for (node, problem) in problems {
        print(&format!("Node {node} {problem}."));
    }
    ensure!(problems.is_empty(), "nodes {} {summary}", list(problems.iter().map(|it| it.0)));
    Ok(())
}
