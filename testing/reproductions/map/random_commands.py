#!/usr/bin/env python3
"""Runs a random sequence of operators' commands on four real nodes under load, against a model of the confirmed mail.

    random_commands.py BINARIES WORK [seed=1] [seconds=30] [only=STEP,STEP] [skip=STEP,STEP] [old=BINARIES]

Right: after each step every confirmed message is there, nothing else is, and each exit status has told the truth.
Some commands are killed and given again, and some meet a reload or a daemon's crash. Only those may fail needlessly.
With `old`, that release founds the cluster, and the steps include upgrades, rollbacks and `finalize`.
A seed fixes the choices, but not the timing. The control disturbs no command.
"""

import hashlib
import json
import os
import random
import shutil
import signal
import stat
import subprocess
import sys
import time
from pathlib import Path

import rig
from fleet import family, is_running, send
from rig import WORK, eventually, must, run

OPTIONS = {"seed": "1", "seconds": "30", "only": "", "skip": "", "old": ""}
OPTIONS |= dict(word.split("=", 1) for word in rig.WORDS[2:])
NEW, OLD = f"{WORK}/bin", OPTIONS["old"] and os.path.abspath(OPTIONS["old"])
REPO = f"--repo {WORK}/repo --key-file {WORK}/backup.key"
FOLDERS = "cur", ".Sent/cur"
STEPS = {}

# Delivers to the volume `load` until it is told to stop, and records what was confirmed and what failed.
LOAD = r"""
import hashlib, itertools, os, sys, time
me, top = sys.argv[1:]
record = open("record", "a", buffering=1)
for count in itertools.takewhile(lambda _: not os.path.exists(f"stop-{me}"), itertools.count()):
    name = f"{me}-{count}"
    try:
        with open(f"{top}/{name}.tmp", "xb", 0) as file:
            file.write(hashlib.shake_128(name.encode()).digest(3000)), os.fsync(file.fileno())
        os.rename(f"{top}/{name}.tmp", f"{top}/{name}")
        record.write(f"confirmed {name}\n")
    except OSError as error:
        record.write(f"failed {name}:{error.errno}\n")
    time.sleep(0.1)
"""


class Broken(Exception):
    """A promise is broken."""


def expect(holds, otherwise):
    if not holds:
        raise Broken(otherwise)


def step(weight, version=2):
    """Makes a method a step, which is chosen with this weight once the cluster is at this protocol version."""

    def register(method):
        STEPS[method.__name__] = weight, version
        return method

    return register


def scan(top):
    """Describes all that is below a directory as a backup must keep it. The contents come first."""
    found, first_names = {}, {}
    for path in sorted(Path(top).rglob("*")):
        name, it = str(path.relative_to(top)), path.lstat()
        attributes = {key: os.getxattr(path, key) for key in os.listxattr(path)}
        data = path.read_bytes() if stat.S_ISREG(it.st_mode) else None
        found[name] = data, it.st_mode, it.st_uid, it.st_mtime_ns, attributes, first_names.setdefault(it.st_ino, name)
    return found


def expect_same(what, found, wanted):
    missing, extra = sorted(wanted.keys() - found.keys()), sorted(found.keys() - wanted.keys())
    wrong = sorted(name for name in wanted.keys() & found.keys() if found[name] != wanted[name])
    expect(found == wanted, f"{what}: missing {missing[:4]}, extra {extra[:4]}, different {wrong[:4]}")


def below(files, top):
    return {name: it for name, it in files.items() if f"{name}/".startswith(f"{top}/")}


def drop(files, top):
    return {name: files.pop(name) for name in below(files, top)}


