#!/usr/bin/env bash
# Usage: measure-lists.sh storm|small-pages|large-list PROGRAM DATA_DIRECTORY
# Starts PROGRAM, a kshard or etcd binary, and prints the report of one checked scenario. It fills DATA_DIRECTORY
# unless that exists. docs/performance.md has the results.
set -euo pipefail

scenario=$1 program=$2 data_directory=$3
bench=(taskset -c "${GENERATOR_CPUS:-16-31}" "${KSHARD_BENCH:-bin/kshard-bench}")
server=(taskset -c "${SERVER_CPUS:-0-15}" "$program")
endpoints=127.0.0.1:23790
case $scenario in
storm) dataset=(--objects 360000) run=(storm --storm-at 3s --duration "${DURATION:-6s}") ;;
small-pages) dataset=(--objects 360000) run=(list --page-size 150 --watches 100 --duration "${DURATION:-6s}") ;;
large-list) dataset=(--objects 12000000 --types pods) run=(list --watches 100 --duration "${DURATION:-30s}") ;;
*) echo "scenario is $scenario, expected storm, small-pages or large-list" >&2 && exit 1 ;;
esac

split_pods() {
  local boundaries
  # Each of these namespaces starts an eighth of the pods.
  boundaries=$("${bench[@]}" describe pods "${dataset[@]:0:2}" | awk 'NR > 1 { name[NR] = $1; start[NR] = total; total += $2 }
    END { for (row = 3; row <= NR; row++) if (int(8 * start[row] / total) > int(8 * start[row - 1] / total)) print name[row] }' | paste -sd,)
  "$program" split /registry/pods --at "$boundaries" --endpoints "$endpoints"
}

needs_fill=true
[[ -e $data_directory ]] && needs_fill=false
trap 'kill $! && wait' EXIT
if [[ $(basename "$program") == etcd ]]; then
  GOGC=800 "${server[@]}" --data-dir "$data_directory" --listen-client-urls "http://$endpoints" --advertise-client-urls "http://$endpoints" \
    --listen-peer-urls http://127.0.0.1:23800 --quota-backend-bytes 68719476736 --backend-batch-limit 100 --log-level fatal &
else
  "${server[@]}" dev --data-dir "$data_directory" --listen "$endpoints" --shards 10 --gateways 2 >/dev/null &
  endpoints+=,127.0.0.1:23791
  "$program" status --wait-until-safe 1m --endpoints "$endpoints" >/dev/null
  if $needs_fill; then split_pods; fi
fi
if $needs_fill; then "${bench[@]}" load --endpoints "$endpoints" "${dataset[@]}" --concurrency 1024; fi
"${bench[@]}" scenario "${run[@]}" --endpoints "$endpoints" "${dataset[@]}" --read-rate 4286 --write-rate 714 --warmup 2s --keys-only-snapshots
