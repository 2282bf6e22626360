"""selftest.py RUN: proves that check.py can fail. RUN must pass; each mutation of a copy of it must break its rule.

A run of 0-calm.plan gets MUTATIONS, one of 0-calm-all.plan MORE_MUTATIONS, and one of backups.plan BACKUP_RUN_MUTATIONS."""
import glob, json, os, re, shutil, sys, tempfile
import check


def edit(run, files, pattern, change, every=False):
    """Rewrites the last match in the first file that has one, or in every file."""
    done = False
    for path in sorted(glob.glob(f"{run}/{files}")):
        text = open(path).read()
        for match in list(re.finditer(pattern, text, re.M))[-1:]:
            open(path, "w").write(text[:match.start()] + (change(match) if callable(change) else match.expand(change)) + text[match.end():])
            done = True
        if done and not every:
            break
    assert done, pattern


def stale_block(run: str, after: int = 10, node: int = 9) -> int:
    """A block is written twice, and synced by 9 µs later. A reader that begins `after` so many gets the first write. Returns when.
    Node 9 has no pulse, and so has never just come back."""
    t, cell = check.Machines(run).start + 5_000_000, "v1/cell/1.0"
    steps = f"create {cell}", f"put {cell} 0 8", f"put {cell} 0 8"
    open(run + "/1.tape", "w").write("1 1 overwriter library\n" + "".join(f"{t} {step} | {t} ok - \n" for step in steps) + f"{t} fsync | {t + 9} ok - \n")
    open(run + "/2.tape", "w").write(f"{node} 1 reader library\n{t + after} read {cell} 1 0 | {t + after} ok - 0 4096 0 1.2*8\n")
    scans(r"^v1 0 END", rf"{cell} 0 1.3*8 1:1\n\g<0>")(run)
    return t + after


def told_only(run):  # a read that the clocks excuse, but that had been told of a later change to its file
    stale_block(run, after=1)
    assert not any(rule == "fresh" for result in check.check(run)[1] for rule, _ in result[0]), "the clocks must excuse it"
    edit(run, "2.tape", r" 0 \|", " 3 |")


def after_pause(run):  # a stale block, on a machine whose pulse has just come back
    when = stale_block(run, node=2)
    for path in glob.glob(run + "/*.pulse"):
        lines = [line for line in open(path) if not 0 < when - int(line.split()[0]) < 1_500_000]
        open(path, "w").writelines(lines[:1] + sorted(lines[1:] + [f"{when}\n"]))


def stale_end(run: str, role: str, way: str = "") -> None:  # At the run's end, a read lacks the last synced append to a mailbox.
    machines = check.Machines(run)
    volume = check.Volume(run, 1, machines)
    path, size = next((path, max(end for _, end in ends)) for path, ends in sorted(volume.log_floor.items()) if ends)
    size, t = max(at for at in volume.logs[path] if at < size), machines.end
    open(run + "/1.tape", "w").write(f"9 1 {role}\n{t} read {path} 0 0 {way} | {t} ok - {size} {size} {size} empty\n")


def no_fsyncs(run):
    begin = check.Machines(run).start + 5_000_000
    for path in check.tapes(run, 1):
        lines = [line for line in open(path) if not (" fsync " in line and 0 < int(line[:16]) - begin < 6_000_000)]
        open(path, "w").writelines(lines)


def passed_over(run):  # A process appends once, and that is lost, while others have the file open and go on to fsync it.
    t = check.Machines(run).start + 5_000_000
    open(run + "/1.tape", "w").write(f"2 1 drifter library\n{t} append v1/log/range0 1 | {t} ok - \n")


def unpublished(run):  # A message is synced and renamed, and is found under its first name.
    t, tmp = check.Machines(run).start + 5_000_000, "v1/box0/tmp/1.0"
    steps = f"create {tmp}", f"put {tmp} 0 2", "fsync", f"rename {tmp} v1/box0/new/1.0"
    open(run + "/1.tape", "w").write("1 1 postman library\n" + "".join(f"{t} {step} | {t} ok - \n" for step in steps))
    scans(r"^v1 0 END", rf"{tmp} 0 1.2*2 1:1\n\g<0>")(run)


