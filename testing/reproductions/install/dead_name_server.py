#!/usr/bin/env python3
"""The servers find etcd by DNS, and the first name server in resolv.conf falls silent.

Every lookup still succeeds, after the resolver's default timeout of 5 s.
Variant "takeover": it is lost together with server 1, which has a primary and a member of etcd, as in one rack.
    The other two members have been restarted earlier, so the nodes are connected only to that one.
    Right: a write on server 2 waits, and succeeds.
Variant "commands": nothing else fails. Right: `status --cluster`, `doctor` and `node cordon` succeed.
Variant "restart": two of three name servers are silent, and node 3 restarts. Right: it serves within 45 s.
Control: the name servers keep answering.
"""

import socket
import struct
import time

import machines
import rig
from machines import MOUNT

NAME_SERVERS = ["10.0.0.251", "10.0.0.252", "10.0.0.253"]
silent = set()


def answer_queries(address):
    """A name that ends in the digit N is at 10.0.0.N."""
    server = socket.socket(type=socket.SOCK_DGRAM)
    server.bind((address, 53))
    while True:
        query, client = server.recvfrom(512)
        digit, end = chr(query[12 + query[12]]), query.index(0, 12) + 5
        is_known = digit.isdigit() and query[end - 4 : end - 2] == b"\0\1"
        record = struct.pack("!HHHIH4B", 0xC00C, 1, 1, 300, 4, 10, 0, 0, int(digit)) if is_known else b""
        if address not in silent:
            server.sendto(query[:2] + struct.pack("!5H", 0x8180, 1, is_known, 0, 0) + query[12:end] + record, client)


def use_dns(machine):
    machine.must("echo 127.0.0.1 localhost >/etc/hosts")
    machine.must(f"printf 'nameserver %s\\n' {' '.join(NAME_SERVERS)} >/etc/resolv.conf")


def silence(count):
    silent.update([] if rig.CONTROL else NAME_SERVERS[:count])


def connections(servers):
    """The members of etcd to which the nodes 2 and 3 are connected."""
    lines = "\n".join(servers[number].must("ss -Htnp state established dport = :2379") for number in (2, 3))
    return {line.split()[3].split(":")[0] for line in lines.splitlines() if "emberfs" in line}


def takeover(servers):
    servers[1].must(f"emberfs volume create --primary 1 {MOUNT}/mail")
    member = rig.must("etcdctl --endpoints 10.0.0.1:2379 endpoint status").split(", ")[1]
    for number in 2, 3:
        # Only the leader obeys. With member 1 leading, these restarts cause no election.
        rig.run(f"etcdctl --endpoints 10.0.0.{number}:2379 move-leader {member}")
    time.sleep(3)
    for _ in range(4):
        for number in 2, 3:
            servers[number].must("systemctl restart etcd"), servers[number].await_etcd()
        rig.until("a healthy cluster", servers[2].is_healthy)
        time.sleep(3)
        if connections(servers) == {"10.0.0.1"}:
            break
    is_hit = connections(servers) == {"10.0.0.1"}
    silence(1)
    rig.must("ip link set v1 nomaster")
    servers[1].cut_power()
    start, errors = time.monotonic(), 0
    while servers[2].run(f"dd if=/etc/hostname of={MOUNT}/mail/new conv=fsync")[0] and time.monotonic() < start + 40:
        errors += 1
        time.sleep(0.2)
    rig.need_hit(errors or is_hit, "a survivor was already connected to another member")
    return not errors, f"the volume was back after {time.monotonic() - start:.1f} s, and {errors} writes had failed"


def commands(servers):
    silence(1)
    servers[2].must("getent ahosts etcd1")
    failed = [it for it in ("status --cluster", "doctor", "node cordon 3") if servers[2].run(f"emberfs {it}", show=True)[0]]
    return not failed, f"beside a healthy etcd these commands fail: {failed}"


def restart(servers):
    silence(2)
    servers[3].must("getent ahosts etcd1 && systemctl restart emberfs")
    serves = rig.eventually(lambda: time.sleep(1) or servers[3].serves(), 45)
    servers[3].run("emberfs status | head -2", show=True)
    return serves, "node 3 serves" if serves else "after 45 s node 3 serves nothing"


def case():
    machines.network()
    for address in NAME_SERVERS:
        rig.must(f"ip addr add {address}/24 dev br0")
        rig.background(answer_queries, address)
    servers = machines.cluster_beside_etcd(machines.package("new"), use_dns)
    return {"takeover": takeover, "commands": commands, "restart": restart}[rig.VARIANT](servers)


machines.main(case)
