#!/usr/bin/env bash
# Builds a release archive with a static binary, and prints its path. A .sha256 file goes beside it.
#
# Usage: scripts/build-release.sh [OUTPUT_DIRECTORY]    (default: dist)
# GOOS and GOARCH select the platform. VERSION overrides the output of `git describe`.
set -euo pipefail

repository=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
mkdir -p "${1:-dist}"
output_directory=$(cd "${1:-dist}" && pwd)
cd "$repository"

version=${VERSION:-$(git describe --tags --always --dirty)}
name=kshard-$version-$(go env GOOS)-$(go env GOARCH)
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT

mkdir "$staging_directory/$name"
CGO_ENABLED=0 go build -trimpath -ldflags "-X main.releaseVersion=$version" -o "$staging_directory/$name/kshard" ./cmd/kshard
for path in README.md CHANGELOG.md LICENSE deploy docs; do
  if [[ -e $path ]]; then
    cp -R "$path" "$staging_directory/$name/"
  fi
done
chmod -R u=rwX,go=rX "$staging_directory/$name"

cd "$output_directory"
tar --directory "$staging_directory" --sort=name --owner=0 --group=0 --numeric-owner -czf "$name.tar.gz" "$name"
sha256sum "$name.tar.gz" >"$name.tar.gz.sha256"
echo "$output_directory/$name.tar.gz"