class Site(rig.Enrolled):
    """Servers with a package, a slow disk and two writers each."""

    def __init__(self):
        self.etcd = rig.start_etcd("etcd", "http")
        super().__init__("--etcd http://127.0.0.1:2379")
        self.process, self.release, self.disks, self.writers, self.count = {}, {}, {}, {}, 0

    def fresh(self, prefix):
        self.count += 1
        return f"{prefix}{self.count}"

    def add_server(self, n, release):
        self.enroll(n, f"--address 127.0.0.1:{7400 + n} --rack r{n}" if n > 3 else "")
        backup = f'[backup]\nrepo = "{WORK}/repo"\nkey_file = "{WORK}/backup.key"\ninterval_s = 0\n'
        text = self.config(n).read_text()
        self.config(n).write_text(f'polling = "never"\n{text}\n{"" if "[backup]" in text else backup}')
        self.install(n, release)

    def install(self, n, release):
        self.release[n] = release
        copy = "new" if release == NEW else "old"
        if not os.path.exists(copy):
            must(f"mkdir {copy} && cp {release}/emberfs {release}/libemberfs_preload.so {copy}")
        must(f"mkdir -p package{n} && ln -f {copy}/* package{n}")

    def boot(self, n):
        self.process[n] = rig.spawn(f"{WORK}/package{n}/emberfs node --config {self.config(n)}", f"node{n}")
        answers = eventually(lambda: run(f"package{n}/emberfs status {self.mount(n)}")[0] in (0, 1, 2), 20)
        expect(answers, f"node {n} does not start")

    def stop(self, n):
        self.rest(n)
        process = self.process.pop(n)
        process.terminate(), process.wait(30)

    def kill(self, n):
        """Ends a node, and clears what a reboot would clear."""
        self.rest(n)
        runtime = must(f"findmnt -nfo SOURCE -M {self.mount(n)}")
        process = self.process.pop(n)
        pids = family(process.pid)
        send(pids, signal.SIGSTOP), send(pids, signal.SIGKILL)
        run(f"umount -c -f -l {self.mount(n)}"), process.wait()
        eventually(lambda: not any(map(is_running, pids)), 5)
        shutil.rmtree(runtime, ignore_errors=True)

    def daemon(self, n):
        return int(rig.contents(f"pid{n}") or 0)

    def replace_daemon(self, n, crash=False):
        old = self.daemon(n)
        send([old], signal.SIGKILL) if crash else send(family(self.process[n].pid)[1:], signal.SIGTERM)
        expect(eventually(lambda: self.daemon(n) not in (0, old), 20), f"node {n} gets no new daemon")

    def settle(self, codes=(0,)):
        """Waits until `status` exits with one of these codes everywhere."""
        for n in self.process:
            line = f"package{n}/emberfs status {'--cluster' * (n == min(self.process))} {self.mount(n)}"
            if not eventually(lambda line=line: run(line)[0] in codes, 45):
                raise Broken(f"node {n} does not become healthy: {run(line)[1]}")

    def new_disk(self, path):
        must(f"mkdir -p {path} && mount -t tmpfs -o size=8g disk {path}")
        return path

    def work(self):
        for n in self.process.keys() - self.writers.keys():
            self.writers[n] = {}
            for kind, env in ("bare", {}), ("lib", {"LD_PRELOAD": f"{WORK}/package{n}/libemberfs_preload.so"}):
                name = self.fresh(f"n{n}{kind}")
                words = [sys.executable, "-c", LOAD, name, f"{self.mount(n)}/load"]
                self.writers[n][name] = subprocess.Popen(words, env=os.environ | env)

    def rest(self, n):
        for name, writer in self.writers.pop(n, {}).items():
            Path(f"stop-{name}").touch(), writer.wait(30)


