"""Mail through Dovecot: its settings, clients that use any server for any mailbox, and the judge of their record.

    mail.py configure DIRECTORY FORMAT
    mail.py use UNTIL HOST...
    mail.py read-back 0 HOST...

The record has a line of JSON for each request: [began, ended, verb, host, user, message, answer]. The answer is null after an error.
"""
import collections, contextlib, hashlib, imaplib, itertools, json, os, queue, random, re, smtplib, socket, sys, threading, time

USERS, CLIENTS, LMTP, IMAP, NOBODY = [f"{volume}user{n}" for volume in "123" for n in "abcd"], 12, 24, 143, 65534
EXPUNGES = os.environ.get("EXPUNGES")  # The clients then also change flags and expunge, and crowd into one mailbox on each volume.
SUBSCRIBES = os.environ.get("SUBSCRIBES")  # Each server also gets a stream of subscriptions, whose renames Dovecot never syncs.
SUBSCRIBED, TURNS = 8, collections.defaultdict(itertools.count)
UIDS, doomed = {}, {user: queue.SimpleQueue() for user in USERS}  # of the messages that a fetch has shown
FAILURES = (OSError, EOFError, smtplib.SMTPException, imaplib.IMAP4.error)
now = lambda: time.time_ns() // 1000


def configure(directory, format):
    overrides = "disable_plaintext_auth = no\nmail_max_userip_connections = 100\nservice imap-login {\n  service_count = 0\n}"
    overrides += "\n!include one-commit.conf" if os.environ.get("ONE_COMMIT") else ""
    text = open(directory + "/site.conf.in").read().format(format=format, overrides=overrides, dir=directory, log="/dev/stderr", address="*",
        homes="/mnt/emberfs/mail%1u/homes", uid=NOBODY, gid=NOBODY, password="audit", imap=IMAP, lmtp=LMTP)
    open(directory + "/site.conf", "w").write(text)


def letter(number):
    return b"Subject: audit-%d\r\n\r\n" % number + (hashlib.sha256(b"%d" % number).hexdigest().encode() + b"\r\n") * (5 + number * 37 % 60)


def ok(reply):
    if reply[0] != "OK":
        raise EOFError(reply)
    return reply[1]


def deliver(host, user, number):
    client = smtplib.LMTP(host, LMTP, "audit")
    try:
        return not client.sendmail("audit@example.org", [f"{user}@example.org"], letter(number))
    finally:
        client.close()


def session(action):
    def run(host, user, number):
        client = imaplib.IMAP4(host, IMAP)
        try:
            client.login(user, "audit")
            return action(client, number)
        finally:
            client.shutdown()
    return run


@session
def append(client, number):
    return [int(n) for n in re.search(rb"APPENDUID (\d+) (\d+)", ok(client.append("INBOX", None, None, letter(number)))[0]).groups()]


@session
def fetch(client, newest):
    """The UIDVALIDITY, and the UID and number of the newest messages, or of all. A message with wrong contents has the number -1."""
    count = int(ok(client.select())[0])
    validity, found = int(client.response("UIDVALIDITY")[1][0]), []
    for part in ok(client.fetch(f"{max(1, count - newest + 1) if newest else 1}:*", "(UID BODY[])")) if count else []:
        if isinstance(part, tuple):
            number = int((re.search(rb"Subject: audit-(\d+)", part[1]) or [0, -1])[1])
            found.append((int(re.search(rb"UID (\d+)", part[0])[1]), number if part[1].endswith(letter(number)) else -1))
    return validity, found


@session
def flag(client, _):
    count = int(ok(client.select())[0])
    return count and len(ok(client.store(f"{max(1, count - 20)}:*", random.choice(["+FLAGS", "-FLAGS"]), random.choice(["\\Flagged", "\\Answered", "label"]))))


@session
def expunge(client, number):
    """The UID, what STORE said, how many messages EXPUNGE reported, and whether the same session then still finds the message."""
    ok(client.select())
    uid = str(UIDS[number])
    stored = b" ".join(filter(None, ok(client.uid("STORE", uid, "+FLAGS", "\\Deleted")))).decode()
    ok(client.uid("EXPUNGE", uid))
    reported = len(list(filter(None, client.response("EXPUNGE")[1])))
    return UIDS[number], stored, reported, bool(ok(client.uid("SEARCH", "UID", uid))[0])


def subscriptions(client: imaplib.IMAP4) -> list[int]:
    return sorted(int(re.search(rb"s(\d+)", line)[1]) for line in ok(client.lsub()) if line)


def subscriber(host: str) -> str:
    """A user of the volume that this server leads at first, if it leads one."""
    return f"{(int(host[-1]) - 1) % 3 + 1}subscriber{host[-1]}"


@session
def keep_subscribing(client, until):
    """Reads the subscriptions, and then turns those of a few mailboxes on and off until a command fails."""
    host, user = client.host, subscriber(client.host)
    state = record(lambda *_: subscriptions(client), "subscribed", host, user, 0)
    if state == []:
        [client.create(f"s{number}") for number in range(SUBSCRIBED)]
    while state is not None and time.time() < until:
        number = next(TURNS[host]) % SUBSCRIBED
        change, after = client.unsubscribe if number in state else client.subscribe, sorted(set(state) ^ {number})
        state = record(lambda *_: ok(change(f"s{number}")) and after, "subscribe", host, user, number)
        time.sleep(0.1)


def subscribe(until: int, host: str) -> None:
    while time.time() < until:
        with contextlib.suppress(*FAILURES):
            keep_subscribing(host, subscriber(host), until)
        time.sleep(0.2)


