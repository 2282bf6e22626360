//! What Dovecot needs of a node, which every node provides unless `protect_dovecot` is off.

use std::sync::LazyLock;

use serde::Deserialize;

/// The contents of `examples/dovecot/emberfs.toml`.
#[derive(Deserialize)]
pub struct DovecotSettings {
    /// See [`crate::Config::fail_stop`].
    pub fail_stop: Vec<String>,
    /// See [`crate::Config::lock_files`].
    pub lock_files: Vec<String>,
}

/// Dovecot's programs and lock files.
pub static DOVECOT: LazyLock<DovecotSettings> = LazyLock::new(|| {
    let text = include_str!("../../../examples/dovecot/emberfs.toml");
    toml::from_str(text).expect("the example is valid")
});
