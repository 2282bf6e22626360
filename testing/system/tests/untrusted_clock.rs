//! The mail tests and `emberfs check` again, on nodes that do not trust their clock. That is the
//! default in a virtual machine, and `emberfs dev` overrides it for every other test.

#[path = "mail/main.rs"]
mod mail;

use std::process::Command;

use emberfs_system::EMBERFS;

#[test]
fn every_promise_holds_through_every_kind_of_fault() {
    let mut check = Command::new(*EMBERFS);
    check.args(["check", "--seed=1", "--", "--clock-runs-through-pauses=false"]);
    assert!(check.status().unwrap().success());
}
