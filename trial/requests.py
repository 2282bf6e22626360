#!/usr/bin/env python3
"""What the threads on our processors send to the disk, for each second."""
import subprocess,sys,re,collections,os
cpus=",".join(map(str,os.sched_getaffinity(0))); f="/dev/shm/burst-block.data"; S=int(sys.argv[1])
subprocess.run(f"perf record -q -o {f} -C {cpus} -e block:block_getrq -- sleep {S}",shell=True,capture_output=True)
out=subprocess.run(f"perf script -i {f} -F time,trace",shell=True,capture_output=True,text=True).stdout; os.remove(f)
tot=collections.defaultdict(lambda:[0,0]); sec=collections.defaultdict(collections.Counter); t0=None
for m in re.finditer(r"([\d.]+): \S+ (\S+) \d+ \+ (\d+).*\[(.*)\]",out):
    t=float(m[1]); t0=t0 or t; k=m[4].split("/")[0][:10]+":"+m[2]; tot[k][0]+=1; tot[k][1]+=int(m[3])*512; sec[int(t-t0)][k]+=1
print(" ".join(f"{k} {v[0]/S:.1f}/{v[1]/S/1e6:.1f}" for k,v in sorted(tot.items(),key=lambda x:-x[1][0])[:14]))
if len(sys.argv)>2:
    for s,c in sec.items(): print(s,*(f"{k}={v}" for k,v in c.most_common(12)))
