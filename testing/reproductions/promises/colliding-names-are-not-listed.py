#!/usr/bin/python3 -B
"""colliding-names-are-not-listed.py BINARIES NEW_SCRATCH_DIRECTORY [no-collision | seek]

No fault. Two names have the same cookie, which is an unkeyed hash. A directory gets those two, and then more names that come before them
in a listing. Every listing must show each name once, with and without the library, and whatever the size of its buffer.
With `no-collision` the second name is another. With `seek`, the reader goes back to its own position after each name."""
import os
import subprocess
import sys

from rig import EMBERFS, WORK
from small import Small, check

NAMES = ["nhamagkdebljdhed", "ocnphdhdkibgohcb" if "no-collision" in sys.argv[3:] else "ocnphdhdkibgohca"]

PROGRAM = r"""
#define _GNU_SOURCE
#include <dirent.h>
#include <stdio.h>
#include <stdlib.h>
int main(int count, char **words) {
    static _Alignas(8) char buffer[32768];
    DIR *dir = opendir(words[1]);
    struct dirent *entry;
    long size = atoi(words[2]), len;
    for (; !size && (entry = readdir(dir)); seekdir(dir, telldir(dir)))
        if (entry->d_name[0] != '.') puts(entry->d_name);
    while (size && (len = getdents64(dirfd(dir), buffer, size)) > 0)
        for (char *at = buffer; at < buffer + len; at += entry->d_reclen)
            if ((entry = (void *)at)->d_name[0] != '.') puts(entry->d_name);
}
"""


def cookie(name):
    """SipHash-1-3 with a key of zeros, as Python computes it for bytes under PYTHONHASHSEED=0."""
    return (hash(name.encode()) % 2**64) >> 1


def case():
    cluster = Small()
    program, top, names = WORK + "/program", cluster.mount(1), []
    subprocess.run(["cc", "-xc", "-o", program, "-"], input=PROGRAM, text=True, check=True)
    earlier = (name for number in range(10**6) if cookie(name := f"{number:016}") < cookie(NAMES[0]))
    sizes = ["seek"] if "seek" in sys.argv[3:] else ["100", "2048", "32768"]
    for name in [*NAMES, *(next(earlier) for _ in range(900))]:
        open(f"{top}/{name}", "w").close()
        names.append(name)
        listings = {"the mount": os.listdir(top)}
        # These are the lengths at which a small buffer or a page of the library's ends near the pair.
        if len(names) in [*range(1, 5), *range(49, 54), *range(511, 515)]:
            for size in sizes:
                for prefix in [], [EMBERFS, "exec", "--"]:
                    listed = subprocess.check_output([*prefix, program, cluster.mount(2), size], text=True)
                    listings[f"{'the library' if prefix else 'the mount'} ({size})"] = listed.split()
        for way, listed in listings.items():
            if sorted(listed) != sorted(names):
                return f"a listing of {len(names)} names through {way} has {len(listed)}, and lacks {set(names) - set(listed)}"


os.environ["PYTHONHASHSEED"] = "0"
check(case)
