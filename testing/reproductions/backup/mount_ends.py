#!/usr/bin/env python3
"""How `backup mount` and its readers meet signals.

  nohup: it is started under `nohup`, and the terminal hangs up. Right (docs/backup.md): it serves "until DIR is unmounted".
         The control sends no signal.
  kill:  it is killed, and the same command is given again. Right: that mounts, or says to unmount `DIR` first.
         The control ends it with Ctrl-C while a file in it is open.
  store: the store stops answering, and a reader is killed. Right: the reader ends. In the control the store answers.
"""

import signal
import subprocess
import time

import rig
import s3
from plant import browse, deliver
from rig import CONTROL, must


def nohup(store, mail):
    command = browse(store.repo, launcher="nohup")
    CONTROL or command.send_signal(signal.SIGHUP)
    rig.eventually(lambda: command.poll() is not None, 10)
    got = sum(rig.contents(f"history/latest/{name}") == data for name, data in mail.items())
    return got == len(mail), f"the command {'runs' if command.poll() is None else 'has ended'}, and {got} of {len(mail)} messages can be read"


def kill(store, mail):
    command = browse(store.repo)
    file = open("history/latest/m0", "rb")
    command.send_signal(signal.SIGINT if CONTROL else signal.SIGKILL), command.wait(10)
    again = rig.spawn(f"emberfs backup mount history / {store.repo}", "again")
    rig.until("the second command", lambda: again.poll() is not None or b"Ctrl-C" in rig.contents("again.log"))
    said = rig.contents("again.log").decode().strip()
    return file and (again.poll() is None or "mount" in said), f"the second command says: {said[:100]}"


def unreachable(store, mail):
    browse(store.repo)
    store.intercept = lambda *_: None if CONTROL else time.sleep(600)
    reader = subprocess.Popen(["ls", "history/latest/"], stdout=subprocess.DEVNULL)
    time.sleep(2)
    reader.kill()
    has_ended = rig.eventually(lambda: reader.poll() is not None, 40)
    return has_ended, f"the reader {'has ended' if has_ended else 'still waits 40 s after SIGKILL'}"


def case():
    store, cluster = s3.Store(), rig.Dev()
    mail = deliver(cluster.mount(1), 5)
    must(f"emberfs backup init {store.repo} && emberfs backup run {cluster.mount(1)} {store.repo}")
    return {"nohup": nohup, "kill": kill, "store": unreachable}[rig.VARIANT](store, mail)


rig.main(case)
