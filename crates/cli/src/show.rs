//! Formats figures, names and processes for the terminal.

use std::ffi::OsStr;
use std::fmt::Write;
use std::fs;
use std::io::{self, IsTerminal};
use std::time::Duration;

/// `350 us`, `1.5 ms`, `2.0 s`.
pub fn duration(span: Duration) -> String {
    match span.as_micros() {
        _ if span == Duration::MAX => "longer".into(),
        micros @ ..1000 => format!("{micros} us"),
        1000..1_000_000 => format!("{:.1} ms", span.as_secs_f64() * 1e3),
        _ => format!("{:.1} s", span.as_secs_f64()),
    }
}

/// `0:05:07`, or `3d 4:05:07`.
pub fn uptime(span: Duration) -> String {
    let (seconds, minutes, hours) = (span.as_secs(), span.as_secs() / 60, span.as_secs() / 3600);
    let days = if hours < 24 { String::new() } else { format!("{}d ", hours / 24) };
    format!("{days}{}:{:02}:{:02}", hours % 24, minutes % 60, seconds % 60)
}

/// `512 B`, `1.5 MiB`.
pub fn size(bytes: u64) -> String {
    match (bytes.max(1).ilog2() / 10).min(4) {
        0 => format!("{bytes} B"),
        power => {
            let unit = ["KiB", "MiB", "GiB", "TiB"][power as usize - 1];
            format!("{:.1} {unit}", bytes as f64 / (1u64 << (10 * power)) as f64)
        }
    }
}

/// `2 new copies, 1.5 GiB of about 6.0 GiB sent, 0:00:45 left`, if there are any.
pub fn rebuilds(it: emberfs_admin::Rebuilds) -> Option<String> {
    let copies = if it.copies == 1 { "copy" } else { "copies" };
    let (sent, total) = (size(it.sent_bytes), size(it.sent_bytes + it.bytes_left));
    let left = it.time_left.map(|left| format!(", {} left", uptime(left))).unwrap_or_default();
    (it.copies > 0)
        .then(|| format!("{} new {copies}, {sent} of about {total} sent{left}", it.copies))
}

/// Any user can choose a name, so its control characters must not reach the operator's terminal.
pub fn safe(name: impl AsRef<OsStr>) -> String {
    name.as_ref().to_string_lossy().replace(char::is_control, "?")
}

/// A command's output or error, with no control character but newlines and tabs. The others are escaped as
/// in JSON, whose encoder leaves some of them. So JSON keeps its meaning.
pub fn safe_lines(text: &str) -> String {
    let mut shown = String::with_capacity(text.len());
    for it in text.chars() {
        if it.is_control() && !matches!(it, '\n' | '\t') {
            _ = write!(shown, "\\u{:04x}", u32::from(it));
        } else {
            shown.push(it);
        }
    }
    shown
}

/// A process's name. Any user can choose one, so it is made safe for a terminal.
pub fn command(pid: u32) -> String {
    let name = fs::read(format!("/proc/{pid}/comm"));
    name.map_or_else(|_| "(gone)".into(), |name| name.trim_ascii_end().escape_ascii().to_string())
}

/// `[#####---------------]  25%, 0:03:00 left: `, for the start of a line of progress.
pub fn bar(done: u64, total: u64, elapsed: Duration) -> String {
    let percent = (done.min(total) * 100 / total.max(1)) as usize;
    let left = elapsed.as_secs_f64() * total.saturating_sub(done) as f64 / done as f64;
    let left = Duration::try_from_secs_f64(left).map(|left| format!(", {} left", uptime(left)));
    format!("[{:-<20}] {percent:>3}%{}: ", "#".repeat(percent / 5), left.unwrap_or_default())
}

/// Replaces the last line on the terminal, if there is one.
pub fn progress(line: &str) {
    if io::stderr().is_terminal() {
        eprint!("\x1b[2K{line}\r");
    }
}

#[test]
fn a_bar_estimates_the_rest_once_something_is_done() {
    let bar = |done| bar(done, 8, Duration::from_mins(1));
    assert_eq!(bar(0), "[--------------------]   0%: ");
    assert_eq!(bar(2), "[#####---------------]  25%, 0:03:00 left: ");
    assert_eq!(bar(9), "[####################] 100%, 0:00:00 left: ");
}
