#!/usr/bin/env bash
# Plays a run on one machine, as root, with a network namespace for each of its machines.
#
#   rehearse.sh REPORT WORKERS FAULTS [flags of fleet.measure]
#
# FAULTS is `none`, or some of kill,owner,destroy,two,freeze,leader,drain,slow,store,ten,partition,starve, which come GAP seconds
# apart (default 25). There are SPARES more workers (default 2). With SENDERS=N the run is live: N more machines play the
# antennas, each worker has a disk of DISK_SIZE (default 3GB), and the generators' bytes are compared at the end. Give
# --antennas, and only such flags as `kahn observe` takes too.
set -euo pipefail
if [[ -z ${IS_UNSHARED:-} ]]; then
    # The servers end with the namespace, and only then can their data go.
    data=$(mktemp -d)
    trap 'rm -rf "$data"' EXIT
    IS_UNSHARED=1 data=$data unshare --net --mount --pid --fork --kill-child --mount-proc "$0" "$@"
    exit
fi
report=$(realpath -m "$1") workers=$2 faults=$3
shift 3
cd "$(dirname "$0")/.."
export KAHN=${KAHN:-$PWD/../target/release/kahn} KAHN_STORE=s3://kahn/rehearsal
export AWS_ACCESS_KEY_ID=kahn AWS_SECRET_ACCESS_KEY=rehearsal

address() { echo "10.99.$(($1 / 250)).$(($1 % 250 + 1))"; }
addresses() { for machine in "$@"; do address "$machine"; done | paste -sd,; }
on() { nsenter --net="/run/netns/m$1" "${@:2}"; }
keep() { on "$1" python3 -m fleet.keep "$report/m$1" "$2" --period 2 -- "${@:3}" & }
signal() { for machine in "${@:2}"; do kill "-$1" "$(<"$report/m$machine/worker.pid")"; done; }
strike() { on "$1" python3 -m fleet.fault "$report/m$1" "${@:2}"; }
leader() (cd "$report" && grep -H 'worker leads' m*/worker.log | sort -t: -k2 | sed -En '$s|^m([0-9]+).*|\1|p')
# Prints so many machines, of those that don't lead. They have sent the most, so they are the dearest to lose.
busy() {
    on 0 "$KAHN" workers --json | python3 -c '
import json, sys
busy = [(it["sent_bytes"], it["address"]) for it in json.load(sys.stdin)["workers"] if not it["is_leader"]]
for _, address in sorted(busy)[-int(sys.argv[1]) :]:
    high, low = map(int, address.partition(":")[0].split(".")[2:])
    print(250 * high + low - 1)' "$1"
}
links() { for machine in "${@:2}"; do ip route "$1" blackhole "$(address "$machine")" metric 1; done; }

# Machine 0 is the client, 1 to 3 run etcd, 4 to 7 MinIO, and then come workers and senders.
# All are routed through here, with fixed neighbours, since the kernel's table of learned ones is shared and small.
senders=${SENDERS:-0} spares=${SPARES:-2} hardware=02:00:00:00:00:01
last=$((7 + workers + spares))
mount -t tmpfs run /run
sysctl -qw net.ipv4.ip_forward=1
for machine in $(seq 0 $((last + senders))); do
    mkdir -p "$report/m$machine"
    ip netns add "m$machine"
    ip -batch - <<BATCH
link add name v$machine address $hardware up type veth peer name eth0 address $hardware netns m$machine
route add $(address "$machine") dev v$machine metric 2
neighbour add $(address "$machine") lladdr $hardware dev v$machine
BATCH
    on "$machine" ip -batch - <<BATCH
link set lo up
link set eth0 up
address add $(address "$machine")/32 dev eth0
neighbour add 10.98.0.1 lladdr $hardware dev eth0
route add default via 10.98.0.1 dev eth0 onlink
BATCH
done

export AWS_ENDPOINT_URL=$(addresses 4 5 6 7 | sed -E 's|[^,]+|http://&:9000|g')
# In sessions of their own, programs share the cores evenly with each other and with whatever else runs here.
for machine in 1 2 3; do
    keep $machine etcd setsid fleet/store.sh etcd "$data/$machine" "$(address $machine)" "$(addresses 1 2 3)"
done
mkdir /run/data
for machine in 4 5 6 7; do
    mkdir "$data/$machine"
    keep $machine s3 setsid unshare --mount sh -c "mount --bind $data/$machine /run/data &&
        exec fleet/store.sh s3 /run/data $(address $machine) $(addresses 4 5 6 7)"
done
on 0 fleet/store.sh init "$(addresses 1 2 3)"
for machine in $(seq 8 $last); do
    disk=()
    ((senders == 0)) || disk=(--disk "$data/$machine" --disk-size "${DISK_SIZE:-3GB}")
    KAHN_LOG=${KAHN_LOG:-info} keep "$machine" worker setsid "$KAHN" worker --listen "$(address "$machine"):7400" \
        --threads "${THREADS:-1}" --memory "${MEMORY:-2GiB}" "${disk[@]}"
done
until (($(on 0 "$KAHN" workers 2>/dev/null | wc -l) > workers + spares)); do sleep 1; done

live=()
if ((senders)); then
    live=(--live) sending=$(seq $((last + 1)) $((last + senders)))
    on 0 "$KAHN" map $(grep -oP -- '--(antennas|polarisations)[ =]\S+' <<<"$*") --senders "$(addresses $sending)" \
        --listeners "${LISTENERS:-3}" --spares "$spares" --lateness 0.1 --silence 2 >"$report/m0/map"
    for machine in $sending; do
        keep "$machine" sender setsid "$KAHN" observe --live --name run --send "$(address "$machine")" "$@"
    done
fi
on 0 python3 -m fleet.measure "$report/m0" run --workers "$workers" "${live[@]}" "$@" >/dev/null &
measuring=$!
until grep -qsv waiting "$report/m0/run.progress"; do kill -0 $measuring; sleep 0.2; done
[[ $faults != none ]] || faults=
for fault in ${faults//,/ }; do
    sleep "${GAP:-25}"
    case $fault in two) victims=$(busy 2) ;; ten) victims=$(busy 10) ;; leader) victims=$(leader) ;; *) victims=$(busy 1) ;; esac
    echo "$(date +%s.%2N) $fault:" $victims
    case $fault in
    kill | leader | ten) for victim in $victims; do strike "$victim" kill & done ;;
    owner) for machine in $(seq 8 $last); do strike "$machine" kill --if-owns 0 --at $((EPOCHSECONDS + 3)) & done ;;
    destroy | two) strike 0 other --role "$fault" && links add $victims && signal STOP $victims ;;
    freeze | drain) strike "$victims" "$fault" & ;;
    slow)
        taskset --all-tasks --cpu-list --pid "$(taskset --cpu-list --pid $$ | grep -oP '\d+$')" "$(<"$report/m$victims/worker.pid")" >/dev/null
        strike "$victims" slow &
        ;;
    store) strike 0 other --role store && links add 5 && (sleep 15 && links delete 5) & ;;
    starve) while signal STOP $victims && sleep 1.2 && signal CONT $victims; do sleep 0.3; done & ;;
    partition) cut=$(seq 8 $((8 + workers / 10))) && links add $cut && sleep 30 && links delete $cut ;;
    *) echo "there is no fault \`$fault\`" >&2 && exit 2 ;;
    esac
done
wait $measuring
python3 -m fleet.report "$report/m0/run.json" "$report"
python3 -m fleet.table "$report" "$report/m0/run.json"
((senders == 0)) || on 0 python3 -m fleet.measure "$report/m0" generators --same-as run "$@" | tail -1
