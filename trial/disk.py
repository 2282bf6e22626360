#!/usr/bin/env python3
"""For each sender: requests/s, MB/s, ms/s of the disk's time, and ms/s of that in requests of over 1 ms."""
import subprocess,sys,re,collections,os
f="/dev/shm/burst-block.data"; S=int(sys.argv[1])
subprocess.run(f"perf record -q -m 1024 -o {f} -a -e block:block_getrq,block:block_rq_issue,block:block_rq_complete -- sleep {S}",shell=True,capture_output=True)
out=subprocess.run(f"sleep 2;perf script -i {f} -F time,event,trace",shell=True,capture_output=True,text=True).stdout; os.remove(f)
tot=collections.defaultdict(lambda:[0,0,0,0]); who={}; issued={}; free=0
for m in re.finditer(r"([\d.]+): +block:block_(\w+): \S+ (\S+) (?:\d* ?\(\) )?(\d+) \+ (\d+).*\[(.*)\]",out):
    t=float(m[1]); k=m[4] if int(m[5]) else m[3][:2]
    if m[2]=="getrq": who[k]=m[6].replace("rocksdb:","r")[:5]+":"+m[3]
    elif m[2]=="rq_issue": issued[k]=t
    elif k in issued:
        d=t-max(free,issued.pop(k)); free=t; v=tot[who.pop(k,m[3])]; v[0]+=1; v[1]+=int(m[5])*512e-6; v[2]+=d*1e3; v[3]+=d*1e3*(d>1e-3)
print(" ".join(k+" "+"/".join(f"{x/S:.0f}" for x in v) for k,v in sorted(tot.items(),key=lambda x:-x[1][2])[:12]))
