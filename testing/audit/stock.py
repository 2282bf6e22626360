"""stock.py make|compare DIR FILES BYTES: old mail that no client touches. Long names and attributes make the index large."""

import os
import random
import sys
from pathlib import Path


def main(verb: str, top: Path, files: int, size: int) -> None:
    chance = random.Random(str(top))
    for number in range(files):
        path = top / str(number // 100) / chance.randbytes(100).hex()
        contents, attribute = chance.randbytes(size), chance.randbytes(2000)
        if verb == "make":
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(contents)
            os.setxattr(path, "user.stock", attribute)
        elif (path.read_bytes(), os.getxattr(path, "user.stock")) != (contents, attribute):
            sys.exit(f"{path} is wrong")
    os.fsync(os.open(top, os.O_DIRECTORY))
    if sum(len(os.listdir(folder)) for folder in top.iterdir()) != files:
        sys.exit(f"{top} lists the wrong number of files")


if __name__ == "__main__":
    main(sys.argv[1], Path(sys.argv[2]), int(sys.argv[3]), int(sys.argv[4]))
