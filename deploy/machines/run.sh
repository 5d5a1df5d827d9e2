#!/usr/bin/env bash
# Runs one machine's part of a test cluster. Every machine runs the same command with its own ADDRESS.
#
# Usage: run.sh ACTION [ARGUMENT...]
#
#   start [FLAG...]                start this machine's sampler and node in the background
#   init [FLAG...]                 create the cluster; only the first load machine acts
#   bench RUN_ID [FLAG...]         run this load machine's share of `torpor bench`
#   record [FLAG...]               record a history and check it; only the last load machine acts
#   client COMMAND [ARGUMENT...]   run a client command of `torpor` against the cluster
#   pause SECONDS                  stop this machine's node with SIGSTOP, then resume it
#   kill-leader SECONDS [FLAG...]  kill this machine's node if it is the placement leader, then restart it
#   isolate-zone ZONE SECONDS      drop the traffic between the nodes of ZONE and all other machines; needs nft
#   at UNIX_TIME ACTION [ARG...]   do ACTION at that time, so that a fault begins on every machine at once
#   mark NAME                      record an event that starts a period of the summary
#   stop                           kill the node and the sampler, and compress their output
#
#   MACHINES_FILE      one line per machine: ROLE ZONE ADDRESS, where ROLE is placement, store or load
#   ADDRESS            this machine's address in that file
#   DATA_DIRECTORY     the node's data
#   OUTPUT_DIRECTORY   logs, samples and reports. Give summarize.py those of all machines
#   TORPOR             the binary (default: target/release/torpor)
#   TORPOR_FAULTS      the recorder's binary (default: torpor-faults beside TORPOR)
#   NFT                the firewall's command (default: nft)
#
# The nodes listen on ports 7400 to 7402 without TLS, so use it only on a private test network.
set -euo pipefail

: "${MACHINES_FILE:?}" "${ADDRESS:?}" "${DATA_DIRECTORY:?}" "${OUTPUT_DIRECTORY:?}"
action=${1:-}
shift || true
script_directory=$(dirname "$0")
torpor=${TORPOR:-$script_directory/../../target/release/torpor}

list_addresses() {
    awk -v role="$1" '$1 == role { print $3 }' "$MACHINES_FILE"
}

# Prints up to three nodes of each zone.
list_endpoints() {
    awk -v role="$1" '$1 == role && counts[$2]++ < 3 { print $3 ":7400" }' "$MACHINES_FILE" | paste -s -d ,
}

# Prints a store in another zone. The machines' choices are spread over those stores.
choose_remote_store() {
    awk -v zone="$zone" -v address="$ADDRESS" '
        $3 == address { line = NR }
        $1 == "store" && $2 != zone { stores[count++] = $3 }
        END { print stores[line % count] }' "$MACHINES_FILE"
}

record_event() {
    echo "$(date +%s.%3N) $1" >>"$OUTPUT_DIRECTORY/events.txt"
}

# Usage: signal_process SIGNAL node|sampler
signal_process() {
    kill "-$1" "$(<"$OUTPUT_DIRECTORY/$2.pid")"
}

start_node() {
    [[ $role == placement ]] || set -- --endpoints "$(list_endpoints placement)" "$@"
    "$torpor" "$role" --data-dir "$DATA_DIRECTORY" --zone "$zone" --advertise "$ADDRESS" \
        --listen 0.0.0.0:7400 --peer-listen 0.0.0.0:7401 --http-listen 0.0.0.0:7402 --insecure "$@" \
        >>"$OUTPUT_DIRECTORY/node.log" 2>&1 &
    echo $! >"$OUTPUT_DIRECTORY/node.pid"
}

if ! read -r role zone _ < <(awk -v address="$ADDRESS" '$3 == address' "$MACHINES_FILE"); then
    echo "$MACHINES_FILE has no line for the address $ADDRESS" >&2
    exit 2
fi
load_index=$(list_addresses load | awk -v address="$ADDRESS" '$0 == address { print NR - 1 }')
mkdir -p "$OUTPUT_DIRECTORY"
ulimit -n "$(ulimit -H -n)"

