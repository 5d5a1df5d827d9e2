#!/usr/bin/env bash
# Usage: scripts/measure-performance.sh PART...
#
# Runs measurements on temporary local clusters, and prints one line for each. It needs `jq`.
#
#   simple         The simple mix at saturation
#   small-pages    The same without transparent huge pages
#   remora         The Remora mix at 20,000 operations/s
#   etcd           compare-with-etcd.sh, with its prerequisites
#   many-regions   The Remora mix at rising rates on 2,000,000 regions
#   sustained      The same at SUSTAINED_RATE (200,000 operations/s) for 3 minutes; needs 30 GB
#   capacity       The capacity, a paused store at 70% of it, and an overload at 200%
#   corners        corner, then interface=operations per second/p50 in ms; names are abbreviated
#   pause-in-turn  One store and each placement member, paused one after another
#   frozen-store   One of six stores paused, at 140,000 operations/s
#   cold-clients   3,000 new clients on 21 stores and 2,000,000 regions; needs 32 cores
#   transfers      Transfers in three regions at saturation, and at one hot account
#   counters       Atomic adds to one key; needs `cargo build --release -p torpor-client --examples`
#   expiry         A million keys with one deadline; needs the same
#
# Latency and lag are in ms, and CPU time is in µs per operation. A failed step prints its exit code,
# and the next one runs. TORPOR selects the binary. No step runs beyond TOTAL_TIMEOUT_S.
set -uo pipefail

script_directory=$(dirname "$0")
export TORPOR=${TORPOR:-$script_directory/../target/release/torpor}
total_timeout_s=${TOTAL_TIMEOUT_S:-3600}
directory=$(mktemp -d)
result=$directory/result.json
trap 'stop_cluster; rm -rf "$directory"' EXIT

# shellcheck disable=SC2016
definitions='
def format_number: if . == null then "null" elif . >= 100 then round else (. * 100 | round) / 100 end;
def format_list: map(format_number | tostring) | join("/");
def format_summary: "ops=\(.txn_per_s + .reads_per_s | round)"
    + " read50/99=\([.read_p50_ms, .read_p99_ms] | format_list)"
    + " txn50/99=\([.txn_p50_ms, .txn_p99_ms] | format_list)"
    + " lag99/max=\([.resolved_lag_p99_ms, .resolved_lag_max_ms] | format_list)"
    + " err=\(.errors) viol=\(.violations)"
    + " server/client=\([.server_cpu_us_per_op, .client_cpu_us_per_op] | format_list)";
def format_steps: " step_start=\([.steps[].start_s] | format_list)"
    + " step_lag=\([.steps[].resolved_lag_max_ms] | format_list)";
def format_timeline: " txn99_by_s=\([.timeline[].txn_p99_ms | ceil] | format_list)"
    + " read99_by_s=\([.timeline[].read_p99_ms | ceil] | format_list)";
'

# Usage: run_step TIMEOUT_S COMMAND...; writes the command's standard output to $result.
run_step() {
    local remaining_s=$((total_timeout_s - SECONDS)) exit_code=0
    : >"$result"
    ((remaining_s > 0)) || { echo -n "[skipped] " && return 1; }
    timeout --signal INT --kill-after 5 $(($1 < remaining_s ? $1 : remaining_s)) "${@:2}" \
        >"$result" 2>"$directory/stderr" || exit_code=$?
    ((exit_code == 0)) || echo -n "[exit $exit_code: $(tail -n 1 "$directory/stderr" | cut -c 1-100)] "
    return $exit_code
}

# Usage: print_result LABEL JQ_FILTER
print_result() {
    echo "$1 $(jq -r "$definitions $2" "$result" 2>&1 | cut -c 1-500)"
}

start_cluster() {
    run_step 90 "$TORPOR" cluster up --regions "$1" --data-dir "$directory/cluster" \
        --base-port "${BASE_PORT:-24790}" --detach || return
    endpoints=$(grep -oE '127\.0\.0\.1:[0-9]+' "$directory/cluster/cluster.json" | head -n 3 | paste -s -d ,)
}

