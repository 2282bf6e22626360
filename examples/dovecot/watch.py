"""Watches the other servers' Dovecots for route.lua, and ends the connections with one that has died.

Dovecot runs this as a service: see routing.conf. The arguments are the ports on which the servers pass
connections to each other, IMAP's first. EMBERFS_NODE and EMBERFS_HOSTS are as for route.lua.
EMBERFS_READY is the URL of this node's /readyz.

It keeps one IMAP connection to each server, without logging in, and sends a NOOP twice a second. A server that
does not answer is listed in the file emberfs-down in Dovecot's base_dir, and its users are then served here.
A server that has lost its power resets no connection, so this resets them with `ss`, and the clients reconnect.
A live kernel ignores new connections too while Dovecot's queue is full, so a silent server is first pinged.

Silence is counted in rounds, and only while this server's own Dovecot answers. So neither a pause of this machine
nor a wrong port makes the others look dead.

If this server's own Dovecot hangs, this kills its workers, whose locks would keep their users from the other servers.
If its node is cut off, this ends its IMAP sessions, which would hear of no new mail.
"""

import contextlib
import fcntl
import http.client
import itertools
import os
import re
import resource
import select
import signal
import socket
import struct
import subprocess
import sys
import termios
import threading
import time
import urllib.error
import urllib.request
from pathlib import Path

ROUND_MS = 500
# After this many rounds without an answer, a server gets no new connections.
DOWN_AFTER = 4
# Its connections are ended once its kernel has acknowledged nothing and answered no ping for this long. The map then names
# its volumes' next primaries, so its clients log in during the last second of the takeover.
DEAD_AFTER = 4
# Or once its Dovecot has been silent for this long. One that is only busy must not lose its clients.
HUNG_AFTER = 30
# They are ended again for so many rounds, for those that were begun just then.
ENDING_ROUNDS = 6
# A Dovecot that was told to stop answers old connections for 30 s more, so they are renewed after this many rounds.
# Dovecot logs each, so a large fleet renews only so many in a round, on average.
RENEW_AFTER, RENEWALS_MAX = 20, 5

# The sessions are ended once the node has said so many times in a row, a second apart, that it is not ready.
CUT_OFF_AFTER = 5

# The programs that can hold a lock on a mailbox.
WORKERS = {"imap", "pop3", "lmtp", "managesieve", "indexer-worker", "doveadm-server"}
# Where the kernel has a worker wait for its client.
IDLE = {"ep_poll", "do_epoll_wait"}

DOWN_FILE = Path("emberfs-down")
# A service reports to Dovecot's master through this descriptor, which the master closes at a stop or a reload.
MASTER = 5

# For each address family: ICMP's number, an echo request, and the type of its reply. IPv6 fills in the checksum.
ECHOES = {
    socket.AF_INET: (socket.IPPROTO_ICMP, struct.pack("!BBHI", 8, 0, 0xF7FF, 0), 0),
    socket.AF_INET6: (socket.IPPROTO_ICMPV6, struct.pack("!BBHI", 128, 0, 0, 0), 129),
}


class Ping:
    def __init__(self, family: socket.AddressFamily, address: str) -> None:
        protocol, request, self.reply_type = ECHOES[family]
        self.link = socket.socket(family, socket.SOCK_RAW | socket.SOCK_NONBLOCK, protocol)
        self.link.connect((address, 0))
        self.link.send(request)

    def was_answered(self) -> bool:
        with self.link, contextlib.suppress(OSError):
            while packet := self.link.recv(256):
                # Only IPv4 passes its header on.
                header = (packet[0] & 15) * 4 if self.link.family == socket.AF_INET else 0
                if packet[header] == self.reply_type:
                    return True
        return False


class Server:
    def __init__(self, address: str, port: int) -> None:
        self.address, self.port = address, port
        # Rounds without an answer, without an acknowledgement, and with neither an answer nor a refusal.
        self.unanswered = self.unacknowledged = self.ignored = 0
        # Rounds with neither an acknowledgement nor the answer to a ping.
        self.lifeless = 0
        self.has_answered = False
        self.ping: Ping | None = None
        self.link = self.connect()

    def connect(self) -> socket.socket:
        link = socket.socket(socket.AF_INET6 if ":" in self.address else socket.AF_INET)
        link.setblocking(False)
        # It is under way, or the next round finds that it has failed.
        with contextlib.suppress(OSError):
            link.connect((self.address, self.port))
        return link

    def reconnect(self) -> None:
        self.link.close()
        self.link = self.connect()

    def ask(self, counts_silence: bool) -> None:
        """Takes the answer to the last round's question, and asks again."""
        self.unanswered += counts_silence
        self.unacknowledged += counts_silence
        self.ignored += counts_silence
        try:
            (queued,) = struct.unpack("i", fcntl.ioctl(self.link, termios.TIOCOUTQ, bytes(4)))
            self.take_answer()
            # This fails while the connection is still being made.
            self.link.send(b"w NOOP\r\n")
            if not queued:
                self.unacknowledged = 0
        except BlockingIOError:
            pass
        except (ConnectionRefusedError, ConnectionResetError):
            self.unacknowledged = self.ignored = 0
            self.reconnect()
        except OSError:
            self.reconnect()
        # TCP backs off, and would find a server that has returned only minutes later.
        if self.unacknowledged > ENDING_ROUNDS + DEAD_AFTER and self.unacknowledged % 4 == 0:
            self.reconnect()
        self.look_for_life(counts_silence)

    def look_for_life(self, counts_silence: bool) -> None:
        ping, self.ping = self.ping, None
        is_alive = (ping and ping.was_answered()) or self.unacknowledged == 0
        self.lifeless = 0 if is_alive else self.lifeless + counts_silence
        if self.unacknowledged and self.lifeless < DEAD_AFTER + ENDING_ROUNDS:
            with contextlib.suppress(OSError):
                self.ping = Ping(self.link.family, self.address)

    def take_answer(self) -> None:
        with contextlib.suppress(BlockingIOError):
            reply = self.link.recv(65536)
            if not reply:
                raise ConnectionResetError
            if re.search(rb"(?m)^(w OK|\* OK \[)", reply):
                self.unanswered = self.ignored = 0
                self.has_answered = True


