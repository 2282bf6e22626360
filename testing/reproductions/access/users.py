"""What these cases share: programs of an ordinary user."""

import os
import subprocess

PRELUDE = r"""
import ctypes, errno, fcntl, os, signal, socket, stat, struct, sys, threading, time, resource
libc = ctypes.CDLL(None, use_errno=True)
L, MAX = ctypes.c_long, 2**63 - 1
def ck(r):
    if r < 0: raise OSError(ctypes.get_errno(), "")
    return r
def t(f, *a, **k):
    try: return f(*a, **k)
    except OSError as e: return errno.errorcode[e.errno]
"""


def start(code, uid=1001, env=None, **names):
    """Starts Python code as a user. `names` become its variables."""
    text = PRELUDE + "".join(f"{k} = {v!r}\n" for k, v in names.items()) + code
    return subprocess.Popen(
        ["/usr/bin/python3", "-uc", text],
        env=os.environ | (env or {}),
        user=uid,
        group=uid,
        extra_groups=[],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )


def result(process, limit=30):
    try:
        return process.communicate(timeout=limit)[0].strip()
    except subprocess.TimeoutExpired:
        process.kill()
        return f"STILL RUNNING after {limit} s"


def run(code, uid=1001, env=None, limit=30, **names):
    return result(start(code, uid, env, **names), limit)