def needless_report(run):  # Another node is lost, but it has not written the file.
    t = check.Machines(run).start + 5_000_000
    noted("2 signal KILL daemon", t + 1)(run)
    open(run + "/1.tape", "w").write(f"1 1 drifter library\n{t} open v1/log/far0 | {t} ok - \n{t + 1_000_000} fsync | {t + 1_000_000} EIO - in-fsync\n")


def cut_short(run: str) -> None:  # One long sendfile gives parts of two writes, in pieces, and no daemon restarts.
    machines, scan = check.Machines(run), open(glob.glob(run + "/*-v1.scan")[0]).read()
    path, me = re.findall(r"^(v1/swap/(\d+)\.big) 0 \d+\.\d+\*2040", scan, re.M)[0]
    answer = f"0 1044480 0 BAD-{me}.2*256,BAD-{me}.3*1784 in-pieces"
    open(run + "/1.tape", "w").write(f"1 1 sender mount\n{machines.start} read {path} {me} 0 sendfile | {machines.end} ok - {answer}\n")


def reclaimed_with_a_name(run: str) -> None:  # A node is frozen for a lease term, and then loses a message that nobody has removed.
    t = check.Machines(run).start + 5_000_000
    noted("2 signal STOP daemon", t + 1)(run), noted("2 signal CONT daemon", t + 4_000_000)(run)
    open(run + "/1.tape", "w").write(f"2 1 reader library\n{t} read v1/box0/cur/1.0 1 0 | {t + 4_000_001} ESTALE - in-pread\n")


def reclaimed_too_soon(run: str) -> None:  # A node is frozen for a second, and then loses a file that has been replaced.
    t, path = next((call.began, call.args[1]) for tape in check.tapes(run, 1) for call in check.load_tape(tape)[1] if call.verb == "rename" and call.args[1].endswith(".index"))
    noted("2 signal STOP daemon", t)(run), noted("2 signal CONT daemon", t + 1_000_000)(run)
    open(run + "/1.tape", "w").write(f"2 1 reader library\n{t} read {path} 1 0 | {t + 1_000_001} ESTALE - in-pread\n")


def wrong_offset(run: str) -> None:
    edit(run, "*.tape", r"^(\d+) append (\S+/flock) .* ok .*\n(?=\d+ fsync .* ok )", r"\g<0>\1 offset \2 | \1 ok - 0\n")


def deaf(run: str) -> None:  # A watcher hears nothing throughout.
    machines = check.Machines(run)
    open(run + "/1.tape", "w").write(f"2 1 watcher mount\n{machines.start} watch v1/box0/new | {machines.start} ok - \n{machines.end} heard nothing | {machines.end} ok - \n")


def heard_too_soon(run: str) -> None:  # A watcher hears of the rename that `unpublished` loses.
    unpublished(run)
    t = check.Machines(run).start + 5_000_001
    open(run + "/2.tape", "w").write(f"2 1 watcher mount\n{t} heard v1/box0/new/1.0 | {t} ok - \n")


