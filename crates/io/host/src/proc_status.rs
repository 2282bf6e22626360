//! The daemon's one parser of `/proc/PID/status`.
//!
//! It is on the path of calls, so it reads only the fields that we use. It also accepts a process
//! whose name is not UTF-8, which any user can arrange.

use std::{fs, io};

use rustix::thread::CapabilitySet;

/// What the kernel says of a thread.
#[derive(Debug, PartialEq, Eq)]
pub struct ProcStatus {
    /// `None` once the thread is exiting.
    pub umask: Option<u16>,
    /// The pid of its process.
    pub tgid: u32,
    /// The real, effective, saved and file system user ids, and then the same four group ids.
    pub ids: [u32; 8],
    /// Its supplementary groups.
    pub groups: Vec<u32>,
    /// The signals that are pending for its process. Bit 0 is signal 1.
    pub pending_signals: u64,
    /// Its permitted capabilities.
    pub permitted: CapabilitySet,
    /// Its effective capabilities.
    pub effective: CapabilitySet,
}

impl ProcStatus {
    /// Reads the status of a thread.
    pub fn read(tid: u32) -> io::Result<Self> {
        let text = fs::read(format!("/proc/{tid}/status"))?;
        Self::parse(&text).ok_or_else(|| io::ErrorKind::InvalidData.into())
    }

    /// Whether a thread is ending, and has let go of its table of descriptors. If it is closing a file,
    /// it was the table's last user.
    pub fn has_left_its_descriptors(tid: u32) -> bool {
        fs::read(format!("/proc/{tid}/status")).is_ok_and(|text| {
            let mut lines = text.split_inclusive(|&byte| byte == b'\n').skip(1);
            lines.find_map(|line| value(line, b"FDSize:")) == Some("0")
        })
    }

    /// The same, or whether the thread has gone altogether.
    pub fn lacks_descriptors(tid: u32) -> bool {
        Self::has_left_its_descriptors(tid) || fs::metadata(format!("/proc/{tid}")).is_err()
    }

    /// Whether that is so for all the threads of a process. Its main thread may end long before the others.
    pub fn all_lack_descriptors(pid: u32) -> bool {
        let lacks = |thread: io::Result<fs::DirEntry>| {
            let tid = thread.ok().and_then(|it| it.file_name().to_str()?.parse().ok());
            tid.is_some_and(Self::lacks_descriptors)
        };
        Self::lacks_descriptors(pid)
            && fs::read_dir(format!("/proc/{pid}/task")).is_ok_and(|mut threads| threads.all(lacks))
    }

    /// The signals that a thread has blocked. Bit 0 is signal 1.
    pub fn blocked_signals(tid: u32) -> Option<u64> {
        let text = fs::read(format!("/proc/{tid}/status")).ok()?;
        let mut lines = text.split_inclusive(|&byte| byte == b'\n').skip(1);
        u64::from_str_radix(lines.find_map(|line| value(line, b"SigBlk:"))?, 16).ok()
    }

    /// `None` if the text is cut short.
    pub fn parse(text: &[u8]) -> Option<Self> {
        // The fields come in this order. A thread chooses its name, but cannot put a newline in it.
        let mut lines = text.split_inclusive(|&byte| byte == b'\n').skip(1).peekable();
        let umask = lines.peek().and_then(|line| value(line, b"Umask:"));
        let umask = umask.and_then(|text| u16::from_str_radix(text, 8).ok());
        let mut field = |name: &[u8]| lines.find_map(|line| value(line, name));
        let numbers = |text: &str| {
            text.split_whitespace().map(|id| id.parse().ok()).collect::<Option<Vec<u32>>>()
        };
        let mask = |text| u64::from_str_radix(text, 16).ok();
        Some(Self {
            umask,
            tgid: field(b"Tgid:")?.parse().ok()?,
            ids: [numbers(field(b"Uid:")?)?, numbers(field(b"Gid:")?)?].concat().try_into().ok()?,
            groups: numbers(field(b"Groups:")?)?,
            pending_signals: mask(field(b"ShdPnd:")?)?,
            permitted: CapabilitySet::from_bits_retain(mask(field(b"CapPrm:")?)?),
            effective: CapabilitySet::from_bits_retain(mask(field(b"CapEff:")?)?),
        })
    }
}

/// The pid of a process's parent, or 0 if that is outside the pid namespace.
pub fn parent_pid(pid: u32) -> io::Result<u32> {
    let text = fs::read(format!("/proc/{pid}/status"))?;
    let mut lines = text.split_inclusive(|&byte| byte == b'\n').skip(1);
    let parent = lines.find_map(|line| value(line, b"PPid:")?.parse().ok());
    parent.ok_or_else(|| io::ErrorKind::InvalidData.into())
}

/// The value in a complete line that starts with `name`.
fn value<'a>(line: &'a [u8], name: &[u8]) -> Option<&'a str> {
    Some(str::from_utf8(line.strip_prefix(name)?.strip_suffix(b"\n")?).ok()?.trim())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_process_lacks_descriptors_as_soon_as_its_pipe_has_ended() {
        use std::process::{Command, Stdio};
        let mut cat =
            Command::new("cat").stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        assert!(!ProcStatus::all_lack_descriptors(cat.id()));
        cat.kill().unwrap();
        io::read_to_string(cat.stdout.take().unwrap()).unwrap();
        assert!(ProcStatus::all_lack_descriptors(cat.id()));
        cat.wait().unwrap();
    }

    #[test]
    fn a_status_that_is_cut_short_is_not_believed() {
        let text =
            b"Name:\tUid: 0\xff\nUmask:\t0027\nTgid:\t77\nUid:\t1\t2\t3\t4\nGid:\t5\t6\t7\t8\n\
                     Groups:\t9 10 \nShdPnd:\t0000000000000100\n\
                     CapPrm:\t0000000000000003\nCapEff:\t0000000000000001\n";
        let expected = ProcStatus {
            umask: Some(0o27),
            tgid: 77,
            ids: [1, 2, 3, 4, 5, 6, 7, 8],
            groups: vec![9, 10],
            pending_signals: 0x100,
            permitted: CapabilitySet::from_bits_retain(3),
            effective: CapabilitySet::from_bits_retain(1),
        };
        assert_eq!(ProcStatus::parse(text), Some(expected));
        assert!((0..text.len()).all(|len| ProcStatus::parse(&text[..len]).is_none()));
    }
}