stop_cluster() {
    [[ -d $directory/cluster ]] || return 0
    timeout 30 "$TORPOR" cluster down --data-dir "$directory/cluster" >/dev/null 2>&1
    rm -rf "$directory/cluster"
}

# Usage: run_benchmark LABEL TIMEOUT_S OPTION...
run_benchmark() {
    run_step "$2" "$TORPOR" bench --endpoints "$endpoints" --json "${@:3}"
    print_result "$1" format_summary
}

# Usage: measure_new_cluster REGION_COUNT LABEL TIMEOUT_S OPTION...
measure_new_cluster() {
    start_cluster "$1" && run_benchmark "${@:2}"
    stop_cluster
}

# Usage: measure_pause LABEL JQ_FILTER OPTION...
measure_pause() {
    run_step 90 "$TORPOR" bench scenario failover --fault pause --temp-dir "$directory" "${@:3}"
    print_result "$1" "format_summary + $2"
}

# The nodes get the first 17 cores, and each of 15 load processes one of the others.
measure_cold_clients() {
    local index load_pids=() node_core_count=${NODE_CORE_COUNT:-17} process_count=${PROCESS_COUNT:-15}
    local first_core=${FIRST_CORE:-0} options
    ulimit -n "$(ulimit -Hn)"
    run_step 120 taskset -c "$first_core-$((first_core + node_core_count - 1))" "$TORPOR" cluster up \
        --stores "${STORE_COUNT:-21}" --regions "${REGION_COUNT:-2000000}" --workers 1 --memory 1GB \
        --data-dir "$directory/cluster" --base-port "${BASE_PORT:-24790}" --detach || return
    endpoints=$(jq -r '.endpoints | join(",")' "$directory/cluster/cluster.json")
    options=(--endpoints "$endpoints" --json --cold-start --partition-feed --run-id cold --duration 15s
        --threads 1 --clients 200 --processes "$process_count" --rate "${COLD_RATE:-38500}")
    sleep 6
    for ((index = 1; index < process_count; index++)); do
        timeout 120 taskset -c $((first_core + node_core_count + index)) \
            "$TORPOR" bench "${options[@]}" --process-index $index >/dev/null 2>&1 &
        load_pids+=($!)
    done
    run_step 120 taskset -c $((first_core + node_core_count)) "$TORPOR" bench "${options[@]}" --process-index 0
    # shellcheck disable=SC2016
    print_result cold-clients 'format_summary + " served=\(.served_fraction) full_rate_s=\(.time_to_full_rate_s)"
        + " read50_by_s=\([.timeline[].read_p50_ms | ceil] | format_list)"
        + " lag_by_s=\([.timeline[].resolved_lag_max_ms | ceil] | format_list)"'
    wait "${load_pids[@]}"
    stop_cluster
}

measure_capacity() {
    local capacity rate store_count
    measure_new_cluster 20000 at-capacity 100 --find-capacity --rate 25000 --duration 4s
    print_result capacity '"\(.capacity_ops_per_s | round) " + (.steps
        | map("\(.offered_rate | round)\(if .meets_service_level then "+" else "-" end)") | join(" "))'
    capacity=$(jq '.capacity_ops_per_s // 0 | round' "$result" 2>/dev/null)
    rate=$((${capacity:-0} > 0 ? capacity * 7 / 10 : 20000))
    for store_count in 3 6; do
        measure_pause "pause-$store_count-stores@$rate" 'format_steps + format_timeline' \
            --stores $store_count --regions $((store_count * 20000 / 3)) --rate $rate
    done
    rate=$((${capacity:-0} > 0 ? capacity * 2 : rate * 20 / 7))
    measure_new_cluster 20000 "overload@$rate" 50 --rate $rate --duration 8s --timeout 1s
}