RECORD = r"\d+\.\d+\*\d+"
scans = lambda pattern, change: lambda run: edit(run, "*-v1.scan", pattern, change, True)
tape = lambda pattern, change: lambda run: edit(run, "*.tape", pattern, change)
MUTATIONS = [
    ("durable", "a mailbox loses its end", scans(rf"^(v1/log/range1 0 {RECORD})\S*", r"\1")),
    ("covered", "an fsync passes over another's lost write", passed_over),
    ("published", "the rename of a synced file is lost", unpublished),
    ("unheard", "a watcher misses deliveries", deaf),
    ("phantom", "a watcher hears of a name that is lost", heard_too_soon),
    ("prefix", "a hole in a mailbox", scans(rf"^(v1/log/dot 0 ){RECORD},", r"\1")),
    ("once", "an append made twice", scans(rf"^(v1/log/range0 0 )({RECORD})(\S*)", r"\1\2\3,\2")),
    ("prefix", "appends out of order", scans(rf"^(v1/log/flock 0 )({RECORD}),(\S*)", r"\1\3,\2")),
    ("prefix", "a locked write is overwritten", scans(rf"^(v1/log/fcntl 0 ){RECORD},", r"\1")),
    ("prefix", "one file of several goes back", scans(rf"^(v1/cell/\S+ 0 {RECORD}),\S*", r"\1")),
    ("prefix", "a delivered message is gone", scans(r"^v1/box\d/(cur|new)/\d+\.\d .*\n", "")),
    ("prefix", "a delivered message is empty", scans(r"^(v1/box\d/(?:cur|new)/\d+\.\d 0 )\S*", r"\1empty")),
    ("intact", "a torn write", scans(rf"^(v1/log/flock 0 \S*,)({RECORD})(?= )", r"\1BAD-\2")),
    ("undivided", "two machines disagree", lambda run: edit(run, "*-v1.scan", rf"^(v1/log/flock 0 \S*),{RECORD}(?= )", r"\1")),
    ("unproven", "a scan is cut short", scans(r"^v1 0 END.*\n", "")),
    ("fresh", "a stale block", stale_block),
    ("fresh", "a stale block, by the side channel alone", told_only),
    ("fresh", "a stale end of a mailbox", lambda run: stale_end(run, "reader library")),
    ("fresh", "an index is missing", tape(r"(\bread \S+index .*\| \d+) ok .*", r"\1 ENOENT - ")),
    ("rejoin", "a stale block after a pause", after_pause),
    ("lost", "a read of what did not last", tape(r"(\bread \S+/log/.*,\d+)\.\d+", r"\1.999999")),
    ("exclusion", "two win O_EXCL", tape(r"ok - taken(?=\n.*\n)", "ok - won")),
    ("deadline", "a slow fsync", tape(r"^(\d+)( fsync \| \d+ ok) -", r"\1\2 fsync:\1:5000001")),
    ("fresh-sendfile", "a stale end from sendfile", lambda run: stale_end(run, "sender mount", "sendfile")),
    ("torn-sendfile", "a sendfile is cut short without a restart", cut_short),
    ("offset", "an append leaves the wrong offset", wrong_offset),
    ("links", "a link count is wrong", scans(r"^(v1/cell/.*):2$", r"\1:1")),
    ("prefix", "an attribute is lost", scans(r"^v1/cell/\S+@ .*\n", "")),
    ("prefix", "half of an exchange", scans(r"^(v1/swap/\d+\.b 0 )\S+", r"\g<1>1.1*2")),
    ("shared", "a write under another's shared lock", tape(r"(steady .* ok - )same", r"\1differs")),
    ("listing", "a listing misses a name", tape(r"(list .* ok - )200", r"\g<1>199")),
    ("available", "EIO without a fault", tape(r"(\bread .*\| \d+) ok .*", r"\1 EIO - ")),
    ("available", "an fsync fails after the loss of a stranger", needless_report),
    ("takeover", "six seconds without an fsync", no_fsyncs),
    ("heals", "fsck fails", lambda run: edit(run, "*.notes", r"(verified v1) 0", r"\1 1")),
    ("reclaimed", "an open file is lost, although it has a name", reclaimed_with_a_name),
    ("reclaimed", "an open file is lost in a short pause", reclaimed_too_soon),
    ("errors", "a strange error", tape(r"(\bread .*\| \d+) ok .*", r"\1 ESTALE - ")),
]


def role(name, pattern, change):
    """Like `tape`, but only in the tapes of one role."""
    return tape(rf"(?P<before>\A\d+ \d+ {name} .*\n(?:.*\n)*?){pattern}", lambda m: m["before"] + change(m))


def last_spans(run):
    """A spanner that appended on v1 and had no error: its tape, its id, the number of its changes, and when it ended."""
    for path in sorted(check.tapes(run, 1)):
        head, calls = check.load_tape(path)
        writes = [i for i, call in enumerate(calls) if call.verb in check.CHANGES]
        if head[2] == "spanner" and sum(calls[i].args[0].endswith(".tail") for i in writes) > 20 and all(call.outcome == "ok" for call in calls):
            return path, os.path.basename(path)[:-5], len(writes), calls[-1].ended
    raise AssertionError("no spanner ran to the end")


