#!/usr/bin/env python3
"""The package is installed over 0.6 on a node that does not run.

Node 3 has `runtime_dir = "/run/emberfs"`. It gets 0.6 again after `finalize`, and reboots. It cannot start,
and the runbook says to install the newer release.
Right: the package installs, at least once emberfs is stopped, and the node comes back.
Control: the default `runtime_dir`.
"""

import machines
import rig


def case():
    new, old = machines.package("new"), machines.package("old", f"{rig.PROJECT}/.tools/release-0.6")
    servers, _ = machines.cluster(new, prepare=lambda it: rig.CONTROL or it.set('runtime_dir = "/run/emberfs"'))
    third = servers[3]
    third.install(old)
    third.shut_down(), third.boot()
    rig.until("the refusal", lambda: "supports only" in third.run("journalctl -b -u emberfs")[1])
    third.must("systemctl stop emberfs")
    code, said = third.run(f"dpkg -i {new} 2>&1 | grep -v 'files list file'; exit ${{PIPESTATUS[0]}}", show=True)
    if code:
        return False, "refused on a stopped node: " + " ".join(it for it in said.splitlines() if "release 0." in it)
    third.must("systemctl start emberfs")
    return rig.eventually(third.is_healthy, 20), "the package is installed"


machines.main(case)
