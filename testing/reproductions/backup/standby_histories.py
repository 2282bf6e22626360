#!/usr/bin/env python3
"""A standby follows an awkward history, and is then promoted. Each variant's function says what is right, and what
its control leaves out."""

import json
import os
import signal
import time
from pathlib import Path

import rig
import s3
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
        options = "--unfinalized" if rig.VARIANT == "unfinalized" else ""
        self.first, self.standby = rig.Enrolled(), rig.Dev(options, journal_mb=16)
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

    def await_backups(self, backups: dict[str, str], limit: int = 90) -> None:
        def has_all() -> bool:
            code, text = run(f"emberfs standby status --json {self.far} 2>/dev/null")
            rows = json.loads(text)["volumes"] if code == 0 else []
            return backups.items() <= {it["path"]: it["backup"] for it in rows if it["whole"]}.items()

        until("the standby", has_all, limit)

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


def held(it: Regions) -> tuple[bool, str]:
    """SY3. A home is held. After the promotion, and before the first backup, it gets mail. `erase` is refused, and what
    is then expunged can be restored. With `as-is` the promotion does not read the holds. The control adds the hold again."""
    it.first.volume("mail")
    deliver(f"{it.top}/mail/ada", 5, "early")
    if rig.VARIANT == "held-as-is":
        must(f"emberfs hold add {it.top}/mail/ada {it.repo}")
    it.begin()
    must(f"emberfs hold add {it.top}/mail/ada {it.repo}")
    rig.need(it.promote("--as-is" if rig.VARIANT == "held-as-is" else "") == 0, "`promote` has failed")
    home, since = f"{it.far}/mail/ada", time.strftime("%FT%TZ", time.gmtime(time.time() - 1))
    if CONTROL:
        must(f"emberfs backup run --take-over {it.far} {it.repo} && emberfs hold add {home} {it.repo}")
    mail = deliver(home, 10, "late")
    if run(f"emberfs erase --yes --skip-backup {home}", show=True)[0] == 0:
        return False, "`erase` has destroyed a held home"
    for name in mail:
        os.remove(f"{home}/{name}")
    said = must(f"emberfs backup run --recursive --take-over {it.far} {it.repo}", show=True)
    run(f"emberfs backup restore /mail/ada --removed-since {since} --into out {it.repo}", show=True)
    got = found_below("out", mail)
    return got == len(mail) and "removed" not in said, f"`--removed-since` gives {got} of {len(mail)} held messages"


def leftovers(it: Regions) -> tuple[bool, str]:
    """SY4, KN23. In a drill, Ada expunges mail and gets more, and Bob's home is removed. The drill ends with `discard` or
    `set-aside`, and the first cluster erases both. None of their mail is left, or comes back with `undelete`. Eve's
    stays if it was set aside, even through another drill. In the control the drill changes only Eve's home."""
    it.first.volume("mail")
    must(f"emberfs volume set {it.top}/mail --keep-deleted '30 days'")
    mail = deliver(f"{it.top}/mail/ada", 5, "ada") | deliver(f"{it.top}/mail/bob", 5, "bob")
    deliver(f"{it.top}/mail/eve", 1)
    it.begin()
    rig.need(it.promote("--drill") == 0, "the drill has failed")
    kept = deliver(f"{it.far}/mail/eve", 2, "own")
    os.remove(f"{it.far}/mail/eve/own0")
    if not CONTROL:
        mail |= deliver(f"{it.far}/mail/ada", 5, "own")
        must(f"rm -r {it.far}/mail/ada/ada[01] {it.far}/mail/ada/own0 {it.far}/mail/bob")
    it.follow(f"--{rig.VARIANT}")
    it.await_backups(it.back_up())
    must(f"emberfs erase --yes {it.top}/mail/ada {it.top}/mail/bob {it.repo}")
    rig.need(it.promote("--drill") == 0, "the second drill has failed")
    it.follow("--discard")
    rig.need(it.promote() == 0, "`promote` has failed")
    must(f"mkdir {it.far}/mail/ada")
    run(f"emberfs undelete {it.far}/mail --since '1 day ago'", show=True)
    left, others = found_below(it.far, mail), found_below(it.far, kept)
    is_right = left == 0 and others == (len(kept) if rig.VARIANT == "set-aside" else 0)
    return is_right, f"{left} erased messages are left, and {others} of the {len(kept)} that Eve got in the drill"


