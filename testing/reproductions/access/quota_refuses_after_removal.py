#!/usr/bin/env python3
"""After two changes were refused at a quota, a write that follows a removal gets EDQUOT at once, although it fits.

A volume is at its quota, and some process has a removed file open. Two deliveries are rightly refused. A user then removes a file
of 6 MiB that nobody has open, and writes 1,000 bytes.
Right: that write works, or has at least waited a second for the space. The control leaves out the two refused deliveries.
VARIANT `library` gives the user the client library.
"""

import ast

import rig
import users

USER = r"""
def deliver(name, size):
    fd = os.open(name, os.O_CREAT | os.O_WRONLY | os.O_APPEND)
    try: os.write(fd, b"x" * size), os.fsync(fd)
    finally: os.close(fd)
os.chdir(D)
scratch = open("scratch", "w")
os.unlink("scratch")
for _ in range(12): deliver("big", 1 << 19)
time.sleep(4)
refused = [t(deliver, "mail", 1000) for _ in range(N)]
os.unlink("big")
began = time.monotonic()
answer = t(deliver, "mail", 1000)
took = time.monotonic() - began
time.sleep(1)
print((refused, answer, took, t(deliver, "mail", 1000)))
"""


def case():
    cluster = rig.Dev()
    cluster.volume("mail")
    top = f"{cluster.mount(1)}/mail"
    rig.must(f"emberfs volume set {top} --quota-bytes {6 << 20}")
    said = users.run(USER, env=rig.LIBRARY if rig.VARIANT == "library" else {}, D=top, N=0 if rig.CONTROL else 2)
    refused, answer, took, later = ast.literal_eval(said)
    rig.need(set(refused) <= {"EDQUOT"} and later is None, said)
    return (
        answer is None or took > 0.9,
        f"the write after the removal gave {answer or 'success'} in {took * 1000:.0f} ms, and worked a second later",
    )


rig.main(case)
