//! What a cluster's nodes have in common, kept in one directory from which each is set up:
//!
//! ```text
//! cluster.toml   the name, where the map is, and the addresses of the first nodes
//! ca.pem         the authority's certificate
//! ca.key         its key, which no node needs
//! ```

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use emberfs_daemon::Config;
use emberfs_map::{Location, Map};
use emberfs_net::Authority;
use emberfs_placement::{COPIES, Fleet};
use emberfs_types::{Member, MemberState, NodeId, Placement, VolumeId};
use serde::{Deserialize, Serialize};

use crate::files::{self, PUBLIC, SECRET};

const FILE: &str = "cluster.toml";

/// The contents of `cluster.toml`.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterSpec {
    /// The name of the cluster.
    pub cluster: String,
    /// Where its map is kept.
    pub map: Location,
    /// The addresses of the nodes that it was founded with.
    pub nodes: BTreeMap<NodeId, String>,
}

impl ClusterSpec {
    /// Whether a cluster has been founded in `dir`.
    pub fn exists(dir: &Path) -> bool {
        dir.join(FILE).exists()
    }

    /// Reads `cluster.toml` from `dir`.
    pub fn load(dir: &Path) -> Result<Self> {
        let path = dir.join(FILE);
        toml::from_str(&files::read(&path)?).with_context(|| format!("{} is wrong", path.display()))
    }

    /// Writes `cluster.toml` into `dir`.
    pub fn save(&self, dir: &Path) -> Result<()> {
        files::write(&dir.join(FILE), &toml::to_string(self)?, PUBLIC)
    }

    /// Makes the authority, the members and the root volume. The cluster specification is saved last, so a
    /// founding that was interrupted can be repeated.
    pub fn found(&self, dir: &Path, map: &dyn Map, racks: &BTreeMap<NodeId, String>) -> Result<()> {
        ensure!(
            self.nodes.len() >= COPIES,
            "a cluster needs at least {COPIES} nodes, because each file has {COPIES} copies"
        );
        let member = |(&node, address): (&NodeId, &String)| Member {
            node,
            address: address.clone(),
            rack: racks.get(&node).cloned(),
            state: MemberState::Active,
            version: 0,
        };
        let members: Vec<_> = self.nodes.iter().map(member).collect();
        let primary = members[0].node;
        // Of nodes that are equally good, the first, since those are started first.
        let copies = Fleet::new(&members).place(VolumeId::ROOT, primary, |node| node.0 as usize);
        let copies = copies.expect("there are enough nodes");
        let root = Placement { path: "/".into(), primary, copies, ..Placement::default() };
        let authority = Authority::generate(&self.cluster)?;
        if !map.create(&root)? && map.read(VolumeId::ROOT)? != Some(root) {
            bail!("the map already holds a cluster named {}; choose another name", self.cluster);
        }
        members.iter().try_for_each(|member| map.set_member(member))?;
        files::write(&dir.join("ca.key"), &authority.key_pem(), SECRET)?;
        files::write(&dir.join("ca.pem"), authority.certificate_pem(), PUBLIC)?;
        self.save(dir)
    }
}

/// Writes `config.toml` and a new certificate into `out`, and checks that the node will take them.
pub fn equip(spec_dir: &Path, config: &Config, out: &Path) -> Result<Config> {
    let read = |name| files::read(&spec_dir.join(name));
    let authority = Authority::load(&read("ca.pem")?, &read("ca.key")?)?;
    let credentials = authority.issue(&config.cluster, config.node)?;
    files::make_dir(out)?;
    files::write(&out.join(&config.tls.authority), &credentials.authority, PUBLIC)?;
    files::write(&out.join(&config.tls.certificate), &credentials.certificate, PUBLIC)?;
    files::write(&out.join(&config.tls.key), &credentials.key, SECRET)?;
    // A wrong value must not replace a file that works.
    let draft = tempfile::NamedTempFile::new_in(out)?;
    std::fs::write(&draft, config.to_toml())?;
    let loaded = Config::load(draft.path())?;
    // A file that already says the same keeps its comments.
    let file = out.join("config.toml");
    if !Config::load(&file).is_ok_and(|earlier| earlier == loaded) {
        files::write(&file, &config.to_toml(), PUBLIC)?;
    }
    Ok(loaded)
}
