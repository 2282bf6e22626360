#!/usr/bin/env python3
"""Dovecot, as its example sets it up, loses a volume's replicas at every step of each command that changes something.

A step is a link, a rename or a sync. There is one process for each command and step, and all are held there until
the volume `lossy` is cut off from its replicas. The volume `sound` goes on. Then their primary is killed.
The variant `2.4` runs that version of Dovecot, from `.tools` or from the directory that DOVECOT_24 names.

Right: the next primaries have all that was confirmed, and all earlier mail. And strace shows no system call that could
tell of a name that was never committed. No delivery to a Maildir is confirmed, since each has its index still to write,
and Dovecot can give the UID of a message that is half in its index to the next. The control has no fault, and every
command must succeed.
"""

import mmap
import os
import re
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import rig

IS_NEW = rig.VARIANT == "2.4"
STEPS, STOP_AT, IS_CUT, IS_NAME = range(4)
PAGE_BYTES = IS_NAME + 256
# Where each layout has its homes, its format, and what it keeps in the other volume.
LAYOUTS = {
    "maildir": ("lossy", "maildir", ""),
    "mdbox": ("lossy", "mdbox", ""),
    "index elsewhere": ("lossy", "maildir", "index"),
    "alt elsewhere": ("sound", "mdbox", "alt"),
    "attachments elsewhere": ("sound", "mdbox", "attachments"),
    "maildir without syncs": ("lossy", "maildir", ""),
}


def message(word: str) -> str:
    return f"Subject: {word}\r\nContent-Type: application/octet-stream\r\n\r\n{word * 600}-end-of-{word}\r\n"


def literal(text: str) -> str:
    return f"{{{len(text)}+}}\r\n{text}"


@dataclass
class Command:
    """The last of `lines` is the one that meets the fault. If it succeeds, the answers to `check` match `expected`."""

    layout: str
    program: str
    lines: list[str]
    check: list[str]
    expected: str


SELECT, FLAGS, BODIES = "SELECT INBOX", "FETCH 2 FLAGS", "FETCH 1:* BODY.PEEK[]"
APPEND, HAS_NEW = f"APPEND INBOX {literal(message('new'))}", "(new){600}-end-of-new"
SCRIPT = literal('require "fileinto"; fileinto "Archive";')
DELIVER = ["LHLO here", "MAIL FROM:<a@example.org>", "RCPT TO:<USER>", "DATA", message("new") + "."]
COMMANDS = {
    "delivery": Command("maildir", "lmtp", DELIVER, [SELECT, BODIES], HAS_NEW),
    "delivery to an mdbox": Command("mdbox", "lmtp", DELIVER, [SELECT, BODIES], HAS_NEW),
    "delivery of an attachment": Command("attachments elsewhere", "lmtp", DELIVER, [SELECT, BODIES], HAS_NEW),
    "delivery without syncs": Command("maildir without syncs", "lmtp", DELIVER, [SELECT, BODIES], HAS_NEW),
    "filtered delivery": Command("maildir", "lmtp", DELIVER, ["SELECT Archive", BODIES], HAS_NEW),
    "filtered without syncs": Command("maildir without syncs", "lmtp", DELIVER, ["SELECT Archive", BODIES], HAS_NEW),
    "APPEND": Command("maildir", "imap", [APPEND], [SELECT, BODIES], HAS_NEW),
    "APPEND of an attachment": Command("attachments elsewhere", "imap", [APPEND], [SELECT, BODIES], HAS_NEW),
    "altmove": Command("alt elsewhere", "doveadm", [], [SELECT, BODIES], "end-of-two"),
    "COPY": Command("maildir", "imap", [SELECT, "COPY 1:2 Archive"], ["SELECT Archive", BODIES], "of-one.*of-two"),
    "MOVE": Command("maildir", "imap", [SELECT, "MOVE 2 Archive"], ["SELECT Archive", BODIES], "end-of-two"),
    "flag": Command("index elsewhere", "imap", [SELECT, r"STORE 2 +FLAGS \Seen"], [SELECT, FLAGS], r"FETCH.*\\Seen"),
    "keyword": Command("maildir", "imap", [SELECT, "STORE 2 +FLAGS Urgent"], [SELECT, FLAGS], "FETCH.*Urgent"),
    "EXPUNGE": Command("maildir", "imap", [SELECT, r"STORE 2 +FLAGS \Deleted", "EXPUNGE"], [SELECT], " 1 EXISTS"),
    "SUBSCRIBE": Command("maildir", "imap", ["SUBSCRIBE Archive"], ['LSUB "" *'], "Archive"),
    "RENAME": Command("maildir", "imap", ["RENAME Archive Old"], ['LIST "" *'], "Old"),
    "DELETE": Command("maildir", "imap", ["DELETE Archive"], ['LIST "" *'], "^(?!.*Archive)"),
    "PUTSCRIPT": Command("maildir", "managesieve", [f'PUTSCRIPT "s" {SCRIPT}'], ['GETSCRIPT "s"'], "fileinto"),
    "SETACTIVE": Command(
        "maildir", "managesieve", [f'PUTSCRIPT "s" {SCRIPT}', 'SETACTIVE "s"'], ["LISTSCRIPTS"], "ACTIVE"
    ),
}
# The line that ends an answer, and what that has in it after a success.
ANSWERS = {"imap": (r"t ", "t OK"), "lmtp": (r"\d+ ", "250 "), "managesieve": ("OK|NO|BYE", "OK")}
# These system calls tell nobody anything. The library's own descriptors begin at 512.
UNTRACED = "read,pread64,newfstatat,statx,fstat,access,faccessat,faccessat2,readlink,getdents64,lseek,dup,umask,"
UNTRACED += "rt_sigprocmask,rt_sigaction,rt_sigpending,futex,futex_waitv,sched_yield,clock_nanosleep,nanosleep,alarm,"
UNTRACED += "getpid,gettid,getuid,geteuid,getgid,getegid,prlimit64,getrusage,getrandom,brk,mmap,munmap,mprotect,madvise"
HARMLESS = re.compile(
    r"getsid|kill\(1, 0\)|kill\(\d+, SIGKILL|write\(2<.*?>, \"emberfs: killed|\w+\(5\d\d<|fcntl\(.*, F_([GS]ETF|DUPFD)"
    r"|open(at)?\(.*O_RDONLY|close\(\d+<(mnt:|/proc/|/etc/|/usr/)|[-+]{3} "
)


