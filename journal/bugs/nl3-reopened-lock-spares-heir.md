# NL3. A job under an inherited `flock` was not fenced if its parent had opened the lock's file again

The independent test of the clients and connectors found this at 1156deb3.

## How it showed

A daemon stayed down for 4 s. A lock's taker got `EIO`, closed the file, and later opened it again. Its child then overwrote the next holder's synced update, and exited with 0.

## Cause

The supervisor had failed the close, so no daemon knew of it. The inspection compared the child's descriptor with the parent's new one, and cleared the child because they differed.

## Fix

The taker of a lost lock is never used for that comparison. A prober identifies the descriptor instead. That also covers a close that the mount fails by itself during a cut.

## Cost

After a loss, each inspection of a process that has the locked file open starts a prober.

## Test

`an_inspection_leaves_out_a_process_lock_and_distrusts_a_taker_that_may_have_closed_its_file` in the engine, and the case NL3.