def log(text: str) -> None:
    """The first two bytes have Dovecot log the line as information, and not as an error."""
    print(f"\x01\x02{os.getpid()} {text}", file=sys.stderr, flush=True)


def read_hosts() -> dict[str, str]:
    hosts = os.environ["EMBERFS_HOSTS"]
    if hosts.startswith("/"):
        hosts = re.sub(r"#.*|[\"']", "", Path(hosts).read_text("utf-8-sig", "replace"))
    return dict(re.findall(r"(\d+)\s*=\s*([^,\s]+)", hosts))


def end_connections(servers: list[Server], ports: list[int], ends: list[str]) -> None:
    """Resets the connections with some servers that have a mail port at one of these ends, and those being made."""
    if not servers:
        return
    hosts = " or ".join(f"dst [{it.address}]" if ":" in it.address else f"dst {it.address}" for it in servers)
    services = " or ".join(f"{end} = :{port}" for end in ends for port in ports)
    command = ["ss", "--kill", "--tcp", "--numeric", "state", "connected", f"( {hosts} ) and ( {services} )"]
    subprocess.run(command, stdout=subprocess.DEVNULL, check=False)


def kill_workers(programs: set[str], number: int) -> None:
    """SIGTERM goes only to those that are between commands. `on-move` says why."""
    for stat in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):
            pid, _, rest = stat.read_text(errors="replace").partition(" (")
            name, _, fields = rest.rpartition(") ")
            if name in programs and int(fields.split()[1]) == os.getppid():
                if number == signal.SIGKILL or stat.with_name("wchan").read_text() in IDLE:
                    os.kill(int(pid), number)


def watch_node(url: str) -> None:
    refusals = 0
    while True:
        time.sleep(1)
        try:
            urllib.request.urlopen(url, timeout=5).close()
            refusals = 0
        except urllib.error.HTTPError as error:
            refusals = refusals + 1 if error.code == 503 else 0
        except (OSError, http.client.HTTPException):
            continue
        if refusals == CUT_OFF_AFTER:
            log("this server's node is not ready, so its IMAP sessions are ended")
            kill_workers({"imap", "imap-hibernate"}, signal.SIGTERM)


def publish(down: set[str]) -> None:
    draft = DOWN_FILE.with_suffix(".new")
    draft.write_text("".join(f"{address}\n" for address in sorted(down)))
    draft.chmod(0o644)
    draft.replace(DOWN_FILE)


def watch(ports: list[int], master: "select.poll") -> None:
    servers: dict[str, Server] = {}
    down: set[str] = set()
    publish(down)
    for rounds in itertools.count(1):
        if master.poll(ROUND_MS):
            return
        hosts = read_hosts()
        servers = {address: servers.get(address) or Server(address, ports[0]) for address in hosts.values()}
        own = servers.get(hosts.get(os.environ["EMBERFS_NODE"], ""))
        if own is None or len(servers) == 1:
            continue
        own.ask(counts_silence=True)
        if own.unanswered == HUNG_AFTER:
            log(f"{own.address} does not answer on port {own.port}, so no server is watched")
        # The other servers end their connections with this one now. A wrong address has never answered.
        if own.ignored == HUNG_AFTER and own.has_answered:
            log("this server's Dovecot hangs, so its workers are killed")
            kill_workers(WORKERS, signal.SIGKILL)
        others = [server for server in servers.values() if server is not own]
        for server in others:
            server.ask(counts_silence=own.unanswered == 0)
        if rounds % max(RENEW_AFTER, len(servers) // RENEWALS_MAX) == 0:
            for server in others:
                if server.unanswered == 0:
                    server.reconnect()
        now_down = {server.address for server in others if server.unanswered >= DOWN_AFTER}
        for address in sorted(now_down ^ down):
            log(f"{address} does not answer, so its users are served here" if address in now_down else f"{address} is back")
        if now_down != down:
            publish(down := now_down)
        if own.unanswered == 0:
            dead = [it for it in others if 0 <= it.lifeless - DEAD_AFTER < ENDING_ROUNDS]
            end_connections(dead, ports, ["dport", "sport"])
            # Its machine lives, so a mail server or a balancer there keeps its connections to this one.
            hung = [it for it in others if 0 <= it.ignored - HUNG_AFTER < ENDING_ROUNDS]
            end_connections(hung, ports, ["dport"])


def main() -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    # The master kills a service that has not reported its pid, its generation and its room for clients.
    os.write(MASTER, struct.pack("iII", os.getpid(), int(os.environ["GENERATION"]), 1))
    master = select.poll()
    master.register(MASTER, select.POLLERR)
    if url := os.environ.get("EMBERFS_READY"):
        threading.Thread(target=watch_node, args=[url], daemon=True).start()
    watch([int(port) for port in sys.argv[1:]], master)


if __name__ == "__main__":
    main()
