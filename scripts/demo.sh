#!/usr/bin/env bash
# Starts a cluster of 8 shards in a temporary directory, splits pods over all of them, applies
# kube-apiserver's requests, kills a shard leader and moves the events midway, and checks every answer.
# Usage: scripts/demo.sh [HOST:PORT]. Needs `make build-store`.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

endpoint=${1:-127.0.0.1:23790}
directory=$(mktemp -d)
bin/kshard dev --data-dir "$directory/cluster" --listen "$endpoint" --shards 8 >"$directory/dev.log" 2>&1 &
dev_pid=$!
trap 'kill "$dev_pid" 2>/dev/null; wait; rm -rf "$directory"' EXIT
until grep 'is ready' "$directory/dev.log"; do
  kill -0 "$dev_pid" 2>/dev/null || { cat "$directory/dev.log" >&2; exit 1; }
  sleep 0.2
done

load=(--endpoints "$endpoint" --objects 20000)
bin/kshard split pods --parts 8 --endpoints "$endpoint"
bin/kshard-bench load "${load[@]}"
bin/kshard-bench run "${load[@]}" --read-rate 1200 --write-rate 200 --watches 300 --duration 10s --strict-revisions &
bench_pid=$!

sleep 5
bin/kshard move events --to 5 --endpoints "$endpoint"
leader=$(bin/kshard status --endpoints "$endpoint" | awk '/^SHARD/ { getline; print $2 }')
echo "killing node $leader, the leader of shard 1"
pkill -KILL --parent "$dev_pid" --full -- "--id $leader "
wait "$bench_pid"
