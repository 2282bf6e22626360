//! A child that is in the family of no lock that the test takes afterwards.

use std::ffi::OsStr;
use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::process::{Child, ChildStderr, ChildStdin, Command, Stdio};
use std::time::Duration;

/// A shell that waits for orders. It ends when this is dropped.
pub struct OlderChild {
    /// It keeps this process's copy of the shell's descriptor open, since the node learns from a close.
    _command: Command,
    _shell: Child,
    orders: ChildStdin,
    statuses: BufReader<ChildStderr>,
}

impl OlderChild {
    /// Starts one whose standard output is `file`, if there is any. An orphan is not even the test's descendant.
    pub fn start(file: Option<&File>, is_orphan: bool) -> Self {
        let serve =
            r#"echo >&2; while read -r order; do (eval "$order") 2>/dev/null; echo $? >&2; done"#;
        let script = if is_orphan { format!("exec 3<&0; ({serve}) <&3 &") } else { serve.into() };
        let mut command = Command::new("sh");
        command.args(["-c", &script]).stdin(Stdio::piped()).stderr(Stdio::piped());
        command.stdout(file.map_or_else(Stdio::null, |it| it.try_clone().unwrap().into()));
        let mut shell = command.spawn().unwrap();
        let (orders, mut statuses) =
            (shell.stdin.take().unwrap(), BufReader::new(shell.stderr.take().unwrap()));
        statuses.read_line(&mut String::new()).unwrap();
        is_orphan.then(|| shell.wait().unwrap());
        // The kernel dates a process only to within 10 ms.
        std::thread::sleep(Duration::from_millis(20));
        Self { _command: command, _shell: shell, orders, statuses }
    }

    /// Has it run a command with one argument, in a new process. Returns whether that succeeds.
    pub fn run(&mut self, command: &str, argument: impl AsRef<OsStr>) -> bool {
        writeln!(self.orders, "{command} '{}'", argument.as_ref().display()).unwrap();
        let mut status = String::new();
        self.statuses.read_line(&mut status).unwrap();
        status.trim().parse::<u8>().unwrap() == 0
    }
}
