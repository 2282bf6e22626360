# RO1. `roll` and `rebalance` reported more than they knew

| how it showed | cause | fix |
| --- | --- | --- |
| `roll` succeeded although its last server was sick. | Only the next server's `ok-to-stop` looked at a restarted node. | Each node must be healthy, or with `--allow-degraded` degraded. "No worse than before" would pass on a second attempt. |
| A hung ssh outlasted `--wait`. | Nothing limited the child. | It is killed 10 s after that time. |
| A resumed roll left its own cordon in place. | It took that for an operator's. | A file in the cluster's directory says which cordons are a roll's. An option in the error's hint would not survive Ctrl-C. |
| Beside a paused node, `rebalance` moved copies onto the fullest disks. | A volume whose primary had not answered counted as empty. | It waits up to 20 s for every volume to be served, and then refuses. |

Case RO1 has the first three. [Balance](../balance.md#a-second-rebalance) has why a second `rebalance` could move more.

## RO2: a cordon that is set during a roll

`roll` read the members once, at its start. So it took a cordon that an operator set later for its own, and lifted it. It now reads them again at each step. Case RO1 sets its cordon during the roll, and failed before.
