# The library forgets a descriptor that another thread has just opened (V27)

Found while attacking the library's fixes, and wrote none of them.

## How it showed

One thread began a `posix_spawn`, while another closed a file, and then opened and locked a second. A write to the second gave `EBADF`, and another machine got its lock. The review delayed one system call with a seccomp filter, as a busy processor could.

## Cause

When the library finds that a descriptor is no longer a placeholder, it forgets that number's entry. It did so even if the entry had come to stand for another file since it had looked.

## Fix

It now clears the entry atomically, and only if that still stands for the file that it examined.

By reading, the race remained if the other thread gave the number to the same open file again with `dup`, between those two steps. The attack below showed that, and it [has since been fixed](v27-scan-forgets-a-new-copy.md).

## Test

Case V27, which is the review's script. It fails without the fix.

## Cost

None.

## Attack

An independent review found that case V27 passes, and then tried the race with `dup`. With the same two delays, a thread closed a copy of a descriptor, made the copy again and locked it.
Its write gave `EBADF`, and another machine got the lock. That also happens without this fix, and does not happen without the delays.
