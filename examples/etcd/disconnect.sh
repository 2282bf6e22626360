#!/bin/sh
# Ends the connections of an etcd member's clients, which then reconnect. Run it as root on that member's server.
#
#   disconnect.sh [PORT]
#
# etcd reads its --client-crl-file at each handshake, so a new list needs no restart. But a connection that is already
# open would keep its access. If one outlasts this script, as it does without CONFIG_INET_DIAG_DESTROY, etcd is restarted.
set -eu
port=${1:-2379}

clients() {
    listed=$(ss --no-header --numeric --tcp state established "sport = :$port") && echo "$listed" | awk 'NF { print $4 }'
}

# A member in another network namespace has connections that `ss` cannot see.
if [ -n "$(ss --no-header --listening --tcp "sport = :$port")" ] && before=$(clients) &&
    ss --kill --tcp "sport = :$port" >/dev/null && after=$(clients) &&
    { [ -z "$before" ] || ! echo "$after" | grep -qxF "$before"; }; then
    exit 0
fi
echo "Cannot end the connections to port $port, so etcd is restarted." >&2
systemctl restart etcd
