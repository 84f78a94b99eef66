#!/usr/bin/env bash
# Usage: rehearse.sh hour|headroom|many-nodes|storm PROGRAM_DIRECTORY DIRECTORY
# Runs the steps of a full-size run at a small size, with a loopback address and a subdirectory of DIRECTORY for each machine.
set -euo pipefail

run=$1 programs=$2 directory=$3
scripts=$(dirname "$0")
export AWS_ACCESS_KEY_ID=rehearsal AWS_SECRET_ACCESS_KEY=rehearsal PYTHONDONTWRITEBYTECODE=1
machines=$("$scripts/prepare_run.py" "$run" --small --host-prefix 127.0.1. --program-directory "$programs" --output-directory "$directory")
read -ra hosts < <(cut -d: -f2 <<<"$machines" | paste -sd' ')
read -ra storage_hosts < <(sed -n 's/^storage://p' <<<"$machines")
read -ra object_store_hosts < <(sed -n 's/^object-store://p' <<<"$machines")

# run_on_host HOST ARGUMENT...
run_on_host() {
  "$scripts/scenario.py" "@$directory/flags" --host "$1" --data-directory "$directory/$1/data" --output-directory "$directory/$1" "${@:2}"
}

# run_on_all_hosts ARGUMENT... fails if any machine's command fails.
run_on_all_hosts() {
  printf '%s\n' "${hosts[@]}" | xargs -P0 -I{} bash -c 'run_on_host "$@"' _ {} "$@"
}
export -f run_on_host
export scripts directory

# run_step STEP ARGUMENT...
run_step() {
  run_on_all_hosts --background "$@"
  run_on_all_hosts wait --name "$1"
}

stop_processes() {
  run_on_all_hosts destroy
  for host in "${object_store_hosts[@]}"; do kill -KILL "$(<"$directory/$host/objects/weed.pid")"; done
}
trap stop_processes EXIT

run_step create
case $run in
hour)
  for host in "${object_store_hosts[@]}"; do
    "$scripts/start_object_store.sh" "$programs/weed" "${object_store_hosts[0]}" "$host" "$directory/$host/objects"
  done
  run_step start-backup
  run_on_all_hosts --background hour -- --duration 35s --watches 300 --api-servers 4
  sleep 45
  run_on_host "${storage_hosts[0]}" kill
  sleep 3
  run_on_host "${storage_hosts[0]}" start
  run_on_all_hosts wait --name hour
  run_step verify-backup
  ;;
headroom) run_step peak -- --duration 15s --watches 1000 --api-servers 4 ;;
many-nodes) run_step lose-zone -- --duration 25s --watches 300 --api-servers 4 ;;
storm) run_step storm -- --duration 20s --watches 300 --api-servers 4 ;;
esac
