"""A cluster of `emberfs dev` with small caches, on the disk that holds WORK."""

from collections.abc import Callable

import rig


def check(case: Callable[[], str | list[str] | None], poll: float = 0.02) -> None:
    rig.check(case, limit=590, poll=poll, on_disk=True)


class Small(rig.Dev):
    def __init__(self, options: str = "", journal_mb: int = 64, cache_mb: int = 32) -> None:
        super().__init__(options, journal_mb, cache_mb)
