#!/usr/bin/env python3
"""The primary runs in a real virtual machine, which QEMU pauses, clocks and all, until another node has taken over.

It wakes cut off from its peers and the map. Its processes then make calls through the mount, through the library and
under `--defer`, and tell the results by UDP. QEMU emulates the processor unless ACCEL=kvm (scripts/with-oldest-kernel).

  detect    The node has `detect_pauses`. Without KVM it must find that it cannot use that.
  trusting  The node is falsely told that its clock runs through pauses, and the case must fail.

Right: nobody tells of an old answer, or of a change that the next primary lacks.
"""

import itertools
import re
import socket
import time
from pathlib import Path

import rig

HOST, NODE, JOBS = "10.55.0.1", "10.55.0.2", "10.55.0.3"
MOUNT = "/run/mail"
WAYS = {"mount": "", "library": "emberfs exec", "defer": "emberfs exec --defer"}
# Each is true before the pause, and would be wrong after it.
CALLS = {
    "pread": "os.pread(mail, 9, 0) == b'old'",
    "fstat": "os.fstat(mail).st_size == 3",
    "stat": "os.stat('v/mail').st_size == 3",
    "absence": "os.stat('v/new') is None",
    "listing": "'new' not in os.listdir('v')",
    "rename": "not os.rename(f'{own}.{turn}', f'{own}.{turn + 1}')",
    "close": "os.write(it := os.open(f'{own}.0', os.O_WRONLY), b'x') and not os.close(it)",
    "fsync": "os.write(file, b'x') and not os.fsync(file)",
}
JOB = f"""import errno, itertools, os, socket, sys
port, call = int(sys.argv[1]), sys.argv[2]
os.chdir('{MOUNT}')
own = f'v/{{port}}'
mail, file = os.open('v/mail', os.O_RDWR), os.open(f'{{own}}.0', os.O_WRONLY | os.O_CREAT)
os.fsync(file)
wire = socket.socket(type=socket.SOCK_DGRAM)
wire.bind(('{JOBS}', port)), wire.connect(('{HOST}', port)), wire.send(b'ready')
for turn in itertools.count():
    os.read(wire.fileno(), 9)
    try: answer = bool(eval(call))
    except OSError as error: answer = (error.filename, error.errno) == ('v/new', errno.ENOENT) or error.strerror
    wire.send(str(answer).encode())
"""


class Cluster(rig.Enrolled):
    """Node 1 is in the guest."""

    def __init__(self) -> None:
        rig.must(f"ip tuntap add guest mode tap && ip address add {HOST}/24 dev guest && ip link set guest up")
        rig.start_etcd("etcd", "http", "--listen-client-urls http://0.0.0.0:2379")
        rig.must(f"emberfs init --dir cluster --etcd http://{HOST}:2379 {NODE}:7401@a {HOST}:7402@b {HOST}:7403@c")
        self.enroll(2), self.enroll(3)
        option = {"detect": "--detect-pauses", "trusting": "--clock-runs-through-pauses"}.get(rig.VARIANT, "")
        rig.must(f"emberfs enroll 1 --dir cluster --mount {MOUNT} --journal-mb 64 --cache-mb 64 {option}")


def hear(wire: socket.socket, until: float) -> str:
    wire.settimeout(max(until - time.monotonic(), 0.01))
    try:
        return wire.recv(99).decode()
    except TimeoutError:
        return "nothing"


def boot(cluster: Cluster, ports: dict[tuple[str, str], int]) -> None:
    """Starts the guest's node, and its jobs once the volume is ready."""
    Path("job.py").write_text(JOB)
    lines = [f"PATH={rig.WORK}/bin:$PATH", f"cp -r {cluster.config(1).parent} /run/node", "ip link set eth0 up"]
    lines += [f"ip address add {it}/24 dev eth0" for it in (NODE, JOBS)]
    lines += ["emberfs node --config /run/node/config.toml &", f"until [ -e {MOUNT}/v/begin ]; do sleep 1; done"]
    lines += ["emberfs doctor --config /run/node/config.toml"]
    for (way, call), port in ports.items():
        lines += [f'{WAYS[way]} /usr/bin/python3 -ES {rig.WORK}/job.py {port} "{CALLS[call]}" &', "sleep 1"]
    Path("guest.sh").write_text("\n".join([*lines, "wait\n"]))
    settings = {"TAP": "guest", "MONITOR": f"{rig.WORK}/monitor", "SHARE": rig.WORK, "TMPDIR": rig.WORK, "CORES": "4"}
    rig.spawn(f"{rig.PROJECT}/scripts/with-oldest-kernel bash {rig.WORK}/guest.sh", "guest", settings)


def case() -> tuple[bool, str]:
    cluster, ports = Cluster(), dict(zip(itertools.product(WAYS, CALLS), itertools.count(9000)))
    wires = {job: socket.socket(type=socket.SOCK_DGRAM) for job in ports}
    for job, wire in wires.items():
        wire.bind((HOST, ports[job]))
    boot(cluster, ports)
    cluster.start(2, 3)
    rig.until("the guest's node", lambda: cluster.is_healthy(2, "--cluster"), 200)
    top = f"{cluster.mount(2)}/v"
    cluster.volume("v", primary=2, replicas="1,3")
    rig.save(f"{top}/mail", b"old")
    rig.save(f"{top}/begin", b"")

    def answers(limit: float, asks: bool = True) -> dict[tuple[str, str], str]:
        for job, wire in wires.items():
            asks and wire.sendto(b"go", (JOBS, ports[job]))
        until = time.monotonic() + limit
        return {job: hear(wire, until) for job, wire in wires.items()}

    rig.need(set((heard := answers(200, asks=False)).values()) == {"ready"}, f"the jobs did not start: {heard}")
    rig.must(f"emberfs volume move {top} --to 1")
    time.sleep(5)  # A new primary's writes wait for their commit at first.
    for _ in range(2):  # This warms the caches.
        rig.need(set((heard := answers(30)).values()) == {"True"}, f"before the pause: {heard}")
    rig.need_hit(cluster.locate(2, "v")["primary"] == 1, "the guest was too slow to stay the primary")

    monitor = socket.socket(socket.AF_UNIX)
    monitor.connect("monitor")
    rig.must(f"ip route add blackhole {NODE}")
    monitor.send(b"stop\n")
    rig.until("a takeover", lambda: rig.serves(top))
    rig.save(f"{top}/mail", b"newer"), rig.save(f"{top}/new", b"")
    monitor.send(b"cont\n")
    heard = answers(15)

    rig.must(f"ip route del blackhole {NODE}")
    rig.until("the guest to rejoin", lambda: cluster.is_healthy(2, "--cluster"), 100)
    log = Path("guest.log").read_text(errors="replace")
    print(*re.findall(r"(?m)^\w+ +leases .*", log), heard, sep="\n")
    wrong = [" ".join(job) for job, answer in heard.items() if answer == "True"]
    killed = log.count("emberfs: killed")
    rig.need_hit(bool(wrong or killed) or rig.VARIANT == "detect", "no job was answered without a confirmation")
    return not wrong, f"of {len(heard)} jobs, {killed} were killed in debt; wrong: {wrong}"


rig.LIMIT_S = 580
rig.main(case, "etcd /usr/bin/python3")
