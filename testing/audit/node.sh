#!/bin/bash
# The first process of one machine, started by `run` in new network, mount and pid namespaces.
# It obeys lines of `VERB [ARGUMENT...] [+ VERB...]`, and answers each with the last status.
set -u
[ $$ = 1 ] || { echo "only run may start this" >&2; exit 2; }
WORK=/mnt/work DISK=/mnt/disk MOUNT=/mnt/emberfs
TAPES=$WORK/tapes STATE=$DISK/emberfs HOME=$WORK/$NODE CONFIG=$WORK/cluster/node/$NODE/config.toml
mkdir -p "$HOME"
attach() {  # the letter of a slow disk, or none for the main one
    local device=DEVICE$1
    e2fsck -p "${!device}" >&2 || [ $? = 1 ] || e2fsck -fy "${!device}" >&2
    mount -o discard "${!device}" "$DISK$1"
}
mount -t tmpfs tmpfs /dev/shm || exit 2
for letter in "" ${DEVICEa:+a b}; do attach "$letter" || exit 2; done
ulimit -n "$(ulimit -Hn)"
hostname "machine$NODE"  # Dovecot tells its own locks from other machines' by this name.
if [ -n "$OLD" ]; then  # Each machine has programs of its own, which `install` replaces.
    [ -d "$HOME/bin" ] || { mkdir "$HOME/bin" && cp /mnt/old/{emberfs,libemberfs_preload.so} "$HOME/bin"; }
    mount --bind "$HOME/bin" /mnt/bin || exit 2
fi
if [ -n "$STOPPED_CLOCKS" ] && [ "$NODE" != etcd ]; then  # This /etc is seen only in the machine's own mount namespace.
    mkdir /dev/shm/etc && truncate -s 8 "$HOME/paused" && ln -s "$HOME/paused" /dev/shm/etc/paused && echo $WORK/bin/clock.so >/dev/shm/etc/ld.so.preload &&
        mount -t overlay overlay -o lowerdir=/dev/shm/etc:/etc /etc || exit 2
fi

note() { echo "${EPOCHREALTIME/./} $*" >>"$TAPES/$NODE.notes"; }
supervisor() { cat "$HOME/supervisor.pid"; }
pid_of() {
    case $1 in
    supervisor) supervisor ;;
    daemon) pgrep --parent "$(supervisor)" -f "emberfs node" ;;
    invalidator) pgrep -f '^emberfs-invalidator' ;;
    etcd-leader) cat "$HOME/leader.pid" ;;
    esac
}

