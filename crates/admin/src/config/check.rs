//! Checks the settings, without touching the node's data. Each error names the field and says how to correct it.

use emberfs_map::Location;
use emberfs_types::{NodeId, ShardId};

use super::{Config, ConfigError};

/// Room for several of the largest records, and for those that are copied forward.
const JOURNAL_MB_MIN: usize = 16;
const CACHE_MB_MIN: usize = 16;
const SIZE_MB_MAX: usize = 1 << 22;
/// A Unix socket's whole path must fit in 108 bytes.
const RUNTIME_DIR_MAX: usize = 80;

impl Config {
    /// Checks that a cluster's name can be part of the DNS name in a certificate.
    pub fn check_cluster_name(name: &str) -> Result<(), ConfigError> {
        let is_label = |byte: u8| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-');
        if !(1..=63).contains(&name.len())
            || !name.bytes().all(is_label)
            || name.trim_matches('-') != name
        {
            let fix = "use 1 to 63 lower-case letters, digits and inner hyphens, as in \"mail-1\"";
            return Err(ConfigError::field("cluster", format!("is {name:?}"), fix));
        }
        Ok(())
    }

    pub(super) fn check(&self) -> Result<(), ConfigError> {
        Self::check_cluster_name(&self.cluster)?;
        if self.node == NodeId(0) {
            return Err(ConfigError::field("node", "is 0", "number the nodes from 1"));
        }
        for (field, mb, least) in [
            ("journal_mb", self.journal_mb, JOURNAL_MB_MIN),
            ("cache_mb", self.cache_mb, CACHE_MB_MIN),
        ] {
            if !(least..=SIZE_MB_MAX).contains(&mb) {
                let fix = format!("give a size in MiB from {least} to {SIZE_MB_MAX}");
                return Err(ConfigError::field(field, format!("is {mb}"), fix));
            }
        }
        if self.rebuild_floor_mb == 0 {
            let fix = "a rebuild might then never end, so give at least 1 MB a second";
            return Err(ConfigError::field("rebuild_floor_mb", "is 0", fix));
        }
        if self.straggler_ms < 10 {
            let fix = "sound nodes would then lose their volumes, so give at least 10 milliseconds";
            return Err(ConfigError::field(
                "straggler_ms",
                format!("is {}", self.straggler_ms),
                fix,
            ));
        }
        if self.detect_pauses && self.confirm_within_ms > 0 {
            let problem = "cannot be combined with `confirm_within_ms`".to_owned();
            return Err(ConfigError::field("detect_pauses", problem, "Remove one of the two"));
        }
        if self.confirm_within_ms > 1000 {
            let fix = "give at most 1000 milliseconds; more than 10 gains little";
            let problem = format!("is {}", self.confirm_within_ms);
            return Err(ConfigError::field("confirm_within_ms", problem, fix));
        }
        if self.shared_mappings {
            let fix = "a shared mapping can show stale data, so emberfs no longer offers any. Remove the setting, and restart the node";
            return Err(ConfigError::field("shared_mappings", "is true", fix));
        }
        if self.fail_stop.iter().any(String::is_empty) {
            let fix = "that would match every program, so give the start of a path";
            return Err(ConfigError::field("fail_stop", "has an empty string", fix));
        }
        let is_too_wide = |name: &&String| *name == "*" || name.matches('*').count() > 1;
        if let Some(name) = self.lock_files.iter().find(|it| is_too_wide(it) || it.contains('/')) {
            let fix = "give a name with no `/` and at most one `*`, that only lock files can match";
            return Err(ConfigError::field("lock_files", format!("has {name:?}"), fix));
        }
        if let Some(count) = self.engine_threads.filter(|it| !(1..=ShardId::COUNT).contains(it)) {
            let fix = format!("give a number from 1 to {}, or leave it out", ShardId::COUNT);
            return Err(ConfigError::field("engine_threads", format!("is {count}"), fix));
        }
        for (peer, address) in &self.peers {
            let parts = address.rsplit_once(':');
            if !parts.is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok()) {
                let problem = format!("gives {address:?} for node {peer}");
                let fix = "write host:port, as in \"mail7.example.com:7400\"";
                return Err(ConfigError::field("peers", problem, fix));
            }
        }
        if matches!(&self.map, Location::Etcd(etcd) if etcd.endpoints.is_empty()) {
            let fix = "list the members' URLs, as in [\"http://etcd1:2379\"]";
            return Err(ConfigError::field("map.etcd.endpoints", "is empty", fix));
        }
        // The other nodes would ignore every entry that this one wrote.
        if matches!(&self.map, Location::Etcd(etcd) if etcd.seal_key.is_none())
            && self.cluster_id.is_some()
        {
            let fix =
                "a cluster with a `cluster_id` needs the `seal.key` that `emberfs enroll` wrote";
            return Err(ConfigError::field("map.etcd.seal_key", "is missing", fix));
        }
        self.backup.iter().try_for_each(|backup| backup.check(&self.mount))?;
        self.check_dirs()
    }

    fn check_dirs(&self) -> Result<(), ConfigError> {
        let runtime = self.runtime_dir();
        let dirs = [
            ("data_dir", Some(&self.data_dir)),
            ("log_dir", self.log_dir.as_ref()),
            ("runtime_dir", Some(&runtime)),
        ];
        let cold = self.cold_dirs.iter().map(|dir| ("cold_dirs", Some(dir)));
        for (field, dir) in dirs.into_iter().chain(cold) {
            if dir.is_some_and(|dir| dir.starts_with(&self.mount)) {
                let fix = "the node would deadlock on its own mount, so choose a directory outside `mount`";
                return Err(ConfigError::field(field, "is inside the mount", fix));
            }
        }
        if runtime.starts_with(&self.data_dir) {
            let fix = "it must outlive a replaced disk, so choose a directory on tmpfs";
            return Err(ConfigError::field("runtime_dir", "is inside `data_dir`", fix));
        }
        if runtime.as_os_str().len() > RUNTIME_DIR_MAX {
            let fix =
                format!("it holds Unix sockets, so keep the path within {RUNTIME_DIR_MAX} bytes");
            return Err(ConfigError::field("runtime_dir", "is too long", fix));
        }
        Ok(())
    }
}
