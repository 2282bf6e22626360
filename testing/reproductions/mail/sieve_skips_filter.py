#!/usr/bin/env python3
"""A node starts in the middle of a delivery, just after Sieve has looked for the user's script.

The store is a tmpfs, and stopped_node.c fails its calls until that moment. By default and with VARIANT `unmounted` it
gives the `EACCES` of a bare mount point. With `late` it gives what a real node's mount point gives after a stop.
In that variant the errors begin only after the recipient has been accepted. In `unmounted` the example's `lda` delivers,
which looks at no inbox first. Its control has a real node.
Right: the message is put off, or is filed as the script says. In the control the node stays up.
"""

import os
import signal
import smtplib
from pathlib import Path

import rig
import site3


def error_of_stopped_node() -> str:
    """Runs a node as a real server would, stops it, and looks for a file as an ordinary user."""
    cluster, user = rig.Dev(), rig.Process()
    for _ in range(2):
        os.kill(cluster.pids(1)["supervisor"], signal.SIGTERM)
        rig.until("the node to stop", lambda: not cluster.pids(1))
        if "faults = true" in (text := cluster.config(1).read_text()):
            cluster.config(1).write_text(text.replace("faults = true", "faults = false"))
            rig.spawn(f"emberfs node --config {cluster.config(1)}", "node1")
            rig.until("the node", lambda: cluster.is_healthy(1))
    rig.must("chmod a+x dev dev/mnt")
    user.must(f"os.setuid(65534), os.listdir('{rig.WORK}'), os.access('{cluster.mount(2)}', os.X_OK) or 1 / 0")
    return str(user.ask(f"os.stat('{cluster.mount(1)}/mail')"))


def by_lda(machine):
    machine.must(f"chown vmail /run/dovecot/stats-writer {rig.WORK}/dovecot1.log")
    status, _ = machine.run("setpriv --reuid vmail --regid vmail --clear-groups /etc/dovecot/lda -d ada <<<'Subject: during'")
    return {0: 250, 75: 451}.get(status, 550)


def case():
    error = error_of_stopped_node() if rig.VARIANT == "late" else "EACCES"
    new_workers = "service lmtp {\n  service_count = 1\n}"  # One that is already running lacks stopped_node.so.
    volumes = [f"{site3.MOUNT}/mail"]
    is_local = not (rig.CONTROL and rig.VARIANT == "unmounted")
    machine = site3.Site(["ada"], routing=False, local=is_local, library=(), volumes=volumes, extra=new_workers)[1]
    rig.must(f"cc -w -DERROR={error} -shared -fPIC -o stopped_node.so {Path(__file__).resolve().parent}/stopped_node.c")
    # The servers clear their workers' environment. This /etc is the site's own overlay.
    rig.must(f"mountpoint /etc && echo {rig.WORK}/stopped_node.so >/etc/ld.so.preload")
    home, script = site3.home("ada"), 'require ["fileinto", "mailbox"]; fileinto :create "Lists";'
    machine.must(f"mkdir -p {home} && echo '{script}' >{home}/.dovecot.sieve && chown -R vmail: {volumes[0]}")
    rig.need(site3.deliver(1, ["ada"], "before")[0].startswith("250"), "a delivery failed without a fault")

    def stop_node_if(is_due):
        if is_due and not rig.CONTROL:
            os.mkdir(f"/proc/{machine.init}/root/run/stopped")

    link = smtplib.LMTP("10.0.0.1", 24, "test")
    link.ehlo(), link.mail("test@example.org")
    stop_node_if(rig.VARIANT != "late")
    if rig.VARIANT == "unmounted":
        code = by_lda(machine)
    else:
        code = link.rcpt("ada")[0]
        stop_node_if(rig.VARIANT)
        code = link.data(site3.letter("during"))[0] if code == 250 else code
    filed = machine.must(f"find {home} -path '*/.Lists/new/*' | wc -l") == "2"
    return code // 100 == 4 or filed, f"after {error} the delivery gave {code}, and the filter has run: {filed}"


rig.main(case, "cc dovecot etcd nsenter")
