#!/usr/bin/env python3
"""PC2. A client has seen mail and a folder that are newer than the last backup. The store goes back to that backup by the
manual's commands, as printed but for the paths, and new mail arrives. A rollback is then made a second time.

VARIANT is `promote`, `exact` or `restore`, a comma, and `maildir`, `mdbox` or `2.4`.
MB2 adds `,repeat`: after the first rollback `skip-uids` runs twice, as after an interruption. With `,counted` the second then gets `--millions 3`.
Right (RFC 3501, 2.3.1.1): a UID under one UIDVALIDITY never names another message, and new mail gets a higher one than any
that the client has seen. The backup's messages keep theirs. In the control the backup has all that the client has seen.
"""

import os
import re
import subprocess
import time
from pathlib import Path

import rig
from rig import PROJECT, WORK, must

HOW, FORMAT, *MORE = rig.VARIANT.split(",")
REPO = f"--repo {WORK}/repo --key-file {WORK}/key"
SECTIONS = {
    "promote": ("standby.md", "## Promote"),
    "exact": ("backup.md", "**To roll a directory back**"),
    "restore": ("runbook.md", "## The whole cluster is lost"),
}


def follow_manual(mount, is_first):
    page, start = SECTIONS[HOW]
    section = (PROJECT / "docs" / page).read_text().split(start)[1].split("\n#")[0]
    for command in re.findall(r"(?m)^    +(.*)", section):
        command = command.replace("/mnt/emberfs", mount).replace("/usr/share/doc/emberfs", str(PROJECT))
        if "skip-uids" in command and MORE and is_first:
            must(command)
        elif "skip-uids" in command and "counted" in MORE:
            command += " --millions 3"
        must(re.sub(" --repo .*", "", command) + f" {REPO}" * ("backup restore" in command), show=True)


class Account:
    def __init__(self, mount):
        self.home = f"{mount}/mail/8/ada"

    def imap(self, *commands):
        user = "setpriv --reuid 65534 --regid 65534 --clear-groups env -i DOVECOT_HOSTNAME=a DOVECOT_HOSTDOMAIN=a"
        line = f"{user} HOME={self.home} USER=ada {rig.EMBERFS} exec /usr/lib/dovecot/imap -c {WORK}/dovecot.conf"
        with subprocess.Popen(line.split(), stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as server:
            heard = ""
            for command in commands:
                server.stdin.write(f"a {command}\r\n".encode())
                while (reply := server.stdout.readline().decode()) and not reply.startswith("a "):
                    heard += reply
                rig.need(reply.startswith("a OK"), f"{command}: {reply}")
        return heard

    def append(self, folder, *subjects):
        texts = [f"Subject: {subject}\r\n\r\n" for subject in subjects]
        self.imap(*(f"APPEND {folder} {{{len(text)}+}}\r\n{text}" for text in texts))

    def seen(self):
        """Each message's subject, by its folder, UIDVALIDITY and UID."""
        found = {}
        for folder in re.findall(r"LIST .* (\w+)\r", self.imap('LIST "" *')):
            said = self.imap(f"SELECT {folder}", "UID FETCH 1:* BODY.PEEK[HEADER.FIELDS (SUBJECT)]")
            validity = int(re.search(r"UIDVALIDITY (\d+)", said)[1])
            found |= {(folder, validity, int(uid)): it for uid, it in re.findall(r"(?s)FETCH \(UID (\d+).*?Subject: (\S+)", said)}
        return found

    def take_mail(self, word):
        if "Later" not in self.imap('LIST "" *'):
            self.imap("CREATE Later")
        for folder in "INBOX", "Empty", "Later":
            self.append(folder, f"{word}1", f"{word}2")


def configure_dovecot(home):
    text = (PROJECT / f"examples/{'dovecot-2.4' if FORMAT == '2.4' else 'dovecot'}/dovecot.conf").read_text()
    Path("dovecot.conf").write_text(text)
    own = f"ssl = no\nstats_writer_socket_path =\nbase_dir = {WORK}/run\ninfo_log_path = /dev/null\n"
    if FORMAT != "2.4":
        Path("site.conf").write_text(own + (PROJECT / f"examples/dovecot/{FORMAT}.conf").read_text())
    else:
        Path("site.conf").write_text(own + "import_environment {\nUSER = ada\n}\n" + f"mail_home = {home}\n")
        top = os.path.realpath(PROJECT / ".tools/dovecot-2.4")
        must(f"mount -t overlay usr -o lowerdir={top}/usr:/usr /usr && mount --bind {top}/usr/lib/dovecot /usr/lib/dovecot")


def case():
    must("mkdir -m 1777 run")
    cluster = rig.Dev(journal_mb=32, cache_mb=64)
    cluster.volume("mail")
    mount = cluster.mount(1)
    account = Account(mount)
    configure_dovecot(account.home)
    must(f"install -d -o 65534 -g 65534 {account.home} && emberfs backup init {REPO}")
    account.append("INBOX", "old1", "old2", "old3"), account.imap("CREATE Empty")
    kept = account.seen()
    rig.CONTROL or must(f"emberfs backup run --recursive {mount} {REPO}")
    account.take_mail("lost")
    cache = account.seen()
    rig.need(len(cache) == 9, f"the client sees {cache}")
    rig.CONTROL and must(f"emberfs backup run --recursive {mount} {REPO}")

    if HOW != "exact":
        cluster.remove()
        rig.Dev(journal_mb=32, cache_mb=64)
    if HOW == "promote":
        must(f"emberfs standby follow {mount} {REPO}")
    wrong = []
    for word in ["new", "newer"] if HOW == "exact" and not rig.CONTROL else ["new"]:
        time.sleep(3 * (word == "newer"))  # The gap grows by one a second, and each folder has taken two messages.
        follow_manual(mount, word == "new")
        account.take_mail(word)
        now = account.seen()
        print(now)
        wrong += [f"{subject} has lost its UID" for key, subject in kept.items() if now.get(key) != subject]
        new = [key for key, subject in now.items() if subject.startswith(word)]
        rig.need(len(new) == 6, "the new mail is missing")
        wrong += [f"{key} is not new" for key in new if any(old[0] == key[0] and old[1:] >= key[1:] for old in cache)]
        cache |= now
    return wrong


rig.check(case, tools="doveadm setpriv")
