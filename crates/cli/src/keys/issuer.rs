//! The certificate authority's files, in the directory that `emberfs init` made:
//!
//! ```text
//! ca.pem        its certificate, or two of them during a rotation
//! ca.key        their keys, which no node has
//! issued.toml   the certificates that it has issued, the oldest first
//! revoked.pem   the latest list of revoked certificates
//! ```

use std::collections::BTreeSet;
use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use emberfs_admin::certificate::REVOCATIONS_FILE;
use emberfs_map::{Etcd, EtcdSettings, Location};
use emberfs_net::{Authority, Credentials, Revocations, Serial, Tls, etcd_user};
use emberfs_types::NodeId;
use serde::{Deserialize, Serialize};

use crate::cluster::{until_decided, with_retries};
use crate::cluster_spec::ClusterSpec;
use crate::files::{self, PUBLIC, SECRET};

const ISSUED_FILE: &str = "issued.toml";
/// A thief with the authority's key can sign a list with the greatest number. If this directory
/// followed it, no later list would be adopted, even after a rotation.
const FOLLOWED_NUMBER_MAX: u64 = u64::MAX / 2;

/// A cluster's authority, with its records. Only one command has it at a time.
pub struct Issuer {
    pub spec: ClusterSpec,
    pub authority: Authority,
    pub revocations: Revocations,
    issued: IssuedFile,
    dir: PathBuf,
    _lock: File,
}

#[derive(Default, Serialize, Deserialize)]
struct IssuedFile {
    #[serde(default)]
    certificate: Vec<Issued>,
}

/// The record of one node's certificate.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Issued {
    pub node: NodeId,
    pub serial: Serial,
    /// The authority's certificate under which it was issued.
    pub authority: Serial,
}

impl Issuer {
    /// Makes a new authority, which has issued and revoked nothing.
    pub fn create(dir: &Path, cluster: &str) -> Result<()> {
        let authority = Authority::generate(cluster)?;
        files::write(&dir.join("ca.key"), &authority.key_pem(), SECRET)?;
        files::write(&dir.join("ca.pem"), &authority.certificate_pem(), PUBLIC)?;
        Self::start_records(dir, cluster, &authority)
    }

    fn start_records(dir: &Path, cluster: &str, authority: &Authority) -> Result<()> {
        let nothing = authority.sign_revocations(cluster, 0, &BTreeSet::new())?;
        files::write(&dir.join(ISSUED_FILE), "", PUBLIC)?;
        files::write(&dir.join(REVOCATIONS_FILE), &nothing, PUBLIC)
    }

    pub fn open(dir: &Path) -> Result<Self> {
        ensure!(
            ClusterSpec::exists(dir),
            "{} holds no cluster; run `emberfs init` first, or give the directory that it made",
            dir.display()
        );
        let lock = File::open(dir)?;
        lock.lock()?;
        let mut spec = ClusterSpec::load(dir)?;
        if let Location::Embedded(map) = &mut spec.map {
            *map = dir.join(&map);
        }
        let read = |name| files::read(&dir.join(name));
        let load = || {
            let authority = Authority::load(&read("ca.pem")?, &read("ca.key")?)?;
            // Version 0.1 kept no records, so only a rotation ends the certificates that it issued.
            if !dir.join(ISSUED_FILE).exists() && !dir.join(REVOCATIONS_FILE).exists() {
                Self::start_records(dir, &spec.cluster, &authority)?;
            }
            let revocations = authority.verify_revocations(read(REVOCATIONS_FILE)?.as_bytes());
            ensure!(revocations.number > 0, "ca.key has not signed {REVOCATIONS_FILE}");
            Ok((authority, revocations, toml::from_str(&read(ISSUED_FILE)?)?))
        };
        let (authority, revocations, issued) = load().with_context(|| {
            format!("the authority in {} is damaged; restore it from a backup", dir.display())
        })?;
        Ok(Self { spec, authority, revocations, issued, dir: dir.into(), _lock: lock })
    }

    /// The path of one of the authority's files.
    pub fn file(&self, name: &str) -> PathBuf {
        self.dir.join(name)
    }

    /// The certificates that have not been revoked, the oldest first.
    pub fn valid(&self) -> impl DoubleEndedIterator<Item = Issued> {
        let all = self.issued.certificate.iter().copied();
        all.filter(|it| !self.revocations.serials.contains(&it.serial))
    }

