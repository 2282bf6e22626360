# The operators' commands at 10,000 volumes

## What was run

Four nodes on three shared cores of a busy machine, with their disks on tmpfs and the map in a directory. Each node had 7,500 copies. Each figure is one run of the release build.

| commands | seconds |
| --- | --- |
| `locate`, `lease-term`, `status`, `volume set`, `volume move`, `node drain --dry-run`, `disk list`, `doctor`, `fsck` of one volume | 0.2 to 0.7 |
| `volume list`, `rebalance --dry-run`, `node list`, `status --cluster`, `node cordon --dry-run`, `ok-to-stop`, `volume create` of one | 0.7 to 1.3 |
| `top --json`, and with `--cluster`, which sample for a second | 3.0, 3.5 |
| **`du`** | **stopped after 25, at 256 lines** |

## `du`

Before each scan, the node fetched its whole status to learn how much of that one volume was committed. So the time grew with the square of the number of volumes. It now asks the volume's shard, and case DU1 counts the requests.

| one run each | before, the release build | after, the quick build |
| --- | --- | --- |
| `du --all` of 2,000 empty volumes | 19.2 s | 2.1 s |
| `du --all` of 230,000 empty homes in ten volumes | | 1.5 s |

## What is left

- `du` was not timed again at 10,000 volumes, because that cluster did not start again (CS1). Its engine threads were busy throughout, and the epochs rose from 4 to 6 in two minutes.
  We suppose that the elections outlast their own timeouts when a node has under one core for 7,500 copies, and have not traced it.
- `volume create` took 17 ms for each of the first 500 volumes, and 160 ms for each of the last 2,500. The nodes' heartbeats and the directory map's polling took half of the cores by then, and emulated guests most of the rest. It was not tried with etcd.
