"""The hosts that are not servers: etcd's members, and the observer.

The observer suffers no fault. It hands out configurations, receives records, and has the
reference clock, the S3 server and the mail clients.
"""

import http.server
import json
import os
import shutil
import signal
import socket
import tarfile
import threading
import time
from pathlib import Path

from common import CLOCK_PORT, FILES_PORT, MOUNT, S3_KEYS, S3_PORT, run, wait_for

# For each load: volumes, the journal's MiB, and the options of `emberfs check record`.
LOADS = {
    "mail": (12, 32, "--clients 8"),
    "large": (5, 256, "--clients 6 --write-size 200000 --rest-ms 300"),
    "library": (9, 64, "--clients 8 --way library"),
    "lock": (1, 256, "--clients 64 --contenders 60 --shared 1"),
    "hot-file": (1, 256, "--clients 60 --shared 1"),
}
LEAD_SECONDS = 12
REPOSITORY = "s3://audit/mail"


def certify(site):
    """Makes an authority for etcd, and one certificate for all its members and clients."""
    site.certificates.mkdir(parents=True, exist_ok=True)
    os.chdir(site.certificates)
    request = "openssl req -x509 -nodes -days 30 -newkey ec -pkeyopt ec_paramgen_curve:P-256".split()
    run(*request, *"-subj /CN=authority -keyout ca.key -out ca.pem".split())
    names = ",".join(["IP:127.0.0.1"] + [f"DNS:{host}" for host in site.etcd])
    run(
        *request,
        *"-subj /CN=root -keyout etcd.key -out etcd.pem -CA ca.pem -CAkey ca.key".split(),
        *["-addext", f"subjectAltName={names}", "-addext", "basicConstraints=CA:FALSE"],
    )


def etcd(site):
    """Starts this host's member of etcd."""
    trusted = [site.certificates / "ca.pem", *site.work.glob("authority-*")]
    site.work.mkdir(parents=True, exist_ok=True)
    (site.work / "trusted.pem").write_text("".join(path.read_text() for path in trusted))
    members = ",".join(f"{host}=http://{host}:2380" for host in site.etcd)
    options = f"""--name {site.host} --data-dir {site.data}/etcd --initial-cluster {members}
        --listen-peer-urls http://0.0.0.0:2380 --initial-advertise-peer-urls http://{site.host}:2380
        --listen-client-urls https://0.0.0.0:2379 --advertise-client-urls https://{site.host}:2379
        --cert-file {site.certificates}/etcd.pem --key-file {site.certificates}/etcd.key
        --client-cert-auth --trusted-ca-file {site.work}/trusted.pem {site.etcd_options}"""
    (site.work / "pid").write_text(str(site.spawn("etcd", "etcd", *options.split()).pid))


def trust(site):
    """Restarts this member of etcd, so that it accepts the certificates of the new cluster's nodes."""
    (site.work / f"authority-{site.observer}").write_bytes(site.download("cluster/ca.pem"))
    os.kill(int((site.work / "pid").read_text()), signal.SIGKILL)
    time.sleep(0.5)
    etcd(site)


def prepare(site, load, seed):
    """Makes the settings of a run, a repository for backups, and the nodes' configurations."""
    os.chdir(site.work)
    start_s3(site)
    write_settings(site, 1, load, seed)
    init = f"emberfs backup init --repo {REPOSITORY} --key-file backup.key".split()
    wait_for("the backup repository", lambda: run(*init, check=False).returncode == 0, step=1)
    enroll(site, f"--journal-mb {LOADS[load][1]} --engine-threads 3 --dovecot")


def prepare_next(site, load, seed):
    """Puts the records of a run aside, and makes the settings of another on the same cluster."""
    number = site.settings()["run"]
    kept = site.work / f"run-{number}"
    shutil.copytree(site.out, kept / "out")
    for path in [site.work / "run.json", *site.work.glob("records*")]:
        path.rename(kept / path.name)
    site.clear_records()
    write_settings(site, number + 1, load, seed)


def write_settings(site, number, load, seed):
    volumes, _, options = LOADS[load]
    options += f" --seed {seed} --nodes {len(site.servers)}"
    settings = {"run": number, "load": load, "volumes": volumes, "options": options, "repo": REPOSITORY}
    (site.work / "run.json").write_text(json.dumps(settings))


