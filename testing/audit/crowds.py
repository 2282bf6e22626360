"""Two crowds that no tape records. Each names its files after their contents.

    crowds.py run DIRECTORY RATE LIST    starts short programs until the load ends, and lists the file of each that exits with 0
    crowds.py compare LIST...            fails if a listed file is missing or wrong, or if none is listed
    crowds.py hold DIRECTORY COUNT       keeps files open until the load ends, and fails if one then reads wrongly
"""

import concurrent.futures
import contextlib
import os
import subprocess
import sys
import time

UNTIL = int(open("/mnt/work/until").read())
# The first program neither closes nor syncs its file, so only its exit can wait for the commit.
PROGRAMS = ['exec 3>"$0"; echo "$0" >&3', 'echo "$0" >"$0.new" && exec mv "$0.new" "$0"']


def run(directory: str, rate: str, listing: str) -> bool:
    def start(path: str, number: int) -> None:
        if not subprocess.call(["sh", "-c", PROGRAMS[number % 2], path], stderr=subprocess.DEVNULL):
            os.write(said, path.encode() + b"\n")

    said, life = os.open(listing, os.O_WRONLY | os.O_CREAT | os.O_APPEND), time.time_ns()
    os.environ["LD_PRELOAD"] = "/mnt/bin/libemberfs_preload.so"
    pool, number = concurrent.futures.ThreadPoolExecutor(64), 0
    while time.time() < UNTIL:
        pool.submit(start, f"{directory}/{life}-{number}", number := number + 1)
        time.sleep(1 / int(rate))
    pool.shutdown(cancel_futures=True)
    return True


def compare(*listings: str) -> bool:
    paths = [line.strip() for listing in listings for line in open(listing)]
    wrong = [path for path in paths if not os.path.exists(path) or open(path).read() != path + "\n"]
    print(f"{len(wrong)} of {len(paths)} are wrong", *wrong[:3])
    return bool(paths) and not wrong


def hold(directory: str, count: str) -> bool:
    files, wrong, read = {}, 0, 0
    while len(files) < int(count) and time.time() < UNTIL:
        with contextlib.suppress(OSError):
            fd = os.open(path := f"{directory}/{os.getpid()}-{time.time_ns()}", os.O_RDWR | os.O_CREAT)
            os.write(fd, path.encode())
            files[fd] = path.encode()
    time.sleep(max(0, UNTIL - time.time()))
    for fd, contents in files.items():
        with contextlib.suppress(OSError):  # A process that has lost a write gets errors.
            wrong, read = wrong + (os.pread(fd, 999, 0) != contents), read + 1
    print(f"{wrong} of {read} are wrong, and {len(files)} were open")
    return not wrong and len(files) == int(count)


if __name__ == "__main__":
    sys.exit(not globals()[sys.argv[1]](*sys.argv[2:]))
