# What an fsync covers on another machine

> - **Problem.** In release 0.3 a lock passed on before its holder's write had committed. An fsync could succeed over a lost write, or fail when nothing was lost.
> - **Options.** Narrow the meaning of fsync, give no write lease on a shared file, or record in the stream which files a node may have leased.
> - **Decision.** Record them, and number each loss (68a5c300). The rules are at the top of `engine/src/primary/losses.rs`.

## The cause

A new primary did not know which files a lost node had leased. It guessed from each file's last writer, and [kept tables of suspects and warnings](bugs/e10c-warnings.md) to remember that guess across later changes.
The guess was wrong in both directions. A fully synced file gave `EIO` after its writer's node had died. Once the table was full, a real loss went unreported.

## The options

Only the last was built.

| option | verdict |
| --- | --- |
| An fsync covers only its own machine's changes. | It weakens promise 1. |
| No write lease on a file that another node has open | In a trial on 0.3, the hot index fell to 0.52 to 0.75 of its rate. |
| A shared file is leased only while the stream names it, by its exclusive lock or in a short list. | Chosen. Every successor then knows the files. |

The design that we started from spared a process that had itself changed the file since the loss. We tell that process too, since it may have wanted to know.
`testing/model/src/losses.rs` checks the rules in every state, and the engine's `directed/losses.rs` has a test for each scenario. [An independent review](checks/calls-after-release-0.3.md) attacked them on real nodes.

## What it costs

- No change on the primary's node returns before its commit while another node has the file open.
- An unlock of a shared file waits until the file's write lease is back.
- A session has at most 32 write leases on shared files that it has not locked. Its other writes wait for the primary.
- An error can still be needless. A loss of over 256 files stands for all files, as does any loss while a node was away. A lease that its holder had not yet used counts as lost.

We measured [all the fixes together](scorecards.md#the-fixes-alone-cd7f24ba), and not this one by itself. The rates of Dovecot's deliveries overlapped those of 0.3.

## A needless error among guests

In [the eighth check](checks/promise-check-8.md) one fsync failed just as the session of a paused guest expired, although a guest keeps no file leases. We first blamed `confirm_within_ms`, which that run had set.
The setting had nothing to do with it. The primary did not know that the node was a guest, and so sent a write lease with each lock. The guest returned it at once, unless it was paused in that round trip.
`the_loss_of_a_guest_that_has_just_been_given_a_lock…` gave the same error every time. A guest now tells each primary to grant it no leases, which also saves it those messages.
