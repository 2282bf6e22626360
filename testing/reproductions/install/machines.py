"""Servers that each run a real systemd, with emberfs from its Debian package.

A machine has namespaces, a control group and a root of its own. /usr and /etc are overlays on the host's.
Its /proc/sys and /sys are read-only, it has only harmless devices, and it lacks the capabilities to make
others, load modules, set the clock or reboot. Node N is at 10.0.0.N, and etcd at 10.0.0.254.
This needs systemd, dbus and control groups of version 2.
"""

import os
import re
import shlex
import signal
import subprocess
import time
import uuid
from pathlib import Path

import rig
from rig import WORK, must, need, run, until

MOUNT = "/mnt/emberfs"
ETCD = "10.0.0.254"
DROPPED = "sys_boot sys_module sys_time sys_rawio mknod syslog audit_control audit_read audit_write sys_pacct"
DROPPED += " sys_tty_config mac_admin mac_override wake_alarm block_suspend bpf perfmon"
CONFINED = "setpriv --bounding-set " + ",".join(f"-{name}" for name in DROPPED.split())
CLEAN = "env -i PATH=/usr/sbin:/usr/bin:/sbin:/bin HOME=/root"

FURNISH = r"""set -e
mkdir -p $R/{usr,etc,proc,sys,dev,run,tmp,root,mnt,srv,var/{lib,log,tmp,cache/apt/archives/partial,spool},packages} $R.layers
for d in usr etc; do
    mkdir -p $R.layers/$d/{upper,work}
    mount -t overlay -o lowerdir=/$d,upperdir=$R.layers/$d/upper,workdir=$R.layers/$d/work overlay $R/$d
done
for d in bin sbin lib lib64; do ln -s usr/$d $R/$d; done
ln -s /run $R/var/run; chmod 1777 $R/tmp $R/var/tmp
truncate -s 2G $R.layers/disk; mkfs.ext4 -qF -m0 $R.layers/disk; mount -o loop $R.layers/disk $R/var/lib
mkdir -p $R/var/lib/{dpkg/{info,updates,triggers},apt/lists/partial,dovecot} $R/var/log/{apt,journal}
cp /var/lib/dpkg/status $R/var/lib/dpkg/; echo 1 >$R/var/lib/dpkg/info/format
rm -rf $R/etc/systemd/system/* $R/etc/{init.d,rc?.d,apt/sources.list*,apt/apt.conf.d/*,dovecot/conf.d,ld.so.preload} $R/etc/tmpfiles.d
rm -rf $R/usr/lib/systemd/system/*.target.wants $R/usr/lib/tmpfiles.d/*
find $R/usr/lib/systemd/system-generators -mindepth 1 ! -name systemd-fstab-generator -delete
mkdir $R/etc/systemd/system/{sysinit,sockets}.target.wants
ln -s /lib/systemd/system/systemd-journal{d,-flush}.service $R/etc/systemd/system/sysinit.target.wants/
ln -s /lib/systemd/system/dbus.socket $R/etc/systemd/system/sockets.target.wants/
for u in systemd-remount-fs.service systemd-journald-audit.socket console-getty.service; do ln -s /dev/null $R/etc/systemd/system/$u; done
ln -s /lib/systemd/system/multi-user.target $R/etc/systemd/system/default.target
rm -f $R/etc/{fstab,machine-id,hostname,hosts,resolv.conf}
: >$R/etc/fstab; echo $ID >$R/etc/machine-id; echo mail$N >$R/etc/hostname
printf '127.0.0.1 localhost\n10.0.0.1 mail1\n10.0.0.2 mail2\n10.0.0.3 mail3\n10.0.0.4 mail4\n' >$R/etc/hosts
printf '[Journal]\nReadKMsg=no\nAudit=\nStorage=persistent\n' >$R/etc/systemd/journald.conf
mount --bind $W/packages $R/packages
ip netns add m$N; ip link add v$N type veth peer name eth0 netns m$N; ip link set v$N master br0 up
ip -n m$N addr add 10.0.0.$N/24 dev eth0; ip -n m$N link set eth0 up; ip -n m$N link set lo up
"""

