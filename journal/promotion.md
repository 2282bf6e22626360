# A promotion as a state machine

> - **Problem.** Eight flags and options implied how far a promotion had come, and of which kind it was. So `promote` could finish an interrupted drill, and report success with 4 of 15 messages.
> - **Decision.** The root volume stores a kind and a phase. One function decides what a command may do with them, and one loop runs the phases, over a trait for the cluster and the repository.
> - **Its number.** A test runs every history of three commands, with a crash after each step of the first two, at both protocol versions.

## The phases

| phase | a real promotion | a drill | `--as-is` |
| --- | --- | --- | --- |
| `Trying` | The followers apply what is there. A failure leaves the repository to the first cluster. | | |
| `TakingOver` | | | |
| `Applying` | They apply what has come since. | begins here | |
| `Opening` | Each volume is marked, and then opened. | the same | begins here |
| `Restoring` | Unmade volumes and moved files | the same | only the report |

Before `Opening` any command starts afresh. From then on the kind is fixed. A real promotion and a drill refuse to finish each other. `--as-is` finishes either, since the repository can die at any time, and says so.

## What to check before the takeover

| option | verdict |
| --- | --- |
| Plan a restore, and look for doubts | SY6, SY7 and SY9 all had sound plans. The faults were in the followers. |
| Apply first, and take over afterwards | A backup can end in between, and its mail would be missing. |
| **Apply, take over, and apply again** | Chosen. It meets whatever would fail, by doing it. The second round usually finds nothing new. |

What remains is a backup that ends between the two rounds and is damaged, and the restores of `Restoring`.

## Version 5

Release 0.6 drops the fields that it does not know, so the state is stored only at version 6. Refusing to promote until `finalize` was rejected: a region can be lost during an upgrade.
But the old fields are enough. A promotion that has opened no volume can begin again, and an open volume shows whether the repository was taken over. So the state is derived from them when none is stored.
That also covers a promotion that release 0.6 began. It cannot exclude a second `promote` that runs at the same time, which only the orders' numbers then do.

## Cost

One more round of the followers, which is a plan for each volume.

## Attack

An independent check killed 12 drills, 12 `follow --discard` and up to 30 promotions in a row, at rising or random delays, with six volumes. It did the same at version 5, with two nodes of release 0.6.
Both standbys ended with 180 of 180 messages. The state machine held. [What it found](bugs/sa1-erasures-trust-a-date.md) was around it.
