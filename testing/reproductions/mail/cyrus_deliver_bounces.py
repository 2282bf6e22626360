#!/usr/bin/env python3
"""A short fault must not make an MTA bounce accepted mail that it hands to Cyrus's `deliver`, through the wrapper that docs/mail.md asks for.

Cyrus, the wrapper and the MTA are the project's examples.
VARIANT is exim (the default) or opensmtpd. Server 1 is cut off from its peers while two messages arrive. Cyrus's master runs throughout.
Right: each is put off or stored. In the control nothing is cut.
"""

import os
import re
from pathlib import Path

import rig
import servers
import site3

KIND, WRAPPER, BIN = rig.VARIANT or "exim", f"{rig.WORK}/deliver", "/usr/lib/cyrus/bin"
SIGNS = {
    "exim": {" => ": "stored", " == ": "put off", " ** ": "bounced"},
    "opensmtpd": {"result=Ok": "stored", "result=TempFail": "put off", "result=PermFail": "bounced"},
}[KIND]


def edit(path: str, old: str, new: str) -> None:
    Path(path).write_text(re.sub(old, new, Path(path).read_text(), count=1, flags=re.S))


def prepare() -> None:
    rig.must(f"mkdir copy && cp -r {rig.PROJECT}/examples copy && ln -s {rig.PROJECT}/.tools copy && install copy/examples/cyrus/deliver {WRAPPER}")
    servers.PROJECT = site3.PROJECT = Path(rig.WORK) / "copy"
    tools = os.path.realpath("copy/.tools")
    rig.must(f"mount -t overlay usr -o lowerdir={tools}/{KIND}/usr:{tools}/cyrus/usr:/usr /usr")
    servers.install = lambda _: None
    program = f"CYRUS_USER=vmail LD_LIBRARY_PATH={tools}/cyrus/lib/{os.uname().machine}-linux-gnu {BIN}/deliver -C {rig.WORK}/mail1/imapd.conf"
    edit(WRAPPER, f"{BIN}/deliver", program)
    pipe = f"driver = pipe\n  command = {WRAPPER} $local_part_data\n  message_prefix =\n  message_suffix =\n  log_output\n"
    edit("copy/examples/exim/exim4.conf", r"driver = appendfile.*/Maildir\n", pipe)
    edit("copy/examples/opensmtpd/smtpd.conf", r'maildir "[^"]*"', f'mda "{WRAPPER} ada"')
    daemon = site3.Machine.daemon

    def with_socket(machine: site3.Machine, command: str, log: str) -> None:
        """Adds the service that `deliver` talks to, as Debian's cyrus.conf has it."""
        if f"{BIN}/master" in command:
            service = f'  lmtpunix cmd="{BIN}/lmtpd -C {machine.dir}/imapd.conf" listen="/run/cyrus/lmtp" prefork=0\n'
            edit(f"{machine.dir}/cyrus.conf", "SERVICES {\n", "SERVICES {\n" + service)
        daemon(machine, command, log)

    site3.Machine.daemon = with_socket


def send(subject: str) -> str:
    said = site3.deliver(1, ["ada@example.org"], subject, port=25)[0]
    rig.need(said.startswith("250"), said)
    pattern = re.search(r"[\w-]{6,}$|\w+(?= Message)", said)[0] + f".*?({'|'.join(map(re.escape, SIGNS))}).*"
    rig.until("the delivery", lambda: re.search(pattern, rig.contents(f"{KIND}1.log").decode()), 60)
    print((found := re.search(pattern, rig.contents(f"{KIND}1.log").decode()))[0])
    return SIGNS[found[1]]


def case() -> tuple[bool, str]:
    prepare()
    site = servers.cyrus_site(["ada"])
    {"exim": servers.start_exim, "opensmtpd": servers.start_opensmtpd}[KIND](site[1])
    rig.need(send("before") == "stored", "a delivery failed without a fault")
    rig.CONTROL or site[1].cut()
    outcomes = [send("first"), send("second")]
    rig.CONTROL or site[1].heal()
    print(rig.run(f"grep -h fail_stop node1.log | cut -c1-200 | head -3; grep -h 'transport output' {KIND}1.log")[1])
    return "bounced" not in outcomes, f"the accepted messages were {outcomes}"


rig.main(case, "etcd nft nsenter")
