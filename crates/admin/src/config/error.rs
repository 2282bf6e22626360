//! Why a configuration cannot be used.

use std::io;
use std::path::PathBuf;

/// Why a configuration cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    /// The file cannot be read.
    #[error("cannot read the configuration {}: {error}", path.display())]
    Read {
        /// The file.
        path: PathBuf,
        /// Why not.
        error: io::Error,
    },
    /// It is not TOML, or a field is missing, unknown or of the wrong type. The parser's message
    /// quotes the line and says what it expected there.
    #[error("{}: {error}", path.display())]
    Syntax {
        /// The file.
        path: PathBuf,
        /// Where, and what was expected.
        error: Box<toml::de::Error>,
    },
    /// A general setting stands in a section.
    #[error(
        "the configuration's `{0}` is inside a section: move it above the first line with a `[`"
    )]
    Misplaced(String),
    /// A field has a value that cannot work.
    #[error("the configuration's `{field}` {problem}: {fix}")]
    Field {
        /// The field's name.
        field: &'static str,
        /// What is wrong with it.
        problem: String,
        /// How to put it right.
        fix: String,
    },
}

impl ConfigError {
    /// Names a field, what is wrong with it, and how to put it right.
    pub fn field(field: &'static str, problem: impl Into<String>, fix: impl Into<String>) -> Self {
        Self::Field { field, problem: problem.into(), fix: fix.into() }
    }
}