def span_on(first):
    """A spanner makes two more writes and an fsync. The first write ends as `first`, and the scan has only the second."""
    def mutate(run):
        path, me, k, t = last_spans(run)
        with open(path, "a") as f:
            f.write(f"{t} put v1/cell/{me}.0 0 8 | {t} {first} - \n{t} put v1/cell/{me}.0 1 8 | {t} ok - \n{t} fsync | {t} ok - \n")
        if first != "ok":
            noted(f"{open(path).read(1)} signal KILL daemon", t - 1)(run)
        scans(rf"^(v1/cell/{me}\.0 0 {RECORD},){RECORD}", rf"\g<1>{me}.{k + 2}*8")(run)
    return mutate


def append_twice(run):
    scans(rf"^(v1/swap/{last_spans(run)[1]}\.tail 0 )({RECORD})", r"\1\2,\2")(run)


def lose_before_kill(run):  # The write in which a drifter was killed lands, and the one before it does not.
    for path in check.tapes(run, 1):
        head, calls = check.load_tape(path)
        me, k = os.path.basename(path)[:-5], sum(call.verb == "append" for call in calls)
        if head[2] == "drifter" and k > 1 and calls[-1].outcome == "ok":
            with open(path, "a") as f:
                f.write(f"{calls[-1].ended} append {' '.join(calls[-1].args)} |")
            return scans(rf"\b{me}\.{k}\*", f"{me}.{k + 1}*")(run)


def mail(verb, change, every=False):
    def mutate(run):
        entries = [json.loads(line) for line in open(run + "/mail.record")]
        for entry in [entry for entry in entries if entry[2] == verb and entry[6]][:None if every else 1]:
            change(entry[6])
        open(run + "/mail.record", "w").writelines(json.dumps(entry) + "\n" for entry in entries)
    return mutate


def expunge_in_vain(run):  # A message that is there at the end was expunged before.
    began, _, _, host, user, _, (_, pairs) = next(entry for entry in map(json.loads, open(run + "/mail.record")) if entry[2] == "last")
    with open(run + "/mail.record", "a") as f:
        f.write(json.dumps([began - 2, began - 1, "expunge", host, user, pairs[0][1], [pairs[0][0], "", 1, False]]) + "\n")


def undo_subscription(run: str) -> None:
    entries = [json.loads(line) for line in open(run + "/mail.record")]
    last = [entry for entry in entries if entry[2] == "subscribed" and entry[6] is not None][-1]
    last[6] = sorted(set(last[6]) ^ {0})
    open(run + "/mail.record", "w").writelines(json.dumps(entry) + "\n" for entry in entries)


def lend_no_seat(run: str) -> None:
    start = check.Machines(run).start
    noted("all thin 1", start)(run), noted("3 power", start)(run)


def confirm_at_once(run: str) -> None:
    t = check.Machines(run).start + 5_000_000
    noted("all apart 2")(run)
    open(run + "/1.tape", "w").write(f"1 1 appender library\n{t} open v1/log/range0 | {t} ok - \n{t} append v1/log/range0 1 | {t} ok - \n{t} fsync | {t + 1} ok - \n")


def noted(text, t=None):
    return lambda run: open(run + "/1.notes", "a").write(f"{t or check.Machines(run).end} {text}\n")


