#!/usr/bin/env python3
"""No fault. Under the library, `sendfile` or `splice` copies from the own offset of a file that is open for reading and writing,
to a named pipe, to an ordinary pipe that was opened as /dev/fd/N, or to a terminal.
Right (BM5's remedy is "use the library"): the bytes arrive. The control gives an explicit offset."""

import rig

JOB = """if True:
    import errno, os, pty, sys
    top, offset = sys.argv[1], eval(sys.argv[2])
    os.mkfifo("fifo")
    targets = {"named pipe": os.open("fifo", os.O_RDWR), "/dev/fd": os.open(f"/dev/fd/{os.pipe()[1]}", os.O_WRONLY), "terminal": pty.openpty()[1]}
    calls = {"sendfile": lambda to, fd: os.sendfile(to, fd, offset, 5), "splice": lambda to, fd: os.splice(fd, to, 5, offset)}
    for name, to in targets.items():
        for call in ["sendfile"] + ["splice"] * (name != "terminal"):
            fd = os.open(f"{top}/spool", os.O_RDWR | os.O_CREAT | os.O_TRUNC)
            os.write(fd, b"hello"), os.fsync(fd), os.lseek(fd, 0, 0)
            try: print(call, "to", name, "gave", calls[call](to, fd))
            except OSError as error: print(call, "to", name, "gave", errno.errorcode[error.errno])
"""


def case():
    (cluster := rig.Dev()).volume("v")
    rig.Path("job.py").write_text(JOB)
    lines = rig.must(f"python3 job.py {cluster.mount(2)}/v {0 if rig.CONTROL else None}", env=rig.LIBRARY).splitlines()
    return all(it.endswith(" 5") for it in lines), "; ".join(lines)


rig.main(case)