BOOT = r"""set -e
mount --make-rprivate /; mount --rbind $R $R; cd $R
mount -t tmpfs -o mode=755,dev run run; mount -t tmpfs -o mode=755 dev dev; mkdir dev/{shm,pts}
mount -t tmpfs shm dev/shm; mount -t devpts -o newinstance,ptmxmode=666 devpts dev/pts; ln -s pts/ptmx dev/ptmx
cp -a /dev/{null,zero,full,random,urandom,fuse} dev/; ln -s /proc/self/fd dev/fd
mount -t proc proc proc
for p in sys sysrq-trigger irq bus fs acpi scsi driver; do
    [ ! -e proc/$p ] || { mount --bind proc/$p proc/$p; mount -o remount,bind,ro proc/$p; }
done
[ ! -e proc/kmsg ] || mount --bind dev/null proc/kmsg
cat /proc/sys/kernel/random/uuid >run/.boot_id; mount --bind run/.boot_id proc/sys/kernel/random/boot_id
mount -t sysfs -o ro sysfs sys; mount -t cgroup2 cgroup2 sys/fs/cgroup
mkdir -p .old; pivot_root . .old; umount -l /.old; mount --make-rshared /
exec $CONFINED $CLEAN container=test /lib/systemd/systemd --log-target=journal
"""


def main(case, tools=""):
    """As rig.main, inside a control group that is removed afterwards."""
    tools += " /lib/systemd/systemd dbus-daemon setpriv nsenter dpkg-deb dpkg-shlibdeps mkfs.ext4 etcd etcdctl"
    if os.environ.get("IN_RIG"):
        rig.main(case, tools)
    top = subprocess.getoutput("findmnt -nft cgroup2 -o TARGET")
    own = re.search(r"(?m)^0::(.*)", Path("/proc/self/cgroup").read_text())
    group = os.environ["MACHINES_GROUP"] = f"{top}{own[1] if own else ''}/emberfs-machines-{os.getpid()}"
    if not top or subprocess.call(["mkdir", group]):
        print("no set-up: this needs a control group of version 2")
        raise SystemExit(2)
    try:
        rig.main(case, tools)
    finally:
        for _ in range(50):
            if not subprocess.call(["find", group, "-depth", "-type", "d", "-delete"], stderr=subprocess.DEVNULL):
                break
            time.sleep(0.2)


def package(name, binaries=f"{WORK}/bin"):
    """Builds a package, and returns its path in a machine."""
    must(f"mkdir -p packages/{name} && TMPDIR={WORK} {rig.PROJECT}/packaging/build-deb {binaries} packages/{name}")
    return f"/packages/{name}/emberfs_*.deb"


def network():
    must("mount -t tmpfs run /run && ip link add br0 address 02:00:00:00:00:01 type bridge")
    must(f"ip addr add {ETCD}/24 dev br0 && ip link set br0 up")


