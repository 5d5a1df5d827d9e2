#!/usr/bin/env bash
# Packs target/dist/torpor, the manual and the deployment files into an archive in target/dist.
set -euo pipefail
cd "$(dirname "$0")/.."

version=$(target/dist/torpor --version)
name=torpor-${version#torpor }-linux-$(uname -m)
staging_directory=target/dist/$name

rm -rf "$staging_directory"
mkdir -p "$staging_directory"
# The symbol table stays, so that backtraces name their functions.
strip --strip-debug -o "$staging_directory/torpor" target/dist/torpor
cp -r README.md CHANGELOG.md LICENSE docs deploy workloads "$staging_directory"
cp -r crates/torpor-api/proto "$staging_directory"

cd target/dist
tar --create --gzip --sort=name --owner=0 --group=0 --numeric-owner --file "$name.tar.gz" "$name"
rm -r "$name"
sha256sum "$name.tar.gz" >"$name.tar.gz.sha256"
echo "target/dist/$name.tar.gz"
