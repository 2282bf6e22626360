"""Several members of etcd, with the settings of docs/deploy.md. Member N has the client port 2370 + N."""

import rig


def urls(count):
    return [f"http://127.0.0.1:{2370 + n}" for n in range(1, count + 1)]


def start(client_urls):
    peers = {n: f"http://127.0.0.1:{2380 + n}" for n in range(1, len(client_urls) + 1)}
    cluster = ",".join(f"e{n}={peer}" for n, peer in peers.items())
    members = [
        rig.spawn(
            f"etcd --name e{n} --data-dir etcd{n} --listen-client-urls {url} --advertise-client-urls {url} "
            f"--listen-peer-urls {peers[n]} --initial-advertise-peer-urls {peers[n]} --initial-cluster {cluster} "
            "--initial-cluster-token own --election-timeout 500 --heartbeat-interval 50 "
            "--auto-compaction-retention 24h",
            f"etcd{n}",
        )
        for n, url in enumerate(client_urls, 1)
    ]
    for url in client_urls:
        rig.until("etcd", lambda url=url: takes_writes(url), 20)
    return members


def takes_writes(url):
    return rig.run(f"etcdctl --endpoints {url} --command-timeout 1s put probe x", limit=5)[0] == 0
