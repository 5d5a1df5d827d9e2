#!/usr/bin/env bash
# Usage: scripts/measure-region-count.sh PART...
#
# Measures what the region count and the store count cost, on temporary local clusters, and prints a
# few lines for each part. It needs `jq`, and 32 cores and 16 GB of memory for the default sizes.
#
#   sweep        Create, read, write and restart REGIONS regions; the idle cost, consumers and status
#   freeze       SIGSTOP one store among REGIONS regions
#   zone         SIGSTOP one zone
#   isolate      Isolate one store, and reconnect it
#   restart      Kill one store, and restart it
#   flap         SIGSTOP one store for 1 s, four times
#   restart-all  Kill every node, and restart them
#   idle         The idle cost of REGIONS regions
#   store-count  The idle cost of 60 and of 300 stores, with 1,000 replicas each
#   cold         Cold reads of data that is ten times the stores' memory
#
# REGIONS defaults to 200000, which gives each of the 30 stores 20,000 replicas. TORPOR selects the
# binary. CONFIG names a configuration file for the nodes.
set -uo pipefail

torpor=${TORPOR:-$(dirname "$0")/../target/release/torpor}
shape=(--stores 30 --regions "${REGIONS:-200000}")
errors=$(mktemp)
trap 'rm -f "$errors"' EXIT

# shellcheck disable=SC2016
definitions='
def format: if . == null then "null" elif . >= 100 then round else (. * 100 | round) / 100 end | tostring;
def format_list: map(format) | join("/");
def format_idle: "cores=\(.cpu_cores | format) KB/s=\(.network_bytes_per_s / 1000 | format)"
    + " bytes/replica=\(.store_bytes_per_replica) lag_ms=\(.resolved_lag_max_ms)"
    + " region_messages=\(.region_messages)";
def format_consumer: "start_s=\(.start_s | format) cores=\(.cpu_cores | format)"
    + " MB=\(.peak_resident_bytes / 1e6 | format) regions=\(.regions) stall_ms=\(.region_stall_max_ms)";
def format_periods(field): [.normal, .fault, .recovery] | map(field) | format_list;
def format_failover: "lag_ms=\([.steps[].resolved_lag_max_ms] | format_list) errors=\(.errors)"
    + " violations=\(.violations) elections=\([.steps[].elections] | format_list) wakeups=\(.wakeups)"
    + " regions/stores_serve_s=\(.steps[-1] | [.regions_serve_after_s, .stores_serve_after_s] | format_list)"
    + (.impact // null | if . == null then "" else
        " | normal/fault/recovery get_p99=\(format_periods(.gets.p99_ms))"
        + " put_p99=\(format_periods(.puts.p99_ms))"
        + " timestamps/s=\(format_periods(.timestamp_requests_max_per_s))"
        + " woken=\(.woken_watched_regions)/\(.watched_regions)" end);
'

# Usage: run_scenario LABEL JQ_FILTER ARGUMENT...
run_scenario() {
    local report
    report=$("$torpor" bench scenario "${@:3}" ${CONFIG:+--config "$CONFIG"} 2>"$errors") ||
        echo -n "[$(tail -n 1 "$errors" | cut -c 1-120)] "
    echo "$1 $(jq -r "$definitions $2" <<<"$report")"
}

# Usage: run_failover LABEL OPTION...
run_failover() {
    run_scenario "$1" format_failover failover "${shape[@]}" "${@:2}"
}

measure_sweep() {
    run_scenario sweep '"create_s=\(.idle_when_new.creation_s | format) status_s=\(.status_s | format)
  new: \(.idle_when_new | format_idle)
  read: s=\(.read_every_region.duration_s | format) wakeups=\(.read_every_region.wakeups)
  written: s=\(.write_every_region.duration_s | format) \(.idle_after_writes | format_idle)
  one store restarted: s=\(.restart_one_store.duration_s | format)
  all restarted: s=\(.restart_every_node_s | format) campaigns=\(.restart_every_node_events.campaigns)"
        + " \(.idle_after_restart | format_idle)
  ordered consumer: \(.ordered_consumer | format_consumer)
  per-region consumer: \(.per_region_consumer | format_consumer)
  one store paused, resumed: lag_ms=\(.pause_lag_max_ms | format_list)"' sweep "${shape[@]}" --duration 5s
}

measure_idle() {
    run_scenario idle 'format_idle + " stores=\(.stores)"
        + " packets/store/s=\(.network_packets_per_s / .stores | format)"
        + " checks/store/s=\(.check_messages / .stores / .duration_s | format)"' idle --duration 10s "$@"
}

measure_cold() {
    run_scenario cold '"peak_MB=\(.store_peak_resident_bytes / 1e6 | format) violations=\(.violations)"
        + " lag_ms=\(.resolved_lag_max_ms | format)"
        + ([.with_page_cache, .without_page_cache]
            | " | with/without page cache hot_p99=\(map(.hot_gets.p99_ms) | format_list)"
            + " cold_p50=\(map(.cold_gets.p50_ms) | format_list)"
            + " cold_p99=\(map(.cold_gets.p99_ms) | format_list)")' cold --warm-up 3s --duration 6s
}

for part in "$@"; do
    case $part in
    sweep) measure_sweep ;;
    freeze) run_failover freeze --fault pause --probes ;;
    zone) run_failover zone --fault pause --probes --zone zone-b ;;
    isolate) run_failover isolate --fault isolate --probes ;;
    restart) run_failover restart --restart --probes ;;
    flap)
        run_failover flap --fault pause --probes --fault-duration 1s --recovery 2s --in-turn \
            --node store-1,store-1,store-1,store-1
        ;;
    restart-all)
        run_failover restart-all --restart --zone zone-a,zone-b,zone-c --fault-duration 1s --recovery 12s
        ;;
    idle) measure_idle "${shape[@]}" ;;
    store-count)
        measure_idle --stores 60 --regions 20000
        measure_idle --stores 300 --regions 100000
        ;;
    cold) measure_cold ;;
    *) echo "unknown PART: $part" >&2 && exit 2 ;;
    esac
done