case $action in
start)
    [[ $role == load ]] || start_node "$@"
    "$script_directory/sample.py" "$ADDRESS" "$(choose_remote_store)" "$OUTPUT_DIRECTORY/node.pid" \
        >>"$OUTPUT_DIRECTORY/$role.jsonl" 2>>"$OUTPUT_DIRECTORY/sampler.log" &
    echo $! >"$OUTPUT_DIRECTORY/sampler.pid"
    ;;
init)
    [[ $load_index == 0 ]] || exit 0
    exec "$torpor" init --endpoints "$(list_endpoints placement)" \
        --stores "$(list_addresses store | wc -l)" "$@"
    ;;
bench)
    [[ -n $load_index ]] || exit 0
    # Only the first process has the merged report.
    [[ $load_index == 0 ]] && extension=report.json || extension=part.json
    exec "$torpor" bench --endpoints "$(list_endpoints store)" --allow-remote --zone "$zone" --json \
        --processes "$(list_addresses load | wc -l)" --process-index "$load_index" --run-id "$@" \
        >"$OUTPUT_DIRECTORY/$1.$extension" 2>"$OUTPUT_DIRECTORY/$1.log"
    ;;
record)
    [[ $ADDRESS == "$(list_addresses load | tail -n 1)" ]] || exit 0
    recorder=${TORPOR_FAULTS:-$(dirname "$torpor")/torpor-faults}
    mkdir -p "$DATA_DIRECTORY"
    exec >"$OUTPUT_DIRECTORY/history.txt" 2>&1
    "$recorder" record --endpoints "$(list_endpoints store)" --output "$DATA_DIRECTORY/history" "$@"
    exec "$recorder" check "$DATA_DIRECTORY/history"
    ;;
client)
    TORPOR_ENDPOINTS=$(list_endpoints store) exec "$torpor" "$@"
    ;;
pause)
    record_event "$role-paused"
    signal_process STOP node
    sleep "$1"
    signal_process CONT node
    record_event "$role-resumed"
    ;;
kill-leader)
    [[ $role == placement ]] || exit 0
    "$script_directory/sample.py" --is-leader || exit 0
    # Every member must have looked before another one wins the election.
    sleep 2
    record_event leader-killed
    signal_process KILL node
    sleep "$1"
    shift
    start_node "$@"
    record_event leader-restarted
    ;;
isolate-zone)
    [[ $zone == "$1" && $role != load ]] || exit 0
    peers=$(awk -v zone="$1" '$2 != zone || $1 == "load" { print $3 }' "$MACHINES_FILE" |
        xargs getent ahostsv4 | awk '{ print $1 }' | sort -u | paste -s -d ,)
    "${NFT:-nft}" -f - <<RULES
table ip torpor_isolation {
    chain input {
        type filter hook input priority 0
        ip saddr { $peers } tcp dport 7400-7401 drop
        ip saddr { $peers } tcp sport 7400-7401 drop
    }
    chain output {
        type filter hook output priority 0
        ip daddr { $peers } tcp dport 7400-7401 drop
        ip daddr { $peers } tcp sport 7400-7401 drop
    }
}
RULES
    trap '"${NFT:-nft}" delete table ip torpor_isolation; record_event zone-returned' EXIT
    record_event zone-isolated
    sleep "$2"
    ;;
at)
    delay=$(awk -v start="$1" -v now="$(date +%s.%N)" 'BEGIN { printf "%.3f", start - now }')
    if [[ $delay == -* ]]; then
        echo "the time $1 passed ${delay#-} s ago on $ADDRESS" >&2
        exit 1
    fi
    sleep "$delay"
    shift
    exec "$0" "$@"
    ;;
mark)
    record_event "$1"
    ;;
stop)
    for name in node sampler; do
        [[ ! -f $OUTPUT_DIRECTORY/$name.pid ]] || signal_process KILL "$name" || true
        rm -f "$OUTPUT_DIRECTORY/$name.pid"
    done
    find "$OUTPUT_DIRECTORY" \( -name '*.jsonl' -o -name '*.log' \) -size +0 -exec gzip -f {} +
    ;;
*)
    echo "unknown action \"$action\"; give start, init, bench, record, client, pause, kill-leader, isolate-zone, at, mark or stop" >&2
    exit 2
    ;;
esac
