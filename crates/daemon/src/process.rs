//! What the supervisor and the daemon each set up once: logging, and the signals that stop them.

use std::env;
use std::io::{self, Read};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use emberfs_admin::LogFormat;
use emberfs_types::EioCause;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use tracing::Level;
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

use crate::eio_log::EioLog;

/// Chooses what is logged, as in `debug` or `info,emberfs_net=debug`.
const LOG_VARIABLE: &str = "EMBERFS_LOG";
/// Further lines are dropped: a stuck reader of the log must not stop the node.
const LOG_BACKLOG: usize = 4096;

/// Logs to standard error, from a thread of its own. Dropping the guard writes what is left.
pub fn start_logging(format: LogFormat) -> WorkerGuard {
    let chosen = std::env::var(LOG_VARIABLE).ok().and_then(|filter| filter.parse().ok());
    let filter = chosen.unwrap_or_else(|| Targets::new().with_default(Level::INFO));
    // The metrics count these events, so they are never filtered out.
    let filter = filter.with_target(EioCause::LOG_TARGET, Level::WARN);
    let (writer, guard) = NonBlockingBuilder::default()
        .buffered_lines_limit(LOG_BACKLOG)
        .thread_name("logger")
        .finish(io::stderr());
    let lines = tracing_subscriber::fmt::layer().with_writer(writer);
    let lines = match format {
        LogFormat::Text => lines.boxed(),
        LogFormat::Json => lines.json().flatten_event(true).with_span_list(false).boxed(),
    };
    // A program that has set up its own logging keeps it.
    _ = tracing_subscriber::registry().with(filter).with(EioLog).with(lines).try_init();
    guard
}

/// Readable once SIGINT or SIGTERM has arrived.
pub struct StopSignals(UnixStream);

impl StopSignals {
    pub fn catch() -> io::Result<Self> {
        let (reader, writer) = UnixStream::pair()?;
        reader.set_nonblocking(true)?;
        for signal in [SIGINT, SIGTERM] {
            signal_hook::low_level::pipe::register(signal, writer.try_clone()?)?;
        }
        // Ignore SIGHUP. There is nothing to reload, and by default a stray one would end the
        // mount.
        signal_hook::flag::register(SIGHUP, Arc::default())?;
        Ok(Self(reader))
    }

    /// Whether one has arrived since the last call.
    pub fn take(&self) -> bool {
        (&self.0).read(&mut [0; 64]).is_ok()
    }
}

impl AsFd for StopSignals {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

/// A command that runs `program` with this process's own arguments.
pub fn again(program: &Path) -> Command {
    let (mut command, mut arguments) = (Command::new(program), env::args_os());
    command.arg0(arguments.next().unwrap_or_default()).args(arguments);
    command
}