def write_config(layout: str, mount: str) -> str:
    """Gives the path of the example's configuration, with a site of its own."""
    home, form, elsewhere = LAYOUTS[layout]
    directory = Path(f"{rig.WORK}/conf/{layout}{mount[-1]}".replace(" ", "-"))
    shutil.copytree(rig.PROJECT / "examples" / ("dovecot-2.4" if IS_NEW else "dovecot"), directory)
    user = "%{user}" if IS_NEW else "%u"
    other = f"{mount}/{'sound' if home == 'lossy' else 'lossy'}/{user}"
    lines = [f"base_dir = {rig.WORK}/run", f"state_dir = {rig.WORK}/state", "log_path = /dev/stderr", "ssl = no"]
    lines += [f"mail_home = {mount}/{home}/{user}", "mail_uid = 65534", "mail_gid = 65534", "protocols ="]
    lines += ["stats_writer_socket_path =", "postmaster_address = a@example.org"]
    if IS_NEW:
        lines += [f"mail_driver = {form}", "import_environment {\nSTOP_AT = %{env:STOP_AT}\n}"]
        lines += ["userdb static {\nallow_all_users = yes\n}", "passdb static {\n}"]
        lines += ["protocol lmtp {\nmail_plugins {\nsieve = yes\n}\n}"]
        lines += ["sieve_script personal {\npath = ~/sieve\nactive_path = ~/.dovecot.sieve\n}"]
        lines += {
            "index": [f"mail_index_path = {other}"],
            "alt": [f"mail_alt_path = {other}"],
            "attachments": [f"mail_ext_attachment_path = {other}", "mail_ext_attachment_min_size = 1k"],
        }.get(elsewhere, [])
        lines += ["mail_ext_attachment {\nfs posix {\n}\n}"]
    else:
        lines += [f"!include {form}.conf", "import_environment = $import_environment STOP_AT"]
        lines += ["userdb {\ndriver = static\nargs = allow_all_users=yes\n}", "passdb {\ndriver = static\n}"]
        lines += ["protocol lmtp {\nmail_plugins = $mail_plugins sieve\n}"]
        lines += {
            "index": [f"mail_location = maildir:~/Maildir:INDEX={other}"],
            "alt": [f"mail_location = mdbox:~/mdbox:ALT={other}"],
            "attachments": [f"mail_attachment_dir = {other}", "mail_attachment_min_size = 1k"],
        }.get(elsewhere, [])
    if "without syncs" in layout:
        lines += [f"!include {rig.PROJECT}/examples/dovecot/one-commit.conf"]
    (directory / "site.conf").write_text("\n".join(lines) + "\n")
    return f"{directory}/dovecot.conf"


