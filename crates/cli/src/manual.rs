//! Manual pages and shell completions, generated from the argument definitions so that they stay
//! current.

use std::path::Path;

use anyhow::{Context, Result};
use clap_complete::Shell;

use crate::{files, interface, print};

/// Writes a page for `command`, and one for each of its subcommands.
pub fn write_pages(command: clap::Command, dir: &Path) -> Result<()> {
    files::make_dir(dir)?;
    clap_mangen::generate_to(command, dir)
        .with_context(|| format!("cannot write to {}", dir.display()))
}

pub fn print_completions(shell: Shell) {
    // The generator would panic at a closed pipe.
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut interface(), "emberfs", &mut script);
    print(&String::from_utf8_lossy(&script));
}
