import contextlib, json, os, shutil, signal, subprocess, sys, time
from pathlib import Path
signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
E=os.environ["EMBERFS"]
def run(*w, check=True): return subprocess.run([E,*map(str,w)],check=check,stdout=subprocess.PIPE,text=True).stdout
@contextlib.contextmanager
def cluster(d,*a):
    with subprocess.Popen([E,"dev","--dir",d,*map(str,a)],stdout=subprocess.PIPE,text=True) as c:
        try:
            assert any(l.startswith("ready") for l in c.stdout); yield c
        finally: c.terminate(); c.communicate()
def status(m): return json.loads(run("status","--json",m,check=False))