class Session:
    """One of Dovecot's programs, which talks on its standard input and output."""

    def __init__(self, program: str, config: str, user: str, *launcher: str) -> None:
        self.program, self.user, self.heard = program, user, ""
        words = [f"/usr/lib/dovecot/{program}", "-c", config] + ["-u", user] * (program != "lmtp")
        if program == "doveadm":
            words = ["/usr/bin/doveadm", "-c", config, "altmove", "-u", user, "all"]
        with open(f"jobs/{user}.log", "a") as log:
            self.child = subprocess.Popen(
                [*launcher, *words], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, bufsize=0
            )
        if program == "lmtp":
            self.succeeds()
        elif program != "doveadm":
            self.ask(["NOOP"])

    def send(self, line: str) -> None:
        assert self.child.stdin
        self.child.stdin.write(f"{'t ' * (self.program == 'imap')}{line.replace('USER', self.user)}\r\n".encode())

    def succeeds(self) -> bool:
        assert self.child.stdout
        if self.program == "doveadm":
            return self.child.wait() == 0
        last, success = ANSWERS[self.program]
        while line := self.child.stdout.readline().decode():
            self.heard += line
            if re.match(last, line):
                return line.startswith((success, "354"))
        return False

    def ask(self, lines: list[str]) -> bool:
        for line in lines:
            self.send(line)
            if not self.succeeds():
                return False
        return True

    def end(self) -> str:
        self.child.communicate()
        return self.heard


class Job:
    """A user with two messages, for whom one command stops at one step. Step 0 is before the command."""

    def __init__(self, name: str, step: int, configs: dict[tuple[str, int], str]) -> None:
        self.name, self.step, self.command, self.configs = name, step, COMMANDS[name], configs
        self.fills_maildir = self.command.program == "lmtp" and "maildir" in self.command.layout
        self.user = f"{name.lower().replace(' ', '-')}-{step}"
        self.prepare("imap", [f"APPEND INBOX {literal(message(it))}" for it in ("one", "two")])
        self.prepare("imap", ["CREATE Archive", "SELECT Archive", SELECT])
        if "filtered" in name:
            self.prepare("managesieve", COMMANDS["SETACTIVE"].lines)
        with open(f"{rig.WORK}/jobs/{self.user}.page", "w+b") as file:
            file.truncate(PAGE_BYTES), os.chmod(file.name, 0o666)
            self.page = mmap.mmap(file.fileno(), PAGE_BYTES)
        preload = f"LD_PRELOAD={rig.WORK}/stop_at.so:{rig.LIBRARY['LD_PRELOAD']}"
        self.launcher = ["strace", "-fy", "--seccomp-bpf", "-e", f"trace=!{UNTRACED}", "-o", f"jobs/{self.user}.trace"]
        self.launcher += ["env", preload, f"STOP_AT={file.name}"]
        self.session: Session | None = None
        if self.command.lines:
            rig.need(self.start().ask(self.command.lines[:-1]), f"{self.user} could not begin")
        self.page[STEPS], self.page[STOP_AT] = 0, step

    def open(self, program: str, node: int, *launcher: str) -> Session:
        return Session(program, self.configs[self.command.layout, node], self.user, *launcher)

    def prepare(self, program: str, lines: list[str]) -> None:
        session = self.open(program, 1, "emberfs", "exec")
        rig.need(session.ask(lines), f"{self.user}: {session.heard} {Path(f'jobs/{self.user}.log').read_text()}")
        session.end()

    def start(self) -> Session:
        self.session = self.session or self.open(self.command.program, 1, *self.launcher)
        return self.session

    def begin(self) -> None:
        session = self.start()
        for line in self.command.lines[-1:]:
            session.send(line)

    def finish(self) -> bool:
        self.is_confirmed, self.steps = self.start().succeeds(), self.page[STEPS]
        self.start().end()
        return self.is_confirmed

    def calls_in_debt(self) -> list[str] | None:
        """The system calls that followed a name which was never committed, if there was one."""
        _, mark, rest = Path(f"jobs/{self.user}.trace").read_text().partition("getsid")
        return [line.split(maxsplit=1)[1] for line in rest.splitlines()[1:]] if mark else None

    def faults(self) -> list[str]:
        def answers(program: str, lines: list[str]) -> str:
            session = self.open(program, 2, "emberfs", "exec")
            session.ask(lines)
            return session.end()

        found = [f"told by {call}" for call in self.calls_in_debt() or [] if not HARMLESS.match(call)][:1]
        program = "managesieve" if self.command.program == "managesieve" else "imap"
        if self.is_confirmed and not re.search(self.command.expected, answers(program, self.command.check), re.S):
            found.append("confirmed and lost")
        if self.is_confirmed and self.fills_maildir and not rig.CONTROL:
            found.append("confirmed without its index")
        earlier = answers("imap", [SELECT, BODIES] + ["SELECT Archive", BODIES] * (self.name == "MOVE"))
        if not all(f"{it * 600}-end" in earlier for it in ["one"] + ["two"] * (self.name != "EXPUNGE")):
            found.append("lost earlier mail")
        return [f"{self.user}: {fault}" for fault in found]


