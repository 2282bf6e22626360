#!/usr/bin/env python3
"""A standby follows an awkward history, and is then promoted. Each variant's function says what is right, and what
its control leaves out."""

import json
import os
import signal
from pathlib import Path

import rig
from rig import CONTROL, WORK, must, run, until

Mail = dict[str, bytes]


def deliver(home: str, count: int, tag: str = "m") -> Mail:
    os.makedirs(home, exist_ok=True)
    mail = {f"{tag}{n}": os.urandom(2000) for n in range(count)}
    for name, data in mail.items():
        rig.save(f"{home}/{name}", data)
    return mail


def found_below(top: str, mail: Mail) -> int:
    there = {rig.contents(f"{at}/{name}") for at, _, names in os.walk(top) for name in names}
    return sum(data in there for data in mail.values())


class Regions:
    """`top` is a mount of the first cluster, and `far` one of the standby."""

    def __init__(self) -> None:
        self.first, self.standby = rig.Enrolled(), rig.Dev(journal_mb=16)
        for node in 1, 2, 3:
            self.first.enroll(node)
        rig.need(self.first.start(1, 2, 3), "the first cluster did not start")
        self.top, self.far = self.first.mount(1), self.standby.mount(1)
        self.repo = f"--repo {WORK}/repo --key-file {WORK}/key"
        must(f"emberfs backup init {self.repo}")

    def back_up(self, what: str = "--recursive", path: str = "") -> dict[str, str]:
        taken = json.loads(must(f"emberfs backup run --json {what} {self.top}{path} {self.repo} 2>/dev/null"))
        return {it["path"]: it["id"] for it in taken}

    def follow(self, options: str = "") -> None:
        must(f"emberfs standby follow {self.far} {self.repo} {options}")

    def await_backups(self, backups: dict[str, str]) -> None:
        def has_all() -> bool:
            code, text = run(f"emberfs standby status --json {self.far} 2>/dev/null")
            rows = json.loads(text)["volumes"] if code == 0 else []
            return backups.items() <= {it["path"]: it["backup"] for it in rows if it["whole"]}.items()

        until("the standby", has_all, 90)

    def begin(self) -> None:
        backups = self.back_up()
        self.follow()
        self.await_backups(backups)

    def promote(self, options: str = "") -> int:
        return int(run(f"emberfs standby promote {self.far} {options}", limit=120, show=True)[0])


def erased(it: Regions) -> tuple[bool, str]:
    """SY6. A volume is removed and its path erased, but the root's last backup still names it. `promote` succeeds
    without that mail. In the control the root volume is backed up once more."""
    it.first.volume("acme")
    mail = deliver(f"{it.top}/acme/ada", 10)
    it.begin()
    must(f"emberfs volume remove --destroy-files {it.top}/acme && emberfs erase --yes {it.top}/acme {it.repo}")
    if CONTROL:
        it.back_up()
    code, left = it.promote(), found_below(it.far, mail)
    return code == 0 and left == 0, f"`promote` exits with {code}, and leaves {left} erased messages"


def down(it: Regions) -> tuple[bool, str]:
    """SY7. A volume and the directory above it are removed while a node of the standby is down. Later mail follows, and
    the directory goes once the node is back. In the control all nodes are up."""
    os.mkdir(f"{it.top}/acme")
    it.first.volume("acme/mail")
    it.begin()
    if not CONTROL:
        it.standby.fault("kill 3")
    must(f"emberfs volume remove --destroy-files {it.top}/acme/mail && rm -r {it.top}/acme")
    mail = deliver(f"{it.top}/bob", 10)
    it.back_up()
    code, got = it.promote("--drill"), found_below(f"{it.far}/bob", mail)
    if code != 0 or got != len(mail):
        return False, f"`promote` exits with {code}, with {got} of {len(mail)} new messages"
    it.follow("--discard")
    it.await_backups(it.back_up())
    if not CONTROL:
        it.standby.fault("start 3")
    is_gone = rig.eventually(lambda: it.await_backups(it.back_up()) or not os.path.exists(f"{it.far}/acme"), 60)
    return is_gone, f"the directory {'has gone' if is_gone else 'stays'}"


def split(it: Regions) -> tuple[bool, str]:
    """SY9. /mail is removed and /mail/1 made. The backups come in the order /mail/1, /, /mail/1, and the root's follower
    looks last. `promote` succeeds. In the control the root volume's backup is the last."""

    def is_roots_follower(pid: str) -> bool:
        try:
            words = Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0")
        except OSError:
            return False
        return words[0] == b"emberfs-follower" and words[-3] == b"0"

    it.first.volume("mail")
    it.begin()
    followers = [int(pid) for pid in os.listdir("/proc") if pid.isdigit() and is_roots_follower(pid)]
    rig.need_hit(len(followers) == 1, "the root volume's follower is being replaced")
    os.kill(followers[0], signal.SIGSTOP)
    must(f"emberfs volume remove --destroy-files {it.top}/mail")
    it.first.volume("mail/1")
    mail = deliver(f"{it.top}/mail/1/ada", 10)
    it.await_backups(it.back_up("", "/mail/1"))
    it.back_up("")
    if not CONTROL:
        it.await_backups(it.back_up("", "/mail/1"))
    run(f"kill -CONT {followers[0]}")
    code, got = it.promote(), found_below(f"{it.far}/mail/1", mail)
    return code == 0 and got == len(mail), f"`promote` exits with {code}, with {got} of {len(mail)} messages"


VARIANTS = {"erased": erased, "down": down, "split": split}
rig.main(lambda: VARIANTS[rig.VARIANT](Regions()), "etcd etcdctl", limit=400)
