#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <math.h>
#include <pthread.h>
#include <sched.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <sys/uio.h>
#include <unistd.h>
static double now(){struct timespec t;clock_gettime(CLOCK_MONOTONIC,&t);return t.tv_sec*1e6+t.tv_nsec/1e3;}
static int cmp(const void*a,const void*b){return (*(double*)a>*(double*)b)-(*(double*)a<*(double*)b);}
static double pc(double*v,int n,double p){if(!n)return 0;qsort(v,n,8,cmp);return v[(int)(n*p)];}
#define SZ (96<<20)
#define N 40000
static char*buf;
static int filled(const char*n){int f=open(n,O_RDWR|O_CREAT|O_DIRECT,0600);if(lseek(f,0,SEEK_END)<SZ){fallocate(f,0,0,SZ);for(long o=0;o<SZ;o+=4<<20)pwrite(f,buf,4<<20,o);fsync(f);}return f;}
static const char*V; static int opt(char c,int d){const char*p=strchr(V,c);return p?(p[1]>='0'&&p[1]<='9'?atoi(p+1):1):d;}
static int IRQ;static void pin(int k){cpu_set_t s;CPU_ZERO(&s);CPU_SET((IRQ+k)%32,&s);sched_setaffinity(0,sizeof s,&s);}
static void*spinner(void*a){pin(0);for(;;)if(a)sched_yield();}
static double due[N],done[3][N],fl[N];static long cum[N+1];static atomic_int made,stop,nfl;
static struct{pthread_spinlock_t l;int taken;long off;int fd;double last;atomic_int written;char pad[64];}J[3];
static atomic_int released,ended[3];
static void*gate(void*a){pin(20);int k=opt('k',0);while(!stop){if((ended[0]>=released)+(ended[1]>=released)+(ended[2]>=released)>=k)released=made;}return 0;}
static void*flusher(void*a){int j=(long)a;pin(opt('F',0)?0:(long)a+2);j%=3;aio_context_t c=0;syscall(SYS_io_setup,1,&c);int lazy=j==2?opt('l',0):0,grid=opt('g',0),pipe=opt('p',0);
 while(!stop){ if(released==J[j].taken||now()-J[j].last<lazy){sched_yield();continue;}
  if(grid){double t=ceil(now()/grid)*grid;while(now()<t);}
  pthread_spin_lock(&J[j].l);int b=J[j].taken,e=released;long len=(cum[e]-cum[b]+4095)&~4095L;if(len>8<<20)len=8<<20;if(J[j].off+len>SZ)J[j].off=0;long o=J[j].off;J[j].off+=len;J[j].taken=e;double t=J[j].last=now();pthread_spin_unlock(&J[j].l);if(b==e)continue;
  if(opt('S',0)){struct iovec v={buf,len};pwritev2(J[j].fd,&v,1,o,2);}else{struct iocb io={.aio_lio_opcode=IOCB_CMD_PWRITE,.aio_rw_flags=pipe?0:2,.aio_fildes=J[j].fd,.aio_buf=(long)buf,.aio_nbytes=len,.aio_offset=o},*p=&io;syscall(SYS_io_submit,c,1,&p);
  struct io_event ev;struct timespec z={0};while(syscall(SYS_io_getevents,c,1,1,&ev,&z)!=1)sched_yield();}
  if(pipe){J[j].written=e;continue;}
  double d=now();ended[j]=e;for(int i=b;i<e;i++)done[j][i]=d;if(!j)fl[nfl++]=d-t;}
 return 0;}
static void*syncer(void*a){int j=(long)a,b=0;pin(12+j);while(!stop){int e=J[j].written;if(e==b){sched_yield();continue;}double t=now();fdatasync(J[j].fd);double d=now();for(;b<e;b++)done[j][b]=d;if(!j)fl[nfl++]=d-t;}return 0;}
static void*back(void*a){int j=(long)a;pin(9+j);long step=opt('b',0)<<10,o=0;char n[30];int re=opt('r',0),di=opt('d',0),f;if(re){sprintf(n,"r%d",j);f=filled(n);}else{sprintf(n,"s%d.%d",j,getpid());f=open(n,O_RDWR|O_CREAT|(di?O_DIRECT:0),0600);if(di)fallocate(f,0,0,SZ);}
 long lag=opt('s',0)*j*step/3;int clump=opt('c',0),gap=opt('w',0);
 while(!stop){usleep(clump?clump*1000:200);long lim=cum[made];while(o+step+lag<=lim&&!stop){pwrite(f,buf,step,o%SZ);if(!re&&!di)sync_file_range(f,o,step,7);o+=step;if(gap)usleep(gap);}}return 0;}
int main(int c,char**v){buf=aligned_alloc(2<<20,8<<20);madvise(buf,8<<20,MADV_HUGEPAGE);for(int i=0;i<8<<20;i++)buf[i]=i*2654435761u>>13;V=v[1];IRQ=atoi(v[2]);pin(1);if(opt('Y',0)||opt('Z',0)){pthread_t t;pthread_create(&t,0,spinner,(void*)(long)opt('Y',0));}
 if(*V=='U'){for(int fresh=0;fresh<2;fresh++){char n[30];sprintf(n,"f%d",getpid());int f=fresh?open(n,O_RDWR|O_CREAT|O_DIRECT,0600):filled("j0");if(fresh){fallocate(f,0,0,2*SZ);fsync(f);}int g=filled("j1");long o=0;printf(fresh?"fresh":"over");for(int k=4;k<=256;k*=4){double w[200],s[200];for(int i=0;i<200;i++){double t=now();pwrite(f,buf,k<<10,o);o+=k<<10;w[i]=now()-t;t=now();fdatasync(g);s[i]=now()-t;}printf(" %dK w%.0f/%.0f f%.0f/%.0f",k,pc(w,200,.5),pc(w,200,.98),pc(s,200,.5),pc(s,200,.98));}double s[200];for(int i=0;i<200;i++){double t=now();fdatasync(g);s[i]=now()-t;}printf(" e%.0f\n",pc(s,200,.5));}return 0;}
 pthread_t t;for(long j=0;j<3;j++){char n[9];sprintf(n,"r%ld",j);close(filled(n));sprintf(n,"j%ld",j);J[j].fd=filled(n);pthread_spin_init(&J[j].l,0);}
 sync();int nj=opt('n',3);
 for(long j=0;j<nj;j++){for(int k=0;k<opt('i',1);k++)pthread_create(&t,0,flusher,(void*)(j+3*k));if(opt('p',0))pthread_create(&t,0,syncer,(void*)j);if(opt('b',0))pthread_create(&t,0,back,(void*)j);}
 pthread_create(&t,0,gate,0);usleep(50000);srand48(getpid());double s=now(),at=s;int n=0,big=opt('B',0);while(at<s+2e6){at-=log(drand48())*1e6/3500;while(now()<at);due[n]=at;cum[n+1]=cum[n]+(big&&drand48()<20/3500.?-log(drand48())*4e5:1100+drand48()*7168);made=++n;}
 usleep(100000);stop=1;static double l[N];double m[3]={0};for(int i=0;i<n;i++){for(int j=0;j<3;j++)m[j]=fmax(m[j],done[j][i]?:now());l[i]=(nj==1?m[0]:fmax(fmin(m[0],m[1]),fmin(fmax(m[0],m[1]),m[2])))-due[i];}
 printf("%s %.0f/%.0f/%.0f fl %d %.0f/%.0f\n",V,pc(l,n,.5),pc(l,n,.9),pc(l,n,.99),nfl/2,pc(fl,nfl,.5),pc(fl,nfl,.99));}