    /// Whether a node has ever had a certificate.
    pub fn knows(&self, node: NodeId) -> bool {
        self.issued.certificate.iter().any(|it| it.node == node)
    }

    /// Whether the records have this certificate, and it has not been revoked.
    pub fn is_valid(&self, serial: Serial) -> bool {
        self.valid().any(|it| it.serial == serial)
    }

    /// Whether a node has had certificates, and all are revoked.
    pub fn has_shut_out(&self, node: NodeId) -> bool {
        self.knows(node) && self.valid().all(|it| it.node != node)
    }

    /// Makes a certificate, and its user in etcd.
    pub fn issue(&mut self, node: NodeId) -> Result<Credentials> {
        let credentials = self.authority.issue(&self.spec.cluster, node)?;
        let serial = Tls::new(&credentials)?.status().certificate;
        if let Some(etcd) = self.spec.etcd_with_users() {
            self.add_etcd_user(etcd, &etcd_user(node, serial), &credentials)?;
        }
        let authority = *self.authority.serials().last().expect("an authority has a key");
        self.issued.certificate.push(Issued { node, serial, authority });
        files::write(&self.file(ISSUED_FILE), &toml::to_string(&self.issued)?, PUBLIC)?;
        Ok(credentials)
    }

    /// First checks that etcd knows the certificate, and gives it no rights without a user.
    /// Otherwise the node could not start, or its certificate could never be shut out.
    fn add_etcd_user(&self, etcd: &EtcdSettings, user: &str, keys: &Credentials) -> Result<()> {
        let read = |etcd: &Etcd| until_decided(|| etcd.may_read());
        let has_rights = self.ask_etcd_as(etcd, keys, read)??.with_context(|| {
            format!(
                "etcd does not accept a node's certificate. Run each member with --client-cert-auth, \
                 add {} to its --trusted-ca-file, and restart it",
                self.file("ca.pem").display()
            )
        })?;
        ensure!(
            !has_rights,
            "etcd lets any certificate use the map, so a stolen one could not be revoked. Turn on its \
             authentication with `etcdctl auth enable`: see \"Prepare etcd\" in deploy.md"
        );
        let write = |etcd: &Etcd| until_decided(|| etcd.may_write_nested());
        if matches!(self.ask_etcd_as(etcd, keys, write)?, Ok(Ok(true))) {
            eprintln!(
                "Warning: this etcd lets a certificate without a user write in a nested transaction. So \
                 each revocation must also reach the --client-crl-file of its members: see SECURITY.md."
            );
        }
        let as_admin = Etcd::open(etcd)?;
        with_retries(|| as_admin.add_user(user)).context(NEEDS_ROOT)
    }

    /// Makes a call to etcd with these credentials alone.
    fn ask_etcd_as<T>(
        &self,
        etcd: &EtcdSettings,
        keys: &Credentials,
        call: impl FnOnce(&Etcd) -> T,
    ) -> Result<T> {
        let scratch = tempfile::tempdir_in(&self.dir)?;
        let (certificate, key) = (scratch.path().join("pem"), scratch.path().join("key"));
        files::write(&certificate, &keys.certificate, PUBLIC)?;
        files::write(&key, &keys.key, SECRET)?;
        let (certificate, key) = (Some(certificate), Some(key));
        let settings =
            EtcdSettings { certificate, key, user: None, password_file: None, ..etcd.clone() };
        Ok(call(&Etcd::open(&settings)?))
    }

    /// The members of etcd that are not known to keep every revoked certificate from writing.
    pub fn unconfirmed_etcd_members(&self) -> Result<Vec<String>> {
        let etcd = self.spec.etcd_with_users().filter(|_| !self.revocations.serials.is_empty());
        let Some(etcd) = etcd else { return Ok(Vec::new()) };
        let as_admin = Etcd::open(etcd)?;
        let others =
            with_retries(|| as_admin.other_members()).context("cannot list etcd's members")?;
        let mut unconfirmed = Vec::new();
        for url in etcd.endpoints.iter().chain(&others) {
            let member = EtcdSettings { endpoints: vec![url.clone()], ..etcd.clone() };
            if !self.shuts_out_revoked(&member)? {
                unconfirmed.push(url.clone());
            }
        }
        Ok(unconfirmed)
    }

