//! Manual pages and shell completions, made from the arguments so that they cannot fall behind.

use std::io;
use std::path::Path;

use anyhow::{Context, Result};
use clap::CommandFactory;
use clap_complete::Shell;

use crate::{Arguments, files};

pub fn write_pages(dir: &Path) -> Result<()> {
    files::make_dir(dir)?;
    clap_mangen::generate_to(Arguments::command(), dir)
        .with_context(|| format!("cannot write to {}", dir.display()))
}

pub fn print_completions(shell: Shell) {
    clap_complete::generate(shell, &mut Arguments::command(), "emberfs", &mut io::stdout());
}
