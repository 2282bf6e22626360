# MA4. Dovecot's workers outlived their node, and went on showing an old mailbox

The independent test with real mail software found this at 1156deb3.

## How it showed

After a restart of the whole node, workers logged `EIO` and lived on. A session that had been silent meanwhile answered OK, and never showed new mail.

## Cause

The invalidator failed the mount's last requests without the `fail_stop` list. Later calls on old descriptors gave `ENOTCONN`, which the kernel makes up by itself.
Dovecot then opened its log again on the new mount, and took it for another file.

## Fix

The invalidator uses the list. The supervisor kills each listed program that has a descriptor, a lazy file or its working directory on a mount that has ended.
It does so as it stops, and again before it mounts, since the last supervisor may have been killed. It finds them as for [SH7](sh7-restart-spares-heirs.md).

The finding proposed to look only at descriptors. That would miss a worker under the library, whose lazy files the kernel does not know.

## Cost

Stopping a node ends its Dovecot sessions. Each start and stop reads the program name of every process.
Between a kill of the supervisor and the next start, a worker on the bare mount still gets `ENOTCONN`, but none of its calls on the mount can succeed.

## Test

`the_end_of_a_mount_kills_the_fail_stop_programs_that_use_it_and_no_others` (`node`), and the cases MA4a and MA4b.

## A reply that the invalidator fails

One `EIO` still escaped the list. If a daemon stalls just as it answers an `lseek`, the invalidator fails that request, and it did not know whose it was. It now asks the daemon to name the thread.

The invalidator does not know which of those requests have been answered. To kill after a successful error would be too late, and to kill before it would hit threads that were answered long ago.
So it first acknowledges an interruption of the request, which the kernel refuses if the request has ended. A failed read of a mapped page gives `SIGBUS`, and is left alone.
The case MA4c stalls the reply with `strace`, and got `EIO` before this change.