def record(action, verb, host, user, number):
    began, answer, error = now(), None, []
    try:
        answer = action(host, user, number)
    except FAILURES as failure:
        error = [repr(failure)[:200]]
    os.write(TAPE, json.dumps([began, now(), verb, host, user, number, answer, *error]).encode() + b"\n")
    return answer


def use(until, hosts):
    time.sleep(2)  # for Dovecot to start
    while time.time() < until:
        host, user, kind = random.choice(hosts), random.choice(USERS + USERS[::4] * 12 * bool(EXPUNGES)), random.randrange(20 if EXPUNGES else 10)
        if kind < 7:
            record(*((deliver, "deliver") if kind < 4 else (append, "append")), host, user, next(NUMBERS))
        elif kind < 10:
            for uid, number in (record(fetch, "fetch", host, user, 20) or (0, []))[1]:
                if number > 0 and number not in UIDS:
                    UIDS[number] = uid
                    doomed[user].put(number)
        elif kind < 14:
            record(flag, "flag", host, user, 0)
        else:
            with contextlib.suppress(queue.Empty):
                record(expunge, "expunge", host, user, doomed[user].get_nowait())
        time.sleep(random.random() * (0.1 if EXPUNGES else 0.5))


def read_back(host):
    if SUBSCRIBES:
        keep_subscribing(host, subscriber(host), 0)
    for user in USERS:
        record(fetch, "last", host, user, 0) or time.sleep(2) or record(fetch, "last", host, user, 0)


def judge(run, count, faults):
    if not os.path.exists(run + "/mail.record"):
        return []
    found, accepted, named, numbered, last = [], collections.defaultdict(set), collections.defaultdict(set), collections.defaultdict(set), collections.defaultdict(dict)
    tried, expunged, shown, subscribed = set(), {}, collections.defaultdict(int), {}
    for began, ended, verb, host, user, number, answer, *_ in map(json.loads, open(run + "/mail.record")):
        count[f"mail: {verb}" + " failed" * (answer is None)] += 1
        if verb == "expunge":
            tried.add(number)
            if answer:
                expunged[number] = began, ended, host, user, answer
        if verb.startswith("subscribe"):
            # The last that was confirmed or read, when that was, and the mailboxes whose changes have failed since.
            state, since, unsure = subscribed.get(user, ([], began, set()))
            if verb == "subscribed" and answer is not None and set(answer).symmetric_difference(state) - unsure:
                found.append(("subscribe", f"{user} had {state} confirmed at {since}, and then read {answer}, beside {faults.during(since, ended)}"))
            subscribed[user] = (answer, ended, set()) if answer is not None else (state, since, unsure | {number} if verb == "subscribe" else unsure)
        if answer is None or verb in ("flag", "expunge", "subscribe", "subscribed"):
            continue
        if verb in ("deliver", "append"):
            accepted[user].add(number)
        validity, pairs = (0, []) if verb == "deliver" else (answer[0], [(answer[1], number)]) if verb == "append" else answer
        for uid, message in pairs:
            count["mail: UIDs compared"] += 1
            if message < 0:
                found.append(("mail", f"{host} gave wrong contents for UID {uid} of {user} at {ended}"))
            else:
                accepted[user].add(message), named[user, validity, uid].add(message), numbered[user, validity, message].add(uid)
                shown[message] = max(shown[message], began)
        if verb == "last":
            last[user][host] = answer
    found += [("uid", f"UID {uid} of {user} named the messages {sorted(them)}") for (user, _, uid), them in named.items() if len(them) > 1]
    found += [("uid", f"message {message} of {user} had the UIDs {sorted(them)}") for (user, _, message), them in numbered.items() if len(them) > 1]
    for number, (began, ended, host, user, answer) in expunged.items():
        if answer[3] or shown[number] > ended:
            # Dovecot does not fsync the removal of a file, so a fault of its own node can undo one that it has just made.
            node = host.rsplit(".", 1)[1]
            if not answer[3] and any(node in who and began < a < ended + 1_000_000 for who, _, a, _ in faults.spells):
                count["mail: expunges that their node's fault undid"] += 1
            else:
                found.append(("expunge", f"message {number} of {user} outlived its EXPUNGE on {host} at {ended}, which gave {answer}, beside {faults.during(began, ended)}"))
    if subscribed and not count["mail: subscribe"]:
        found.append(("unproven", "no subscription was confirmed"))
    for user in USERS:
        if len(last[user]) < 5 or not accepted[user]:
            found.append(("unproven", f"only {sorted(last[user])} read {user} back, after {len(accepted[user])} messages"))
        if len({validity for name, validity, _ in named if name == user}) > 1:
            found.append(("uid", f"the UIDVALIDITY of {user} changed"))
        for host, (_, pairs) in last[user].items():
            copies = collections.Counter(message for _, message in pairs)
            if wrong := sorted(message for message in accepted[user] if copies[message] > 1 or not copies[message] and message not in tried):
                found.append(("mail", f"on {host}, {user} ends with these numbers of copies: { {message: copies[message] for message in wrong[:9]} }"))
    return found


if __name__ == "__main__":
    if sys.argv[1] == "configure":
        sys.exit(configure(*sys.argv[2:]))
    socket.setdefaulttimeout(6 if sys.argv[1] == "use" else 60)
    TAPE, NUMBERS, hosts = os.open("/mnt/work/tapes/mail.record", os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644), itertools.count(1), sys.argv[3:]
    users = [(use, int(sys.argv[2]), hosts)] * CLIENTS + [(subscribe, int(sys.argv[2]), host) for host in hosts if SUBSCRIBES]
    for job in users if sys.argv[1] == "use" else [(read_back, host) for host in hosts]:
        threading.Thread(target=job[0], args=job[1:]).start()
