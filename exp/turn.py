import sys,glob,collections
rows=sorted((int(l[0]),*l[1:]) for f in glob.glob(sys.argv[1]+'/*') for l in map(str.split,open(f)))
order=['done lockwait','call read','call sync','done sync','call unlock']
P=collections.defaultdict(list); last=None; N=collections.Counter(); G=collections.Counter(); prev=None; cpu={}; same=0
on=[r[0] for r in rows if r[2:4]==('call','sync')]; a0,a1=on[len(on)//10],on[-len(on)//10]
for t,node,what,a,n,c in rows:
    k=what+' '+a
    if k=='core retreat': N['rt']+=1
    if not a0<t<a1: continue
    cpu[node]=c
    if k=='core woke': N['sl']+=1
    if k=='disk flushed' and node=='1': N['fl']+=1
    if k=='call sync': N['n']+=1
    if k in order:
        if last and order.index(k)==(order.index(last[0])+1)%5: P[order.index(last[0])].append((t-last[1])//1000)
        last=(k,t)
    if a in('other','append','woke') and what!='recv': continue
    if prev and t-prev[0]>600000:
        G[(what[0]+a[:7]+('P' if node=='1' else '')+('=' if list(cpu.values()).count(c)>1 else ''))]+=(t-prev[0])//1000
    prev=(t,k)
print('  ',' '.join('%s%d/%d'%('WwSrP'[k],sorted(v)[len(v)//2],sum(v)/len(v)) for k,v in sorted(P.items())),'f%.2f sl%.2f rt%d'%(N['fl']/N['n'],N['sl']/N['n'],N['rt']),' '.join('%s:%d'%(k,v/N['n']) for k,v in G.most_common(4)))
