#!/usr/bin/env python3
"""A file that the library opened with O_NOFOLLOW must keep its locks and its fence when its process forks.

VARIANT is one of:
  fcntl   (the default) A holder forks. Right: another node cannot take the lock, and so no synced update is lost.
  sqlite  The same with SQLite, which uses that flag. Right: both committed rows are there. Its control does not fork.
  flock   A holder forks and exits, as a daemon does. Right: the child has the lock.
  close   A holder of a flock forks a child that exits, and closes the file. Right: the lock is free.
  fence   A holder loses its lock in a cut, gets EIO, and forks. Right: its descriptor still fails.
The other controls leave out O_NOFOLLOW. Only `fence` has a fault.
"""

import time

import rig

FORK = "os.waitpid(os.fork() or os._exit(0), 0)[1]"


def sqlite(holder, other, near, far):
    for process, path in (holder, near), (other, far):
        process.must(f"globals().update(db=__import__('sqlite3').connect('{path}', 30, isolation_level=None))")
    holder.must("db.execute('create table t (who)').rowcount")
    holder.must("db.execute('begin immediate').execute('insert into t values (1)').rowcount")
    rig.CONTROL or holder.must("__import__('subprocess').call('true')")
    other.begin("db.execute('insert into t values (2)').rowcount")
    answer = other.answer(2)
    first = holder.ask("db.execute('commit').rowcount")
    answer = other.answer() if answer == "waiting" else answer
    rows = other.ask(f"__import__('sqlite3').connect('{far}').execute('select who from t').fetchall()")
    return rows == [(1,), (2,)], f"the commits gave {first} and {answer}, and the table has {rows}"


def case():
    (cluster := rig.Dev()).volume("v")
    holder, other, kind = rig.Process(rig.LIBRARY), rig.Process(), rig.VARIANT or "fcntl"
    near, far = (f"{cluster.mount(node)}/v/file" for node in (2, 3))
    if kind == "sqlite":
        return sqlite(holder, other, near, far)
    rig.save(far, b"")
    own = holder.must(f"os.open('{near}', os.O_RDWR | os.O_NOFOLLOW * {not rig.CONTROL})")
    fd, lock = other.must(f"os.open('{far}', os.O_RDWR)"), "flock" if kind in ("flock", "close") else "lockf"
    attempt = f"fcntl.{lock}({fd}, fcntl.LOCK_EX | fcntl.LOCK_NB)"
    holder.must(f"fcntl.{lock}({own}, fcntl.LOCK_EX)")
    if kind == "fence":
        cluster.fault("cut 2")
        rig.until("the lock to pass on", lambda: other.ask(attempt) is None)
        other.must(f"(os.write({fd}, b'second'), os.fsync({fd}))")
        cluster.fault("heal 2")
        rig.until("the node's return", lambda: rig.serves(f"{cluster.mount(2)}/v"))
        rig.need([holder.ask(f"os.write({own}, b'stale!')") for _ in range(2)] == ["EIO"] * 2, "no fence")
        holder.must(FORK)
        answer = holder.ask(f"os.write({own}, b'stale!')")
        return answer == "EIO", f"the fenced descriptor gave {answer}, and the file has {rig.contents(far)}"
    if kind == "flock":
        holder.ask("os.fork() and os._exit(0)")
        holder.child.wait(), time.sleep(0.5)
    else:
        holder.must(FORK)
    if kind == "close":
        holder.must(f"os.close({own})")
    is_taken = rig.eventually(lambda: other.ask(attempt) is None, 10 if kind == "close" else 0)
    if kind == "fcntl":
        is_taken and other.must(f"(os.write({fd}, b'other'), os.fsync({fd}))")
        holder.must(f"(os.write({own}, b'first'), os.fsync({own}))")
    return is_taken == (kind == "close"), f"another node got the lock: {is_taken}. The file has {rig.contents(far)}"


rig.main(case)
