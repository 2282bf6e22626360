#!/usr/bin/env python3
"""A Cyrus session that outlives its node must end, give temporary errors, or answer rightly.

A client has an LMTP connection to server 2, as Postfix keeps one, and another an IMAP session. The node is restarted (VARIANT `restart`),
or its supervisor is killed and started again (`killed`). When the cluster is healthy, the first sends mail. Cyrus is then reloaded, as docs/mail.md asks, and the second goes on.
With `cut`, a client on server 1 makes and deletes folders until Cyrus rewrites mailboxes.db, and node 2 is then cut off for 8 s.
Right: a good address gets no permanent error, and no folder is reported as missing. In the control only the daemon is killed, or there is no cut.
"""
import signal
import smtplib
import time
import rig
import servers
import site3

STORE = f"{site3.MOUNT}/cyrus"


def attempt(step):
    try:
        return str(step())
    except (OSError, site3.Refused) as error:
        return f"failed: {error}"


def case():
    site = servers.cyrus_site(["ada"])
    site[1].must(f"emberfs volume move {STORE} --to 1")
    sender, reader = smtplib.LMTP("10.0.0.2", 24, "test", timeout=10), site3.Imap(2, "ada", 10)
    def send():
        return sender.sendmail("test@example.org", "ada", site3.letter("m"))
    send(), reader.ask("CREATE A"), time.sleep(1)
    if "cut" in rig.VARIANT:
        other, inode = site3.Imap(1, "ada"), lambda: site[1].must(f"stat -c %i {STORE}/conf/mailboxes.db")
        before = inode()
        rig.until("a new mailboxes.db", lambda: other.ask(f"CREATE {(name := time.time_ns())}") and other.ask(f"DELETE {name}") and inode() != before, 90)
        # A worker on another server would keep the old file from being reclaimed.
        for n in 1, 3:
            site[n].signal(r"\S*(imapd|lmtpd)", signal.SIGKILL)
        rig.CONTROL or (site[2].cut(), time.sleep(8), site[2].heal())
    elif rig.CONTROL:
        site[2].signal("daemon", signal.SIGKILL), time.sleep(2)
    else:
        site[2].signal("supervisor", signal.SIGKILL if "killed" in rig.VARIANT else signal.SIGTERM)
        rig.until("the node's end", lambda: not site[2].pids("supervisor"))
        site[2].signal("emberfs-invalidator", signal.SIGKILL)
        time.sleep(2), site[2].start_node(), site[2].wait_for_mount()
    site.wait_until_healthy()
    replies = [attempt(send) for _ in range(3)]
    site[2].signal(r"\S*cyrus/bin/master", signal.SIGHUP), time.sleep(1)
    answers = [attempt(lambda it=it: reader.say(it)) for it in ('LIST "" *', "STATUS A (MESSAGES)", "SELECT INBOX")]
    print(*replies, *answers, sep="\n")
    bounced = sum("(5" in it for it in replies)
    wrong = sum("does not exist" in it for it in answers) + ("failed" not in answers[0] and "INBOX" not in answers[0])
    return not bounced and not wrong, f"{bounced} of 3 messages for a good address got a permanent error, and {wrong} of 3 IMAP answers deny a folder"


rig.main(case, "etcd nsenter")