class Operator(Site):
    def __init__(self):
        self.random = random.Random(int(OPTIONS["seed"]))
        self.mail, self.trash = {}, {}  # Contents, by path.
        self.backups = {}  # For each volume, a scan by the id of each backup.
        self.volumes, self.unchecked, self.had_fault = [], open("record", "a+"), False
        path = os.environ["PATH"]
        os.environ["PATH"] = f"{OLD or NEW}:{path}"
        super().__init__()
        must(f"mkdir repo && emberfs backup init {REPO}")
        for n in 1, 2, 3, 4:
            self.add_server(n, OLD or NEW)
        for n in 1, 2, 3, 4:
            self.boot(n)
        self.settle()
        self.version = int(must("emberfs finalize m1").split()[-1].rstrip("."))
        os.environ["PATH"] = path
        self.command("volume create {m}/load"), self.save_map()
        self.work(), self.create_volume(), self.create_volume()

    def pick(self, among):
        return self.random.choice(sorted(among))

    def command(self, words, n=None, fails=False):
        """Runs a command on a server, where {m} is its mount. With fails=None, any exit status will do."""
        n = n or self.pick(self.process)
        code, said = run(f"package{n}/emberfs {words.format(m=self.mount(n))}")
        print(f"    node {n}: {words.replace(REPO, '')}: exit {code}")
        expect(code in (0, 1, 2) and fails in (None, code != 0), f"`{words}` exits with {code}: {said[-600:]}")
        return said

    def disturbed(self, words, n=None, again="", fails=False):
        """Runs a command that may be killed, or meet a reload or a crash. If it fails, it is given once more."""
        n, victim = n or self.pick(self.process), self.pick(self.process)
        how, delay = self.random.choice(["", "", "kill", "kill", "reload", "crash"]), 0.3 * self.random.random() ** 3
        if rig.CONTROL or not how or len(self.process) < 4:
            return self.command(words, n)
        command = rig.spawn(f"package{n}/emberfs {words.format(m=self.mount(n))}", "commands")
        time.sleep(delay)
        self.had_fault |= how == "crash"
        command.kill() if how == "kill" else self.replace_daemon(victim, crash=how == "crash")
        trouble = "killed" if how == "kill" else f"{how} of node {victim}"
        expect(eventually(lambda: command.poll() is not None, 60), f"`{words}` on node {n} never ends ({trouble})")
        print(f"    node {n}: {words.replace(REPO, '')} ({trouble} after {delay:.3f} s): exit {command.returncode}")
        if how != "kill":
            self.settle((0, 1) if command.returncode else (0,)), time.sleep(1)  # Y24
        if command.returncode:
            self.command(f"{words} {again}", n, fails)

    def check(self, n=None):
        n = n or self.pick(self.process)
        found = {f"{top}/{name}": it[0] for top in self.volumes for name, it in scan(f"m{n}/{top}").items()}
        expect_same(f"the mail on node {n}", {name: it for name, it in found.items() if it is not None}, self.mail)
        for outcome, name in map(str.split, self.unchecked.readlines()):
            if outcome == "failed":
                expect(self.had_fault, f"the delivery {name} failed without a fault")
            else:
                wanted = hashlib.shake_128(name.encode()).digest(3000)
                expect(Path(f"m{n}/load/{name}").read_bytes() == wanted, f"the confirmed delivery {name} is wrong")

    def placements(self):
        listed = json.loads(must(f"emberfs volume list --json m{min(self.process)}"))
        return {it["path"].lstrip("/"): {it["primary"], *it["replicas"]} for it in listed}

    def home_in(self, files):
        return "/".join(self.pick(files).split("/")[:2])

    # What users do

    def use_mail(self):
        m = Path(self.mount(self.pick(self.process)))
        for _ in range(6):
            home = f"{self.pick(self.volumes)}/{self.pick(['ada', 'bob', 'eve'])}"
            name = f"{home}/{self.pick(FOLDERS)}/{self.fresh('mail')}"
            self.mail[name] = self.random.randbytes(self.random.choice([1, 900, 4096, 7000, 70_000, 300_000]))
            (m / name).parent.mkdir(parents=True, exist_ok=True), rig.save(m / name, self.mail[name])
        for action in self.random.sample(["expunge", "expunge", "flag", "write", "truncate", "attributes"], 4):
            name = self.pick(self.mail)
            old, offset = self.mail[name], self.random.randint(1, len(self.mail[name]) + 9000)
            if action == "expunge":
                (m / name).unlink()
                self.trash[name] = self.mail.pop(name)
            elif action == "flag":
                (m / name).rename(m / f"{name}S")
                self.mail[f"{name}S"] = self.mail.pop(name)
            elif action == "attributes":
                os.setxattr(m / name, "user.tag", b"%d" % offset), os.chown(m / name, offset, 0)
            else:
                with open(m / name, "r+b", 0) as file:
                    new = self.random.randbytes(5000 if action == "write" else 0)
                    os.pwrite(file.fileno(), new, offset) if new else file.truncate(offset)
                    os.fsync(file.fileno())
                self.mail[name] = old[:offset].ljust(offset, b"\0") + (new and new + old[offset + len(new) :])

    @step(1)
    def remove_home(self):
        home = self.home_in(self.mail)
        shutil.rmtree(f"m{self.pick(self.process)}/{home}")
        self.trash |= drop(self.mail, home)

    # The trash and the backups

    @step(3, version=3)
    def undelete(self):
        if self.trash:
            home = self.home_in(self.trash)
            # The second command fails if the first has left it nothing.
            self.disturbed(f"undelete {{m}}/{home} --since 1h", fails=None)
            self.mail |= drop(self.trash, home)

    @step(2, version=4)
    def erase(self):
        home = self.home_in(self.mail)
        volume, user = home.split("/")
        self.disturbed(f"erase --yes {{m}}/{home}", again="--already-removed")
        drop(self.mail, home), drop(self.trash, home)
        for backup in self.backups[volume].values():
            drop(backup, user)
        self.command(f"undelete {{m}}/{home} --since 1h", fails=True)
        self.command(f"backup restore /{home} --into {self.fresh('out')} {REPO}", fails=True)

    def backup_ids(self, volume):
        listed = json.loads(must(f"emberfs backup list --json {REPO} 2>/dev/null"))
        return sorted(it["id"] for it in listed if it["path"] == f"/{volume}")

    @step(5)
    def back_up(self, volume=None):
        volume = volume or self.pick(self.volumes)
        self.disturbed(f"backup run {self.random.choice(['', '', '--full'])} {{m}}/{volume}")
        newest = self.backup_ids(volume)[-1]
        self.backups[volume][newest] = scan(f"m{self.pick(self.process)}/{volume}")
        self.restore(volume, newest)

    @step(2)
    def restore(self, volume=None, backup=None):
        volume, into = volume or self.pick(self.volumes), self.fresh("out")
        if self.backups[volume]:
            backup = backup or self.pick(self.backups[volume])
            self.disturbed(f"backup restore /{volume} --at {backup} --into {into} {REPO}", again="--overwrite")
            expect_same(f"the restore of {backup}", scan(into), self.backups[volume][backup])
            shutil.rmtree(into)

    @step(2)
    def restore_into_mount(self):
        volume, user = self.home_in(self.mail).split("/")
        self.back_up(volume)
        home, n = f"{volume}/{self.fresh('restored')}", self.pick(self.process)
        self.disturbed(f"backup restore /{volume}/{user} --into {{m}}/{home} {REPO}", again="--overwrite")
        expect_same("the restored home", scan(f"m{n}/{home}"), scan(f"m{n}/{volume}/{user}"))
        for name, data in below(self.mail, f"{volume}/{user}").items():
            self.mail[name.replace(f"{volume}/{user}", home, 1)] = data

    @step(2)
    def prune(self):
        volume, keep = self.pick(self.volumes), self.random.randint(1, 3)
        if self.backups[volume]:
            before = self.backup_ids(volume)
            self.disturbed(f"backup prune /{volume} --keep-last {keep} {REPO}")
            after = self.backup_ids(volume)
            expect(after[-keep:] == before[-keep:], f"prune has left {after} of {before}")
            self.backups[volume] = {name: it for name, it in self.backups[volume].items() if name in after}
            self.command(f"backup verify /{volume} {REPO}"), self.restore(volume)

    # Volumes

    @step(1)
    def create_volume(self):
        if free := {"a", "b", "c"} - set(self.volumes):
            volume = self.pick(free)
            self.disturbed(f"volume create {{m}}/{volume}", again="--resume")
            expect(volume in self.placements(), f"there is no volume {volume}")
            self.volumes.append(volume), self.backups.setdefault(volume, {})
            if self.version >= 3:
                self.command(f"volume set {{m}}/{volume} --keep-deleted 1d")

    @step(1)
    def remove_volume(self):
        volume = self.pick(self.mail).split("/")[0]
        self.command(f"volume remove {{m}}/{volume}", fails=True), self.check()
        option = self.random.choice(["", "--destroy-files"])
        option or must(f"rm -r m{self.pick(self.process)}/{volume}/*")
        self.disturbed(f"volume remove {option} {{m}}/{volume}")
        expect(volume not in self.placements(), f"the volume {volume} is still there")
        self.volumes.remove(volume), drop(self.mail, volume), drop(self.trash, volume)
        self.create_volume()

    @step(3)
    def move_volume(self):
        volume, to = self.pick([*self.volumes, "load", ""]), self.pick(self.process)
        self.disturbed(f"volume move {{m}}/{volume} --to {to}")
        expect(self.had_fault or to in self.placements()[volume], f"/{volume} is not on node {to}")

    @step(1)
    def rebalance(self):
        self.disturbed("rebalance {m}")

    @step(1)
    def fsck(self):
        self.command("fsck --all {m}")

    # Servers

    @step(2)
    def drain_node(self):
        n = self.pick(self.process)
        self.disturbed(f"node drain {n} {{m}}")
        expect(all(n not in it for it in self.placements().values()), f"node {n} still holds copies")
        self.stop(n), shutil.rmtree(f"data{n}"), self.check(), self.boot(n)
        self.command(f"node drain --undo {n} {{m}}")

    @step(1)
    def replace_server(self):
        dead, new = self.pick(self.process), max(self.release) + 1
        self.had_fault = True
        self.kill(dead), shutil.rmtree(f"data{dead}"), shutil.rmtree(f"package{dead}")
        self.add_server(new, NEW), self.boot(new)
        self.command(f"node drain {dead} {{m}}"), self.command(f"node forget {dead} {{m}}")

    @step(2)
    def reboot(self):
        n = self.pick(self.process)
        self.command(f"ok-to-stop {n} {{m}} --wait 30")
        self.stop(n), self.use_mail(), self.check()
        other = self.pick(self.process)
        shares = any({n, other} <= it for it in self.placements().values())
        self.command(f"ok-to-stop {other} {{m}}", fails=shares)
        self.boot(n)

    @step(2, version=4)
    def work_without_node(self):
        n = self.pick(self.process)
        self.command(f"ok-to-stop {n} {{m}} --wait 30"), self.stop(n)
        for work in self.random.sample([self.erase, self.undelete, self.back_up, self.remove_volume], 2):
            self.use_mail(), work()
        self.boot(n)

    @step(1)
    def lose_two_disks(self):
        pair, self.had_fault = self.random.sample(sorted(self.process), 2), True
        for n in self.process:
            self.rest(n)
        self.check(), time.sleep(1)  # So the third copy has everything.
        waiting = {volume: it - set(pair) for volume, it in self.placements().items() if it >= set(pair)}
        for n in pair:
            self.kill(n), shutil.rmtree(f"data{n}")
        for n in pair:
            self.boot(n)
        for volume, (n,) in waiting.items():
            # A primary that stays up may fill the empty copies by itself.
            line = f"package{n}/emberfs accept-loss --yes m{n}/{volume} || sync m{pair[0]}/{volume}"
            if not eventually(lambda line=line: run(line)[0] == 0, 30):
                raise Broken(f"`accept-loss` of /{volume} stays refused: {run(line)[1]}")

    @step(1)
    def lose_main_disk(self):
        n, self.had_fault = self.pick(self.process), True
        self.kill(n), shutil.rmtree(f"data{n}"), self.boot(n), self.settle()
        if n in self.disks:
            self.command("disk clean {m}", n)

    @step(1)
    def give_up(self):
        dead, rebooted = self.random.sample(sorted(self.process), 2)
        self.command(f"give-up {dead} {{m}}", rebooted, fails=True)
        self.had_fault = True
        self.kill(dead), self.kill(rebooted), self.boot(rebooted)
        line = f"package{rebooted}/emberfs give-up {dead} m{rebooted}"
        expect(eventually(lambda: run(line)[0] == 0, 20), f"`give-up {dead}` stays refused")
        tops = " ".join(f"m{n}/{volume}" for n in self.process for volume in [*self.volumes, "load", ""])
        expect(eventually(lambda: run(f"ls {tops}")[0] == 0, 30), f"volumes stay down after `give-up {dead}`")
        self.check(), self.use_mail(), self.boot(dead)

    @step(1, version=3)
    def set_lease_term(self):
        self.disturbed(f"lease-term --set {self.random.randint(2, 3)}s {{m}}")

    @step(1)
    def renew_certificate(self):
        n = self.pick(self.process)
        must(f"emberfs enroll {n} --dir cluster --renew")
        self.command("keys reload {m}", n)
        run("emberfs keys revoke --superseded --dir cluster")

    # The map

    @step(1)
    def save_map(self):
        must("etcdctl snapshot save map.db")

    @step(1)
    def restore_map(self):
        before, self.had_fault = self.placements(), True
        rebooted = self.random.sample(sorted(self.process), self.random.choice([0, 1, 4]))
        self.etcd.kill(), self.etcd.wait(), shutil.rmtree("etcd")
        for n in rebooted:
            self.kill(n)
        must(
            f"etcdctl snapshot restore map.db --data-dir etcd --initial-cluster-token {self.fresh('token')} "
            "--initial-cluster default=http://127.0.0.1:2380 --initial-advertise-peer-urls http://127.0.0.1:2380"
        )
        self.etcd = rig.start_etcd("etcd", "http")
        for n in rebooted:
            self.boot(n)
        expect(eventually(lambda: self.placements() == before, 30), f"the map does not get back to {before}")
        line = f"package{min(self.process)}/emberfs confirm-map m{min(self.process)}"
        expect(eventually(lambda: run(line)[0] == 0, 30), "`confirm-map` stays refused")

    # Slow disks

    @step(3, version=3)
    def age(self):
        n = self.pick(self.process)
        if n not in self.disks:
            self.disks[n] = self.new_disk(self.fresh(f"{WORK}/cold"))
            self.disturbed(f"disk add {self.disks[n]} --mount {{m}}", n)
        self.command("disk age {m}", n)
        return n

    def expect_no_need(self, n):
        """Node n needs no disk but its present one."""
        listed = json.loads(self.command("disk list --json {m}", n))
        others = [it for it in listed if it["content_bytes"] and (it["dir"] != self.disks[n] or it["trouble"])]
        expect(not others, f"node {n} still needs {others}")
        self.settle(), self.command("fsck --all {m}", n)

    @step(2, version=3)
    def drain_disk(self):
        n = self.age()
        old, self.disks[n] = self.disks[n], self.new_disk(self.fresh(f"{WORK}/cold"))
        self.command(f"disk add {self.disks[n]} --mount {{m}}", n)
        # The second command fails if the first has already taken the disk out.
        self.disturbed(f"disk drain {old} --mount {{m}}", n, fails=None)
        expect(eventually(lambda: run(f"umount {old}")[0] == 0, 10), f"node {n} keeps the drained disk busy")
        self.expect_no_need(n)

    @step(2, version=3)
    def replace_disk(self):
        n, self.had_fault = self.age(), True
        must(f"rm -r {self.disks[n]}/* && umount -l {self.disks[n]}")
        self.disturbed(f"disk replace {self.new_disk(self.disks[n])} --mount {{m}}", n)
        self.expect_no_need(n)

    # Upgrades

    def switch(self, n, release):
        how = "reload" if rig.CONTROL else self.random.choice(["reload", "reload", "crash", "power cut"])
        print(f"    node {n}: {'upgrade' if release == NEW else 'rollback'}, by a {how}")
        self.install(n, release)
        self.had_fault |= how != "reload"
        if how == "power cut":
            self.kill(n), self.boot(n)
        else:
            self.replace_daemon(n, crash=how == "crash")
        self.settle(), time.sleep(1)  # Y24

    @step(12 if OLD else 0)
    def change_release(self):
        n = self.pick(self.process)
        if self.version < 4 and n <= 4:
            self.switch(n, OLD if self.release[n] == NEW else NEW)

    @step(1 if OLD else 0)
    def finalize(self):
        behind = [n for n in self.process if self.release[n] != NEW]
        if 0 < len(behind) < len(self.process):
            self.command("finalize {m}", fails=True)
        for n in behind:
            self.switch(n, NEW)
        self.disturbed("finalize {m}")
        if self.version < 3:
            self.trash.clear()
            self.command(f"volume set {' '.join('{m}/' + it for it in self.volumes)} --keep-deleted 1d")
        self.version = 4

    def take_step(self):
        names = OPTIONS["only"].split(",") if OPTIONS["only"] else STEPS
        names = [it for it in names if STEPS[it][1] <= self.version and it not in OPTIONS["skip"].split(",")]
        name = self.random.choices(names, [STEPS[it][0] for it in names])[0]
        print(time.strftime("%T"), name)
        self.use_mail(), getattr(self, name)(), self.settle(), self.work(), self.check()
        if self.had_fault:
            for n in list(self.writers):  # A fault may have fenced them.
                self.rest(n)
            self.check(), self.work()
            self.had_fault = False


def case():
    steps, end = 0, time.monotonic() + int(OPTIONS["seconds"])
    operator = Operator()
    try:
        while time.monotonic() < end:
            steps += 1
            operator.take_step()
        operator.had_fault = True  # The whole record has the failures of the earlier faults.
        operator.unchecked.seek(0), operator.check(), operator.fsck()
    except (Broken, OSError) as error:
        print(run("tail -n 25 node*.log commands.log; for m in m[0-9]*; do emberfs status $m; done")[1])
        return False, f"seed {OPTIONS['seed']}, step {steps}: {error}"
    return True, f"seed {OPTIONS['seed']}: {steps} steps, and all confirmed mail is there"


rig.LIMIT_S += int(OPTIONS["seconds"])
rig.main(case, "etcd etcdctl findmnt")
