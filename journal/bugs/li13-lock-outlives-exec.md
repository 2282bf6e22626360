# LI13. Another thread's lock outlived `exec`

Found by the independent test of the clients at 1156deb3.

## How it showed

One thread opened, locked and closed a file over and over, while another called `execlp`. Of 100 such files, 24 stayed locked for as long as the next program lived.

## Cause

`before_exec` upgraded the lazy files that existed at that moment, so that the kernel would close them. Other threads could open and lock more until the kernel ended them.

## Fix

From `before_exec` on, a process with threads leaves opens and locks to the kernel. It also waits for the files that other threads are closing.

We did not have the node end the lazy files at every `exec`. After an `exec` that bypasses libc, that would silently take away a lock that the next program was meant to keep.

## Cost

The hooks cannot see an `exec` fail, so such a process goes on opening files through the kernel.

## Test

The case LI13.
