"""Who waited for a processor for over 150 µs, why, and behind whom. Reads `perf script`."""
import sys,re,collections as C
ready={};hist=C.defaultdict(list);last={};W=C.Counter();N=C.Counter();run=C.Counter();slept={};S=C.Counter();SN=C.Counter();where=C.defaultdict(C.Counter)
for l in sys.stdin:
    m=re.search(r'^\s*(\S+).*\[(\d+)\]\s+([\d.]+):\s+sched:(\w+): (.*)',l)
    if not m: continue
    who,c,t,e,r=m[1],int(m[2]),float(m[3]),m[4],m[5]
    if e=='sched_waking':
        p=(re.search(r'pid=(\d+)',r) or re.search(r':(\d+) \[',r))[1]; ready[p]=(t,'woke')
        if p in slept:
            s,k=slept.pop(p)
            if t-s>1e-4: S[k,who]+=t-s; SN[k,who]+=1
        continue
    m=re.match(r'prev_comm=(.*) prev_pid=(\d+) prev_prio=(\S+) prev_state=(\S+) ==> next_comm=(.*) next_pid=(\d+) next_prio=(\S+)',r) or re.match(r'(.*):(\d+) \[(\S+)\] (\S+) ==> (.*):(\d+) \[(\S+)\]',r)
    a,b=m[1].split('/')[0]+':'+m[3],m[5].split('/')[0]+':'+m[7]
    hist[c].append((last.get(c,t),t,a)); run[a]+=t-last.get(c,t); where[a][c]+=t-last.get(c,t); last[c]=t
    ready.pop(m[2],0)
    if m[4][0]=='R': ready[m[2]]=(t,'ran')
    elif m[4][0]=='D' and m[3] in('110','120') or a.startswith('engine') and m[4][0]=='S': slept[m[2]]=(t,a+m[4])
    s,why=ready.pop(m[6],(t,''))
    if m[6]!='0' and t-s>1.5e-4:
        o=C.Counter()
        for x,y,n in reversed(hist[c]):
            if y<s: break
            o[n]+=y-max(x,s)
        k=(b,why,o.most_common(1)[0][0]); W[k]+=t-s; N[k]+=1
for k in where:
    if k.startswith('emberfs-lab') or k=='emberfs:110': print('   where',k,' '.join(f'{c}={v*1e3:.0f}' for c,v in sorted(where[k].items()) if v>1e-2))
for k,v in [x for x in W.most_common() if x[0][0].endswith('110') or x[0][0].startswith('emberfs-lab')][:9]: print('    ',*k,N[k],round(v*1e3),'ms')
