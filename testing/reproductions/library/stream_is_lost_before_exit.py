#!/usr/bin/env python3
"""Small C programs under the library each put a line into a stream on the mount. Their node is cut off, and they return 0.

Without a VARIANT they first call `fclose`, `freopen` or `rewind`. With `descriptors` one has used up its descriptors, and just returns.
With `exec` or `daemon` it calls that after `fclose`. Any other VARIANT lists the functions that they call first, with commas.
Right: a program that exits with 0 has its line in its file. In the control the same cut meets a program that only returns.
"""

import subprocess
import time
from pathlib import Path

import rig

SOURCE = r"""
#include <fcntl.h>
#include <mntent.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
#define IS(name) !strcmp(words[1], name)

int main(int count, char **words) {
    char byte;
    fpos_t start;
    FILE *stream = fopen(words[2], "w+");
    if (!stream || fgetpos(stream, &start) || fputs("mail\n", stream) < 0)
        return 1;
    while (IS("descriptors") && open("/dev/null", O_RDONLY) >= 0) {}
    if (write(2, "r", 1) != 1 || read(0, &byte, 1) < 0)
        return 1;
    if (IS("fclose") || IS("exec") || IS("daemon"))
        fclose(stream);
    if (IS("exec"))
        return execlp("true", "true", NULL);
    if (IS("daemon"))
        return daemon(0, 0);
    if (IS("fseek"))
        return fseek(stream, 0, SEEK_SET), 0;
    if (IS("fsetpos"))
        return fsetpos(stream, &start), 0;
    if (IS("setbuf"))
        return setbuf(stream, NULL), 0;
    if (IS("setvbuf"))
        return setvbuf(stream, NULL, _IONBF, 0), 0;
    if (IS("endmntent"))
        return endmntent(stream), 0;
    if (IS("freopen") && !freopen("/dev/null", "w", stream))
        return 1;
    if (IS("rewind"))
        rewind(stream);
    return !IS("fclose") && ferror(stream);
}
"""


def case() -> tuple[bool, str]:
    cluster = rig.Dev()
    cluster.volume("v", primary=2, replicas="1,3")
    Path("job.c").write_text(SOURCE)
    rig.must("cc -O2 -o job job.c")
    names = ["plain"] if rig.CONTROL else rig.VARIANT.split(",") if rig.VARIANT else ["fclose", "freopen", "rewind"]
    jobs = {}
    for name in names:
        command = f"ulimit -n 1024; exec emberfs exec ./job {name} {cluster.mount(1)}/v/{name}"
        jobs[name] = subprocess.Popen(["bash", "-c", command], stdin=subprocess.PIPE, stderr=subprocess.PIPE)
        rig.need(jobs[name].stderr.read(1) == b"r", f"the job {name} did not start")
    cluster.fault("cut 1")
    time.sleep(4)
    for job in jobs.values():
        job.stdin.close()
    statuses = {name: job.wait(30) for name, job in jobs.items()}
    cluster.fault("heal 1")
    rig.until("a healthy cluster", lambda: cluster.is_healthy(1, "--cluster"))
    ends = {name: (status, rig.contents(f"{cluster.mount(2)}/v/{name}")) for name, status in statuses.items()}
    wrong = [name for name, (status, data) in ends.items() if status == 0 and data != b"mail\n"]
    return not wrong, f"exited with 0 over a lost line: {wrong}; statuses and contents: {ends}"


rig.main(case, "cc")
