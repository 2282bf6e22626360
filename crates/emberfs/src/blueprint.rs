//! What a cluster's nodes have in common, kept in one directory from which each is set up:
//!
//! ```text
//! cluster.toml   the name, where the map is, and each node's address
//! ca.pem         the authority's certificate
//! ca.key         its key, which no node needs
//! ```

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use emberfs_map::{Location, Map};
use emberfs_net::Authority;
use emberfs_node::Config;
use emberfs_types::{Epoch, NodeId, Placement, VolumeId};
use serde::{Deserialize, Serialize};

use crate::files::{self, PUBLIC, SECRET};

/// How many copies a volume has, and so the fewest nodes in a cluster.
pub const COPIES: usize = 3;

const FILE: &str = "cluster.toml";

/// The contents of `cluster.toml`.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Blueprint {
    pub cluster: String,
    pub map: Location,
    pub nodes: BTreeMap<NodeId, String>,
}

impl Blueprint {
    /// Whether a cluster has been founded in `dir`.
    pub fn exists(dir: &Path) -> bool {
        dir.join(FILE).exists()
    }

    pub fn load(dir: &Path) -> Result<Self> {
        let path = dir.join(FILE);
        toml::from_str(&files::read(&path)?).with_context(|| format!("{} is wrong", path.display()))
    }

    pub fn save(&self, dir: &Path) -> Result<()> {
        files::write(&dir.join(FILE), &toml::to_string(self)?, PUBLIC)
    }

    /// Makes the authority and the root volume. The blueprint is saved last, so a founding that was
    /// interrupted can be repeated.
    pub fn found(&self, dir: &Path, map: &dyn Map) -> Result<()> {
        ensure!(
            self.nodes.len() >= COPIES,
            "a cluster needs at least {COPIES} nodes, because each file has {COPIES} copies"
        );
        let copies: Vec<_> = self.nodes.keys().copied().take(COPIES).collect();
        let root = Placement {
            volume: VolumeId::ROOT,
            path: "/".into(),
            junction: None,
            epoch: Epoch(0),
            primary: copies[0],
            copies,
        };
        let authority = Authority::generate(&self.cluster)?;
        if !map.create(&root)? && map.read(VolumeId::ROOT)? != Some(root) {
            bail!("the map already holds a cluster named {}; choose another name", self.cluster);
        }
        files::write(&dir.join("ca.key"), &authority.key_pem(), SECRET)?;
        files::write(&dir.join("ca.pem"), authority.certificate_pem(), PUBLIC)?;
        self.save(dir)
    }
}

/// Writes `config.toml` and a new certificate into `out`, and checks that the node will take them.
pub fn equip(blueprint_dir: &Path, config: &Config, out: &Path) -> Result<Config> {
    let read = |name| files::read(&blueprint_dir.join(name));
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
    files::write(&out.join("config.toml"), &config.to_toml(), PUBLIC)?;
    Ok(loaded)
}
