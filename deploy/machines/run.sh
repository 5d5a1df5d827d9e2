#!/usr/bin/env bash
# Runs one machine's part of a test cluster. Every machine runs the same command with its own address.
#
# Usage: run.sh MACHINES_FILE ADDRESS ACTION [ARGUMENT...]
#
# MACHINES_FILE has one line per machine: ROLE ZONE ADDRESS, where ROLE is placement, store or load.
#
#   start DATA_DIRECTORY [FLAG...]   start this machine's node, if it has one, in the foreground
#   init [FLAG...]                   create the cluster; only the first load machine acts
#   bench RUN_ID [FLAG...]           run this load machine's share of `torpor bench`
#   client COMMAND [ARGUMENT...]     run a client command of `torpor` against the cluster
#   sample                           print this machine's CPU, traffic and counters every second
#   pause PROCESS_ID START SECONDS   stop a node with SIGSTOP at the Unix time START, then resume it
#   endpoints                        print the value for --endpoints
#
# The nodes listen on ports 7400 to 7402 without TLS, so use it only on a private test network.
# TORPOR names the binary (default: target/release/torpor).
set -euo pipefail

machines_file=$1 address=$2 action=$3
shift 3
torpor=${TORPOR:-$(dirname "$0")/../../target/release/torpor}

list_addresses() {
    awk -v role="$1" '$1 == role { print $3 }' "$machines_file"
}

list_endpoints() {
    list_addresses "$1" | head -n 9 | sed 's/$/:7400/' | paste -s -d ,
}

# Prints a store in another zone. The machines' choices are spread over those stores.
choose_remote_store() {
    awk -v zone="$zone" -v address="$address" '
        $3 == address { line = NR }
        $1 == "store" && $2 != zone { stores[count++] = $3 }
        END { print stores[line % count] }' "$machines_file"
}

if ! read -r role zone _ < <(awk -v address="$address" '$3 == address' "$machines_file"); then
    echo "$machines_file has no line for the address $address" >&2
    exit 2
fi
load_index=$(list_addresses load | awk -v address="$address" '$0 == address { print NR - 1 }')

case $action in
start)
    [[ $role != load ]] || exit 0
    data_directory=$1
    shift
    [[ $role == placement ]] || set -- --endpoints "$(list_endpoints placement)" "$@"
    exec "$torpor" "$role" --data-dir "$data_directory" --zone "$zone" --advertise "$address" \
        --listen 0.0.0.0:7400 --peer-listen 0.0.0.0:7401 --http-listen 0.0.0.0:7402 --insecure "$@"
    ;;
init)
    [[ $load_index == 0 ]] || exit 0
    exec "$torpor" init --endpoints "$(list_endpoints placement)" \
        --stores "$(list_addresses store | wc -l)" "$@"
    ;;
bench)
    [[ -n $load_index ]] || exit 0
    exec "$torpor" bench --endpoints "$(list_endpoints store)" --allow-remote --zone "$zone" \
        --processes "$(list_addresses load | wc -l)" --process-index "$load_index" --run-id "$@"
    ;;
client)
    TORPOR_ENDPOINTS=$(list_endpoints store) exec "$torpor" "$@"
    ;;
sample)
    exec "$(dirname "$0")/sample.py" "$address" "$(choose_remote_store)"
    ;;
pause)
    sleep "$(awk -v start="$2" -v now="$(date +%s.%N)" 'BEGIN { print (start > now ? start - now : 0) }')"
    kill -STOP "$1"
    sleep "$3"
    kill -CONT "$1"
    ;;
endpoints)
    list_endpoints store
    ;;
*)
    echo "unknown action $action; give start, init, bench, client, sample, pause or endpoints" >&2
    exit 2
    ;;
esac
