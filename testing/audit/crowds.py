"""Two crowds that no tape records. Each names its files after their contents.

    crowds.py run DIRECTORY RATE LIST    starts short programs until the load ends, and lists the file of each that exits with 0
    crowds.py compare LIST...            fails if a listed file is missing or wrong, or if none is listed
    crowds.py hold DIRECTORY COUNT DONE  opens and syncs files, removes every twentieth, and makes the file DONE. Once the load
                                         has ended it fails unless each reads rightly.
"""

import collections
import concurrent.futures
import errno
import os
import pathlib
import subprocess
import sys
import time

UNTIL = pathlib.Path("/mnt/work/until")
# The first program neither closes nor syncs its file, so only its exit can wait for the commit.
PROGRAMS = ['exec 3>"$0"; echo "$0" >&3', 'echo "$0" >"$0.new" && exec mv "$0.new" "$0"']


def has_ended() -> bool:
    return UNTIL.exists() and time.time() >= float(UNTIL.read_text() or "inf")


def run(directory: str, rate: str, listing: str) -> int:
    def start(path: str, number: int) -> None:
        if not subprocess.call(["sh", "-c", PROGRAMS[number % 2], path], stderr=subprocess.DEVNULL):
            os.write(said, path.encode() + b"\n")

    said, life = os.open(listing, os.O_WRONLY | os.O_CREAT | os.O_APPEND), time.time_ns()
    os.environ["LD_PRELOAD"] = "/mnt/bin/libemberfs_preload.so"
    pool, number = concurrent.futures.ThreadPoolExecutor(64), 0
    while not has_ended():
        pool.submit(start, f"{directory}/{life}-{number}", number := number + 1)
        time.sleep(1 / int(rate))
    pool.shutdown(cancel_futures=True)
    return 0


def compare(*listings: str) -> int:
    paths = [line.strip() for listing in listings for line in open(listing)]
    wrong = [path for path in paths if not os.path.exists(path) or open(path).read() != path + "\n"]
    print(f"{len(wrong)} of {len(paths)} are wrong", *wrong[:3])
    return int(bool(wrong) or not paths)


def hold(directory: str, count: str, done: str) -> int:
    files = {}
    os.mkdir(directory := f"{directory}/{os.getpid()}")  # The kernel lets one create at a time into a directory.
    for number in range(int(count)):
        fd = os.open(path := f"{directory}/{number}", os.O_RDWR | os.O_CREAT)
        os.write(fd, path.encode())
        files[fd] = path, number % 20 == 0  # A primary asks about only 320 nameless files a second.
    for path, is_removed in files.values():
        if is_removed:
            os.unlink(path)
    os.fsync(fd)  # That commits the volume's earlier records too.
    pathlib.Path(done).touch()
    while not has_ended():
        time.sleep(0.5)
    answers: collections.Counter[str] = collections.Counter()
    for fd, (path, is_removed) in files.items():
        try:
            answers["right" if os.pread(fd, 999, 0) == path.encode() else "wrong"] += 1
        except OSError as error:
            answers[errno.errorcode[error.errno or 0] + " if removed" * is_removed] += 1
    print(f"{count} open files read as {dict(answers)}")
    return int(set(answers) != {"right"})


if __name__ == "__main__":
    sys.exit(globals()[sys.argv[1]](*sys.argv[2:]))
