"""Checks the records of one run against the promises. It runs on the observer."""

import bisect
import collections
import re
import sys
import tarfile

import schedule
from common import records, run, wait_for

# The hosts' fault commands may take effect this long after their time in the schedule.
SLIP_SECONDS = 8


def judge(site, path):
    wait_for("the mail clients", (site.out / "mail-done").exists, seconds=300)
    nodes = {node: site.work / f"records/{node}" for node in range(1, len(site.servers) + 1)}
    for node, dir in nodes.items():
        tarfile.open(site.work / f"records-{node}.tar").extractall(dir)
    settings = site.settings()
    site.install_programs(site.bin)
    error = sum(sorted(float((dir / "clock-error").read_text()) for dir in nodes.values())[-2:])
    spans = [(node, *span) for node, dir in nodes.items() for span in records(dir / "spans")]
    silences = [span for span in spans if span[1] == "silent"]
    spans = [span for span in spans if span[1] != "silent"]
    broken = collections.defaultdict(list)
    for at, node, kind, seconds in schedule.unrecorded_faults(path, len(nodes)):
        begun = settings["start"] + at
        if kind != "stopped":
            spans.append((node, kind, begun - 2, begun + seconds + SLIP_SECONDS))
            continue
        # A silence excuses a node only if the schedule stopped it then, and not if it was overloaded.
        seen = [(a, b) for n, _, a, b in silences if n == node and -2 < a - begun < SLIP_SECONDS]
        if seen:
            spans.append((node, kind, *max(seen, key=lambda span: span[1] - span[0])))
        else:
            broken["a scheduled fault was not seen"].append(f"node {node} at {at}")
    print(f"{settings}\nthe clocks agree within {error * 1e3:.1f} ms")
    stops = [ended - begun for _, kind, begun, ended in spans if kind == "stopped"]
    print(f"nodes were seen stopped {len(stops)} times, for {sum(stops):.0f} s in all")
    faults = [f"--fault={kind}:{node}:{begun}:{ended}" for node, kind, begun, ended in spans]
    verify = ["emberfs", "check", "verify", *nodes.values(), f"--clock-error={error * 1e3}"]
    verified = run(*verify, *faults, check=False)
    print(verified.stdout)
    report_slow_and_failed_calls(nodes, spans, settings["start"])
    report_outages(nodes, settings)
    judge_caches(nodes, error, settings["start"], broken)
    judge_mail(site, settings["start"], broken)
    judge_servers(nodes, any(step[2] == "rot" for step in schedule.read(path)), broken)
    for what, cases in broken.items():
        print(f"BROKEN  {what} ({len(cases)} times)", *cases[:3], sep="\n    ")
    sys.exit(1 if broken or verified.returncode else 0)


