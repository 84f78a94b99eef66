#!/usr/bin/env bash
# Measures kine on one PostgreSQL server, without replication, with the load of `make compare`.
# Usage: measure-kine.sh OBJECT_COUNT RATE...
# Needs bin/kshard-bench, and kine, initdb and pg_ctl on PATH. PostgreSQL refuses to run as root.
set -euo pipefail

object_count=$1
shift
server_cpus=${SERVER_CPUS:-0-7}
endpoint=127.0.0.1:${KINE_PORT:-12379}
bench=$(dirname "${BASH_SOURCE[0]}")/../bin/kshard-bench
directory=$(mktemp -d)

stop_servers() {
  kill -KILL "${kine_pid:-}" || true
  pg_ctl stop --silent --pgdata "$directory/data" --mode immediate
  rm -rf "$directory"
}
trap stop_servers EXIT

initdb --username kine --pgdata "$directory/data" >/dev/null
taskset -c "$server_cpus" pg_ctl start --silent --pgdata "$directory/data" --log "$directory/postgres.log" \
  --options "-k $directory -c listen_addresses= -c shared_buffers=4GB -c max_wal_size=16GB"
GOGC=400 taskset -c "$server_cpus" kine --listen-address "$endpoint" --metrics-bind-address 0 \
  --endpoint "postgres://kine@/kine?host=$directory" \
  --datastore-max-open-connections 64 --datastore-max-idle-connections 64 2>"$directory/kine.log" &
kine_pid=$!
until grep -q 'Kine available' "$directory/kine.log"; do
  kill -0 "$kine_pid"
  sleep 0.2
done

# A violation is part of the result, so it does not end the script.
run_trial() {
  echo "== $*"
  "$bench" "$@" --endpoints "$endpoint" --objects "$object_count" \
    --duration "${DURATION:-10s}" --compact-interval 0 --drain-timeout 10s || true
}

"$bench" load --endpoints "$endpoint" --objects "$object_count"
for rate; do
  run_trial run --read-rate $((rate * 6 / 7)) --write-rate $((rate / 7))
done
run_trial scenario reads
run_trial scenario writes
