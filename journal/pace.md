# The pace: when to poll, and when to work to a beat

> - **Problem.** Each thread decided for itself whether to poll, by how long it had waited for its core. It polled on a [busy machine](bugs/polling-on-a-busy-machine.md), and beside commits of 10 ms, where a node with a twentieth of its load used 1.8 cores.
> - **Decision.** One rule sets the whole node's *pace* five times a second: poll, sleep, or work to a beat. Threads that do not poll cost little, so there may be more of them, and they join sooner.
