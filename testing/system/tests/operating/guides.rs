//! The commands of the guides, as they are printed. `guides.sh` has the details.

use std::ffi::OsStr;
use std::path::Path;
use std::process::Command;

use emberfs_system::EMBERFS;

use crate::expect;

#[test]
fn the_guides_lead_from_empty_servers_to_routed_users_and_move_a_live_store_in() {
    follow_guides(OsStr::new(""));
}

#[test]
fn the_guides_lead_to_routed_users_with_dovecot_2_4() {
    let unpacked = || concat!(env!("CARGO_MANIFEST_DIR"), "/../../.tools/dovecot-2.4").into();
    follow_guides(&std::env::var_os("DOVECOT_24").unwrap_or_else(unpacked));
}

fn follow_guides(dovecot_24: &OsStr) {
    // Only root can give the servers users of their own.
    if !rustix::process::geteuid().is_root() {
        return;
    }
    let mut command = Command::new("timeout");
    command.env("DOVECOT_24", dovecot_24).args([
        "--signal=KILL",
        "600",
        "unshare",
        "--net",
        "--mount-proc",
        "--pid",
        "--kill-child",
    ]);
    command.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/operating/guides.sh"));
    expect(command.arg(Path::new(*EMBERFS).parent().unwrap()), 0, &["The guides work."]);
}
