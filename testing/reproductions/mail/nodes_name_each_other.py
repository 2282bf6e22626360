#!/usr/bin/env python3
"""Deliveries and logins must succeed while two nodes each name the other as the primary, as they briefly can in a move.

Three servers run `examples/dovecot`. A stand-in for `/locate` makes that moment last: it names node 2 to server 1, and node 1 to the others.
Right: each server accepts a message, and shows all three. In the control it names node 1 to all.
"""

import http.server
import socketserver

import rig
import site3

askers = set()


class Locate(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        askers.add(asker := self.client_address[0])
        body = b'{"volume":1,"path":"/mail/8","primary":%d}' % (2 if asker == "10.0.0.1" and not rig.CONTROL else 1)
        self.send_response(200), self.send_header("Content-Length", str(len(body))), self.end_headers()
        self.wfile.write(body)


def count(n):
    try:
        client = site3.Imap(n, "ada")
    except site3.Refused as error:
        return str(error)
    client.select("INBOX")
    return len(client.fetch())


def case():
    site3.Site(["ada"], extra="import_environment = $import_environment EMBERFS_LOCATE=http://10.0.0.254:7480/")
    rig.background(socketserver.ThreadingTCPServer(("10.0.0.254", 7480), Locate).serve_forever)
    replies = [site3.deliver(n, ["ada"], f"m{n}")[0] for n in site3.NODES]
    if not all(reply.startswith("250") for reply in replies):
        return False, f"the deliveries got {replies}"
    counts = [count(n) for n in site3.NODES]
    rig.until("a question from each server", lambda: len(askers) == 3)
    return counts == [3, 3, 3], f"of 3 messages, the logins found {counts}"


rig.main(case, "dovecot etcd nsenter")
