#!/bin/bash
# Runs the commands of docs/deploy.md, docs/migration.md and the runbook's renewal and rotation as they are printed,
# and checks the result as a mail client would.
#
#   unshare --net --mount-proc --pid --kill-child guides.sh BUILD_DIR
#
# Each server is a set of namespaces with its own address, /etc and disks, and all end with this script.
# emberfs, etcd and Dovecot are real. ssh, scp and systemctl are stand-ins, and the package's files are
# copied into place. For Dovecot 2.4, DOVECOT_24 names the directory into which `make tools` has unpacked it.
set -eEu
build=$(realpath "$1")
source=$(realpath "$(dirname "$0")/../../../..")
[ $$ = 1 ] || { echo "Run this under unshare, as its first lines show." >&2; exit 2; }
export PATH=/usr/sbin:/usr/bin:/sbin:/bin work=/run/guides
mount -t tmpfs -o mode=755 run /run
mkdir -p $work/admin
cd $work/admin
trap 'echo "Line $LINENO failed."; cat $work/reply; grep -iE "error|fatal|panic" $work/*-dovecot.log | tail; tail -n 5 $work/*-emberfs.log; exit 1' ERR

# overlay DIRECTORY NAME [LOWER]: makes changes to a directory private to this mount namespace.
overlay() {
    mkdir -p $work/$2/{upper,work}
    mount -t overlay -o "lowerdir=${3:-$1},upperdir=$work/$2/upper,workdir=$work/$2/work" overlay "$1"
}
export -f overlay

# guide FILE HEADING: prints the indented lines of one section.
guide() {
    commands=$(awk -v heading="$2" '/^#/ { on = $0 == heading } on && sub(/^    /, "")' "$source/docs/$1")
    [ -n "$commands" ]
    echo "$commands"
}

eventually() {
    for _ in $(seq 300); do "$@" && return; sleep 0.2; done
    false
}

overlay /usr usr "${DOVECOT_24:-$source/.tools/dovecot}/usr:/usr"
[ -z "${DOVECOT_24:-}" ] || mount --bind "$DOVECOT_24/usr/lib/dovecot" /usr/lib/dovecot
overlay /etc etc
install -D -t /usr/bin "$build/emberfs"
install -D -t /usr/lib/emberfs "$build/libemberfs_preload.so"
mkdir -p /usr/share/doc/emberfs /etc/emberfs
cp -r "$source/examples" /usr/share/doc/emberfs
printf '%s\n' '127.0.0.1 localhost' "10.0.0.100 etcd1 etcd2 etcd3 $(hostname)" '10.0.0.9 old' >/etc/hosts
for n in 1 2 3 4; do echo "10.0.0.$n mail$n"; done >>/etc/hosts

install /dev/stdin /usr/bin/ssh <<'END'
#!/bin/bash
while [[ $1 = -* ]]; do [ "$1" != -l ] || shift; shift; done
pid=$(cat "/run/guides/${1#root@}.pid")
shift
exec nsenter --target "$pid" --mount --net --uts env -i PATH=/usr/sbin:/usr/bin bash -c "$*"
END
install /dev/stdin /usr/bin/scp <<'END'
#!/bin/bash
to=${*: -1}
for file in "${@:2:$#-2}"; do
    ssh "${to%%:*}" "install -m $(stat -c %a "$file") /dev/stdin ${to#*:}${file##*/}" <"$file" || exit
done
END
install /dev/stdin /usr/bin/systemctl <<'END'
#!/bin/bash -e
log=/run/guides/$(hostname)
case "$*" in
daemon-reload) ;;
'enable --now emberfs')
    emberfs node --config /etc/emberfs/config.toml </dev/null >>"$log-emberfs.log" 2>&1 &
    echo $! >/run/emberfs.pid
    while emberfs status >/dev/null 2>&1; [ $? = 3 ]; do kill -0 $!; sleep 0.2; done ;;
'restart etcd')
    cd /run/guides/admin
    flock --nonblock etcd.lock true || kill "$(cat etcd.pid)"
    exec 3>etcd.lock && flock 3 && : >../etcd.out
    etcd --data-dir ../map --listen-client-urls https://10.0.0.100:2379 \
        --advertise-client-urls https://etcd1:2379 --cert-file member.pem --key-file member.key \
        --client-cert-auth --trusted-ca-file /etc/etcd/trusted.pem \
        $([ ! -e /etc/etcd/revoked.der ] || echo --client-crl-file /etc/etcd/revoked.der) </dev/null >>../etcd.out 2>&1 &
    echo $! >etcd.pid
    until grep -q 'serving client' ../etcd.out; do kill -0 $!; sleep 0.1; done ;;