def report_slow_and_failed_calls(nodes, spans, start):
    """Says when and where calls took over 4.7 s or failed, since the rules show few of them."""
    call = re.compile(r'{"call":\[(\d+),.*"action":{?"(\w+)"(.*)\n{"answer":\[(\d+),({"Failed)?')
    slow, failed = collections.defaultdict(list), collections.Counter()
    for node, dir in nodes.items():
        stops = [(a, b) for n, kind, a, b in spans if (n, kind) == (node, "stopped")]
        tapes = {tape.stem: tape.read_text() for tape in dir.glob("*.tape")}
        frozen = {it for text in tapes.values() for it in re.findall(r'"Frozen":(\d+)', text)}
        for writer, text in tapes.items():
            way = "library" if '"logs":true' in text[:100] else "mount"
            for begun, action, details, ended, has_failed in call.findall(text):
                begun, ended = int(begun) / 1e9, int(ended) / 1e9
                failed[int(ended - start) // 10 * 10] += bool(has_failed)
                if ended - begun > 4.7 and writer not in frozen and '"wait":true' not in details:
                    if not any(a < ended and begun < b for a, b in stops):
                        slow[round(begun - start), node, way, action].append(ended - begun)
    for (at, node, way, action), waits in sorted(slow.items()):
        print(f"slow at {at} s: node {node}, {way}, {len(waits)} {action}, up to {max(waits):.2f} s")
    print("failed calls in each 10 s:", dict(sorted((+failed).items())))


def report_outages(nodes, settings):
    """The rules allow a volume to fail every call, so this prints when one confirmed no fsync."""
    confirmed = re.compile(r'"volume":(\d+),.*"action":"[sS]ync".*\n{"answer":\[(\d+),"[dD]one"')
    times = {volume: [0, settings["seconds"]] for volume in range(settings["volumes"])}
    for tape in (tape for dir in nodes.values() for tape in dir.glob("*.tape")):
        for volume, at in confirmed.findall(tape.read_text()):
            times[int(volume)].append(max(int(at) / 1e9 - settings["start"], 0))
    gaps = [
        (round(b - a, 1), round(a), f"v{volume}")
        for volume, ats in times.items()
        for a, b in zip(sorted(ats), sorted(ats)[1:])
    ]
    longest = {at // 10: (gap, at, volume) for gap, at, volume in sorted(gaps) if gap > 5}
    print("seconds without an fsync, when, and where:", sorted(longest.values(), reverse=True))


def judge_caches(nodes, error, start, broken):
    fsyncs = {node: list(records(dir / "versions-written")) for node, dir in nodes.items()}
    for node, written in fsyncs.items():
        for (_, earlier, _), (_, later, at) in zip(written, written[1:]):
            if later <= earlier:
                broken["an fsynced version was lost"].append((node, later, at / 1e9 - start))
    calls = 0
    for reader, dir in nodes.items():
        for case in records(dir / "cache-errors"):
            broken["a fault gives no error but EIO"].append((reader, case))
        for way in ("mount", "library"):
            latest = {}
            for node, call, version, begun, count in records(dir / f"versions-{way}"):
                calls += count
                if call != "lookup" and (way, call) != ("mount", "sendfile"):
                    if version < latest.get((node, call), -1):
                        case = f"node {reader} at {begun / 1e9 - start:.3f}, file {node}"
                        broken[f"{call} through the {way} went back"].append(case)
                    latest[node, call] = version
                written = fsyncs[node]
                index = version[1] - 1 if call == "lookup" else version
                newer = bisect.bisect(written, index, key=lambda fsync: fsync[1])
                if newer == len(written) or (call == "lookup" and written[newer][1] != version[1]):
                    continue
                late = (begun - written[newer][2]) / 1e9
                case = f"node {reader} at {begun / 1e9 - start:.3f}, file {node}, version {version}"
                if version == -1:
                    broken[f"{call} through the {way} gave wrong bytes"].append(case)
                elif late > error:
                    broken[f"{call} through the {way} was stale"].append(f"{case}, by {late:.3f} s")
    print(f"caches: {sum(map(len, fsyncs.values()))} versions were followed by {calls} calls")
    torn = sum(len(list(records(dir / "odd-bytes"))) for dir in nodes.values())
    print(f"sendfile through the mount sent part of a write {torn} times")


def judge_mail(site, start, broken):
    deliveries = list(records(site.out / "deliveries"))
    last = list(records(site.out / "last-fetches"))
    fetches = [fetch for fetch in records(site.out / "fetches") if fetch[4] is not None]
    # For each user, when each message was first known to be stored.
    known = collections.defaultdict(dict)
    for user, number, _, _, ended, failure in deliveries:
        if not failure:
            known[user][number] = ended
    accepted = sum(map(len, known.values()))
    for user, _, _, ended, found, _ in fetches:
        for _, number, _ in found:
            known[user][number] = min(known[user].get(number, ended), ended)
    uids = {}
    for fetch in fetches + last:
        user, host, begun, _, found, failure = fetch
        case = f"{user} on {host} at {begun - start:.3f}"
        if found is None:
            broken["a mailbox could not be read at the end"].append(f"{case}: {failure}")
            continue
        numbers = {number for _, number, _ in found}
        if missing := [n for n, at in known[user].items() if at < begun and n not in numbers]:
            broken["IMAP lacked mail that was accepted or seen"].append(f"{case}: {missing[:5]}")
        if len(numbers) < len(found):
            broken["IMAP showed a message twice"].append(case)
        if not all(is_right for _, _, is_right in found):
            broken["IMAP gave a damaged message"].append(case)
        if any(uids.setdefault((user, uid), number) != number for uid, number, _ in found):
            broken["a UID named two messages"].append(case)
    if not accepted or not last:
        broken["no mail was accepted and read back"].append("")
    print(f"mail: {accepted} of {len(deliveries)} accepted, {len(fetches) + len(last)} fetches")


def judge_servers(nodes, has_rot, broken):
    alarms = {
        "node.log": r".*(?:panicked|SIGSEGV|SIGBUS|SIGABRT).*\n.*",
        "dovecot.log": r".*(?:Corrupt|Panic|Broken|signal 11|signal 6).*",
        "faults.log": r".+",
        "caches.log": r".*Error.*",
        "burst.log": r".*Error.*",
    }
    for node, dir in nodes.items():
        for name, pattern in alarms.items():
            text = (dir / name).read_text(errors="replace") if (dir / name).exists() else ""
            for line in re.findall(pattern, text):
                broken[f"{name} has an alarming line"].append(f"node {node}: {line[:300]}")
        for (code,) in records(dir / "recorded"):
            if code:
                broken["a recorder failed"].append((node, (dir / "record.log").read_text()[-300:]))
        for name, code, output in records(dir / "checks"):
            if name in ("finalize", "earlier runs"):
                print(output.strip())
            if code:
                broken["a check of the stored files, or the end of an upgrade, failed"].append(f"{name}: {output}")
        if rates := [rate for (rate,) in records(dir / "bursts")]:
            print(f"bursts on node {node} got {sum(rates) * 8 / len(rates):.0f} MiB/s")
        if repairs := list(records(dir / "repairs")):
            print(f"fsck found damage {len(repairs)} times, and was run again")
            if not has_rot:
                broken["fsck found damage that no fault had caused"].append(repairs)
        for way, calls, errors, median, longest, late, wrong in records(dir / "appenders"):
            case = f"{way}: {calls} calls, {errors} errors, median {median} s, longest {longest} s"
            print(f"appenders on node {node} through the {case}")
            if late:
                broken["an appender's call took over 5 s"].append(f"{late} through the {case}")
            if wrong:
                broken["an appender's fsynced append is missing or repeated"].append(wrong[:5])
        if moves := [code for code, _ in records(dir / "moves")]:
            print(f"node {node}: {moves.count(0)} of {len(moves)} moves succeeded")


VERBS = [judge]
