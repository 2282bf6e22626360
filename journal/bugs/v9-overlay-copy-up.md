# V9. overlayfs could not copy up a file for a root without capabilities

Found by a review, in the attack on [a fix](written-file-keeps-old-mode.md#attack) that caused it.

## How it showed

A directory of the mount was the lower layer of an overlay. Root without capabilities, as in a container, got `EACCES` from a `chmod` of its own file of mode 000.

## Cause

overlayfs reads the file with the capabilities of whoever mounted it. Neither the request nor `/proc` shows those, so the primary judged the open by the caller's.

## Fix

The kernel's word is taken when root reads a file of its own, unless the file's mode or owner has changed elsewhere while it was open here (`fuse/src/capabilities.rs`). That lets nobody in, since an owner can change the mode anyway.

**What remains.** The error stays for another user's file, and for an overlay that an ordinary user has mounted (case V9b).

We first took the kernel's word for any open by root with `O_NOATIME`, which overlayfs uses and which the kernel allows only to an owner or with `CAP_FOWNER`. Case V9 still failed. A trace showed that overlayfs opens the file
a second time without that flag, and that request looks like any other. To trust every such open would let a root without capabilities read other users' files whenever the kernel has an old mode, so we did not.

## Test

Case V9.

## Cost

None that we know of.

## Attack

An independent review had root without capabilities use files that another machine had just given mode 000, and an owner of 0, 1 or 1001. It opened them for reading, for writing and with `O_TRUNC`, and read a user attribute.
All 48 calls gave `EACCES`, as on tmpfs. Half of them ran beside a loop of `fallocate`, which keeps the old mode in the kernel. These calls were made on the mount itself, and not through an overlay. By reading, the trust covers only files of user 0, and only reads.

## Why the rest stays

The kernel's stack, which now [shows io_uring](m1-io-uring-position.md#the-kernels-stack), would also show that overlayfs makes an open. But it does not show who mounted the overlay, and any user can mount one in a user namespace.
To trust such opens would let that user read a file by a mode that the kernel has kept too long, which a loop of `fallocate` arranges. We judged that from the code, and kept the needless error.

## Attempts

We then built it in two forms, and ran each on three real nodes. Both mend case V9b. As a check, an ordinary user mounted an overlay in a user namespace. Beside a loop of `fallocate`, another machine gave root's file mode 0600, and then wrote a secret into it.

| the kernel's word is taken | the user read the secret |
| --- | --- |
| Never, as today | in 0 of 20 rounds |
| If the caller's stack shows overlayfs | in 20 of 20 |
| The same, unless the kernel has yet to keep a new mode of the file | in 0 of 20, but in 18 of 20 if the loop ended while the `open` stalled after its check |

The request does not say by which mode the kernel has judged it. Both forms trade a needless error for a leak, so we dropped them. We did not try to remember, for each thread, whether the kernel had kept its last reply.
