"""NFS-Ganesha with the manual's settings.

This needs Debian's nfs-ganesha, nfs-ganesha-vfs and libnfs-utils. GANESHA_PLUGINS names the directory of its plugins.
"""

import os
from pathlib import Path

from rig import WORK, must, need, run, spawn, until

TOOLS = "ganesha.nfsd nfs-ls rpcbind rpcinfo"
CONFIG = """
NFS_CORE_PARAM {{ Protocols = 3; Enable_NLM = false; Enable_RQUOTA = false; Plugins_Dir = {plugins}; }}
NFSv4 {{ Graceless = true; UseGetpwnam = true; RecoveryRoot = {work}; }}
EXPORT {{
    Export_Id = 1; Path = {mount}; Pseudo = /mail; Protocols = 3; Access_Type = RW; Squash = No_Root_Squash;
    Attr_Expiration_Time = 0;
    FSAL {{ Name = VFS; fsid_type = Major64; }}
}}
MDCACHE {{ Dir_Chunk = 0; }}
"""


def prepare(mount: str) -> None:
    must("mount -t tmpfs run /run && mkdir -p /run/rpcbind")
    plugins = os.environ.get("GANESHA_PLUGINS", "/usr/lib/x86_64-linux-gnu/ganesha")
    Path("ganesha.conf").write_text(CONFIG.format(plugins=plugins, work=WORK, mount=mount))
    # The packages may only have been unpacked.
    must("id _rpc || { (cat /etc/passwd; echo _rpc:x:4242:4242::/:/bin/false) >passwd && mount --bind passwd /etc/passwd; }")
    spawn("rpcbind -f", "rpcbind")
    until("rpcbind", lambda: run("rpcinfo -p 127.0.0.1")[0] == 0, 8)


def start(mount: str):
    process = spawn(f"ganesha.nfsd -F -f {WORK}/ganesha.conf -L {WORK}/nfsd.log -p {WORK}/ganesha.pid", "ganesha")
    until("the export", lambda: run(f"nfs-ls nfs://127.0.0.1{mount}", limit=5)[0] == 0 or process.poll() is not None, 15)
    need(process.poll() is None, "Ganesha has ended")
    return process
