#!/usr/bin/env bash
# Usage: scripts/compare-with-etcd.sh [DURATION]
#
# Runs the simple mix at saturation against three etcd members, and against three Torpor stores through
# the Rust client and through unary gRPC. It prints one line for each. It needs `etcd` on PATH, and a
# binary from `scripts/with-rocksdb.sh cargo build --release -p torpor --features etcd`.
set -euo pipefail

torpor=${TORPOR:-$(dirname "$0")/../target/release/torpor}
duration=${1:-30s}
base_port=${BASE_PORT:-23790}
directory=$(mktemp -d)
etcd_pids=()

stop_etcd() {
    ((${#etcd_pids[@]} == 0)) || kill -KILL "${etcd_pids[@]}"
    etcd_pids=()
    rm -rf "$directory"/etcd-*
}

clean_up() {
    stop_etcd
    "$torpor" cluster down --data-dir "$directory/torpor" >/dev/null 2>&1 || true
    rm -rf "$directory"
}
trap clean_up EXIT

run_mix() {
    "$torpor" bench --driver "$1" --endpoints "$2" --workload simple --clients "$3" --closed-loop "$4" \
        --threads 7 --warm-up 3s --duration "$duration" --timeout 60s --json |
        grep -oE '"(txn_per_s|reads_per_s|server_cpu_us_per_op|errors|violations)":[0-9]+(\.[0-9])?' |
        head -n 5 | paste -s -d ' ' | sed "s/^/$1 /"
}

members=()
for index in 0 1 2; do
    members+=("etcd-$index=http://127.0.0.1:$((base_port + 3 + index))")
done
# Each read of etcd 3.4 copies the writes since the last backend commit, and collecting those copies
# takes most of its CPU time. A small batch limit and a high GOGC avoid that.
for index in 0 1 2; do
    client_url=http://127.0.0.1:$((base_port + index)) peer_url=${members[index]#*=}
    GOGC=${GOGC:-800} etcd --name "etcd-$index" --data-dir "$directory/etcd-$index" \
        --logger zap --log-level error --backend-batch-limit "${ETCD_BATCH_LIMIT:-100}" \
        --listen-client-urls "$client_url" --advertise-client-urls "$client_url" \
        --listen-peer-urls "$peer_url" --initial-advertise-peer-urls "$peer_url" \
        --initial-cluster "$(IFS=, && echo "${members[*]}")" \
        --quota-backend-bytes 8000000000 --max-txn-ops 10000 2>"$directory/etcd-$index.log" &
    etcd_pids+=($!)
    disown
done
sleep 4
run_mix etcd "127.0.0.1:$base_port,127.0.0.1:$((base_port + 1)),127.0.0.1:$((base_port + 2))" \
    63 "${ETCD_CONCURRENCY:-2048}"
stop_etcd

# Each Rust client connects to all three stores, so 21 of them also make 63 connections.
for run in "client 21 8192" "unary 63 4096"; do
    read -r driver client_count concurrency <<<"$run"
    "$torpor" cluster up --regions 1000 --data-dir "$directory/torpor" \
        --base-port $((base_port + 10)) --detach >/dev/null 2>&1
    endpoints=$(grep -oE '127\.0\.0\.1:[0-9]+' "$directory/torpor/cluster.json" | head -n 3 | paste -s -d ,)
    run_mix "$driver" "$endpoints" "$client_count" "$concurrency"
    "$torpor" cluster down --data-dir "$directory/torpor" >/dev/null 2>&1
    rm -rf "$directory/torpor"
done
