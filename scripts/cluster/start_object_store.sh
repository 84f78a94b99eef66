#!/usr/bin/env bash
# Usage: start_object_store.sh WEED FIRST_HOST HOST DIRECTORY
# Adds this machine's disk to a SeaweedFS store, which serves the bucket "backups" on FIRST_HOST:6500.
# Needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY. Only the S3 port has authentication, so use a trusted network.
set -euo pipefail

weed=$1 first_host=$2 host=$3 directory=$4
master=$first_host:6502.6503
mkdir -p "$directory"
common_flags=(-dir="$directory" -ip="$host" -ip.bind="$host")
if [[ $host == "$first_host" ]]; then
  flags=(server -s3 -s3.port=6500 -s3.port.grpc=6501 -s3.port.iceberg=0 -master.port=6502 -master.port.grpc=6503
    -master.telemetry=false -master.raftHashicorp -master.electionTimeout=500ms -master.volumeSizeLimitMB=1024
    -volume.port=6504 -volume.port.grpc=6505 -volume.max=0 -filer.port=6506 -filer.port.grpc=6507)
else
  # With the ports of FIRST_HOST, SeaweedFS 4.18 creates the volumes of all machines on that one.
  flags=(volume -mserver="$master" -port=6508 -port.grpc=6509 -max=0)
fi
"$weed" -logtostderr "${flags[@]}" "${common_flags[@]}" >"$directory/weed.log" 2>&1 </dev/null &
process=$!
echo "$process" >"$directory/weed.pid"
until timeout 20 "$weed" shell -master="$master" <<<$'s3.bucket.create -name backups\ns3.bucket.list' 2>&1 | grep 'backups.*size'; do
  kill -0 "$process"
  sleep 1
done
