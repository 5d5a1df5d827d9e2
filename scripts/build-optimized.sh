#!/usr/bin/env bash
# Usage: scripts/with-rocksdb.sh scripts/build-optimized.sh
#
# Leaves a binary with profile-guided optimization at target/dist/torpor. It builds an instrumented
# binary, trains that on a temporary local cluster, and builds again with the recorded profile.
# LLVM_PROFDATA selects llvm-profdata, whose major version must be that of the compiler's LLVM.
set -euo pipefail
cd "$(dirname "$0")/.."

target=$(rustc -vV | sed -n 's/^host: //p')
llvm_version=$(rustc -vV | sed -n 's/^LLVM version: \([0-9]*\).*/\1/p')
rustup_tool=$(rustc --print sysroot)/lib/rustlib/$target/bin/llvm-profdata
if ! profdata=$(command -v "${LLVM_PROFDATA:-$rustup_tool}" || command -v "llvm-profdata-$llvm_version"); then
    echo "error: llvm-profdata $llvm_version is missing; run \`rustup component add llvm-tools\`," \
        "or install the package llvm-$llvm_version" >&2
    exit 1
fi

binary=target/$target/dist/torpor
directory=$(mktemp -d)
trap 'stop_cluster; rm -rf "$directory"' EXIT

# Usage: build_binary RUSTFLAGS. With --target, the flags do not apply to build scripts. Value profiles
# are off, because only an exit handler writes them.
build_binary() {
    RUSTFLAGS="${RUSTFLAGS:-} -Cllvm-args=-disable-vp $1" cargo build --profile dist --locked --target "$target" -p torpor
}

stop_cluster() {
    [[ ! -d $directory/cluster ]] || "$binary" cluster down --data-dir "$directory/cluster" || true
}

# The compiler optimizes the code that never ran for size, so the training also includes a failover.
train_binary() {
    # `%c` maps the counters to the file. A node that ends without its exit handlers then loses none.
    local -x LLVM_PROFILE_FILE="$directory/profiles/%p%c.profraw"
    local endpoints
    "$binary" cluster up --regions 200000 --data-dir "$directory/cluster" --base-port "${BASE_PORT:-24790}" --detach
    endpoints=$(grep -oE '127\.0\.0\.1:[0-9]+' "$directory/cluster/cluster.json" | sed -n 1,3p | paste -s -d ,)
    local bench=("$binary" bench --endpoints "$endpoints")
    "${bench[@]}" --closed-loop 1024 --duration 20s
    "${bench[@]}" --workload simple --closed-loop 1024 --duration 5s
    "${bench[@]}" --workload simple --closed-loop 256 --duration 5s --driver unary
    "$binary" cluster kill store-1 --data-dir "$directory/cluster"
    "${bench[@]}" --duration 5s
    "$binary" cluster start store-1 --data-dir "$directory/cluster"
    "${bench[@]}" --duration 5s
    stop_cluster
    rm -r "$directory/cluster"
}

build_binary "-Cprofile-generate -Cllvm-args=-runtime-counter-relocation"
train_binary
"$profdata" merge --output "$directory/torpor.profdata" "$directory/profiles"
build_binary "-Cprofile-use=$directory/torpor.profdata"
mkdir -p target/dist
cp "$binary" target/dist/torpor
