"""check.py RUN: holds the tapes and scans in the directory RUN against the promises. Exits 1 on a breach.

It replays each writer's changes, and finds the prefix of them that the final scan shows. That prefix must
exist and include all that was fsynced. Every read must then show a state of that prefix, no older than
what the reader had been told, or than any fsync or read that ended before it began.
A call may fail only where faults.py says that the documents allow it. All machines share one clock.
"""
import bisect, collections, glob, itertools, os, sys
from multiprocessing import Pool
import mail
from faults import Faults, STEP

LEASE, DEADLINE, SECTOR, NEVER = 3_000_000, 5_000_000, 512, 1 << 62  # microseconds, but for SECTOR
LEASE_IDLE = 1_500_000  # A write lease on a file that is open elsewhere is back this long after its last use.
SECOND_TAPE = 8  # what a client with two tapes adds to its id for the second
ABSENT, EMPTY, ZEROS = "absent", "empty", "0.0*8"
UNSURE = {"EIO", "ECONNABORTED", "ENOTCONN", "killed", "SHORT"}  # any other error promises that nothing changed
NAMES = {"create", "rename", "link", "unlink", "mkdir", "rmdir", "exchange"}
CHANGES = NAMES | {"put", "append", "claim", "truncate", "punch", "zero", "grow", "mark"}
Call = collections.namedtuple("Call", "began ended verb args outcome slowest answer line")


def tapes(run, volume):
    return [path for path in glob.glob(run + "/*.tape") if open(path).readline().split()[1:2] == [str(volume)]]


def load_tape(path):
    with open(path) as f:
        head, *lines = f.read().split("\n")
    calls = []
    for line in filter(lambda line: "|" in line, lines):
        asked, answered = (half.split() for half in line.split("|"))
        ended, outcome, slowest = (int(answered[0]), answered[1], answered[2]) if answered else (NEVER, "killed", "-")
        if (outcome, answered[3:]) == ("ENOMEM", ["in-open_by_handle_at"]):  # A handle's error in an outage is judged as any other call's.
            outcome = "EIO"
        calls.append(Call(int(asked[0]), ended, asked[1], asked[2:], outcome, slowest, answered[3:], line))
    return head.split(), calls


def reads_open_file(call: Call) -> bool:
    return call.verb in ("read", "reread", "spool") and call.answer != ["in-open"]


def opened_at(calls: list[Call], call: Call) -> int:
    """When the step began that opened the file of a read. A `reread` names a time just after that step."""
    if call.verb != "reread":
        return call.began
    return max(other.began for other in calls if other.verb == "read" and other.began < int(call.args[1]))


class Machines:
    """From the pulses: when each machine was stopped or dead, and when each client was last alive."""

    def __init__(self, run):
        self.away, self.exits, self.lives = collections.defaultdict(list), {}, collections.defaultdict(list)
        self.faults = Faults(run)
        self.volumes = len({path.rsplit("-", 1)[1] for path in glob.glob(run + "/*.scan")}) or 1
        for path in glob.glob(run + "/*.pulse"):
            node, *lines = [[int(x) for x in line.split()] for line in open(path) if line.endswith("\n")]
            self.exits.update((str(line[1]), line[0]) for line in lines if len(line) == 2)
            self.lives[node[0]].append((lines[0][0], lines[-1][0]))
            self.away[node[0]] += [(a[0], b[0], "paused") for a, b in zip(lines, lines[1:]) if b[0] - a[0] > 1_000_000]
        for node, lives in self.lives.items():
            lives.sort()
            self.away[node] += [(a[1], b[0], "down") for a, b in zip(lives, lives[1:])]
        for who, kind, a, b in self.faults.spells:  # A frozen daemon counts as a pause of its machine.
            if kind == "frozen":
                self.away[int(who)].append((a, b, "paused"))
        self.start = min(lives[0][0] for lives in self.lives.values())
        self.end = max(lives[-1][1] for lives in self.lives.values())

    def waited(self, client, node, call):
        """The longest that one system call took, less the time that its own machine was paused."""
        if call.ended == NEVER:
            a, b = call.began, self.exits.get(client) or self.exits.get(str(int(client) - SECOND_TAPE)) or max(e for s, e in self.lives[node] if s <= call.began)
        elif call.slowest != "-":
            _, a, took = call.slowest.split(":")
            a = int(a)
            b = a + int(took)
        else:
            return 0
        return b - a - sum(max(0, min(b, y) - max(a, x)) for x, y, how in self.away[node] if how == "paused")

    def just_back(self, node, t):
        return next((x for x, y, _ in self.away[node] if y - 50_000 <= t < y + 5_000_000), None)


class Floor:
    """The highest value that had been reached by a given time."""

    def __init__(self, pairs):
        pairs = sorted(pairs)
        self.times, self.best = [t for t, _ in pairs], [0, *itertools.accumulate((v for _, v in pairs), max)]

    def at(self, t):
        return self.best[bisect.bisect_left(self.times, t)]


