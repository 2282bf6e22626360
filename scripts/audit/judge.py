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
    error = sum(sorted(float((dir / "clock-error").read_text()) for dir in nodes.values())[-2:])
    spans = [(node, *span) for node, dir in nodes.items() for span in records(dir / "spans")]
    for at, node, kind, seconds in schedule.unrecorded_faults(path, len(nodes)):
        begun = settings["start"] + at
        spans.append((node, kind, begun - 2, begun + seconds + SLIP_SECONDS))
    print(f"{settings}\nthe clocks agree within {error * 1e3:.1f} ms")
    stops = [ended - begun for _, kind, begun, ended in spans if kind == "stopped"]
    print(f"nodes were seen stopped {len(stops)} times, for {sum(stops):.0f} s in all")
    faults = [f"--fault={kind}:{node}:{begun}:{ended}" for node, kind, begun, ended in spans]
    verify = ["emberfs", "check", "verify", *nodes.values(), f"--clock-error={error * 1e3}"]
    verified = run(*verify, *faults, check=False)
    print(verified.stdout)
    report_outages(nodes, settings)
    broken = collections.defaultdict(list)
    judge_caches(nodes, error, settings["start"], broken)
    judge_mail(site, settings["start"], broken)
    judge_servers(nodes, broken)
    for what, cases in broken.items():
        print(f"BROKEN  {what} ({len(cases)} times)", *cases[:3], sep="\n    ")
    sys.exit(1 if broken or verified.returncode else 0)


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
            for node, call, version, begun, count in records(dir / f"versions-{way}"):
                calls += count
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
    print(f"sendfile sent part of a write {torn} times")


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


def judge_servers(nodes, broken):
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
            if code:
                broken["fsck or a restore failed"].append(f"{name}: {output}")
        if rates := [rate for (rate,) in records(dir / "bursts")]:
            print(f"bursts on node {node} got {sum(rates) * 8 / len(rates):.0f} MiB/s")
        if repairs := list(records(dir / "repairs")):
            print(f"fsck found damage {len(repairs)} times, and was run again")
        if moves := [code for code, _ in records(dir / "moves")]:
            print(f"node {node}: {moves.count(0)} of {len(moves)} moves succeeded")


VERBS = [judge]
