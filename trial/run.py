#!/usr/bin/env python3
"""run.py BUILD LOAD SECONDS [k=v..]; HOOK is a shell command run 3 s into the load, with P1, P2."""
import runpy,sys,os,contextlib,pathlib,argparse,subprocess,json,time,glob,collections
C=runpy.run_path("scripts/compare")
build=pathlib.Path(sys.argv[1]).resolve(); load=sys.argv[2]; secs=int(sys.argv[3]); E=os.environ
drv=pathlib.Path(E.get("DRV",build)).resolve()
C["Cluster"].sample=lambda s:None
def threads(p):
    r=collections.defaultdict(lambda:[0,0,0])
    for t in glob.glob(f"/proc/{p}/task/*"):
        with contextlib.suppress(OSError):
            n=open(t+"/comm").read().strip().rstrip("0123456789- "); v=open(t+"/schedstat").read().split()
            for i in range(3): r[n][i]+=int(v[i])
    return r
with contextlib.ExitStack() as st:
    scratch=st.enter_context(C["scratch_dir"](E.get("D","/dev/shm"))); j=st.enter_context(C["scratch_dir"](E.get("J","/dev/shm")))
    c=C["Cluster"](st,build,scratch,j,E.get("DEV","").split())
    dirs=C["make_volumes"](c,load,argparse.Namespace(node=1,volumes=1 if load=="hot" else 32))
    w={"burst":"mail mailboxes=8192 spin=0 style=write rate=1667 burst=400 burst-kb=0 burst-processes=40 burst-live=1000","server":"server mailboxes=2048","hot":"hot processes=300"}[load].split()
    o=dict(x.split("=") for x in w[1:]+sys.argv[4:])
    cmd=["env",f"LD_PRELOAD={build}/libemberfs_preload.so",drv/"emberfs","bench",w[0],"--json",f"--seconds={secs}",*[f"--{k}={v}" for k,v in o.items()],*[f"--dir={d}" for d in dirs]]
    if load!="hot": cmd+=["--keep"]
    if load=="server": cmd+=[f"--other-dir={c.dir}/mnt/2/mail/{d.name}" for d in dirs]
    P=[int((c.dir/f"node/{n}/pid").read_text()) for n in (1,2,3)]
    b=subprocess.Popen(cmd,stdout=open(scratch/"out","w")); st.callback(b.kill)
    while b.poll() is None:
        with contextlib.suppress(OSError):
            if len(list(C["family"](b.pid)))>30: break
        time.sleep(.1)
    time.sleep(float(E.get("WAIT",1.5))); t0=time.time(); a=[threads(p) for p in P[:2]]
    h=subprocess.Popen(E.get("HOOK","true"),shell=True,env=dict(E,P1=str(P[0]),P2=str(P[1]),CD=str(c.dir),B=str(b.pid)))
    top=0
    while time.time()<t0+secs-1.5:
        time.sleep(.5)
        with contextlib.suppress(OSError):
            top=max(top,sum(f.stat().st_blocks*512 for f in (c.dir/"node/1/data").rglob("*")))
        if top>float(E.get("MAX",5e9)): sys.exit("too large")
    z=[threads(p) for p in P[:2]]; dt=time.time()-t0
    b.wait(); h.wait(); r=json.load(open(scratch/"out"))
    s=f"{E.get('V','')} {E.get('DEV','')} {' '.join(sys.argv[1:])}: {r['ops_per_s']:.0f}/s p50 {r['p50_us']:.0f} p99 {r['p99_us']:.0f} svc99 {r['service']['p99_us']:.0f} worst {r['worst_second_p99_us']:.0f} {top/1e9:.1f}G"
    if r['errors'] or b.returncode: s+=" ERRORS"
    if r.get("burst"): u=r["burst"]; s+=f" | {u['mb_per_s']:.0f}MB/s p50 {u['p50_us']:.0f} p99 {u['p99_us']:.0f}"
    print(s)
    if E.get("T"):
        print(" ".join(f"{x['p99_us']/1000:.1f}" for x in r["per_second"]))
        for x,y in zip(a,z): print(" ".join(f"{n}={(y[n][0]-x[n][0])/dt/1e9:.2f}/{(y[n][1]-x[n][1])/dt/1e9:.2f}/{(y[n][2]-x[n][2])/dt:.0f}" for n in y if y[n][0]-x[n][0]>dt*1e7))