class Volume:
    def __init__(self, run, number, machines):
        self.name, self.machines, self.found, self.count = f"v{number}", machines, [], collections.Counter()
        self.history, self.survived, self.synced = {}, {}, {}  # by private path; by writer; by writer
        self.log_floor, self.fsyncs, self.worst, self.last_call = collections.defaultdict(list), [], (0, ""), 0
        self.reads, self.claims, self.holds, self.waits = (collections.defaultdict(list) for _ in range(4))
        self.down, self.own = machines.faults.outages(self.name, machines.start, machines.end)
        self.far_name, self.far_holds = f"v{number % machines.volumes + 1}", collections.defaultdict(list)
        self.far_outages = None  # those of the volume that has the straddlers' locks
        self.told, self.truncations = set(), collections.defaultdict(list)
        self.issued, self.returned, self.failed, self.takeovers = {}, collections.defaultdict(list), collections.defaultdict(list), []
        self.lost_appends, self.covering = collections.defaultdict(list), collections.defaultdict(list)  # by log
        self.lease_uses, self.failed_fsyncs = collections.defaultdict(list), {}  # the first by log; the second gives a call's log and its opening
        self.watchers, self.arrivals = [], {}  # The second gives the link or rename that made a name, and whether it survived.
        self.listings, self.spools = [], []
        self.stale_reads, self.removals = [], collections.defaultdict(list)  # The second gives the changes that took a file's last name, by each name it had.
        self.comings, self.goings = collections.defaultdict(dict), {}  # of names in Maildirs: when each change began, and by when all must see it
        if not self.load_scans(run):
            return
        for path in tapes(run, number):
            self.client(os.path.basename(path)[:-5], *load_tape(path))
        for writer in self.placed.keys() | self.owned.keys():
            self.breach("prefix", f"the scan has data of {writer}, which has no tape")
        for path, reads in self.reads.items():
            (self.log_reads if path in self.logs else self.private_reads)(path, reads)
        self.exclusion(), self.far_exclusion(), self.availability(), self.coverage(), self.events(), self.names(), self.rotations(), self.orphans(), self.backups(run)

    def breach(self, rule, text):
        self.found.append((rule, text[:600]))

    def load_scans(self, run):
        scans = {p: {w[0]: tuple(w[2:]) for line in open(p) if line.endswith("\n") and (w := line.split())} for p in sorted(glob.glob(f"{run}/*-{self.name}.scan"))}
        for path in list(scans):
            if int(scans[path].pop(self.name, ["END-0"])[0][4:]) < self.machines.end:
                self.breach("unproven", f"{path} did not finish, or began before the load had ended"), scans.pop(path)
        if not scans:
            return self.breach("unproven", f"nobody read {self.name} back")
        (first, self.final), *others = scans.items()
        self.count["scans"] = len(scans)
        for other, scan in others:
            for path in sorted({p for p, _ in scan.items() ^ self.final.items()}):
                self.breach("undivided", f"{path} differs between {first} and {other}")
        inodes = collections.defaultdict(list)
        for path, (content, *inode) in self.final.items():
            inodes[tuple(inode)].append(content)
        for inode, contents in inodes.items():
            if inode and (len(set(contents)) > 1 or len(contents) != int(inode[0].split(":")[1])):
                self.breach("links", f"inode:links {inode[0]} has {len(contents)} names, with {set(contents)}")
        self.final = {path: entry[0] for path, entry in self.final.items()}
        self.logs, self.placed, self.owned = {}, collections.defaultdict(dict), collections.defaultdict(dict)
        for path, content in self.final.items():
            if "BAD" in content or "UNREADABLE" in content:
                self.breach("intact", f"{path} ends with {[x for x in content.split(',') if x[0].isalpha()][:3]}")
            if "/log/" in path:
                at, self.logs[path] = 0, {}
                for record in content.split(",") if content != EMPTY else []:
                    self.logs[path][at] = record
                    at += int(record.split("*")[1]) * SECTOR
                    if record[0].isdigit():
                        writer, change = record.split("*")[0].split(".")
                        if self.placed[writer].setdefault(int(change), (path, at, record))[:2] != (path, at):
                            self.breach("once", f"{record} is there twice, once in {path}")
                self.logs[path][at] = None  # the end
            elif "/claim/" not in path:
                self.owned[os.path.basename(path).split(".")[0]][path] = content
        return True

    def client(self, me, head, calls):
        node, who = int(head[0]), f"{me} ({head[2]}, node {head[0]}, {head[3]})"
        changes, synced, held, target, sure = [], [], None, None, calls[0].began if calls else 0
        self.last_call = max([self.last_call] + [call.began for call in calls[-1:]])
        opened, offsets = {}, {}  # The second is by the number of the change before.
        if head[2] == "watcher" and calls:
            self.watchers.append((node, who, calls))
            calls = [call for call in calls if call.verb != "heard"]
        if head[2] in ("browser", "poller", "scanner", "stepper"):
            self.count[f"reads by {head[2]}s"] += len(calls)
        for index, call in enumerate(calls):
            self.count[f"calls through the {head[3]}"] += 1
            self.count[call.verb if call.outcome == "ok" else f"error {call.outcome}"] += 1
            waited = self.machines.waited(me, node, call) if call.verb not in ("lock", "farlock") and (call.verb, call.outcome) != ("list", "killed") else 0
            self.worst = max(self.worst, (waited, f"{who}: {call.line[:150]}")) if waited else self.worst
            if waited > DEADLINE:
                self.breach("deadline", f"{waited / 1e6:.2f} s from +{(call.began - self.machines.start) / 1e6:.1f}, {who}: {call.line}")
            if call.outcome == "ESTALE" and reads_open_file(call):
                self.stale_reads.append((node, who, opened_at(calls, call), call))
            if call.outcome not in ("ok", "killed") and (call.verb, call.outcome) != ("read", "ENOENT") and call.verb != "refsync":
                self.failure(node, head, who, call, int(call.args[1]) if call.verb == "reread" else call.began if call.verb == "read" else sure, calls[0].began, target)
            target = call.args[0] if call.verb not in ("fsync", "refsync") else target
            if call.verb in ("fsync", "claim", "list", "unlock", "names", "browse", "rotate", "spool", "shed") and call.outcome == "ok" and (call.verb != "unlock" or len(changes) <= (synced or [(0, 0)])[-1][1]):
                sure = call.began  # A fence from before this call would have shown.
            if call.outcome == "killed" and call.verb != "read":
                self.count["kills within a change" if call.verb in CHANGES else "kills within a wait for a lock" if call.verb.endswith("lock") else "kills within another call"] += 1
            if head[2] == "straddler" and call.verb == "append":
                self.far_holds[call.args[0]].append((me, len(changes) + 1, node, who, *calls[index - 2:index + 1], calls[index:index + 3]))
            if call.answer[:1] in (["allowed"], ["harmed"]):
                self.breach("private", f"+{(call.began - self.machines.start) / 1e6:.2f} {who}: {call.line}")
            if call.verb in CHANGES:
                changes.append(call)
            if call.outcome == "ok" and changes and changes[-1].verb in ("put", "append") and (call.verb == "fsync" or call is changes[-1] and head[3] == "mount"):
                self.haste(who, changes[-1], call)
            if call.verb in NAMES and call.outcome == "ok" and self.machines.faults.dirsync:
                synced.append((call.ended, len(changes)))
            if call.outcome == "EIO" and self.machines.faults.fail_stop:
                self.breach("fail-stop", f"{who}: {call.line}")
            if call.verb == "open":
                opened[target] = call.ended
            if (call.verb, call.outcome, call.args) == ("fsync", "ok", []) and target in self.logs:
                self.covering[target].append((opened[target], who, call))
            if (call.verb, call.outcome) == ("fsync", "EIO") and target in self.logs:
                self.failed_fsyncs[call.line] = target, opened[target]
            if call.verb == "lock" or (call.verb, head[3]) == ("append", "library"):  # A write on the bare mount returns committed.
                self.lease_uses[target].append((node, call))
            if call.verb == "truncate":
                self.truncations[me].append((call.began, call.ended))
            if call.verb == "lock":
                self.waits[call.args[0]].append((call.began, call.began + self.machines.waited(me, node, call) if call.ended == NEVER else call.ended, node, call.outcome))
            if call.verb == "read" and call.outcome in ("ok", "ENOENT"):
                self.reads[call.args[0]].append((node, who, call))
            elif call.outcome != "ok":
                pass
            elif call.verb == "fsync":
                synced.append((call.ended, len(changes))), self.fsyncs.append((call.ended, changes[-1].began if call.args else call.began))
                self.count["O_SYNC writes"] += bool(call.args)
                self.count["fsyncs over 100 ms"] += call.ended - call.began > 100_000
                if call.ended - call.began > 1_000_000 and head[2] not in ("burster", "crowder") and all(b < self.machines.start for *_, b in self.machines.faults.spells):
                    self.breach("cliff", f"{who}: {call.line}")
            elif call.verb == "refsync":
                synced.append((call.ended, max(int(call.args[0]), (synced or [(0, 0)])[-1][1])))
            elif call.answer[:1] == ["differs"] or call.verb == "list" and call.answer[0] != call.answer[1]:
                self.breach({"steady": "shared", "reread": "intact", "list": "listing"}[call.verb], f"{who}: {call.line}")
            elif call.verb in ("names", "rotate", "spool"):
                (self.listings if call.verb == "names" else self.spools).append((who, call))
            elif call.verb == "offset":
                offsets[len(changes)] = call
            elif call.verb == "claim":
                self.claims[call.args[0]].append((call.answer[0], f"{me}.{len(changes)}*1"))
            elif call.verb == "lock":
                held = call
            elif call.verb == "append" and held:
                self.holds[call.args[0]].append((held.ended, call.began, me, len(changes)))
        if head[2] in ("reader", "sender", "browser", "poller", "watcher", "claimer", "lister", "tenant", "intruder", "hoarder", "spooler", "scanner", "stepper", "shedder"):
            return
        if head[2] == "spanner":
            self.after_error(me, node, who, changes)
        self.synced[me], self.issued[me] = Floor(synced), [change.began for change in changes]
        needed = synced[-1][1] if synced else 0
        survived = (self.appends if head[2] in ("appender", "locker", "ranger", "crowder", "dotter", "drifter", "straddler", "trickler", "seeker") else self.replay)(me, who, changes, synced)
        self.survived[me] = survived
        for k, call in offsets.items():
            if k <= survived and int(call.answer[0]) != self.history[me][k][1]:
                self.misread("offset", who, call, f"appended up to {self.history[me][k][1]}")
        self.arrivals.update((change.args[1], (change, k <= survived)) for k, change in enumerate(changes, 1) if change.verb in ("link", "rename") and "/new/" in change.args[1])
        # What must be seen without an fsync: every change through the mount, and names and attributes through the library.
        for k, change in enumerate(changes[:survived], 1):
            if change.verb in ("link", "rename", "unlink"):
                times = change.began, change.ended if change.outcome == "ok" else NEVER
                if "/new/" in change.args[0]:
                    self.goings[change.args[0]] = times
                elif "/new/" in change.args[-1]:
                    self.comings[os.path.dirname(change.args[1])][os.path.basename(change.args[1])] = times
            if change.outcome == "ok" and (head[3] == "mount" or change.verb not in ("put", "append", "punch", "zero", "grow", "truncate")):
                if change.verb == "append":
                    self.returned[change.args[0]].append((change.ended, self.history[me][k][1]))
                else:
                    self.returned[me].append((change.ended, k))
        if survived < needed:
            self.breach("durable", f"{who} fsynced change {needed}, but {survived} are left; first lost: {changes[survived].line}")
        if head[2] == "postman":  # Each of its links and renames names a file that it has just synced.
            named = [k for k, change in enumerate(changes, 1) if change.verb in ("link", "rename") and change.outcome == "ok" and change.began > self.machines.faults.upgraded]
            self.count["names that no fsync followed"] += len(named)
            for k in [k for k in named if k > survived][:1]:
                self.breach("published", f"+{(changes[k - 1].began - self.machines.start) / 1e6:06.2f} {who} lost the name of a synced file: {changes[k - 1].line}")
        if changes and survived == len(changes) and changes[-1].outcome not in UNSURE | {"ok"} and self.differed:
            self.breach("once", f"{who}: made, although refused: {changes[-1].line}")
        for change in changes[survived:]:
            if (change.verb, change.outcome) == ("append", "ok"):
                self.lost_appends[change.args[0]].append((who, change))
        lost = sum(change.outcome == "ok" for change in changes[survived:])
        self.count.update({"writers": 1, "unsynced changes lost": lost, "writers that lost some": lost > 0})

    def haste(self, who: str, write: Call, confirmation: Call) -> None:
        """Where the machines are apart, no second copy can be known to have a write within a round trip."""
        if self.machines.faults.round_trip and write.outcome == "ok":
            took = confirmation.ended - write.began
            if took < self.machines.faults.round_trip:
                self.breach("hasty", f"{who}: {write.line} was confirmed after {took} µs")

    def failure(self, node, head, who, call, since, born, target):
        steps = range(since // STEP, call.ended // STEP + 1)
        own, down = any(step in self.own[str(node)] for step in steps), any(step in self.down for step in steps)
        if head[2] == "straddler":  # It may have lost its lock in the other volume, since a fence would last have shown.
            own = own or self.far_fault(node, since, call.ended) or self.machines.faults.in_turn(since - DEADLINE, call.ended, self.far_name, node)
        own = own or any(born < t + 3_000_000 and t < call.ended for t in self.machines.faults.remounts[str(node)])  # Old descriptors fail for good.
        if call.verb == "fsync" and not (own or down):
            # A file that lost a write on this machine fails the fsync of those who had it open, and of one more.
            last = max((step for step in self.own[str(node)] | self.down if step < steps[-1]), default=None)
            if last and (born < last * STEP or (node, target, last) not in self.told):
                own = True
                self.told.add((node, target, last * (born > last * STEP)))
        faults = self.machines.faults.during(since, call.ended)
        full = any(fault.endswith("full") for fault in faults)
        if call.outcome == "ESTALE" and head[3] == "mount" and call.verb == "read" and call.args[0].endswith(".f") and (call.answer == ["in-open"] or not (own or down)):
            self.breach("moved", f"+{(call.began - self.machines.start) / 1e6:.2f} {who}: {call.line}")
        elif call.outcome == "ENOENT" and (head[2], call.verb) == ("dotter", "unlock") and (own or down):
            pass  # The lock file ended with its session.
        elif call.outcome == "UNMOUNTED":
            self.breach("unmounted", f"+{(call.began - self.machines.start) / 1e6:.2f} {who}: {call.line}")
        elif call.outcome == "EDQUOT" and self.machines.faults.quota and call.verb not in ("fsync", "unlink", "rename", "rmdir", "exchange", "truncate", "punch", "unlock"):
            pass
        elif call.outcome not in UNSURE and not (call.outcome == "ENOSPC" and full) and not (call.outcome == "ESTALE" and reads_open_file(call) and (own or down)):
            self.breach("errors", f"+{(call.began - self.machines.start) / 1e6:.2f} {who}: {call.line}")
        elif not own and down and faults and all(fault.endswith("full") for fault in faults) and (
                call.outcome != "ENOSPC" or call.verb in ("read", "reread", "open", "fstat", "unlink", "rmdir")):  # Full disks refuse only what needs room.
            self.failed["full", node, call.outcome, " + ".join(faults)].append((call.ended, who, call))
        elif own or down:
            self.count["errors that the documents allow"] += 1
        elif self.machines.faults.in_turn(min(since, call.ended - 2_000_000) - DEADLINE, call.ended, self.name, node):
            self.count["errors after two faults in turn"] += 1
        else:
            # The documents admit that an append through the mount can fail in a takeover, so those are told apart.
            rule = "poisoned" if (call.verb, head[3]) == ("append", "mount") and head[2] in ("appender", "crowder") and call.slowest == "-" and faults else "available"
            self.failed[rule, node, call.outcome, " + ".join(faults) or "no fault"].append((call.ended, who, call))

    def coverage(self):
        """An fsync covers every process's append that has returned. One that was made after the descriptor was opened cannot have been lost before."""
        for path, appends in self.lost_appends.items():
            for opened, who, fsync in self.covering[path]:
                for writer, append in [it for it in appends if opened < it[1].began and it[1].ended < fsync.began][:1]:
                    self.breach("covered", f"+{(fsync.began - self.machines.start) / 1e6:06.2f} {who}: {fsync.line} passed over the lost write of {writer}: {append.line}")

    def events(self) -> None:
        """A watcher hears of each delivery, or gets a rescan, within 10 s in which its calls may not fail. It hears of none that is lost."""
        for node, who, calls in self.watchers:
            watched = {call.args[0]: call.ended for call in calls if (call.verb, call.outcome) == ("watch", "ok")}
            sound = [step * STEP for step in range(calls[0].began // STEP, calls[-1].began // STEP) if step not in self.down and step not in self.own[str(node)]]
            heard = collections.defaultdict(list)
            for call in calls:
                heard[call.args[0]].append(call.began)
            for path, (change, survived) in self.arrivals.items():
                box, last = os.path.dirname(path), bisect.bisect(sound, change.ended) + 2 * DEADLINE // STEP
                when = f"+{(change.began - self.machines.start) / 1e6:06.2f}"
                if not survived and path in heard:
                    self.breach("phantom", f"{when} {who} heard of what was lost: {change.line}")
                elif survived and watched.get(box, NEVER) < change.began and last < len(sound):
                    named, rescan = (any(change.began < t < sound[last] for t in heard.get(name, [])) for name in (path, box + "/.emberfs-rescan"))
                    if named or rescan:
                        self.count["deliveries heard by name" if named else "deliveries heard by a rescan"] += 1
                    else:
                        self.breach("unheard", f"{when} beside {self.machines.faults.during(change.began, sound[last])}, {who} missed {change.line}")

    def names(self) -> None:
        """A listing of a Maildir, or a lookup in it, gives each name that is there throughout, and none that is absent throughout."""
        for who, call in self.listings:
            comings, given = self.comings[call.args[0]], collections.Counter(call.answer)
            for name in call.args[1:] or comings.keys() | given.keys():
                may_come, has_come = comings.get(name, (NEVER, NEVER))
                may_go, has_gone = self.goings.get(f"{call.args[0]}/{name}", (NEVER, NEVER))
                if not (has_come < call.began and call.ended < may_go) <= given[name] <= (may_come <= call.ended and call.began <= has_gone):
                    self.misread("names", who, call, f"got {name} {given[name]} times, which came by {has_come} and went by {has_gone}")

    def rotations(self) -> None:
        """An open for appending does not give a working descriptor of a file that had lost its name before."""
        made = {call.answer[0]: call for _, call in self.spools if call.verb == "rotate"}
        newest = Floor((call.ended, call.began) for call in made.values())
        for who, call in self.spools:
            if call.answer[0] in made and made[call.answer[0]].ended < newest.at(call.began):
                self.misread("names", who, call, "opened a file that had been replaced")

    def orphans(self) -> None:
        """An open file gives ESTALE only if it has lost its last name, and its node has been unreachable, since it was opened."""
        rotations = [call for _, call in self.spools if call.verb == "rotate"]
        for node, who, opened, call in self.stale_reads:
            removals = rotations if call.verb == "spool" else self.removals[call.args[0]]
            if not any(opened < removal.ended and removal.began < call.ended for removal in removals):
                self.misread("reclaimed", who, call, "lost a file that still had a name")
            elif not self.machines.faults.was_unreachable(node, opened, call.ended):
                self.misread("reclaimed", who, call, "lost an open file, although its node was reachable")

    def backups(self, run: str) -> None:
        """A restored backup has a prefix of each writer's changes and of each mailbox, with all that was fsynced before it began."""
        for file in glob.glob(f"{run}/*-{self.name}.restored"):
            began, got = int(os.path.basename(file).split("-")[0]), {words[0]: words[2] for words in map(str.split, open(file))}
            ended = int(got.pop(self.name).removeprefix("END-"))
            self.count.update({"backups restored": 1, "files restored": len(got)})
            wrong = [path for path in got if path not in self.logs and path not in self.history and "/claim/" not in path]
            for path, log in self.logs.items():
                records = got[path].split(",") if got.get(path, EMPTY) != EMPTY else []
                if path not in got or records != list(log.values())[:len(records)] or list(log)[len(records)] < Floor(self.log_floor[path]).at(began):
                    wrong.append(path)
            prefixes = {me: range(self.synced[me].at(began), min(k, bisect.bisect(self.issued[me], ended)) + 1) for me, k in self.survived.items()}
            for path, history in self.history.items():
                if "/" in path and prefixes[me := os.path.basename(path).split(".")[0]]:
                    prefixes[me] = [k for k in prefixes[me] if history[bisect.bisect(history, (k + 1,)) - 1][1] == got.get(path, ABSENT)]
                    wrong += [path] * (not prefixes[me])
            if wrong:
                self.breach("backup", f"+{(began - self.machines.start) / 1e6:06.2f} {os.path.basename(file)} is wrong in {wrong}")

    def far_fault(self, node, a, b):
        self.far_outages = self.far_outages or self.machines.faults.outages(self.far_name, self.machines.start, self.machines.end)
        down, own = self.far_outages
        return any(step in down or step in own[str(node)] for step in range(a // STEP, b // STEP + 1))

    def far_exclusion(self):
        """Under a lock in another volume, each append must follow those of all earlier holders, and precede what later holders saw."""
        for path, holds in self.far_holds.items():
            holds.sort(key=lambda hold: hold[4].ended)
            for i, (me, k, node, who, lock, _, write, after) in enumerate(holds):
                if k not in self.history[me]:
                    continue
                end = self.history[me][k][1]
                late = next((hold for hold in holds[i + 1:i + 30] if write.began < hold[4].ended + 60_000_000 and int(hold[5].answer[0]) < end), None)
                if late:
                    # A holder that was still making calls a lease term after it had the lock may have lost that lock to a fault.
                    lost = late[4].ended - lock.ended > LEASE // 2 and write.began - lock.ended > LEASE // 2 or write.outcome != "killed" and self.far_fault(node, lock.ended, late[4].ended)
                    self.breach("far-fence" if lost else "far-lock", f"+{(write.began - self.machines.start) / 1e6:06.2f} beside {self.machines.faults.during(lock.ended, late[4].ended)}, "
                                f"{who}: {write.line} ends at {end}, but {late[3]} had the lock at {late[4].ended} and saw {late[5].answer[0]} bytes")

    def after_error(self, me, node, who, changes):
        """A write that was in flight when its daemon died fences its writer, so no later one may land without it.
        The node may refuse other writes without a fence, if it knows that they were not made. The replay leaves out both kinds."""
        k = next((k for k, change in enumerate(changes[:-1], 1) if change.outcome != "ok"), None)
        if k:
            self.count["writes after an error"] += 1
            final = self.final.get(changes[k - 1].args[0], "").split(",")
            if f"{me}.{k + 1}*8" in final and f"{me}.{k}*8" not in final:
                failed = changes[k - 1]
                if any((name, kind) == (str(node), "restart") and failed.began < a + 10_000 and a < failed.ended for name, kind, a, _ in self.machines.faults.spells):
                    self.breach("gap", f"+{(changes[k].began - self.machines.start) / 1e6:06.2f} beside {self.machines.faults.during(changes[k - 1].began, changes[k].began)}, "
                                f"{who}: {changes[k].line} landed, but not {changes[k - 1].line}")
                changes[k - 1] = changes[k - 1]._replace(verb="mkdir")  # which the replay ignores
                if changes[k].args[0].endswith(".tail"):  # The append has taken its place.
                    changes[k] = changes[k]._replace(args=changes[k - 1].args)

    def follows_lost_lease(self, node, fsync):
        """Whether another node was lost just after writing or locking the file of a failed fsync, whose descriptor is older than that loss."""
        path, opened = self.failed_fsyncs.get(fsync.line, (None, 0))
        for holder, use in self.lease_uses[path] if self.machines.faults.has_leases else []:
            if holder != node and use.began < fsync.ended:
                steps = range(use.began // STEP, min((use.ended if use.ended != NEVER else use.began) + LEASE_IDLE, fsync.ended) // STEP + 1)
                if any(step in self.own[str(holder)] and opened < step * STEP + DEADLINE for step in steps):
                    return True
        return False

    def availability(self):
        start, faults = self.machines.start, self.machines.faults
        for (rule, node, outcome, beside), failures in self.failed.items():
            calls = [it for it in failures if not self.follows_lost_lease(node, it[2])]
            self.count["fsyncs that were told of a lost lease"] += len(failures) - len(calls)
            if not calls:
                continue
            (first, who, call), verbs = min(calls), collections.Counter(call.verb for *_, call in calls)
            self.count[f"errors against `{rule}`"] += len(calls)
            self.breach(rule, f"+{(first - start) / 1e6:06.2f} to +{(max(calls)[0] - start) / 1e6:.2f} {self.name} on node {node}, beside {beside}: {outcome} {dict(verbs)}, as {who}: {call.line}")
        self.fsyncs.sort()
        times = [start, *(ended for ended, _ in self.fsyncs), self.last_call]
        for a, b in zip(times, times[1:]):
            if b - a > DEADLINE and sum(step not in self.down for step in range(a // STEP, b // STEP)) * STEP > DEADLINE and not faults.in_turn(a - 200_000, b, self.name):
                self.breach("takeover", f"{self.name} had no fsync from +{(a - start) / 1e6:.2f} to +{(b - start) / 1e6:.2f}, beside {faults.during(a, b)}")
        for path, waits in self.waits.items():  # No holder keeps a lock for long, so somebody must get it every few seconds.
            granted = sorted([start, self.machines.end] + [b for _, b, _, outcome in waits if outcome == "ok"])
            for a, b in ((a, b) for a, b in zip(granted, granted[1:]) if b - a > 2 * DEADLINE):
                for x, y, node, _ in waits:
                    if sum(step not in self.down and step not in self.own[str(node)] for step in range(max(a, x) // STEP, min(b, y) // STEP)) * STEP > 2 * DEADLINE:
                        self.breach("stuck", f"nobody got {path} from +{(a - start) / 1e6:.2f} to +{(b - start) / 1e6:.2f}, though node {node} asked, beside {faults.during(a, b)}")
                        break
        for t, who, verb, *args in faults.notes:  # from a fault to a primary until an fsync that ended under its successor
            primary = faults.placed(self.name, t)[0]
            if verb in ("power", "crash", "pause", "cut", "oneway") and start < t and primary in who.split(",") + "".join(args[:1]).split(","):
                a, b = max(((a, b) for a, b in zip(times, times[1:]) if t - 200_000 < a < t + LEASE), key=lambda gap: gap[1] - gap[0], default=(t, t))
                if b - a > 1_500_000 and not faults.in_turn(t, b, self.name) and faults.placed(self.name, b + 1_000_000)[0] != primary and not self.down & set(range(t // STEP, b // STEP)):
                    self.takeovers.append((b - t - LEASE, verb))

    def appends(self, me, who, changes, synced):
        self.differed = True
        placed, ends, survived = self.placed.pop(me, {}), {}, 0
        while survived + 1 in placed:
            survived += 1
        if len(placed) > survived:
            self.breach("prefix", f"{who}: change {survived + 1} is missing, but {max(placed)} is there")
        covered = [k for _, k in synced]
        for k, (path, end, record) in sorted(placed.items()):
            if k > len(changes) or changes[k - 1].args != [path, record.split("*")[1]] or end < ends.get(path, 0):
                self.breach("prefix", f"{who}: {record} in {path} is out of order, or was never issued")
            ends[path], i = end, bisect.bisect_left(covered, k)
            if i < len(synced):
                self.log_floor[path].append((synced[i][0], end))
        self.history[me] = placed
        return min(survived, len(changes))

    def replay(self, me, who, changes, synced):
        final, files, survived = self.owned.pop(me, {}), {}, None  # a file is [blocks, attribute, all names so far], shared by its names
        wrong = set(final)  # the paths at which the replay and the scan differ

        def show(k, paths):
            for name in paths:
                blocks, mark, names = files.get(name, (None, ABSENT, set()))
                names.add(name)
                for path, content in (name, ABSENT if blocks is None else ",".join(blocks) or EMPTY), (name + "@", mark):
                    history = self.history.setdefault(path, [(0, ABSENT)])
                    if history[-1][1] != content:
                        history.append((k, content))
                        self.differed = True
                    (wrong.discard if final.get(path, ABSENT) == content else wrong.add)(path)

        closest = (len(wrong), 0, sorted(wrong)[:3])
        survived = None if wrong else 0
        for k, change in enumerate(changes, 1):
            verb, (path, *more), self.differed = change.verb, change.args, False
            touched = [path, *more[:1]] if verb in ("rename", "link", "exchange") else [path]
            removed = files.get(path if verb == "unlink" else more[0]) if verb in ("unlink", "rename") else None
            if verb == "create":
                files[path] = [[], ABSENT, set()]
            elif verb == "unlink":
                del files[path]
            elif verb == "link":
                files[more[0]] = files[path]
            elif verb == "exchange":
                files[path], files[more[0]] = files[more[0]], files[path]
            elif verb == "rename":
                for old in [path] if path in files else [name for name in files if name.startswith(path + "/")]:
                    files[more[0] + old[len(path):]] = files.pop(old)
                    touched += [old, more[0] + old[len(path):]]
            elif verb not in ("mkdir", "rmdir"):
                file, i = files[path], int(more[0]) if more else 0
                file[0] += [ZEROS] * ({"put": i + 1, "zero": i + 1, "truncate": i, "grow": i}.get(verb, 0) - len(file[0]))
                if verb == "truncate":
                    del file[0][i:]
                elif verb == "mark":
                    file[1] = f"{me}.{k}*1"
                elif verb != "grow" and i < len(file[0]):
                    file[0][i] = f"{me}.{k}*{more[1]}" if verb == "put" else ZEROS
                touched = [name for name in files if files[name] is file] if "/cell/" in path else touched
            show(k, touched)
            if removed and not any(files.get(name) is removed for name in removed[2]):
                for name in removed[2]:
                    self.removals[name].append(change if change.outcome == "ok" else change._replace(ended=NEVER))
            if not wrong:
                survived = k
            if len(wrong) <= closest[0]:
                closest = (len(wrong), k, list(itertools.islice(wrong, 3)))
        if survived is None:
            self.breach("prefix", f"{who}: no prefix of its {len(changes)} changes gives the scan. After {closest[1]} these differ: "
                        + "; ".join(f"{p} is {final.get(p, ABSENT)}" for p in closest[2]))
        return closest[1] if survived is None else survived

    def misread(self, rule, who, call, text):
        """What the kernel answers from its cache is told apart, since the documents admit some of it."""
        cached = len(call.args) > 3 and who.endswith("mount)")
        self.breach(rule + "-sendfile" * cached, f"+{(call.began - self.machines.start) / 1e6:06.2f} beside {self.machines.faults.during(call.began, call.ended)}, {who} {text}: {call.line}")

    def fresh(self, node, who, call, newest, told, synced, seen, returned):
        """`newest` is the last point at which the answer was right; the others are what it had to reach."""
        left = self.machines.just_back(node, call.began)
        self.count[f"{call.args[3] if call.args[3:] else 'read'}s judged"] += 1
        if left and synced.at(call.began) > synced.at(left):
            self.count["reads just after a return, of what changed meanwhile"] += 1
        for needed, why in (told, "was told of"), (synced.at(call.began), "followed an fsync of"):
            if newest < needed:
                return self.misread("rejoin" if left else "fresh", who, call, f"{why} {needed}, but saw {newest}")
        for needed, why in (seen.at(call.began), "followed a read of"), (returned.at(call.began), "followed the return of"):
            if newest < needed and not (call.args[3:] and who.endswith("mount)")):  # The kernel's cache is promised only an fsync.
                return self.misread("visible", who, call, f"{why} {needed}, but saw {newest}")

    def private_reads(self, path, reads):
        path, _, block = path.partition("#")
        writer, history = reads[0][2].args[1], self.history.get(path)
        if not history:
            return self.breach("unproven", f"{path} was read, but its writer has no tape")
        if block:
            states = ((k, content if content == ABSENT else (content.split(",")[int(block):] or [EMPTY])[0]) for k, content in history)
            history = [next(same) for _, same in itertools.groupby(states, lambda state: state[1])]
        spans, good = collections.defaultdict(list), []
        for (k, content), (until, _) in zip(history, history[1:] + [(NEVER, "")]):
            if k <= self.survived[writer]:
                spans[content].append((k, until - 1))
        changed, synced = [k for k, _ in history], self.synced[writer]
        for node, who, call in reads:
            content, issued = call.answer[3] if call.outcome == "ok" else ABSENT, bisect.bisect(self.issued[writer], call.ended)
            possible = [span for span in spans.get(content, []) if span[0] <= issued]
            needed = max(int(call.args[2]), synced.at(call.began))
            truncating = call.args[3:] and content.endswith(ZEROS) and any(a < call.ended and call.began < b for a, b in self.truncations[writer])
            if call.args[3:] and (not possible or possible[-1][1] < needed) and self.mixes(history, changed, needed, min(issued, self.survived[writer]), content):
                self.count["sendfiles that mixed current states"] += 1
                was_cut = call.answer[4:] == ["in-pieces"] and self.machines.faults.may_have_restarted(node, call.began, call.ended)
                self.count["sendfiles that were cut short"] += was_cut
                if "BAD" in content and call.args[3] == "sendfile" and not was_cut:
                    self.misread("torn", who, call, "sent part of a write")
            elif truncating and who.endswith("mount)") and (not possible or possible[-1][1] < needed):
                self.misread("zeros", who, call, "read zeros during a truncate")
            elif possible:
                good.append((node, who, call, possible[0][0], possible[-1][1]))
            else:
                rule = "lost" if content in dict(history).values() else "fresh" if call.args[3:] and self.mixes(history, changed, 0, issued, content) else "intact"
                self.misread(rule, who, call, "read what is not in the surviving prefix")
        seen = Floor((call.ended, first) for _, _, call, first, _ in good if not call.args[3:])
        only_here = lambda floor: Floor((floor.times[i - 1], k) for k in changed[1:] if (i := bisect.bisect_left(floor.best, k)) < len(floor.best))
        if not isinstance(self.returned[writer], Floor):
            self.returned[writer] = Floor(self.returned[writer])
        synced = only_here(synced)
        for node, who, call, _, last in good:
            self.fresh(node, who, call, last, int(call.args[2]), synced, seen, self.returned[writer])

    def mixes(self, history, changed, first, last, content):
        """Whether each block, and the length, is from some state between two changes. A sendfile is several calls."""
        states = [[] if c in (EMPTY, ABSENT) else c.split(",") for _, c in history[bisect.bisect(changed, first) - 1:bisect.bisect(changed, last)]]
        blocks = [] if content == EMPTY else content.split(",")
        return content != ABSENT and any(len(state) <= len(blocks) for state in states) and all(
            any(state[i:i + 1] == [block] for state in states) or block.startswith("BAD") and len(states) > 1 and "*2040" in history[-1][1] for i, block in enumerate(blocks))

    def log_reads(self, path, reads):
        log, good = self.logs[path], []
        for node, who, call in reads:
            if call.outcome != "ok":
                self.breach("fresh", f"{who}: {call.line}")
                continue
            size, end, at = map(int, call.answer[:3])
            for record in call.answer[3].split(",") if call.answer[3] != EMPTY else []:
                if log.get(at) != record:
                    self.misread("intact" if "BAD" in record or record == ZEROS else "lost", who, call, f"read {record} at {at}, where the scan has {log.get(at)}")
                    break
                at += int(record.split("*")[1]) * SECTOR
            else:
                if size >= 0 and (size not in log or end < size):
                    self.misread("lost", who, call, "saw a size that did not last")
                if size >= 0:
                    good.append((node, who, call, size, end))
        synced, seen, returned = Floor(self.log_floor[path]), Floor((call.ended, end) for _, _, call, _, end in good), Floor(self.returned[path])
        for node, who, call, size, _ in good:
            told = self.history.get(call.args[1], {}).get(int(call.args[2]), ("", 0))[1]
            self.fresh(node, who, call, size, told, synced, seen, returned)

    def exclusion(self):
        for path, answers in self.claims.items():
            winners = [record for answer, record in answers if answer == "won"]
            if len(winners) > 1 or path not in self.final or winners not in ([], [self.final[path]]):
                self.breach("exclusion", f"{path} was won by {winners}, and ends as {self.final.get(path, ABSENT)}")
        # Two holders write at one offset, which `appends` finds. So does this, where the clocks can tell.
        for path, holds in self.holds.items():
            holds = sorted(hold for hold in holds if hold[3] <= self.survived[hold[2]])
            for a, b in zip(holds, holds[1:]):
                if b[0] < a[1] and a[0] < b[1]:
                    self.breach("exclusion", f"{path} was held by two whose writes both stand: {a}, {b}")


def judge(run, number, machines):
    v = Volume(run, number, machines)
    times = [machines.start, *sorted(ended for ended, _ in v.fsyncs), v.last_call]
    gaps = [(a, f"{v.name}: no fsync anywhere for {(b - a) / 1e6:.2f} s, until +{(b - machines.start) / 1e6:.2f}")
            for a, b in zip(times, times[1:]) if b - a > 1_000_000]
    return v.found, v.count, gaps, v.worst, v.takeovers


def check(run):
    machines = Machines(run)
    numbers = {int(head[1]) for path in glob.glob(run + "/*.tape") if len(head := open(path).readline().split()) == 4}
    with Pool() as pool:
        results = pool.starmap(judge, [(run, n, machines) for n in sorted(numbers)])
    found = [("crash", line.strip()[:600]) for line in machines.faults.crashes]
    for t, who, verb, *args in machines.faults.notes:
        if (verb, args) == ("packs", ["0"]) and any(who in machines.faults.placed(f"v{n}", t)[1] for n in numbers):
            found.append(("unproven", f"node {who} has a copy, but nothing has aged"))
        if verb == "verified" and args[1] != "0" or verb == "ended" and args != ["healthy=True"] or verb == "said" and args[0] == "disk" and args[3] != "0:":
            found.append(("heals", f"{who} {verb} {' '.join(args)}"))
        if verb == "backed-up" and not any(note[0] > t and note[1:3] == (who, "restored") for note in machines.faults.notes):
            found.append(("unproven", f"node {who} did not finish restoring {args[0]}"))
        if verb == "map" and ("client",) in (note[2:] for note in machines.faults.notes if note[1] in args[1].split(",")):
            found.append(("client", f"a client has a copy of {who}: {' '.join(args)}"))
        if verb == "followed" and args[1] != "0":
            found.append(("standby", f"+{(t - machines.start) / 1e6:06.2f} {' '.join(args)}"))
        if verb == "following" and not any(note[2:4] == ("followed", "promoted") for note in machines.faults.notes):
            found.append(("unproven", "the standby was not promoted"))
        if verb == "handles" and not glob.glob(run + "/*.handle"):
            found.append(("unproven", "no file had a handle"))
        if verb == "crowd" and args[0] != "0":
            found.append(("crowd", f"on node {who}, {' '.join(args[1:])}"))
        if verb == "sought" and args[1] != "0":
            found.append(("hidden", f"node {who} cannot read {args[0]}, which was fsynced"))
        if verb in ("stocked", "backed-up", "restored", "erased") and args[1] != "0":
            found.append(("intact" if verb == "stocked" else "backup", f"{who} {verb} {' '.join(args)}"))
        if verb == "said" and (args[:2] in (["volume", "set"], ["lease-term", "--set"]) and args[3] != "0:" or (args[0], args[3]) == ("fsck", "2:")):
            found.append(("unproven", f"{who} {verb} {' '.join(args)}"))
        if verb in ("doctor", "migrated") and args != ["0"] or verb == "said" and args[0] == "finalize" and args[3] != "0:":
            found.append(("upgrade", f"{who} {verb} {' '.join(args)}"))
    found += [("unproven", f"no rebuild was under way at: {fault}") for fault in machines.faults.outside_rebuilds()]
    found += [("unseated", text) for text in machines.faults.unseated()]
    results[0][1].update({"files opened by handles": len(glob.glob(run + "/*.handle")), "comparisons of the standby": sum(note[2] == "followed" for note in machines.faults.notes)})
    results[0][0].extend(found + mail.judge(run, results[0][1], machines.faults))
    return machines, results


if __name__ == "__main__":
    machines, results = check(sys.argv[1])
    events = [gap for result in results for gap in result[2]] + [(t, " ".join(words)) for t, *words in machines.faults.notes]
    events += [(x, f"node {n} had no pulse for {(y - x) / 1e6:.2f} s") for n, spells in machines.away.items() for x, y, _ in spells]
    with open(sys.argv[1] + "/../timeline", "w") as timeline:
        timeline.writelines(f"{(t - machines.start) / 1e6:+8.2f} {text}\n" for t, text in sorted(events))
    print(f"began at {machines.start / 1e6:.2f}, lasted {(machines.end - machines.start) / 1e6:.0f} s")
    faults = collections.Counter(verb for t, _, verb, *args in machines.faults.notes if t > machines.start and (
        verb in "power crash stop replace pause cut oneway lossy fill rot wipe rewind reload signal admin restore install settled".split() or verb in ("slow", "hang", "fail") and args))
    print("faults:", ", ".join(f"{n} {verb}" for verb, n in faults.most_common()))
    print("takeovers, in seconds after the lease's end:", *(f"{late / 1e6:+.2f} ({verb})" for late, verb in sorted(t for r in results for t in r[4])))
    print(", ".join(f"{n:,} {what}" for what, n in sorted(sum((r[1] for r in results), collections.Counter()).items())))
    waited, call = max(r[3] for r in results)
    print(f"longest wait {waited / 1e6:.2f} s: {call}")
    found = sorted(breach for r in results for breach in r[0])
    for rule, group in itertools.groupby(found, lambda breach: breach[0]):
        texts = [text for _, text in group]
        print(f"BREACH of {rule}, {len(texts)} times:", *texts[::-(-len(texts) // int(os.environ.get("SHOW", 6)))], sep="\n    ")
    found = [breach for breach in found if breach[0] not in os.environ.get("IGNORE", "").split(",")]
    print("FAILED" if found else "passed")
    sys.exit(bool(found))