MORE_MUTATIONS = [
    ("prefix", "a killed writer's last write lands without the one before", lose_before_kill),
    ("far-lock", "a write lands after the next holder has looked", role("straddler", r"(?P<call>\d+ fstat .* ok - )\d{5,}(?=\n.* append )", lambda m: m["call"] + "0")),
    ("gap", "a write lands after one that failed and was not made", span_on("EIO")),
    ("prefix", "a write to the second volume is lost with no error", span_on("ok")),
    ("prefix", "an append of a process with two volumes is made twice", append_twice),
    ("private", "a user opens root's file", tape(r"(trespass .* ok - )refused", r"\1allowed")),
    ("private", "a user replaces another's file", tape(r"(lodge .* ok - )kept", r"\1harmed")),
    ("hidden", "a node with an old map hides a message", lambda run: edit(run, "*.notes", r"(sought \S+) 0", r"\1 1")),
    ("upgrade", "finalize is refused", noted("1 said finalize /mnt/emberfs gave 1: refused")),
    ("uid", "one UID for two messages", mail("append", lambda answer: answer.__setitem__(1, answer[1] + 1))),
    ("uid", "a new UIDVALIDITY", mail("last", lambda answer: answer.__setitem__(0, 1))),
    ("mail", "an accepted message is lost", mail("last", lambda answer: answer[1].pop(), True)),
    ("mail", "a message is there twice", mail("last", lambda answer: answer[1].append(answer[1][0]))),
    ("mail", "a message is damaged", mail("last", lambda answer: answer[1].append([99999, -1]))),
    ("expunge", "a message outlives its EXPUNGE", expunge_in_vain),
    ("subscribe", "a confirmed subscription is undone", undo_subscription),
    ("hasty", "a write is confirmed within a round trip", confirm_at_once),
    ("unseated", "a lost server keeps its seats", lend_no_seat),
    ("client", "a client has a copy", noted("5 client")),
    ("standby", "a whole volume differs from its backup", noted("5 followed v1 1")),
    ("unproven", "the standby is never promoted", noted("5 following")),
    ("errors", "a mailbox's handle is stale", tape(r"(open v1/log/\d+ \| \d+) ok - $", r"\1 ESTALE - in-open_by_handle_at")),
    ("available", "a handle fails without an outage", tape(r"(open v1/log/\d+ \| \d+) ok - $", r"\1 ENOMEM - in-open_by_handle_at")),
]


def stale_backup(run: str) -> None:
    first, *_, last = sorted(glob.glob(run + "/*-v1.restored"))
    shutil.copy(first, last)


BACKUP_RUN_MUTATIONS = [
    ("backup", "a backup is an earlier one", stale_backup),
    ("backup", "a backup lacks a message", lambda run: edit(run, "*.restored", r"^v1/box\d/new/.*\n", "", True)),
    ("backup", "a backup has an overwritten block", lambda run: edit(run, "*.restored", r"^(v1/cell/\S+\d 0 \d+)\.\d+", r"\1.1", True)),
    ("backup", "an erased user is restored", noted("5 erased v1 1")),
    ("intact", "old mail has changed", noted("1 stocked v1 1")),
    ("names", "a listing lacks its names", tape(r"(names \S+ \| \d+ ok - )(\S+ ){9,}$", r"\1")),
    ("names", "a listing repeats a name", tape(r"(names \S+ \| \d+ ok - )(\S+ )", r"\1\2\2")),
    ("names", "a replaced file is opened", tape(r"(rotate .* ok - (\d+)\n(?:.*\n){60,}?\d+ spool .* ok - )\d+", r"\1\2")),
    ("fresh", "a block that was read ahead is stale", lambda run: edit(run, "*.tape", r"(read \S+#0 .* ok - 0 0 0 )\S+", r"\1empty", True)),
    ("private", "a dropped capability still counts", tape(r"(shed .* ok - )refused", r"\1allowed")),
]

if __name__ == "__main__":
    breaches = lambda run: {breach for result in check.check(run)[1] for breach in result[0]}
    before = breaches(sys.argv[1])
    assert {rule for rule, _ in before} <= set(os.environ.get("IGNORE", "").split(",")), "the run must pass as it is"
    rules = lambda run: {rule for rule, _ in breaches(run) - before}
    missed = 0
    for rule, what, mutate in MORE_MUTATIONS if os.path.exists(sys.argv[1] + "/mail.record") else BACKUP_RUN_MUTATIONS if glob.glob(sys.argv[1] + "/*.restored") else MUTATIONS:
        with tempfile.TemporaryDirectory() as run:
            shutil.copytree(sys.argv[1], run, dirs_exist_ok=True)
            mutate(run)
            found = rules(run)
        missed += rule not in found
        print("caught" if rule in found else "MISSED", what, sorted(found), flush=True)
    sys.exit(missed > 0)
