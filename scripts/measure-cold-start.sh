#!/usr/bin/env bash
# Usage: measure-cold-start.sh warm|cold OPERATIONS_PER_SECOND PROGRAM DATA_DIRECTORY [BENCH_FLAG...]
# Prints the report of a checked load on a cluster of PROGRAM. It fills DATA_DIRECTORY unless that exists. With `cold`,
# all nodes start 2 s before the load, with none of their files in the page cache. docs/performance.md has the results.
set -euo pipefail

mode=$1 rate=$2 program=$3 data_directory=$4
[[ $mode == warm || $mode == cold ]] || { echo "mode is $mode, expected warm or cold" >&2 && exit 1; }
bench=${KSHARD_BENCH:-bin/kshard-bench}
endpoints=127.0.0.1:23790,127.0.0.1:23791
dataset=(--endpoints "$endpoints" --objects "${OBJECTS:-12000000}" --value-size "${VALUE_SIZE:-64}")
# The generator must have listed the objects stop_lead_seconds before the load.
start_delay_seconds=${START_DELAY_SECONDS:-40} stop_lead_seconds=12 start_lead_seconds=2

start_cluster() {
  "$program" dev --data-dir "$data_directory" --listen "${endpoints%,*}" --shards 10 --gateways 2 --memory-limit 10GiB >/dev/null &
  cluster_pid=$!
}

stop_cluster() { kill "$cluster_pid" && wait "$cluster_pid"; }

# sleep_until_lead SECONDS returns SECONDS before the load. It fails if that time has passed.
sleep_until_lead() { sleep "$((load_time_us - $1 * 1000000 - ${EPOCHREALTIME/[.,]/}))e-6"; }

needs_fill=true
[[ -e $data_directory ]] && needs_fill=false
start_cluster
trap stop_cluster EXIT
"$program" status --wait-until-safe 5m --endpoints "$endpoints" >/dev/null
if $needs_fill; then "$bench" load "${dataset[@]}" --concurrency 1024 --event-ttl 24h; fi

[[ $mode == cold ]] || start_delay_seconds=0
load_time_us=$((${EPOCHREALTIME/[.,]/} + start_delay_seconds * 1000000))
"$bench" run "${dataset[@]}" --read-rate $((rate * 6 / 7)) --write-rate $((rate / 7)) --start-delay "${start_delay_seconds}s" \
  --warmup 0s --duration 40s --keys-only-snapshots --strict-revisions "${@:5}" &
bench_pid=$!
if [[ $mode == cold ]]; then
  sleep_until_lead "$stop_lead_seconds"
  stop_cluster
  sync --file-system "$data_directory"
  find "$data_directory" -type f -size +1M -exec dd if={} iflag=nocache count=0 status=none \;
  sleep_until_lead "$start_lead_seconds"
  start_cluster
fi
wait "$bench_pid"