many_region_options=(--threads 12 --timeout 3s --warm-up 4s)

measure_many_regions() {
    start_cluster 2000000 && run_step 150 "$TORPOR" bench --endpoints "$endpoints" --json \
        "${many_region_options[@]}" --rate 100000 --duration 5s \
        --rates 50000,100000,150000,200000,300000,550000
    jq -r "$definitions"'.violations as $count | .steps[]
        | "2M@\(.offered_rate | round) " + (.violations = $count | format_summary)' "$result"
    stop_cluster
}

measure_sustained() {
    start_cluster 2000000 && run_benchmark sustained 300 "${many_region_options[@]}" \
        --rate "${SUSTAINED_RATE:-200000}" --duration 180s
    print_result "data=$(du -sh "$directory/cluster" | cut -f 1) by_30_s:" '[.timeline[:180]
        | range(6) as $index | .[$index * 30:][:30]
        | [(map(.txn_per_s + .reads_per_s) | add / 30), (map(.read_p99_ms) | sort[15]),
            (map(.txn_p99_ms) | sort[15])] | format_list] | join(" ")'
    stop_cluster
}

measure_corners() {
    run_step 130 "$TORPOR" bench scenario corners --duration 1s --temp-dir "$directory"
    jq -rs "$definitions"'flatten | group_by(.corner)[]
        | (.[0].corner | split("_") | map(.[:4]) | join("_")) + " "
        + (map("\(.interface[:1])=\([.operations_per_s, .p50_ms] | format_list)") | join(" "))' "$result"
}

measure_transfers() {
    local workloads=$script_directory/../workloads
    measure_new_cluster 3000 transfers 40 --workload "$workloads/transfers.toml" --closed-loop 512 \
        --threads 6 --warm-up 2s --duration 6s
    measure_new_cluster 1000 hot-transfers 40 --workload "$workloads/hot-transfers.toml" --closed-loop 32 \
        --warm-up 2s --duration 4s
}

# Usage: run_example REGION_COUNT NAME ARGUMENT...
run_example() {
    start_cluster "$1" && run_step 90 "$(dirname "$TORPOR")/examples/$2" "${endpoints%%,*}" "${@:3}"
    echo "${*:2}: $(cat "$result")"
    stop_cluster
}

simple_options=(--workload simple --closed-loop 4096 --threads 6 --duration 8s)
for part in "$@"; do
    case $part in
    simple) measure_new_cluster 1000 simple 50 "${simple_options[@]}" ;;
    small-pages)
        MALLOC_CONF=thp:default start_cluster 1000 && run_benchmark small-pages 50 "${simple_options[@]}"
        stop_cluster
        ;;
    remora) measure_new_cluster 10000 remora 50 --rate 20000 --duration 5s ;;
    etcd)
        run_step 100 "$script_directory/compare-with-etcd.sh" 5s
        sed 's/"//g; s/_per_s//g; s/_cpu_us_per_op//; s/errors/err/; s/violations/viol/' "$result"
        ;;
    many-regions) measure_many_regions ;;
    sustained) measure_sustained ;;
    capacity) measure_capacity ;;
    corners) measure_corners ;;
    pause-in-turn)
        measure_pause pause-in-turn format_steps --stores 6 --regions 40000 --in-turn --recovery 3s \
            --node store-1,placement-1,placement-2,placement-3
        ;;
    frozen-store)
        measure_pause frozen-store '" \(.errors_by_code)"' --stores 6 --regions 40000 --rate 140000 --threads 8
        ;;
    cold-clients) measure_cold_clients ;;
    transfers) measure_transfers ;;
    counters)
        run_example 1 measure_counter 1024
        run_example 100 measure_counter 512 100
        ;;
    expiry) run_example 20000 measure_expiry 1000000 20000 ;;
    *) echo "unknown PART: $part" >&2 && exit 2 ;;
    esac
done