    /// A member that refuses a certificate only closes the connection. So that counts only if the
    /// member answers another certificate both before and after.
    fn shuts_out_revoked(&self, member: &EtcdSettings) -> Result<bool> {
        let probe = |serial| self.authority.issue_probe(&self.spec.cluster, serial);
        let write = |etcd: &Etcd| with_retries(|| etcd.may_write_nested());
        let control = || self.ask_etcd_as(member, &probe(None)?, write);
        match control()? {
            Ok(true) => {}
            // If it checks permissions everywhere, deleting the users was enough.
            other => return Ok(other.is_ok()),
        }
        for &serial in &self.revocations.serials {
            let write = |etcd: &Etcd| until_decided(|| etcd.may_write_nested());
            if !matches!(self.ask_etcd_as(member, &probe(Some(serial))?, write)?, Ok(Err(_))) {
                return Ok(false);
            }
        }
        Ok(control()?.is_ok())
    }

    /// Revokes these certificates, and tells etcd and the nodes of all that have ever been revoked.
    /// It can be repeated, as it must be after etcd has been restored.
    pub fn revoke(&mut self, certificates: &[Issued]) -> Result<()> {
        let map = self.spec.open_map()?;
        // This directory may have been restored from a backup.
        let read = with_retries(|| map.revocations());
        let in_map = self.authority.verify_revocations(read.as_deref().unwrap_or_default());
        let mut serials = &self.revocations.serials | &in_map.serials;
        serials.extend(certificates.iter().map(|it| it.serial));
        if serials != self.revocations.serials || in_map.number > self.revocations.number {
            self.sign(in_map.number.min(FOLLOWED_NUMBER_MAX), &serials)?;
        }
        let untold = || {
            format!(
                "the nodes have not been told. Repair etcd, and run `emberfs keys revoke` again. Until \
                 then, copy {} to /etc/emberfs on each server, and run `emberfs keys reload` there, which must show the number {}",
                self.file(REVOCATIONS_FILE).display(),
                self.revocations.number
            )
        };
        read.with_context(untold)?;
        let etcd = self.spec.etcd_with_users().map(Etcd::open).transpose()?;
        let change_users = |is_revoked, change: fn(&Etcd, &[String]) -> _| {
            let all = self.issued.certificate.iter();
            let chosen = all.filter(|it| serials.contains(&it.serial) == is_revoked);
            let users: Vec<_> = chosen.map(|it| etcd_user(it.node, it.serial)).collect();
            etcd.iter().try_for_each(|it| with_retries(|| change(it, &users))).context(NEEDS_ROOT)
        };
        // The users go first, so that their holders cannot overwrite the list.
        let removed = change_users(true, Etcd::remove_users);
        with_retries(|| map.set_revocations(None, &self.revocations.pem)).with_context(untold)?;
        removed?;
        change_users(false, Etcd::restore_users)
    }

    fn sign(&mut self, above: u64, serials: &BTreeSet<Serial>) -> Result<()> {
        let previous = above.max(self.revocations.number);
        let list = self.authority.sign_revocations(&self.spec.cluster, previous, serials)?;
        files::write(&self.file(REVOCATIONS_FILE), &list, PUBLIC)?;
        self.revocations = self.authority.verify_revocations(list.as_bytes());
        Ok(())
    }

    /// Adds a key. `ca.pem` is written last, so that a command that was interrupted has no effect.
    pub fn add_key(&mut self) -> Result<()> {
        self.authority.add_key(&self.spec.cluster)?;
        files::write(&self.file("ca.key"), &self.authority.key_pem(), SECRET)?;
        self.sign(0, &self.revocations.serials.clone())?;
        self.save_certificates()
    }

    /// Destroys every key but the newest.
    pub fn retire_old_keys(&mut self) -> Result<()> {
        self.authority.retire_old_keys();
        self.save_certificates()?;
        files::write(&self.file("ca.key"), &self.authority.key_pem(), SECRET)
    }

    /// Also replaces the copies that `enroll` has made, since they may be sent to a server again.
    fn save_certificates(&self) -> Result<()> {
        let copies = self.valid().map(|it| self.file(&format!("node/{}/ca.pem", it.node)));
        let mut all = [self.file("ca.pem")].into_iter().chain(copies.filter(|it| it.exists()));
        all.try_for_each(|file| files::write(&file, &self.authority.certificate_pem(), PUBLIC))
    }
}

const NEEDS_ROOT: &str = "etcd's users cannot be changed. Check that etcd is up, and that the \
    credentials in cluster.toml have its `root` role. Then run the command again";

#[test]
fn golden() {
    emberfs_golden::Golden::new("issued").json::<IssuedFile>("issued").check();
}
