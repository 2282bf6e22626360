//! Gives a node that is enrolled for the first time the other nodes' settings for backups.

use std::fs;
use std::path::Path;

use anyhow::Result;
use emberfs_admin::Config;
use emberfs_admin::backup::Settings;

use crate::{files, print};

/// The `[backup]` section of the first node in a cluster's directory that has one. The key and the
/// `AWS_*` variables are copied into `out`, if they lie beside that node's configuration.
pub fn inherit_settings(cluster_dir: &Path, out: &Path) -> Result<Option<Settings>> {
    let nodes = fs::read_dir(cluster_dir.join("node")).into_iter().flatten().flatten();
    let configured = nodes.filter_map(|node| {
        let text = files::read(&node.path().join("config.toml")).ok()?;
        Some((node.path(), toml::from_str::<Config>(&text).ok()?.backup?))
    });
    let Some((dir, settings)) = configured.min_by(|a, b| a.0.cmp(&b.0)) else { return Ok(None) };
    print(&format!("The node gets the [backup] section of {}/config.toml.", dir.display()));
    let key = settings.key_file.file_name().unwrap_or_default();
    for name in [key, "backup.env".as_ref()].into_iter().filter(|it| dir.join(it).is_file()) {
        fs::copy(dir.join(name), out.join(name))?;
    }
    if !out.join(key).is_file() {
        let key = settings.key_file.display();
        print(&format!("Its server needs {key}, and for S3 /etc/emberfs/backup.env."));
    }
    Ok(Some(settings))
}

#[test]
fn a_new_node_gets_the_section_and_the_key_of_another() {
    let dir = tempfile::tempdir().unwrap();
    let [old, new] = ["node/1", "node/4"].map(|name| dir.path().join(name));
    [&old, &new].into_iter().try_for_each(fs::create_dir_all).unwrap();
    assert_eq!(inherit_settings(dir.path(), &new).unwrap(), None);

    let (node, listen) = (emberfs_types::NodeId(1), "127.0.0.1:7400".parse().unwrap());
    let map = emberfs_map::Location::Embedded("map".into());
    let config = Config {
        backup: Some(toml::from_str("repo = '/r'\nkey_file = '/etc/emberfs/backup.key'").unwrap()),
        ..Config::new("mail".into(), node, listen, "/mnt".into(), "/data".into(), map)
    };
    fs::write(old.join("config.toml"), toml::to_string(&config).unwrap()).unwrap();
    fs::write(old.join("backup.key"), "key").unwrap();
    assert_eq!(inherit_settings(dir.path(), &new).unwrap(), config.backup);
    assert_eq!(fs::read(new.join("backup.key")).unwrap(), b"key");
}
