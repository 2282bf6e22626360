#!/usr/bin/env python3
"""AS1. A connection that comes through a load balancer must be passed on to the primary's server, and no further.

The balancer speaks the PROXY protocol to server 1. A stand-in for `/locate` names node 2 to server 1, and node 3 to server 2.
Right: server 2 serves IMAP, POP3, ManageSieve and LMTP. In the control the clients come without a balancer.
"""

import base64
import http.server
import re
import socket
import socketserver

import rig
import site3

BALANCED = """
haproxy_trusted_networks = 10.0.0.254
disable_plaintext_auth = no
import_environment = $import_environment EMBERFS_LOCATE=http://10.0.0.254:7480/
"""
LISTENER = "service {} {{\n inet_listener balanced {{\n  port = {}\n  haproxy = yes\n }}\n}}\n"
PLAIN = base64.b64encode(b"\0ada\0secret").decode()
# Each service's port, what its client says, the reply that ends the exchange, and what the server that served it logs.
SERVICES = {
    "imap-login": (143, ["a LOGIN ada secret"], rb"^a ", "imap-login: Info: Login:"),
    "pop3-login": (110, ["USER ada", "PASS secret"], rb"^(\+OK Logged|-ERR)", "pop3-login: Info: Login:"),
    "managesieve-login": (4190, [f'AUTHENTICATE "PLAIN" "{PLAIN}"'], rb'^(OK "Logged|NO|BYE)', "managesieve-login: Info: Login:"),
    "lmtp": (24, ["LHLO a", "MAIL FROM:<>", "RCPT TO:<ada>", "DATA", "Subject: a\r\n\r\n."], rb"^([45]|250 .*Saved)", "INBOX"),
}


class Locate(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        body = b'{"volume":1,"path":"/mail/8","primary":%d}' % (2 if self.client_address[0] == "10.0.0.1" else 3)
        self.send_response(200), self.send_header("Content-Length", str(len(body))), self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


def servers_of(service):
    port, lines, last, logged = SERVICES[service]
    with socket.create_connection(("10.0.0.1", port + (0 if rig.CONTROL else 10000)), 40) as link:
        if not rig.CONTROL:
            link.sendall(f"PROXY TCP4 192.0.2.7 192.0.2.1 40000 {port}\r\n".encode())
        replies = link.makefile("rb")
        replies.readline()
        link.sendall("".join(f"{line}\r\n" for line in lines).encode())
        print(service, next(reply for reply in replies if re.search(last, reply)))

    def found():
        return [n for n in site3.NODES if logged.encode() in rig.contents(f"dovecot{n}.log")]

    rig.eventually(found, 10)
    return found()


def case():
    listeners = "".join(LISTENER.format(service, port + 10000) for service, (port, *_) in SERVICES.items())
    for machine in site3.Site(["ada"], extra=BALANCED + listeners):
        rig.must(f"echo 192.0.2.7 >>{machine.dir}/etc/lmtp-senders")
    rig.background(socketserver.ThreadingTCPServer(("10.0.0.254", 7480), Locate).serve_forever)
    site3.wait_until_all_answer()
    served = {service: servers_of(service) for service in SERVICES}
    return all(servers == [2] for servers in served.values()), f"the servers were {served}"


rig.main(case, "dovecot etcd nsenter")
