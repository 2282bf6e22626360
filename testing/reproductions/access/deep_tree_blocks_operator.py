#!/usr/bin/env python3
"""One user's path of over 4,096 bytes stops `emberfs undelete` of the whole volume, and `emberfs erase` of that user.

Bob makes 20 nested directories with names of 250 bytes. Ada's 20 messages are removed.
VARIANT `undelete` (the default): right is that `undelete` of the volume brings back Ada's messages.
VARIANT `erase`: right is that `erase` of Bob's home removes it. In the control Bob makes 10 such directories.
"""

import os

import rig
import users


def case():
    cluster = rig.Dev()
    cluster.volume("mail")
    top = f"{cluster.mount(1)}/mail"
    rig.must(f"emberfs volume set {top} --keep-deleted 1h")
    users.run(
        "os.mkdir(D)\nfor n in range(20): open(f'{D}/{n}', 'w').write('mail'), os.unlink(f'{D}/{n}')", D=f"{top}/ada"
    )
    said = users.run(
        "os.mkdir(D), os.chdir(D)\nfor _ in range(N): os.mkdir('d' * 250), os.chdir('d' * 250)",
        1002,
        D=f"{top}/bob",
        N=10 if rig.CONTROL else 20,
    )
    rig.need(not said, said)
    if rig.VARIANT == "erase":
        code, text = rig.run(f"emberfs erase {top}/bob --yes")
        is_gone = not os.path.exists(f"{top}/bob")
        return (
            is_gone and code == 0,
            f"erase exits with {code}, and the home is {'gone' if is_gone else 'still there: ' + text[-32:]}",
        )
    code, text = rig.run(f"emberfs undelete {top} --since 1h")
    back = len(os.listdir(f"{top}/ada"))
    return back == 20, f"undelete exits with {code}, and brings back {back} of Ada's 20 messages" + (
        f": {text[-32:]}" if code else ""
    )


rig.main(case)
