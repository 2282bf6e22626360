# PR3. A reload dropped a lock that the `flock` command had taken for its shell

The independent stress test found this at 1156deb3. After `exec 9>FILE; flock 9` and a reload, another machine got that lock and a bystander's, while both holders ran.

Its cause and fix are those of [SH2](sh2-reload-drops-locks.md): the lock's taker had exited. `reloads_keep_a_lock_whose_taker_has_exited_and_those_beside_it` shows it.