def case() -> tuple[bool, str]:
    tools = os.path.realpath(rig.PROJECT / ".tools")
    top = os.environ.get("DOVECOT_24", f"{tools}/dovecot-2.4") if IS_NEW else f"{tools}/dovecot"
    rig.need(os.path.isdir(top), f"no {top}: `make tools` fetches it")
    rig.must(f"cc -O2 -shared -fPIC -o stop_at.so {Path(__file__).resolve().parent}/stop_at.c && mkdir jobs")
    cluster = rig.Dev("--nodes 5 --clock-runs-through-pauses=true")
    cluster.volume("sound")
    cluster.volume("lossy", replicas="4,5")
    rig.must(f"mount -t overlay usr -o lowerdir={top}/usr:/usr /usr")
    if IS_NEW:
        rig.must(f"mount --bind {top}/usr/lib/dovecot /usr/lib/dovecot")
    configs = {(layout, node): write_config(layout, cluster.mount(node)) for layout in LAYOUTS for node in (1, 2)}
    rig.spawn(f"/usr/sbin/dovecot -F -c {configs['maildir', 1]}", "dovecot")
    rig.until("Dovecot", lambda: os.path.exists("run/auth-userdb"), 10)
    time.sleep(3)  # A new volume's writes wait for their commit at first.

    with ThreadPoolExecutor(4) as pool:
        rehearsals = list(pool.map(lambda name: Job(name, 255, configs), COMMANDS))
        for job in rehearsals:
            job.begin()
            rig.need(job.finish(), f"{job.user} failed: {Path(f'jobs/{job.user}.log').read_text()}")
        steps = [(job.name, step) for job in rehearsals for step in range(job.steps + 1)]
        jobs = list(pool.map(lambda it: Job(*it, configs), steps))
        for job in jobs:
            job.step and job.begin()
        rig.until("every step", lambda: all(job.page[STEPS] == job.step for job in jobs), 20)
        if not rig.CONTROL:
            cluster.fault("cut 4"), cluster.fault("cut 5")
        # The primary soon notices the cut, and defers no more. So deliveries, and those whose next step is a name, go first.
        is_name = {job.name: job.page[IS_NAME:] for job in rehearsals}
        named = [job for job in jobs if job.session and is_name[job.name][job.step]]
        first = named + [job for job in jobs if job.fills_maildir and job not in named]
        for wave in first, [job for job in jobs if job not in first]:
            for job in wave:
                job.page[IS_CUT] = 1 + rig.CONTROL
                job.step or job.begin()
            rig.eventually(lambda: all(job.page[STEPS] > job.step for job in named), 0.3)
        confirmed = sum([job.finish() for job in jobs])
        if not rig.CONTROL:
            cluster.fault("kill 1"), cluster.fault("heal 4"), cluster.fault("heal 5")
        for volume in "sound", "lossy":
            rig.until("a takeover", lambda volume=volume: rig.serves(f"{cluster.mount(2)}/{volume}"))
        wrong = [fault for faults in pool.map(Job.faults, jobs) for fault in faults]
    debtors = sum(job.calls_in_debt() is not None for job in jobs)
    rig.need(confirmed == len(jobs) or not rig.CONTROL, f"{confirmed=}")
    rig.need_hit(bool(wrong) or rig.CONTROL or debtors > len(COMMANDS), f"only {debtors} processes lost a name")
    return not wrong, f"of {len(jobs)} commands, {confirmed} were confirmed, {debtors} lost a name; wrong: {wrong}"


rig.main(case, "cc strace /usr/sbin/dovecot")
