#!/usr/bin/env bash
# Usage: measure-backup.sh PROGRAM DATA_DIRECTORY STEP...
# Starts the source cluster in DATA_DIRECTORY, and runs the steps in order. docs/backup.md has the results.
#   fill               creates the objects, once
#   backup             times a backup
#   continuous         starts a continuous backup to LOCATION, and waits for its base
#   load               runs the checked reference load
#   load-with-backups  does so beside backups that follow each other
#   restore            stops the source, and times the restore of the last backup or continuous step
set -euo pipefail

program=$1 directory=$2
shift 2
client=(taskset -c "${GENERATOR_CPUS:-20-31}" "${CLIENT_PROGRAM:-$program}")
bench=(taskset -c "${GENERATOR_CPUS:-20-31}" "${KSHARD_BENCH:-bin/kshard-bench}")
source_flags=(--endpoints "127.0.0.1:23790,127.0.0.1:23791") target_flags=(--endpoints 127.0.0.1:23890)
read -ra backup_flags <<<"${BACKUP_FLAGS:-}"
dataset=(--objects "${OBJECTS:-2000000}")
location="" backup_process=""
TIMEFORMAT='%1R s, CPU %1U + %1S s'

stop_processes() {
  local processes
  mapfile -t processes < <(jobs -p)
  if ((${#processes[@]})); then kill "${processes[@]}" && wait; fi
}
trap 'stop_processes; rm -rf "$directory"/{target,archive,file.backup,stop}' EXIT

# start_cluster NAME PORT
start_cluster() {
  taskset -c "${SERVER_CPUS:-0-19}" "$program" dev --data-dir "$directory/$1" --listen "127.0.0.1:$2" \
    --shards "${SHARDS:-12}" --storage-nodes "${STORAGE_NODES:-6}" --gateways 2 >/dev/null &
  "$program" status --wait-until-safe 2m --endpoints "127.0.0.1:$2" >/dev/null
}

# time_command NAME ARGUMENT...
time_command() {
  { echo "$1:" && time "${client[@]}" "${@:2}" 2>"$directory/command.log"; } 2>&1 | paste -sd' '
}

# sample_backup prints the continuous backup's CPU use and lag.
sample_backup() {
  local ticks previous_ticks=""
  while ticks=$(awk '{ print $14 + $15 }' "/proc/$backup_process/stat"); do
    if [[ $previous_ticks ]]; then
      echo "continuous: $(((ticks - previous_ticks) / 5))% of a core, $("$program" status "${source_flags[@]}" | grep -o 'lag [0-9.]* s')"
    fi
    previous_ticks=$ticks
    sleep 5
  done
}

repeat_backups() {
  while [[ ! -e $directory/stop ]]; do time_command "backup under load" backup "$directory/file.backup" "${source_flags[@]}" "${backup_flags[@]}"; done
}

run_load() {
  local sampler_process=""
  if [[ $backup_process ]]; then
    sample_backup &
    sampler_process=$!
  fi
  "${bench[@]}" run "${source_flags[@]}" "${dataset[@]}" --read-rate "${READ_RATE:-150000}" --write-rate "${WRITE_RATE:-25000}" \
    --warmup "${WARMUP:-5s}" --duration "${DURATION:-20s}" --keys-only-snapshots
  if [[ $sampler_process ]]; then kill "$sampler_process"; fi
}

mkdir -p "$directory"
start_cluster source 23790
for step; do
  case $step in
  fill)
    "$program" split /registry/ --at-key "$("${bench[@]}" partition "${dataset[@]}" --parts "${SHARDS:-12}" | paste -sd,)" "${source_flags[@]}" >/dev/null
    "${bench[@]}" load "${source_flags[@]}" "${dataset[@]}" --concurrency 2048
    ;;
  backup)
    location=$directory/file.backup
    time_command backup backup "$location" "${source_flags[@]}" "${backup_flags[@]}"
    ;;
  continuous)
    location=${LOCATION:-$directory/archive}
    "${client[@]}" backup "$location" --continuous "${source_flags[@]}" "${backup_flags[@]}" 2>"$directory/backup.log" &
    backup_process=$!
    until grep 'saved a base' "$directory/backup.log"; do kill -0 "$backup_process" && sleep 0.2 || exit; done
    ;;
  load) run_load ;;
  load-with-backups)
    repeat_backups &
    repeating_process=$!
    run_load
    touch "$directory/stop" && wait "$repeating_process"
    rm "$directory/stop"
    ;;
  restore)
    if [[ $backup_process ]]; then
      kill "$backup_process" && wait "$backup_process"
      "$program" cancel --backup "$("$program" status "${source_flags[@]}" | awk '/^continuous backup/ { print $3 }')" "${source_flags[@]}" >/dev/null
    fi
    stop_processes
    start_cluster target 23890
    time_command restore restore "$location" "${target_flags[@]}"
    ;;
  *) echo "step is $step; the top of $0 lists the steps" >&2 && exit 1 ;;
  esac
done
