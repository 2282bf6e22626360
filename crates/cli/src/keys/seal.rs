//! Rotates `seal.key`: the nodes first hold both keys, and then only the new one.
//!
//! Each step waits for every node that has a valid certificate, so no running node ever meets an
//! entry that it cannot check.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use emberfs_admin::summary::Summary;
use emberfs_map::{Location, SealKey, SealKeys};

use super::{COPY_AND_RELOAD, Issuer, conclude, summaries};
use crate::cluster::with_retries;
use crate::cluster_spec::SEAL_KEY_FILE;
use crate::files::{self, SECRET};
use crate::print;

pub fn rotate(issuer: &Issuer) -> Result<()> {
    let keys = read(issuer)?;
    ensure!(
        keys.fingerprints().len() == 1,
        "a rotation of seal.key is under way; `emberfs keys check` says what remains to be done"
    );
    expect_of_all(issuer, "are not ready for a rotation", |summary| {
        problem(issuer, &keys, summary)
    })?;
    write(issuer, &keys.with(SealKey(rand::random())))?;
    print("seal.key has a new key, and the old one is still valid.");
    print_how_to_distribute(issuer, "finish with `emberfs keys retire --seal`");
    Ok(())
}

pub fn retire(issuer: &Issuer) -> Result<()> {
    let keys = read(issuer)?;
    ensure!(
        keys.fingerprints().len() > 1,
        "seal.key has only one key; a rotation begins with `emberfs keys rotate --seal`"
    );
    expect_of_all(issuer, "may lack the new key", |summary| problem(issuer, &keys, summary))?;
    let map = issuer.spec.open_map()?;
    with_retries(|| map.reseal()).context("both keys stay valid; run the command again")?;
    write(issuer, &keys.latest())?;
    print(
        "The old key is destroyed, but any copy of it works until the nodes have the new seal.key.",
    );
    print_how_to_distribute(issuer, "confirm with `emberfs keys check`");
    print(
        "Take a new snapshot of etcd too, since the entries in earlier ones will count as deleted.",
    );
    Ok(())
}

pub fn check(issuer: &Issuer) -> Result<()> {
    let Some(file) = file(issuer) else { return Ok(()) };
    let keys = SealKeys::read(file, issuer.spec.cluster_id)?;
    expect_of_all(issuer, "need attention", |summary| problem(issuer, &keys, summary))?;
    if keys.fingerprints().len() > 1 {
        print("Finish the rotation of seal.key with `emberfs keys retire --seal`.");
    }
    Ok(())
}

/// A node that has already dropped the old key is never told to take it back.
fn problem(issuer: &Issuer, keys: &SealKeys, summary: &Summary) -> Option<String> {
    (!keys.fingerprints().ends_with(&summary.seal_keys)).then(|| {
        let file = issuer.file(SEAL_KEY_FILE);
        format!("has another seal.key. Copy {} {COPY_AND_RELOAD}", file.display())
    })
}

fn expect_of_all(
    issuer: &Issuer,
    failure: &str,
    judge: impl Fn(&Summary) -> Option<String>,
) -> Result<()> {
    let problems = summaries(issuer)?.into_iter().filter_map(|(node, summary)| {
        summary.map_or_else(Some, |summary| judge(&summary)).map(|problem| (node, problem))
    });
    conclude(&problems.collect::<Vec<_>>(), failure)
}

fn file(issuer: &Issuer) -> Option<&Path> {
    let Location::Etcd(etcd) = &issuer.spec.map else { return None };
    etcd.seal_key.as_deref()
}

fn read(issuer: &Issuer) -> Result<SealKeys> {
    let file =
        file(issuer).context("this cluster has no seal.key, since its map is not in etcd")?;
    Ok(SealKeys::read(file, issuer.spec.cluster_id)?)
}

/// The copies that `enroll` has made follow, so that none brings the old key back.
fn write(issuer: &Issuer, keys: &SealKeys) -> Result<()> {
    let copies = issuer.valid().map(|it| issuer.file(&format!("node/{}/{SEAL_KEY_FILE}", it.node)));
    let files = [issuer.file(SEAL_KEY_FILE)].into_iter().chain(copies.filter(|it| it.exists()));
    files.into_iter().try_for_each(|file| files::write(&file, &keys.to_text(), SECRET))
}

fn print_how_to_distribute(issuer: &Issuer, next: &str) {
    let file = issuer.file(SEAL_KEY_FILE);
    print(&format!("For each node, copy {} {COPY_AND_RELOAD}. Then {next}.", file.display()));
}