class Machine:
    def __init__(self, number):
        self.number, self.root = number, f"{WORK}/m{number}"
        self.env = {"R": self.root, "N": str(number), "W": WORK, "CONFINED": CONFINED, "CLEAN": CLEAN}
        must(FURNISH, env=self.env | {"ID": uuid.uuid4().hex})
        self.boot()

    def boot(self):
        group = f"{os.environ['MACHINES_GROUP']}/{self.number}-{time.monotonic_ns()}"
        os.mkdir(group)
        line = f"echo $$ >{group}/cgroup.procs && exec nsenter --net=/run/netns/m{self.number} "
        line += f"unshare -mpfuiC --kill-child bash -c {shlex.quote(BOOT)}"
        log = open(f"boot{self.number}.log", "a")
        self.keeper = subprocess.Popen(
            ["bash", "-c", line], env=os.environ | self.env, stdin=subprocess.DEVNULL, stdout=log, stderr=log
        )

        def is_up():
            need(self.keeper.poll() is None, "systemd does not run here")
            pids = must(f"pgrep -x -P {self.keeper.pid} systemd || true").split()
            self.pid = int(pids[0]) if pids else None
            return pids and self.run("systemctl is-active basic.target")[0] == 0

        until("systemd", is_up)

    def enter(self, line):
        return f"nsenter -t {self.pid} -a {CONFINED} {CLEAN} bash -c {shlex.quote(line)}"

    def run(self, line, limit=60, show=False):
        code, text = run(self.enter(line), limit)
        if show:
            print(f"mail{self.number}$ {line}\n{text[:3000]}\n[exit {code}]")
        return code, text

    def must(self, line, limit=60, show=False):
        code, text = self.run(line, limit, show)
        need(code == 0, f"mail{self.number}: {line}: exit {code}: {text}")
        return text

    def install(self, deb):
        return self.must(f"dpkg -i {deb} 2>&1 | grep -v 'files list file'; exit ${{PIPESTATUS[0]}}")

    def shut_down(self, limit=120):
        """Stops the machine in order, and returns the seconds that it took."""
        start = time.monotonic()
        self.run("systemctl --no-block start halt.target --job-mode=replace-irreversibly")
        self.keeper.wait(limit)
        return time.monotonic() - start

    def cut_power(self):
        os.kill(self.pid, signal.SIGKILL)
        self.keeper.wait(30)

    def set(self, line):
        """Writes one general setting to the node's configuration."""
        config = Path(f"{self.root}/etc/emberfs/config.toml")
        config.write_text(f"{line}\n" + re.sub(rf"(?m)^{line.split()[0]} =.*\n", "", config.read_text()))

    def run_etcd(self, members=(1, 2, 3)):
        """Runs a member of etcd here, with the timeouts of deploy.md."""
        client, peer = (f"http://10.0.0.{self.number}:{port}" for port in (2379, 2380))
        peers = ",".join(f"e{number}=http://10.0.0.{number}:2380" for number in members)
        Path(f"{self.root}/etc/systemd/system/etcd.service").write_text(
            f"[Service]\nExecStart=/usr/bin/etcd --name e{self.number} --data-dir /var/lib/etcd "
            f"--listen-client-urls {client} --advertise-client-urls {client} --listen-peer-urls {peer} "
            f"--initial-advertise-peer-urls {peer} --initial-cluster {peers} --initial-cluster-token ours "
            "--election-timeout 500 --heartbeat-interval 50\n"
        )
        self.must("systemctl daemon-reload && systemctl start etcd")

    def await_etcd(self):
        until("etcd", lambda: run(f"etcdctl --endpoints 10.0.0.{self.number}:2379 get x", limit=5)[0] == 0)

    def serves(self):
        return self.run(f"dd if=/etc/hostname of={MOUNT}/probe-{time.monotonic_ns()} conv=fsync", 15)[0] == 0

    def is_healthy(self):
        return self.run("emberfs status --cluster", 15)[0] == 0


def cluster(deb, count=3, prepare=lambda machine: None, start=(1, 2, 3)):
    """Follows deploy.md up to "Create volumes". `prepare` may change a machine before its node first starts.

    Returns the machines by number, and etcd's process."""
    network()
    etcd = rig.start_etcd("etcd", "http", "--election-timeout 500 --heartbeat-interval 50", host=ETCD)
    machines = {number: Machine(number) for number in range(1, count + 1)}
    hosts = " ".join(f"10.0.0.{number}@rack{number}" for number in machines)
    must(f"emberfs init --dir cluster --etcd http://{ETCD}:2379 {hosts}")
    for number, machine in machines.items():
        machine.install(deb)
        must(f"emberfs enroll {number} --dir cluster --journal-mb 64 --cache-mb 64 --clock-runs-through-pauses")
        must(f"cp -p cluster/node/{number}/* {machine.root}/etc/emberfs/")
        prepare(machine)
        if number in start:
            machine.must("emberfs doctor && systemctl enable --now emberfs")
    if len(start) == count:
        until("a healthy cluster", machines[1].is_healthy)
    return machines, etcd


def cluster_beside_etcd(deb, prepare=lambda machine: None):
    """Three servers that each run a member of etcd. All are named, as in deploy.md."""
    machines = {number: Machine(number) for number in (1, 2, 3)}
    for machine in machines.values():
        machine.must("for n in 1 2 3; do echo 10.0.0.$n etcd$n; done >>/etc/hosts")
        machine.run_etcd(), machine.install(deb), prepare(machine)
    first = machines[1]
    first.await_etcd()
    endpoints = ",".join(f"http://etcd{number}:2379" for number in machines)
    first.must(f"emberfs init --dir /root/cluster --etcd {endpoints} mail1@a mail2@b mail3@c")
    for number, machine in machines.items():
        first.must(f"emberfs enroll {number} --dir /root/cluster --journal-mb 64 --cache-mb 64 --clock-runs-through-pauses")
        must(f"cp -p {first.root}/root/cluster/node/{number}/* {machine.root}/etc/emberfs/")
        machine.must("emberfs doctor && systemctl enable --now emberfs")
    until("a healthy cluster", first.is_healthy)
    return machines