def discarded(it: Regions) -> tuple[bool, str]:
    """Two volumes have mail that was set aside, and the first cluster removes one. `follow --discard` on that volume
    lets it go, and spares the other. But it is refused under a hold. The control has no hold."""
    it.first.volume("one", "two")
    it.begin()
    rig.need(it.promote("--drill") == 0, "the drill has failed")
    deliver(f"{it.far}/one/ada", 2)
    mail = deliver(f"{it.far}/two/bob", 2)
    it.follow("--set-aside")
    it.await_backups(it.back_up())
    discard = f"emberfs standby follow {it.far}/one --discard {it.repo}"
    if not CONTROL:
        must(f"emberfs hold add {it.top}/one {it.repo}")
        if "is held" not in run(discard, show=True)[1]:
            return False, "`follow --discard` has not refused for the hold"
        must(f"emberfs hold remove {it.top}/one {it.repo}")
    must(f"emberfs volume remove --destroy-files {it.top}/one")
    backups = it.back_up()
    until("the refusal", lambda: "files of its own" in run(f"emberfs standby status {it.far}")[1], 90)
    must(discard)
    it.await_backups(backups)
    got = found_below(it.far, mail)
    return got == len(mail), f"the other volume has {got} of {len(mail)} messages"


def moved(it: Regions) -> tuple[bool, str]:
    """PC4. The bucket is copied to another store, and `follow` is given its address. The standby gets the next backup
    from there, whether the old store is `stale` or `dead`. The control also spells the URL otherwise."""
    old = s3.Store()
    it.repo = old.repo
    must(f"emberfs backup init {it.repo}")
    it.begin()
    s3.Store().objects.update(old.objects)
    if rig.VARIANT == "dead":
        asked: list[str] = []
        old.intercept = lambda _, key, __: asked.append(key) or (503, s3.error("ServiceUnavailable"))
        until("a request to the old store", lambda: asked)
    it.repo = it.repo.replace("s3://bucket", "s3://bucket/") if CONTROL else it.repo
    it.follow()
    mail = deliver(f"{it.top}/ada", 5)
    it.back_up()
    code, got = it.promote(), found_below(it.far, mail)
    return code == 0 and got == len(mail), f"`promote` exits with {code}, with {got} of {len(mail)} messages"


def dated(it: Regions) -> tuple[bool, str]:
    """SA1, SA2. Homes are erased and used again, and mail has other dates than that of its delivery. The way back sets
    aside all that the promoted cluster lacks, on either cluster, until it is erased anew. The control dates no mail."""

    def deliver_dated(home: str, days: int) -> Mail:
        mail = deliver(f"{it.top}/mail/{home}", 3, os.urandom(4).hex())
        for name in mail if not CONTROL else []:
            os.utime(f"{it.top}/mail/{home}/{name}", (time.time() + days * 86400,) * 2)
        return mail

    def switch(options: str = "") -> None:
        rig.need(it.promote(options) == 0, "`promote` has failed")
        it.top, it.far = it.far, it.top

    def erase(home: str) -> None:
        must(f"emberfs erase --yes {it.top}/mail/{home} {it.repo}")

    it.first.volume("mail")
    must(f"emberfs volume set {it.top}/mail --keep-deleted '30 days'")
    deliver_dated("ada", 0), deliver_dated("eve", 0)
    it.back_up()
    erase("ada")
    it.begin()
    kept, gone = deliver_dated("ada", -1), deliver_dated("eve", 0)
    later = deliver_dated("bob", 1)
    switch()
    erase("eve")
    deliver_dated("ada", 0), deliver_dated("eve", 0)
    it.begin()
    deliver_dated("bob", 0)
    erase("bob")
    it.await_backups(it.back_up())
    got, left = found_below(it.far, kept), found_below(it.far, gone | later)
    second = deliver_dated("ada", -1)
    switch()
    it.begin()
    got += found_below(it.far, second)
    return (got, left) == (6, 0), f"{got} of 6 messages have been set aside, and {left} erased ones are left"


def unsaved(it: Regions) -> tuple[bool, str]:
    """SA3. The standby is given a new repository with `--discard`. That is refused until it has each volume's first
    backup, and the mail stays. In the control it has them at once."""
    it.first.volume("mail")
    mail = deliver(f"{it.top}/mail/ada", 5)
    it.begin()
    it.repo = f"--repo {WORK}/new --key-file {WORK}/new-key"
    must(f"emberfs backup init {it.repo}")
    for _ in [] if CONTROL else ["no backup", "only the root's"]:
        if "no backup of /" not in run(f"emberfs standby follow {it.far} {it.repo} --discard", show=True)[1]:
            return False, "`follow --discard` has not refused"
        it.back_up("")
    backups = it.back_up()
    it.follow("--discard")
    it.await_backups(backups)
    got = found_below(it.far, mail)
    return got == len(mail), f"the standby has {got} of {len(mail)} messages"


