#!/usr/bin/env python3
"""Who waits for a processor for over 300 us, and behind whom: count/ms."""
import subprocess,sys,re,collections,os,glob
cpus=",".join(map(str,os.sched_getaffinity(0))); f=os.environ.get("TMPDIR","/tmp")+"/sched.data"
B=os.environ["B"]; kids=sorted(int(x) for p in glob.glob(f"/proc/{B}/task/*/children") for x in open(p).read().split())
names={p:"light" if i<40 else "heavy" for i,p in enumerate(kids)}
one=set(map(int,os.listdir(f"/proc/{os.environ['P1']}/task")))
subprocess.run(f"perf record -q -m 2048 -o {f} -C {cpus} -e sched:sched_switch -e sched:sched_wakeup -- sleep 0.5",shell=True,capture_output=True)
out=subprocess.run(f"perf script -i {f} -F cpu,time,trace",shell=True,capture_output=True,text=True).stdout
def nm(c,p): return names.get(p) or ("idle" if p==0 else c[:7].rstrip("0123456789/:")+("1" if p in one else ""))
ready={}; w=collections.defaultdict(lambda:[0,0]); n=collections.Counter(); last={}; run=collections.Counter(); hist=collections.defaultdict(lambda:collections.deque(maxlen=30)); slept={}
for l in out.splitlines():
    m=re.match(r"\s*\[(\d+)\]\s+([\d.]+): (?:prev_comm=(.*) prev_pid=(\d+) .*prev_state=(\S+) ==> next_comm=(.*) next_pid=(\d+)|(.*):(\d+) \[-?\d+\] (\S+) ==> (.*):(\d+) |comm=.* pid=(\d+)|.*:(\d+) \[)",l)
    if not m: continue
    g=[x for x in m.groups() if x is not None]; c=g[0]; t=float(g[1])
    if len(g)==3:
        p=int(g[2]); ready[p]=t
        if p in slept:
            s,k=slept.pop(p)
            if t-s>3e-4: w[k][0]+=1; w[k][1]+=t-s
        continue
    a,b=nm(g[2],int(g[3])),nm(g[5],int(g[6])); hist[c].append((last.get(c,t),t,a)); run[a]+=t-last.get(c,t); last[c]=t; n[b]+=1
    ready.pop(int(g[3]),0)
    if g[4][0]=="R": ready[int(g[3])]=t
    elif a[:7]in("engine","engine1","emberfs"): slept[int(g[3])]=(t,a+":"+g[4])
    r=ready.pop(int(g[6]),t)
    if b!="idle" and t-r>3e-4 and b[:4] not in("dige","rock","main"):
        by=collections.Counter()
        for s,e,x in hist[c]: by[x]+=max(0,e-max(s,r))
        k=b+"<"+by.most_common(1)[0][0]; w[k][0]+=1; w[k][1]+=t-r
print("cpu"," ".join(f"{k}={v*2:.1f}" for k,v in run.most_common(11)),"lightruns",n["light"])
top=sorted(w.items(),key=lambda x:-x[1][1])
print(" ".join(f"{k} {v[0]}/{v[1]*1e3:.0f}" for k,v in [x for x in top if x[0][0]=="h"][:3]+[x for x in top if x[0][0]!="h"][:16]))
