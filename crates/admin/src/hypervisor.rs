//! Tells a bare server from a virtual machine, whose clock may stop while it is paused.

use std::fs;
use std::path::Path;

/// These files show a hypervisor that hides its flag in the processor.
const DESCRIPTIONS: [&str; 3] = [
    "/sys/class/dmi/id/sys_vendor",
    "/sys/class/dmi/id/product_name",
    "/sys/devices/system/clocksource/clocksource0/available_clocksource",
];
const SIGNS: [&str; 10] = [
    "bhyve",
    "bochs",
    "hyperv",
    "kvm",
    "openstack",
    "parallels",
    "qemu",
    "virtual",
    "vmware",
    "xen",
];

/// Whether this machine shows no sign of a hypervisor, and would if it had one.
pub fn is_absent() -> bool {
    let read = |path| fs::read_to_string(path).unwrap_or_default();
    // Xen's paravirtual guests do not always show the processor's flag.
    !Path::new("/sys/hypervisor/type").exists()
        && is_bare_metal(&read("/proc/cpuinfo"), &DESCRIPTIONS.map(read).concat())
}

/// Only x86 processors have a line of `flags`, and with it a way to tell.
fn is_bare_metal(cpuinfo: &str, description: &str) -> bool {
    let flags = cpuinfo.lines().find(|line| line.starts_with("flags"));
    let description = description.to_lowercase();
    flags.is_some_and(|flags| !flags.split_whitespace().any(|flag| flag == "hypervisor"))
        && !SIGNS.iter().any(|sign| description.contains(sign))
}

#[test]
fn only_a_machine_that_shows_no_hypervisor_is_taken_for_bare_metal() {
    let (plain, server) = ("processor\t: 0\nflags\t\t: fpu tsc lahf_lm\n", "Dell Inc.\ntsc hpet\n");
    assert!(is_bare_metal(plain, server));
    assert!(!is_bare_metal("processor\t: 0\nflags\t\t: fpu tsc hypervisor lahf_lm\n", server));
    assert!(!is_bare_metal("processor\t: 0\nFeatures\t: fp asimd\n", server));
    assert!(!is_bare_metal(plain, "QEMU\ntsc hpet\n"));
    assert!(!is_bare_metal(plain, "Dell Inc.\ntsc kvm-clock\n"));
}