def marks(it: Regions) -> tuple[bool, str]:
    """SA4. Since the last backups, one volume has got a hold and another has lost one. After `--as-is` only the second
    can be destroyed. The control backs them up once more."""
    it.first.volume("one", "two")
    for home in "one/ada", "one/eve", "two/bob", "two/eve":
        deliver(f"{it.top}/{home}", 1)
    must(f"emberfs hold add {it.top}/two/bob {it.repo}")
    it.begin()
    must(f"emberfs hold add {it.top}/one/ada {it.repo} && emberfs hold remove {it.top}/two/bob {it.repo}")
    # This spares the wait for the followers' next round.
    must(f"emberfs erase --yes {it.top}/one/eve {it.top}/two/eve {it.repo}")
    until("the erasures", lambda: not any(os.path.exists(f"{it.far}/{name}/eve") for name in ("one", "two")), 90)
    if CONTROL:
        it.await_backups(it.back_up())
    rig.need(it.promote("--as-is") == 0, "`promote` has failed")
    said = [run(f"emberfs erase --yes --skip-backup {it.far}/{home}", show=True)[1] for home in ("one/ada", "two/bob")]
    refusals = ["is held" in text for text in said]
    return refusals == [True, False], f"refused for the new hold: {refusals[0]}; for the old one: {refusals[1]}"


def unfinalized(it: Regions) -> tuple[bool, str]:
    """SA5. At version 5 too, a hold refuses `follow --discard` after `--as-is`, and not after a drill. The control
    finalizes the standby."""
    if CONTROL:
        must(f"emberfs finalize {it.far}")
    deliver(f"{it.top}/ada", 1)
    it.begin()
    must(f"emberfs hold add {it.top}/ada {it.repo}")
    refusals = []
    for kind in "--drill", "--as-is":
        rig.need(it.promote(kind) == 0, "`promote` has failed")
        refusals.append("is held" in run(f"emberfs standby follow {it.far} --discard {it.repo}", show=True)[1])
    return refusals == [False, True], f"refused after a drill: {refusals[0]}; after --as-is: {refusals[1]}"


def opened(it: Regions) -> tuple[bool, str]:
    """SA6, SA7. A message in the standby's trash is open while the first cluster erases it. Once it is closed, it does
    not come back with `undelete`, and for `open-bytes` the trash no longer has it. The control closes it first."""
    it.first.volume("mail")
    must(f"emberfs volume set {it.top}/mail --keep-deleted '30 days'")
    mail = deliver(f"{it.top}/mail/ada", 1)
    it.begin()
    rig.need(it.promote("--drill") == 0, "the drill has failed")
    with open(f"{it.far}/mail/ada/m0", "rb") as file:
        os.remove(file.name)
        if CONTROL:
            file.close()
        must(f"emberfs erase --yes {it.top}/mail/ada/m0 {it.repo}")
        backups = it.back_up()
        it.follow("--set-aside")
        # The follower may wait for the file before and after it compares.
        it.await_backups(backups, 180)
    rig.need(it.promote() == 0, "`promote` has failed")
    if rig.VARIANT == "open-bytes":
        left = json.loads(must(f"emberfs volume set {it.far}/mail --json --keep-deleted '30 days'"))["trash"]["bytes"]
        return left == 0, f"the trash has {left} bytes"
    run(f"emberfs undelete {it.far}/mail --since '1 day ago'", show=True)
    left = found_below(it.far, mail)
    return left == 0, f"{left} erased messages have come back"


VARIANTS = {"erased": erased, "down": down, "split": split, "discarded": discarded}
VARIANTS |= {"held": held, "held-as-is": held, "discard": leftovers, "set-aside": leftovers, "stale": moved, "dead": moved}
VARIANTS |= {"dated": dated, "unsaved": unsaved, "marks": marks, "unfinalized": unfinalized, "open": opened, "open-bytes": opened}
rig.main(lambda: VARIANTS[rig.VARIANT](Regions()), "etcd etcdctl", limit=400)
