from lib import *
D=Path("/dev/shm/burst"); M=D/"mnt/1"; S=int(sys.argv[1])
try:
    with cluster(D,"--nodes",3) as c:
        V=[M/f"v{i}" for i in range(32)]; run("volume","create",*V)
        b=subprocess.Popen([E,"exec","--",E,"bench","mail",*[f"--dir={v}" for v in V],*f"--mailboxes 8192 --rate 1667 --burst 400 --burst-kb 0 --burst-processes 40 --burst-live 1000 --seconds {S}".split()],stdout=subprocess.PIPE,text=True)
        import collections
        pid=(D/"node/1/pid").read_text().strip()
        t=[t for t in Path(f"/proc/{pid}/task").iterdir() if (t/"comm").read_text().startswith("maint")][0]
        for s in range(0,S,8):
            n=collections.Counter(); end=time.time()+8
            while time.time()<end:
                time.sleep(.01); w=(t/"syscall").read_text().split(); n[w[0]+("" if w[0]!="202" else "lock" if w[4]=="0x0" else "pause")]+=1
            print(dict(n),[int(x)//10**6 for x in (t/"schedstat").read_text().split()[:2]],end=" "); st=status(M)["store"]
            print(s,[st[k+"_bytes"]>>20 for k in ["content","garbage","relocated"]],len(list(D.glob("node/1/data/**/segments/*")))*64,flush=True)
        print(*[" ".join(l.split()) for l in b.communicate()[0].splitlines() if "throughput" in l or "arrival" in l][:3],sep="; ")
finally:
    b.terminate(); shutil.rmtree(D)
