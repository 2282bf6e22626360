//! A screen that is redrawn in place.

use std::io::{self, Write};
use std::time::Duration;

use anyhow::Result;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::termios::{self, OptionalActions, Termios};

/// The rows and columns of a screen that is printed, or whose size is unknown.
pub const PLAIN_SIZE: (usize, usize) = (40, 200);

/// The terminal's other screen, and its keys as they are pressed, until this is dropped.
pub struct Terminal(Termios);

impl Terminal {
    pub fn take() -> io::Result<Self> {
        let before = termios::tcgetattr(io::stdin())?;
        let mut raw = before.clone();
        raw.make_raw();
        termios::tcsetattr(io::stdin(), OptionalActions::Now, &raw)?;
        write!(io::stdout(), "\x1b[?1049h\x1b[?25l")?;
        Ok(Self(before))
    }

    pub fn size() -> (usize, usize) {
        let size = termios::tcgetwinsize(io::stdout()).ok().filter(|size| size.ws_row > 0);
        size.map_or(PLAIN_SIZE, |size| (size.ws_row.into(), size.ws_col.into()))
    }

    #[expect(clippy::unused_self, reason = "only whoever has taken the terminal may draw")]
    pub fn draw(&self, screen: &str) -> io::Result<()> {
        let (rows, columns) = Self::size();
        let fit = |line: &str| {
            let style = if line.chars().any(char::is_lowercase) || line.is_empty() {
                ""
            } else {
                "\x1b[7m"
            };
            format!("\x1b[2K{style}{line:<columns$.columns$}\x1b[0m")
        };
        let lines: Vec<_> = screen.lines().take(rows).map(fit).collect();
        write!(io::stdout(), "\x1b[H{}\x1b[J", lines.join("\r\n"))?;
        io::stdout().flush()
    }

    /// Whether q or Ctrl-C is pressed, or the terminal goes away.
    #[expect(clippy::unused_self, reason = "keys arrive one by one only while it is taken")]
    pub fn is_left_within(&self, span: Duration) -> Result<bool> {
        let (input, mut keys) = (io::stdin(), [0; 64]);
        if poll(&mut [PollFd::new(&input, PollFlags::IN)], Some(&span.try_into()?))? == 0 {
            return Ok(false);
        }
        let pressed = rustix::io::read(&input, &mut keys)?;
        Ok(pressed == 0 || keys.contains(&b'q') || keys.contains(&3))
    }
}

impl Drop for Terminal {
    fn drop(&mut self) {
        let _ = write!(io::stdout(), "\x1b[?25h\x1b[?1049l").and_then(|()| io::stdout().flush());
        let _ = termios::tcsetattr(io::stdin(), OptionalActions::Now, &self.0);
    }
}
