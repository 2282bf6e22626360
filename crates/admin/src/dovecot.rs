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

impl crate::Protections {
    /// Leaves out the defaults that release 0.4 lacks, so that nodes do not seem to differ in a rolling upgrade.
    #[must_use]
    pub fn comparable(mut self) -> Self {
        self.lock_files.remove("subscriptions.lock");
        self.fail_stop.remove("/usr/bin/sieve-filter");
        self
    }
}

#[test]
fn the_default_lock_files_compare_equal_to_those_of_release_0_4() {
    let lock_files = DOVECOT.lock_files.iter().cloned().collect();
    let names = crate::Protections { fail_stop: [].into(), lock_files }.comparable().lock_files;
    assert_eq!(Vec::from_iter(names), ["dovecot*.log.newlock", "dovecot-uidlist.lock"]);
}

#[test]
fn sieve_filter_is_protected_and_does_not_set_a_node_apart_from_release_0_4() {
    let fail_stop = DOVECOT.fail_stop.iter().cloned().collect();
    let own = crate::Protections { fail_stop, lock_files: [].into() };
    assert!(own.fail_stop.contains("/usr/bin/sieve-filter"));
    let programs = Vec::from_iter(own.comparable().fail_stop);
    assert_eq!(programs, ["/usr/bin/doveadm", "/usr/lib/dovecot/", "/usr/libexec/dovecot/"]);
}
