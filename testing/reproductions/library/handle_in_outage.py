#!/usr/bin/env python3
"""Under the library, `open_by_handle_at` is given a lazy directory whose volume has lost two copies.

Right: it fails with the upgrade's EIO. It once passed the placeholder to the kernel, which gave EBADF.
Before the outage it opens the file, from a lazy directory and from the working directory.
"""

from rig import LIBRARY, Dev, Process, main, need_hit, run, save, until

AT_FDCWD = -100


def case() -> tuple[bool, str]:
    cluster = Dev()
    cluster.volume("v")
    top = f"{cluster.mount(2)}/v"
    save(f"{top}/file", b"mail")
    job = Process(LIBRARY)
    job.must("not [c := __import__('ctypes'), libc := c.CDLL(None, use_errno=True), handle := c.create_string_buffer(b'\\x80', 136)]")
    job.must(f"[libc.name_to_handle_at({AT_FDCWD}, b'{top}/file', handle, c.byref(c.c_int()), 0), os.chdir('{top}')]")

    def read_from(directory: object) -> object:
        opened = f"(fd := libc.open_by_handle_at({directory}, handle, os.O_RDONLY)) >= 0"
        return job.ask(f"os.read(fd, 9) if {opened} else errno.errorcode[c.get_errno()]", 60)

    open_top = f"os.open('{top}', os.O_RDONLY | os.O_DIRECTORY)"
    answers = [read_from(open_top), read_from(AT_FDCWD)]
    lazy = job.must(open_top)
    cluster.fault("kill 1"), cluster.fault("kill 3")
    until("the end of the leases", lambda: run(f"ls {top}")[0] != 0, 60)
    answers.append(read_from(lazy))
    need_hit(answers != [b"mail", b"mail", "ENOMEM"], "the directory was not lazy, so the error is the kernel's")
    return answers == [b"mail", b"mail", "EIO"], f"the answers: {answers}"


main(case)
