//! Tells a KVM guest, without a system call, that its clock may have been stopped.
//!
//! Whenever KVM resumes a guest or sets its clock, it raises the version in each processor's kvmclock record before
//! that processor runs again. Linux maps the first 64 records into every process. So the sum of their versions
//! differs in any call that begins after a pause. KVM does not promise this (`journal/guest-debts.md`).

#![allow(unsafe_code)]

use std::fs;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use rustix::io::Errno;
use rustix::thread::futex;

const RECORDS: usize = 64;
/// A record's size in words. Its version comes first.
const RECORD_WORDS: usize = 16;

/// The records of this machine's processors, as this process has them.
#[derive(Clone, Copy, Debug)]
pub struct PauseCount {
    words: &'static [AtomicU32; RECORDS * RECORD_WORDS],
    offset: isize,
}

impl PauseCount {
    /// Finds the records, or says why they cannot be relied on.
    pub fn find() -> Result<Self, &'static str> {
        let read = |path| fs::read_to_string(path).unwrap_or_default();
        let sources = read("/sys/devices/system/clocksource/clocksource0/available_clocksource");
        if !sources.contains("kvm-clock") {
            return Err("this is no x86 guest of KVM");
        }
        let possible = read("/sys/devices/system/cpu/possible");
        let last = possible.trim().rsplit(['-', ',']).next().and_then(|it| it.parse().ok());
        if last.is_none_or(|last: usize| last >= RECORDS) {
            return Err("the machine can have over 64 processors");
        }
        let maps = read("/proc/self/maps");
        let line = maps.lines().find(|line| line.ends_with("[vvar_vclock]"));
        let start = line.and_then(|it| usize::from_str_radix(it.split_once('-')?.0, 16).ok());
        let start = start.ok_or("this kernel has no [vvar_vclock]")?;
        // SAFETY: that mapping begins with the records' page.
        unsafe { Self::at(start.wrapping_sub(vdso()).cast_signed()) }
            .ok_or("Linux shows kvmclock only if that has been the clock source since the boot")
    }

    /// Finds them where another process has, unless this one cannot read them.
    ///
    /// # Safety
    ///
    /// `offset` must be the [`Self::offset`] of a process under the same kernel.
    pub unsafe fn at(offset: isize) -> Option<Self> {
        let address = Some(vdso()).filter(|&it| it != 0)?.wrapping_add_signed(offset);
        // SAFETY: the kernel keeps the page mapped. If it has nothing behind it, the probe fails before any load.
        let words: &[AtomicU32; _] = unsafe { &*std::ptr::with_exposed_provenance(address) };
        let at_once = Some(&futex::Timespec::default());
        let probed = futex::wait(&words[0], futex::Flags::PRIVATE, u32::MAX, at_once);
        (probed == Err(Errno::AGAIN) && words[0].load(Relaxed) != 0)
            .then_some(Self { words, offset })
    }

    /// How far the records are from the vDSO. That is the same in every process, and never zero.
    pub const fn offset(self) -> isize {
        self.offset
    }

    /// A number that changes with every pause, and now and then without one.
    pub fn get(self) -> u32 {
        // A load of stronger order could fault, since the page is read-only.
        std::sync::atomic::fence(SeqCst);
        self.words
            .iter()
            .step_by(RECORD_WORDS)
            .fold(0, |sum, it| sum.wrapping_add(it.load(Relaxed)))
    }
}

fn vdso() -> usize {
    // SAFETY: the call has no requirements.
    unsafe { libc::getauxval(libc::AT_SYSINFO_EHDR) as usize }
}