'restart dovecot')
    [ ! -e /run/dovecot/master.pid ] || doveadm stop
    echo "log_path = $log-dovecot.log" >>/etc/dovecot/dovecot.conf
    env $(sed -sn 's/^Environment=//p' /etc/systemd/system/dovecot.service.d/* 2>/dev/null) \
        dovecot </dev/null >>"$log-dovecot.log" 2>&1 ;;
*) exit 1 ;;
esac
END

ip link set lo up
ip link add switch up type bridge
ip address add 10.0.0.100/24 dev switch
for server in mail1:1 mail2:2 mail3:3 mail4:4 old:9; do
    name=${server%:*}
    unshare --mount --net --uts bash -ec "hostname $name
        mount --rbind /run /mnt; mount -t tmpfs -o mode=755 run /run
        mkdir $work; mount --bind /mnt/guides $work; umount --lazy /mnt
        cp /etc/hosts $work/$name-hosts
        overlay /etc $name; cp $work/$name-hosts /etc/hosts
        for dir in /mnt /var/lib /dev/shm; do mount -t tmpfs -o mode=755 disk \$dir; done
        echo \$\$ >$work/$name.pid; exec sleep infinity" &
    eventually test -s "$work/$name.pid"
    ip link add "$name" up master switch type veth peer name eth0 netns $!
    ssh "$name" "ip link set lo up && ip link set eth0 up && ip address add 10.0.0.${server#*:}/24 dev eth0"
done

key='-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes'
openssl req -x509 $key -subj /CN=authority -keyout etcd-ca.key -out etcd-ca.pem 2>/dev/null
leaf='-CA etcd-ca.pem -CAkey etcd-ca.key -addext basicConstraints=CA:FALSE'
openssl req -x509 $key $leaf -subj /CN=root -keyout etcd.key -out etcd.pem 2>/dev/null
openssl req -x509 $key $leaf -subj /O=etcd -keyout member.key -out member.pem \
    -addext subjectAltName=DNS:etcd1,DNS:etcd2,DNS:etcd3 2>/dev/null
# One etcd, on the administrator's machine, stands for all three members.
for n in 1 2 3; do echo $$ >$work/etcd$n.pid; done
install -D etcd-ca.pem /etc/etcd/trusted.pem
systemctl restart etcd
users=$(echo user{1..12})
printf '%s:{PLAIN}secret::::::\n' ada dee eve eve@example.net user{1..6} >users
printf '%s:{PLAIN}secret\n' bob user{7..12} >>users
echo 'cy:{PLAIN}secret:gone:gone::/home/cy::' >>users

# deliver SERVER USER SUBJECT
deliver() {
    printf '%s\r\n' 'LHLO test' 'MAIL FROM:<test@example.com>' "RCPT TO:<$2>" DATA "Subject: $3" '' text . QUIT |
        { exec 3<>"/dev/tcp/$1/24" && cat >&3 && tee $work/reply <&3; } | grep -c '^250 .* Saved' >/dev/null
}
# imap URL USER COMMAND
imap() { curl --silent --show-error --insecure --user "$2:secret" "$1" --request "$3" | tr -d '\r'; }
home() { echo "/mnt/emberfs/mail/$(printf %s "$1" | md5sum | cut -c1)/$1"; }
primary() { emberfs --remote cluster locate --json "$1" 2>/dev/null | grep -oP '"primary":\K\d+'; }

# Gives each user one more message through mail1. It must be stored by the primary of their volume, and
# all SERVERS must get some.
check_routing() {
    local messages=$1 servers=$2 used=
    for user in $users; do
        deliver mail1 "$user" hello
        node=$(primary "$(home "$user")")
        # A Maildir file is named after the server that wrote it.
        ssh mail2 "ls $(home "$user")/Maildir/{new,cur}" | grep '^[0-9]' | sort | tail -n 1 | grep -q "\.mail$node,"
        imap imaps://mail3/ "$user" 'STATUS INBOX (MESSAGES)' | grep -q "MESSAGES $messages)"
        used+=$node$'\n'
    done
    [ "$(printf %s "$used" | sort -u | wc -l)" = "$servers" ]
}

eval "$(guide deploy.md '## Create the cluster')"
eval "$(guide deploy.md '## Prepare etcd')"
eval "$(guide deploy.md '## Start the nodes')"
eval "$(guide deploy.md '## Create volumes')"
commands=$(guide deploy.md '## Start Dovecot')
eval "$(head -n 1 <<<"$commands")"
[ -z "${DOVECOT_24:-}" ] || eval "$(guide mail.md '### Dovecot 2.4')"
eval "$(tail -n +2 <<<"$commands")"
# This machine is the mail server, and its mail is put off until it is listed.
deliver mail1 user1 hello || true
grep -q '^451' $work/reply
echo 10.0.0.100 >>dovecot/lmtp-senders
for n in 1 2 3; do scp -p dovecot/lmtp-senders root@mail$n:/etc/dovecot/; done
check_routing 1 3
# Routing must not let anybody past the check of passwords.
for n in 1 2 3; do
    [ "$(curl --silent --insecure --user user1:wrong "imaps://mail$n/" || echo $?)" = 67 ] &
    refusals+=($!)
done
for refusal in "${refusals[@]}"; do wait "$refusal"; done
deliver mail1 nobody hello || true
grep -q '^550' $work/reply
# This user's line names an owner and a home that only another server has.
deliver mail1 cy hello
ssh mail2 test -d "$(home cy)/Maildir"
# A mail server sends the whole address, whether or not the account's name has a domain.
for account in dee eve@example.net; do
    deliver mail1 "${account/dee/dee@example.org}" hello
    ssh mail2 "ls $(home $account)/Maildir/new" | grep -q "\.mail$(primary "$(home $account)"),"
done
ssh mail2 test ! -e "$(home eve)"
emberfs --remote cluster status --json | grep -qP '"total":\{[^}]*"served":[1-9]'
# POP3S must work through every server, and not only at the primary.
[ -n "${DOVECOT_24:-}" ] || for n in 1 2 3; do
    curl --silent --show-error --max-time 30 --insecure --user user1:secret "pop3s://mail$n/1" | grep -q '^Subject: hello'
done
masters() { for n in 1 2 3; do ssh mail$n cat /run/dovecot/master.pid; done; }
before=$(masters)
eval "$(guide deploy.md '## Add a server')"
[ "$(masters)" = "$before" ]
check_routing 2 4

# Every user's UIDs must skip, whichever server leads their volume.
eval "$(guide mail.md '### After a return to a backup')" | grep -c '^Start the mail software'
check_routing 3 4
for user in $users; do
    { echo "$user:"; imap imaps://mail3/INBOX "$user" 'UID SEARCH ALL' 2>&1; } | tee $work/reply | grep -qP 'SEARCH 1 2 1\d{6}$'
done

# Arguments and exit codes must survive the remote shell, and a drained node must not be chosen.
emberfs --remote=cluster volume create "/mnt/emberfs/it's \$HOME; *"
ssh mail2 ls /mnt/emberfs | grep -qxF "it's \$HOME; *"
emberfs --remote cluster volume remove "/mnt/emberfs/it's \$HOME; *"
emberfs --remote cluster volume set /mnt/emberfs/mail/0 --quota-bytes 1G
[ "$(emberfs --remote cluster status /tmp || echo $?)" = 3 ]

daemon() { ssh mail2 emberfs status --json | grep -oP '"pid":\d+' | head -n 1; }
before=$(daemon)
eval "$(guide runbook.md '## A certificate expires')"
emberfs keys check --dir cluster
eval "$(guide runbook.md '## Rotating the authority')"
eval "$(guide runbook.md '## Changing seal.key')"
[ "$(daemon)" = "$before" ]
ssh mail2 cat /etc/emberfs/config.toml | cmp - cluster/node/2/config.toml

if [ -z "${DOVECOT_24:-}" ]; then
    ssh old 'useradd --uid 5000 vmail && install -d -o vmail /var/lib/mail && cat >/etc/dovecot/dovecot.conf' <<'END'
protocols = imap pop3 lmtp
protocol lmtp {
  mail_plugins = sieve
}
ssl = no
disable_plaintext_auth = no
mail_home = /var/lib/mail/%u
mail_location = maildir:~/Maildir
mail_uid = vmail
mail_gid = vmail
passdb {
  driver = passwd-file
  args = /etc/dovecot/users
}
userdb {
  driver = static
}
service lmtp {
  inet_listener lmtp {
    port = 24
  }
}
END
    scp -p users old:/etc/dovecot/
    for n in 1 2 3 4; do ssh mail$n 'echo 10.0.0.9 >>/etc/dovecot/lmtp-senders'; done
    ssh old systemctl restart dovecot
    ssh old "set -e; $(guide migration.md '## Prepare the old server')"
    eventually grep -q SIGHUP $work/old-dovecot.log
    for n in $(seq 20); do deliver old ada "$n"; done
    imap imap://old/ ada 'CREATE Archive'
    imap imap://old/INBOX ada 'UID MOVE 1:5 Archive'
    imap imap://old/INBOX ada 'UID STORE 6 +FLAGS (\Flagged)'
    validity=$(imap imap://old/ ada 'STATUS INBOX (UIDVALIDITY)')
    echo 'require "fileinto"; if header :is "subject" "filtered" { fileinto "Archive"; }' |
        ssh old doveadm sieve put -u ada -a rules
    uidl() { imap "pop3://$1/" ada UIDL | head -n 1; }
    first=$(uidl old)
    [ -n "$first" ]

    move=$(guide migration.md '## Move a user')
    functions=$(sed '$d' <<<"$move")
    # A message that is deleted between two passes must stay deleted.
    ssh old "$functions; sync_user ada"
    ssh old doveadm expunge -u ada mailbox INBOX uid 7

    # Mail keeps arriving during the move, and the sender retries after a temporary error.
    send() { deliver old ada "$1" || { grep -q '^451' $work/reply || exit 1; false; }; }
    (n=20; until [ -e moved ]; do eventually send $((++n)); echo $n >delivered; sleep 0.05; done) &
    sender=$!
    eventually test -s delivered
    ssh old "HOME=$work/admin; $move"
    touch moved
    wait $sender
    ssh mail2 doveadm expunge -u ada mailbox INBOX uid 8
    ssh mail2 doveadm flags add -u ada "'\Flagged'" mailbox INBOX uid 9
    echo 'Subject: 0' | ssh old doveadm save -u ada
    ssh old "HOME=$work/admin; $(guide migration.md '## Finish')"

    ssh mail2 doveadm -f tab fetch -u ada hdr.subject all | tail -n +2 | sort -n |
        diff - <(seq 0 "$(cat delivered)" | grep -vx '[78]')
    [ "$(imap imap://mail2/ ada 'STATUS INBOX (UIDVALIDITY)')" = "$validity" ]
    [ "$(imap imap://mail2/INBOX ada 'UID SEARCH FLAGGED')" = '* SEARCH 6 9' ]
    imap imap://mail2/ ada 'STATUS Archive (MESSAGES)' | grep -q 'MESSAGES 5)'
    # Through the old server, ada now reaches emberfs, and bob stays.
    deliver old ada last
    deliver old bob last
    [ -z "$(ssh old doveadm search -u ada subject last)" ]
    imap imap://old/INBOX ada 'SEARCH SUBJECT last' | grep -q 'SEARCH [0-9]'
    # Her filter has moved with her, and a POP3 client does not take her old mail for new.
    deliver old ada filtered
    imap imap://mail3/ ada 'STATUS Archive (MESSAGES)' | grep -q 'MESSAGES 6)'
    [ "$(uidl old)" = "$first" ]
    [ "$(uidl mail2)" = "$first" ]
    ssh old test -d /var/lib/mail/bob
    echo "ada had $(cat delivered) messages."
fi

emberfs --remote cluster node drain 1 /mnt/emberfs
emberfs --remote cluster node forget 1 /mnt/emberfs >forgotten 2>&1 && exit 1
grep -q 'may still write to etcd' forgotten
update_etcd
emberfs keys revoke --dir cluster
grep -q 'Running on node 2' forgotten
grep -q "Revoked node 1's certificate" forgotten
emberfs --remote cluster node list | grep -q '^1 *forgotten'
emberfs --remote cluster fsck "$(home user1)"
emberfs completions bash 2>complaints | true
[ ! -s complaints ]

# A command on a server takes the S3 variables from the node's file.
printf '%s\n' AWS_ACCESS_KEY_ID=id 'AWS_SECRET_ACCESS_KEY="secret"' AWS_ENDPOINT_URL=http://127.0.0.1:1 |
    ssh mail2 'cat >/etc/emberfs/backup.env'
ssh mail2 emberfs backup init --repo s3://bucket --key-file /etc/emberfs/backup.key 2>&1 | grep -q 127.0.0.1:1/bucket
echo "The guides work."
