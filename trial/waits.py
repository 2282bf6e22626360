import sys,re,collections as C
ready={};hist=C.defaultdict(list);last={};W=C.Counter();N=C.Counter();run=C.Counter();slept={};S=C.Counter()
for l in sys.stdin:
    m=re.search(r'\[(\d+)\]\s+([\d.]+):\s+sched:(\w+): (.*)',l)
    if not m: continue
    c,t,e,r=int(m[1]),float(m[2]),m[3],m[4]
    if e=='sched_wakeup':
        p=(re.search(r'pid=(\d+)',r) or re.search(r':(\d+) \[',r))[1]; ready[p]=t
        if p in slept:
            s,k=slept.pop(p); S[k]+=t-s
        continue
    m=re.match(r'prev_comm=(.*) prev_pid=(\d+) prev_prio=(\S+) prev_state=(\S+) ==> next_comm=(.*) next_pid=(\d+) next_prio=(\S+)',r) or re.match(r'(.*):(\d+) \[(\S+)\] (\S+) ==> (.*):(\d+) \[(\S+)\]',r)
    a,b=m[1].split('/')[0]+':'+m[3],m[5].split('/')[0]+':'+m[7]
    hist[c].append((last.get(c,t),t,a)); run[a]+=t-last.get(c,t); last[c]=t
    ready.pop(m[2],0)
    if m[4][0]=='R': ready[m[2]]=t
    elif m[3]=='110' and not a.startswith(('compl','flush','engine','kwork')): slept[m[2]]=(t,(m[2],m[4]))
    s=ready.pop(m[6],t)
    if m[6]!='0' and t-s>4e-4:
        o=C.Counter()
        for x,y,n in reversed(hist[c]):
            if y<s: break
            o[n]+=y-max(x,s)
        k=(b,o.most_common(1)[0][0]); W[k]+=t-s; N[k]+=1
print('run',[(k,round(v*1e3)) for k,v in run.most_common(10)]); print('sleep',[(k,round(v*1e3)) for k,v in S.most_common(8)])
for k,v in [x for x in W.most_common() if x[0][0][-3:] in('110','120')][:12]: print(k,N[k],round(v*1e3),'ms')
