#!/usr/bin/env python3
"""A short fault must not make an MTA bounce accepted mail that it hands to `dovecot-lda`.

The MTA has the project's example, with the transport of Dovecot's own manual and the example's `lda`.
The nodes have their default settings.
VARIANT is exim (the default), postfix or opensmtpd. Server 1 is cut off from its peers while one message arrives.
Right: the message is put off or stored. In the control nothing is cut.
"""

import re
from pathlib import Path

import rig
import servers
import site3

KIND, LDA = rig.VARIANT or "exim", "/etc/dovecot/lda"
SIGNS = {
    "exim": {" => ": "stored", " == ": "put off", " ** ": "bounced"},
    "postfix": {"status=sent": "stored", "status=deferred": "put off", "status=bounced": "bounced"},
    "opensmtpd": {"result=Ok": "stored", "result=TempFail": "put off", "result=PermFail": "bounced"},
}[KIND]


def prepare():
    """Edits a copy of the example, and returns the function that starts the MTA."""
    KIND == "postfix" or servers.install(KIND)
    rig.must(f"mkdir copy && cp -r {rig.PROJECT}/examples copy && ln -s {rig.PROJECT}/.tools copy")
    servers.PROJECT = site3.PROJECT = Path(rig.WORK) / "copy"

    def edit(name, old, new):
        (path := Path("copy/examples") / name).write_text(re.sub(old, new, path.read_text(), count=1, flags=re.S))

    pipe = f"driver = pipe\n  command = {LDA} -d $local_part_data\n  message_prefix =\n  message_suffix =\n  log_output\n"
    edit("exim/exim4.conf", r"driver = appendfile.*/Maildir\n", pipe + "  temp_errors = 64 : 69 : 70 : 71 : 72 : 73 : 74 : 75 : 78\n")
    edit("opensmtpd/smtpd.conf", r'maildir "[^"]*"', f'mda "{LDA} -d ada"')
    edit("postfix/main.cf", r"\Z", "virtual_transport = dovecot\n")
    edit("postfix/master.cf", r"\Z", f"dovecot unix - n n - - pipe flags=DRhu user=vmail:vmail argv={LDA} -d ${{user}}\n")
    return {"exim": servers.start_exim, "postfix": site3.start_postfix, "opensmtpd": servers.start_opensmtpd}[KIND]


def send(subject):
    said = site3.deliver(1, ["ada@example.org"], subject, port=25)[0]
    rig.need(said.startswith("250"), said)
    pattern = re.search(r"[\w-]{6,}$|\w+(?= Message)", said)[0] + f".*?({'|'.join(map(re.escape, SIGNS))}).*"
    rig.until("the delivery", lambda: re.search(pattern, rig.contents(f"{KIND}1.log").decode()))
    print((found := re.search(pattern, rig.contents(f"{KIND}1.log").decode()))[0])
    return SIGNS[found[1]]


def case():
    start_mta = prepare()
    site = site3.Site(["ada"], routing=False)
    site[1].must(f"chown vmail /run/dovecot/stats-writer {rig.WORK}/dovecot1.log")
    start_mta(site[1])
    rig.need(send("before") == "stored", "a delivery failed without a fault")
    rig.CONTROL or site[1].cut()
    outcome = send("during")
    rig.CONTROL or site[1].heal()
    print(rig.run("grep -h fail_stop node1.log")[1])
    return outcome != "bounced", f"the accepted message was {outcome}"


rig.main(case, "dovecot etcd nft nsenter")