def found(site):
    """Creates a cluster with a new name, and starts to serve files."""
    site.erase()
    os.chdir(site.work)
    site.spawn("observer", *site.command("serve"))
    name = f"{site.observer}-{int(time.time())}"
    urls = ",".join(f"https://{host}:2379" for host in site.etcd)
    run(
        *f"""emberfs init --dir cluster --name {name} --etcd {urls}
            --etcd-ca {site.certificates}/ca.pem --etcd-certificate {site.certificates}/etcd.pem
            --etcd-key {site.certificates}/etcd.key""".split(),
        *[f"{host}@{site.racks[host]}" for host in site.servers],
    )


def enroll(site, options):
    """Gives each server a user in etcd, and makes an archive with its configuration."""
    etcdctl = f"""etcdctl --endpoints https://{site.etcd[0]}:2379 --cacert {site.certificates}/ca.pem
        --cert {site.certificates}/etcd.pem --key {site.certificates}/etcd.key""".split()
    wait_for("etcd", lambda: run(*etcdctl, "endpoint", "health", check=False).returncode == 0)
    run(*etcdctl, "user", "add", "root", "--no-password", check=False)
    run(*etcdctl, "auth", "enable")
    options = f"--dir cluster --mount {MOUNT} --data-dir {site.data}/emberfs {options}"
    if site.journals != site.data:
        options += f" --log-dir {site.journals}/emberfs"
    for node in range(1, len(site.servers) + 1):
        run("emberfs", "enroll", node, *options.split())
        with tarfile.open(f"{node}.tar", "w") as archive:
            archive.add(f"cluster/node/{node}", "etc")
            archive.add("run.json")
            if Path("backup.key").exists():
                archive.add("backup.key", "etc/backup.key")


def start_s3(site):
    store = site.work / "s3"
    store.mkdir()
    keys = dict(zip(["accessKey", "secretKey"], S3_KEYS.values()))
    user = {"name": "backup", "credentials": [keys], "actions": ["Admin"]}
    (store / "s3.json").write_text(json.dumps({"identities": [user]}))
    ports = "s3.port s3.port.grpc master.port master.port.grpc volume.port volume.port.grpc"
    ports += " filer.port filer.port.grpc"
    options = f"""-logtostderr server -dir={store} -ip=127.0.0.1 -ip.bind=0.0.0.0
        -master.telemetry=false -master.raftHashicorp -master.volumeSizeLimitMB=4096 -volume.max=32
        -s3 -s3.config={store}/s3.json -s3.port.iceberg=0""".split()
    options += [f"-{name}={S3_PORT + index}" for index, name in enumerate(ports.split())]
    site.spawn("s3", "weed", *options)
    create = ["curl", "-sf", "-X", "PUT", "--aws-sigv4", "aws:amz:us-east-1:s3"]
    create += ["--noproxy", "*", "--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
    create += ["--user", ":".join(S3_KEYS.values()), f"http://127.0.0.1:{S3_PORT}/audit"]
    wait_for("the bucket", lambda: run(*create, check=False).returncode == 0, step=0.5)


class Server(http.server.ThreadingHTTPServer):
    request_queue_size = 256


class Files(http.server.SimpleHTTPRequestHandler):
    def do_PUT(self):
        data = self.rfile.read(int(self.headers["Content-Length"]))
        name = Path(self.path).name
        Path(f".{name}").write_bytes(data)
        Path(f".{name}").rename(name)
        self.send_response(200)
        self.end_headers()


def serve(site):
    """Serves files over HTTP, and the time over UDP."""
    os.chdir(site.work)
    files = Server(("", FILES_PORT), Files)
    threading.Thread(target=files.serve_forever, daemon=True).start()
    now, udp = site.clock(), socket.socket(type=socket.SOCK_DGRAM)
    udp.bind(("", CLOCK_PORT))
    while True:
        asked, sender = udp.recvfrom(64)
        udp.sendto(asked + f" {now()}".encode(), sender)


def announce(site, seconds):
    """Sets the time at which the load begins, and starts the mail clients."""
    settings = {**site.settings(), "start": time.time() + LEAD_SECONDS, "seconds": int(seconds)}
    (site.work / "run.json").write_text(json.dumps(settings))
    site.spawn("mail", *site.command("use-mail"))


VERBS = [certify, etcd, found, trust, prepare, prepare_next, serve, announce]