# ---- etcd: three members on one machine
etcd_up() {
    note "etcd etcd_up"
    local tls=$WORK/tls peers=1=http://127.0.0.1:2381,2=http://127.0.0.1:2382,3=http://127.0.0.1:2383
    for m in 1 2 3; do
        GOMAXPROCS=2 etcd --name $m --data-dir $DISK/etcd$m --listen-client-urls https://0.0.0.0:237$m --listen-peer-urls http://127.0.0.1:238$m \
            --advertise-client-urls "https://$ADDRESS:237$m" --initial-advertise-peer-urls http://127.0.0.1:238$m --initial-cluster $peers \
            --cert-file $tls/server.pem --key-file $tls/server.key --client-cert-auth --trusted-ca-file $tls/trusted.pem \
            --election-timeout "${ETCD_TIMEOUT:-500}" --heartbeat-interval $((${ETCD_TIMEOUT:-500} / 10)) >>"$HOME/etcd$m.log" 2>&1 &
        echo $! >"$HOME/etcd$m.pid"
    done
}
etcd_down() { note "etcd power"; local pids=$(cat "$HOME"/etcd?.pid); kill -KILL $pids; wait $pids; true; }
find_leader() { cp "$HOME/etcd$(etcdctl endpoint status | sed -n 's/.*:237\(.\), [^,]*, [^,]*, [^,]*, true.*/\1/p').pid" "$HOME/leader.pid"; }
snapshot() { etcdctl snapshot save "$HOME/map.db" --endpoints "https://$ADDRESS:2371" 2>&1 || ETCDCTL_ENDPOINTS=https://$ADDRESS:2371 etcdctl snapshot save "$HOME/map.db"; }
restore() {
    note "etcd restore"
    for m in 1 2 3; do
        rm -rf $DISK/etcd$m
        etcdctl snapshot restore "$HOME/map.db" --name $m --data-dir $DISK/etcd$m --initial-advertise-peer-urls http://127.0.0.1:238$m \
            --initial-cluster 1=http://127.0.0.1:2381,2=http://127.0.0.1:2382,3=http://127.0.0.1:2383
    done
}

# ---- Running
boot() {  # The load goes on as soon as there is a mount.
    note "$NODE boot"
    (   # What the unit's Restart=on-failure does.
        until emberfs node --config "$CONFIG" & echo $! >"$HOME/supervisor.pid"; wait $!; do note "$NODE exited $?"; sleep 2; done
    ) >>"$HOME/node.log" 2>&1 &
    [ ! -e $WORK/until ] || [ -n "${loaded:-}" ] || load
}
load() {
    local mine=ROLES$NODE
    ROLES=${!mine:-},$ROLES
    (until grep -q " $MOUNT " /proc/mounts; do sleep 0.02; done
        exec recorder run $MOUNT "$VOLUMES" $TAPES /mnt/bin/libemberfs_preload.so "$(cat $WORK/until)" "$RATE" "$NODE" $HOSTS) >>"$HOME/recorder.log" 2>&1 &
    loaded=$!
    [ -z "$SLOW_DISKS" ] || keep_ageing >>"$HOME/ageing.log" 2>&1 &
    [ -z "$MAIL" ] || serve_mail >>"$HOME/dovecot.log" 2>&1 &
}
serve_mail() {  # with the example settings, and under the library on all machines but the last
    local dir=$HOME/dovecot library=(emberfs exec --)
    [ "$NODE" != 5 ] || library=()
    rm -rf "$dir" && cp -r $WORK/dovecot "$dir" && python3 /mnt/rig/mail.py configure "$dir" "$MAIL" || return
    until grep -q " $MOUNT " /proc/mounts; do sleep 0.02; done
    exec "${library[@]}" dovecot -F -c "$dir/dovecot.conf"
}
healthy() { for _ in $(seq $(($1 * 2))); do timeout 10 emberfs status --cluster --config "$CONFIG" >"$HOME/status" 2>&1 && return; sleep 0.5; done; false; }
volumes() {  # Volume N is led by node N, with replicas on the next two, so that plans can aim.
    for v in $(seq "$VOLUMES"); do
        local servers=$((5 - ${CLIENT:-0}))
        local last=$(((v + 1) % servers + 1))
        [ -z "$SITES" ] || [ $last -gt 2 ] || last=3  # Otherwise two copies would share a site.
        timeout 60 emberfs volume create --primary $(((v - 1) % servers + 1)) --replicas $((v % servers + 1)),$last $MOUNT/v$v || return
    done
    for v in ${MAIL:+1 2 3}; do
        timeout 60 emberfs volume create --primary $v --replicas $((v + 1)),$((v + 2)) $MOUNT/mail$v && mkdir -m 777 $MOUNT/mail$v/homes || return
    done
    timeout 120 recorder prepare $MOUNT "$VOLUMES" || return
    for v in ${STOCK:+$(seq "$VOLUMES")}; do stock make "$v" || return; done
}
stock() { timeout 100 emberfs exec -- python3 /mnt/rig/stock.py "$1" "$MOUNT/v$2/list/stock" "${STOCK%x*}" "${STOCK#*x}"; }
trash() { for v in $(seq "$VOLUMES"); do admin volume set $MOUNT/v$v --keep-deleted "$1"; done; }
scan() { (for v; do timeout 120 recorder scan $MOUNT "v$v" >"$TAPES/end-n$NODE-v$v.scan" & done; wait); }
verify() {  # A second try is allowed, since the first repairs what it finds.
    timeout 100 emberfs fsck --rate-mb 1000 "$MOUNT/v$1" >"$HOME/fsck$1" 2>&1 || { sleep 5; timeout 100 emberfs fsck --rate-mb 1000 "$MOUNT/v$1" >>"$HOME/fsck$1" 2>&1; }
    note "$NODE verified v$1 $?"
    [ -z "${STOCK:-}" ] || { stock compare "$1"; note "$NODE stocked v$1 $?"; }
}

# ---- Backups, as in docs/backup.md
REPO=(--repo $WORK/repo --key-file $WORK/backup.key)
scan_backup() {  # the volume's number, when its newest backup began, and a scratch directory to restore that into
    rm -rf "$3" && mkdir "$3" && emberfs backup restore "${REPO[@]}" "/v$1" --into "$3/v$1" &&
        recorder scan "$3" "v$1" >"$HOME/scan" && mv "$HOME/scan" "$TAPES/$2-v$1.restored"
    note "$NODE restored v$1 $?"
}
make_repo() { mkdir $WORK/repo && emberfs backup init "${REPO[@]}"; }
back_up() {  # the volume with this machine's number
    echo "${EPOCHREALTIME/./}" >"$HOME/backed-up"
    timeout 30 emberfs backup run "${REPO[@]}" "$MOUNT/v$NODE"
    note "$NODE backed-up v$NODE $?"
}
bring_back() { scan_backup "$NODE" "$(cat "$HOME/backed-up")" "$1/restored$NODE"; }  # what `back_up` saved, into this directory
keep_backing_up() {  # the volumes with these numbers, in turn. Each backup is restored and scanned at once.
    make_repo || return
    while [ "$EPOCHSECONDS" -lt "$(cat $WORK/until)" ]; do
        for v; do
            local began=${EPOCHREALTIME/./}
            timeout 30 emberfs backup run --json "${REPO[@]}" "$MOUNT/v$v" || continue
            scan_backup "$v" "$began" "$HOME/restored"
        done
        sleep 1
    done &
}
erase() {  # Backs up a user of this volume, and erases them. Some SECONDS later, that backup must restore all but them.
    local list=$MOUNT/v$1/list at
    restores() { rm -rf "$HOME/list" && emberfs backup restore "${REPO[@]}" "/v$1/list/homes" --at "$at" --into "$HOME/list" && [ "$(ls -m "$HOME/list")" = "$2" ]; }
    (   mkdir -p "$list"/homes/{ada,bob} && echo mail | tee "$list"/homes/{ada,bob}/mail && emberfs backup run "${REPO[@]}" "$list" && sleep 1 && at=$(date -u +%FT%TZ) &&
            restores "$1" "ada, bob" && emberfs erase --yes "${REPO[@]}" "$list/homes/ada" && sleep "$2" && restores "$1" bob && [ "$(ls "$list/homes")" = bob ]
        note "$NODE erased v$1 $?") &
}

# ---- A standby, as in docs/standby.md: a second cluster of three nodes, on this machine's disk
STANDBY=$DISK/standby
standby_backup() { emberfs standby status --json $STANDBY/mnt/1 | python3 -c 'import json, sys; print(*(it["time"] for it in json.load(sys.stdin)["volumes"] if it["whole"] and it["path"] == sys.argv[1]))' "/v$1"; }
compare_standby() {  # the volume's number, and when its newest backup began. The standby must soon have all that a restore of that gives, and no more.
    local time
    scan_backup "$1" "$2" "$HOME/restored"
    for _ in $(seq 80); do
        time=$(standby_backup "$1") && [ -n "$time" ] && [ "$(date -d "$time" +%s%6N)" -ge $(($2 - 1000)) ] &&
            recorder scan $STANDBY/mnt/1 "v$1" >"$HOME/followed" && ! grep -q UNREADABLE "$HOME/followed" && break
        time=; sleep 0.5
    done
    files() { sed -E '/ END-/d; s/ [0-9]+:([0-9]+)$/ \1/' "$1" | sort; }  # without their inodes' numbers
    [ -n "$time" ] && diff <(files "$TAPES/$2-v$1.restored") <(files "$HOME/followed")
    note "$NODE followed v$1 $? ${time:-never whole}"
}
keep_following() {  # Backs everything up, again and again, and kills a node of the standby as each backup arrives. At the end it promotes that.
    note "$NODE following"
    emberfs dev --dir $STANDBY --journal-mb 16 --cache-mb 32 --engine-threads 1 >"$HOME/standby.log" 2>&1 &
    (   until grep -q ready: "$HOME/standby.log"; do sleep 0.2; done
        [ -d $WORK/repo ] || { make_repo && emberfs standby follow $STANDBY/mnt/1 "${REPO[@]}"; } || exit
        while [ "$EPOCHSECONDS" -lt "$(cat $WORK/until)" ]; do
            local began=${EPOCHREALTIME/./} victim=$((RANDOM % 2 + 2))
            timeout 60 emberfs backup run --recursive --quick "${REPO[@]}" $MOUNT || { sleep 1; continue; }
            (sleep "$((RANDOM % 3)).$RANDOM"; emberfs dev kill $victim --dir $STANDBY; sleep 1; emberfs dev start $victim --dir $STANDBY) &
            for v in $(seq "$VOLUMES"); do compare_standby "$v" "$began"; done
            wait
        done
        timeout 60 emberfs standby promote $STANDBY/mnt/1 && echo mail | dd of=$STANDBY/mnt/1/v1/list/promoted conv=fsync status=none
        note "$NODE followed promoted $?") &
    holders+=" $!"
}

# ---- A node with an old map. `settle` tries to put a directory of its own where a volume has been made, and delivers there.
settle() {  # PATH, and the directory above it to rename; without that, PATH is removed
    local top=$MOUNT/$1 mail=$1/mail$NODE
    (   if [ -n "${2:-}" ]; then mv -T "$MOUNT/$2" "$MOUNT/$2.old$NODE"; else rmdir "$top"; fi
        note "$NODE displaced $1 $?"
        for _ in $(seq 30); do
            mkdir -p "$top" && echo "$mail" | dd of="$MOUNT/$mail" conv=fsync status=none && sync "$top" && note "$NODE settled $mail" && break
            sleep 1
        done) &
}
folder() { mkdir -p "$MOUNT/$1" && sync "$MOUNT/$1"; }
seek() {  # At the end, every machine looks for what any has delivered.
    for mail in $(awk '$3 == "settled" { print $4 }' $TAPES/*.notes); do
        [ "$(timeout 20 cat "$MOUNT/$mail")" = "$mail" ]
        note "$NODE sought $mail $?"
    done
    [ ! -e "$HOME/programs" ] || judge_crowd compare "$HOME/programs"
    for holder in ${holders:-}; do wait "$holder"; done
}

# ---- Crowds, each in a volume of its own that this machine leads
crowd_volume() { timeout 60 emberfs volume create --primary "$NODE" --replicas $((NODE % 5 + 1)),$(((NODE + 1) % 5 + 1)) "$MOUNT/crowd$NODE"; }
judge_crowd() { local said; said=$(emberfs exec -- python3 /mnt/rig/crowds.py "$@"); note "$NODE crowd $? $said"; }
hold() {  # PROCESSES FILES. It returns once all are open.
    crowd_volume || return
    for i in $(seq "$1"); do judge_crowd hold "$MOUNT/crowd$NODE" "$2" "$HOME/holding$i" & holders+=" $!"; done
    for i in $(seq "$1"); do until [ -e "$HOME/holding$i" ]; do ! grep -q " crowd " "$TAPES/$NODE.notes" && sleep 0.2 || return; done; done
}
start_programs() { crowd_volume && { python3 /mnt/rig/crowds.py run "$MOUNT/crowd$NODE" "$1" "$HOME/programs" & }; }

# ---- Upgrades, as in docs/runbook.md. Programs that are running keep their library, and the supervisor keeps its release.
unpack() {  # old or new
    note "$NODE install $1"
    for file in emberfs libemberfs_preload.so; do cp "/mnt/$1/$file" /mnt/bin/next && mv /mnt/bin/next /mnt/bin/$file || return; done
}
install() {
    unpack "$1" || return
    timeout 20 emberfs doctor --config "$CONFIG"
    note "$NODE doctor $?"
}
finalize() { admin finalize $MOUNT; }
migrate_map() { /mnt/new/emberfs migrate --dir $WORK/cluster; note "$NODE migrated $?"; }  # the administrator's step
migrate() { unpack new && emberfs migrate --apply $WORK/cluster/migration.json --config "$CONFIG"; note "$NODE migrated $?"; }
delete_old_locks() {
    local lock=$MOUNT/v$NODE/list/dot.lock made
    made=$(stat -c %Y "$lock") && [ "$made" -lt "$(stat -c %Y $WORK/cluster/migration.json)" ] && rm -v "$lock"
}
trust_clock() { sed -i '1i clock_runs_through_pauses = true' "$CONFIG"; }
roles() { ROLES=$1; }  # for the load that the next boot starts
stop() {  # ends the clients and then the node, as `systemctl stop` does
    note "$NODE stop"
    kill -STOP "$loaded" && pgrep --parent "$loaded" | xargs kill -KILL "$loaded"
    loaded=
    kill "$(supervisor)" && tail --pid "$(supervisor)" -s 0.1 -f /dev/null
}

# ---- Slow disks, as in docs/runbook.md
add_disks() { timeout 60 emberfs disk add --mount $MOUNT "${DISK}a" "${DISK}b"; }
keep_ageing() {  # and drops the packs from the kernel's cache, so that reads need the disks
    while sleep 3; [ "$EPOCHSECONDS" -lt "$(cat $WORK/until)" ]; do
        timeout 10 emberfs disk age --mount $MOUNT
        timeout 5 python3 -c 'import glob, os; [os.posix_fadvise(os.open(pack, 0), 0, 0, os.POSIX_FADV_DONTNEED) for pack in glob.glob("/mnt/disk[ab]/*/*")]'
    done
    note "$NODE packs $(find "$DISK"[ab] -mindepth 2 -type f | wc -l)"
}
detach() { for _ in $(seq 50); do umount "$DISK$1" && return; sleep 0.1; done; false; }
renew() {  # an empty disk in place of one that is detached
    local device=DEVICE$1
    mkfs.ext4 -qF -m0 "${!device}" && attach "$1" && admin disk replace --mount $MOUNT "$DISK$1"
}

# ---- Faults that a machine does to itself. `wipe`, `keep` and `rewind` are for while it is down.
wipe() { note "$NODE wipe"; rm -rf $STATE; sync -f $DISK; }
keep() { note "$NODE keep"; rm -rf "$HOME/old"; cp -a $STATE "$HOME/old"; }
rewind() { note "$NODE rewind"; rm -rf $STATE; cp -a "$HOME/old" $STATE; sync -f $DISK; }
rot() { note "$NODE rot $1 $(python3 /mnt/rig/rot.py $STATE "$@")"; }  # PATTERN FLIPS
fill() {  # keeps taking whatever is free, until `unfill`
    note "$NODE fill"; fallocate -l $(($(df -B1 --output=avail $DISK | tail -1) - 4000000)) $DISK/filler; touch $DISK/filler; sync $DISK/filler
    (while [ -e $DISK/filler ]; do cat /dev/zero; sleep 0.2; done) >>$DISK/filler2 2>/dev/null &
}
unfill() { rm -f $DISK/filler; sleep 0.3; rm -f $DISK/filler2; sync -f $DISK; note "$NODE unfill"; }
burst() {  # SECONDS. Eight processes write 1 MiB at a time, as fast as they may. Nothing records them.
    note "$NODE burst $1"
    for i in $(seq 8); do
        timeout "$1" emberfs exec -- sh -c "while :; do dd if=/dev/zero of=$MOUNT/v$((i % VOLUMES + 1))/list/burst$NODE-$i bs=1M count=8 conv=notrunc status=none || sleep 0.1; done" &
    done
}
reload() { note "$NODE reload"; kill $(pgrep --parent "$(supervisor)"); }  # the unit's ExecReload
signal() {  # KILL, STOP or CONT; daemon, supervisor, invalidator or etcd-leader
    note "$NODE signal $*"; kill "-$1" $(pid_of "$2")
    if [ "$*" = "STOP daemon" ]; then note_thaw "$(pid_of daemon)" & fi
}
note_thaw() {  # The supervisor may resume the daemon with this pid before the plan does.
    while sleep 0.2; grep -qs '^State:.T' /proc/"$1"/task/*/status; do :; done
    note "$NODE thawed"
}
admin() { note "$NODE admin $*"; (said=$(timeout 120 emberfs "$@" 2>&1); note "$NODE said $1 $2 gave $?: $(echo $said | cut -c-400)") & }
home() { admin volume move $MOUNT/v$NODE --to "$NODE"; }
splices() { note "$NODE splices $(cat $STATE/store/spliced | wc -l) with $(du -xsm $STATE/store/index | cut -f1) MB of index"; }
rebuilds() { while sleep 1; [ "$EPOCHSECONDS" -lt "$(cat $WORK/until)" ]; do note "$NODE rebuilds $(timeout 5 emberfs status --cluster --config "$CONFIG" | grep -i rebuil | xargs -d '\n')"; done & }
health() { note "$NODE status $(timeout 10 emberfs status $MOUNT 2>&1 | sed '/^node  /,$d' | tr -s ' \n' ' ' | cut -c-600)" & }

set -f
echo 0
while read -r line; do
    verb=()
    for word in $line +; do
        if [ "$word" = + ]; then set +f; "${verb[@]}" >>"$HOME/machine.log" 2>&1 </dev/null; status=$?; set -f; verb=(); else verb+=("$word"); fi
    done
    echo $status
done
