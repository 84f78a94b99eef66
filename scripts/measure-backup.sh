#!/usr/bin/env bash
# Usage: measure-backup.sh fill|transfer|unprotected|continuous PROGRAM DATA_DIRECTORY
# fill creates the source cluster in DATA_DIRECTORY, which the other scenarios use. transfer times a backup and its restore.
# unprotected and continuous run the checked reference load without and with a continuous backup to LOCATION, whose
# restore the latter then times. docs/performance.md has the results.
set -euo pipefail

scenario=$1 program=$2 directory=$3
bench=(taskset -c "${GENERATOR_CPUS:-20-31}" "${KSHARD_BENCH:-bin/kshard-bench}")
source_flags=(--endpoints "127.0.0.1:23790,127.0.0.1:23791") target_flags=(--endpoints 127.0.0.1:23890)
dataset=(--objects "${OBJECTS:-2000000}")
location=${LOCATION:-$directory/archive}
TIMEFORMAT='%1R s, CPU %1U + %1S s'

stop_processes() {
  local processes
  mapfile -t processes < <(jobs -p)
  if ((${#processes[@]})); then kill "${processes[@]}" && wait; fi
}
trap 'stop_processes; rm -rf "$directory"/{target,archive,file.backup}' EXIT

# start_cluster NAME PORT
start_cluster() {
  taskset -c "${SERVER_CPUS:-0-19}" "$program" dev --data-dir "$directory/$1" --listen "127.0.0.1:$2" \
    --shards "${SHARDS:-12}" --storage-nodes "${STORAGE_NODES:-6}" --gateways 2 >/dev/null &
  "$program" status --wait-until-safe 2m --endpoints "127.0.0.1:$2" >/dev/null
}

# time_command NAME ARGUMENT...
time_command() {
  echo -n "$1: "
  shift
  { time taskset -c "${GENERATOR_CPUS:-20-31}" "$program" "$@" 2>"$directory/command.log"; } 2>&1 | paste -sd' '
}

# time_restore LOCATION
time_restore() {
  stop_processes
  start_cluster target 23890
  time_command restore restore "$1" "${target_flags[@]}"
}

run_load() {
  "${bench[@]}" run "${source_flags[@]}" "${dataset[@]}" --read-rate "${READ_RATE:-150000}" --write-rate "${WRITE_RATE:-25000}" \
    --warmup 5s --duration "${DURATION:-20s}" --keys-only-snapshots
}

# sample_backup PID prints the backup's CPU use and lag while the load runs.
sample_backup() {
  local ticks previous_ticks=0
  while sleep 5; do
    ticks=$(awk '{ print $14 + $15 }' "/proc/$1/stat")
    echo "backup: $(((ticks - previous_ticks) / 5))% of a core, $("$program" status "${source_flags[@]}" | grep -o 'lag .*')"
    previous_ticks=$ticks
  done
}

mkdir -p "$directory"
start_cluster source 23790
case $scenario in
fill)
  mapfile -t split_keys < <("${bench[@]}" partition "${dataset[@]}" --parts "${SHARDS:-12}")
  "$program" split /registry/ "${split_keys[@]/#/--at-key=}" "${source_flags[@]}"
  "${bench[@]}" load "${source_flags[@]}" "${dataset[@]}" --concurrency 2048
  ;;
transfer)
  time_command backup backup "$directory/file.backup" "${source_flags[@]}"
  time_restore "$directory/file.backup"
  ;;
unprotected) run_load ;;
continuous)
  taskset -c "${GENERATOR_CPUS:-20-31}" "$program" backup "$location" --continuous "${source_flags[@]}" 2>"$directory/backup.log" &
  backup_process=$!
  until grep 'saved a base' "$directory/backup.log"; do sleep 0.2; done
  sample_backup "$backup_process" &
  sampler_process=$!
  run_load
  kill "$sampler_process" "$backup_process"
  wait "$backup_process"
  "$program" cancel --backup "$("$program" status "${source_flags[@]}" | awk '/^continuous backup/ { print $3 }')" "${source_flags[@]}" >/dev/null
  time_restore "$location"
  ;;
*) echo "scenario is $scenario, expected fill, transfer, unprotected or continuous" >&2 && exit 1 ;;
esac
