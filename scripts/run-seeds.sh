#!/usr/bin/env bash
# Runs the simulator on the seeds A..B. The profile-guided build takes a few minutes, and saves 40% of the CPU time.
# Usage: scripts/run-seeds.sh A..B [OPTIONS OF torpor-sim run]
# LLVM_PROFDATA names an llvm-profdata of the LLVM version that `rustc -vV` prints.
set -euo pipefail
cd "$(dirname "$0")/.."

seeds=${1:?usage: scripts/run-seeds.sh A..B}
profile_directory=$PWD/target/simulator-profile
host=$(rustc --print host-tuple)
simulator=target/$host/simulator/torpor-sim

build_simulator() {
    RUSTFLAGS="-C target-cpu=native -C $1" CARGO_INCREMENTAL=0 \
        cargo build --profile simulator --target "$host" --target-dir target -p torpor-sim --bin torpor-sim
}

rm -rf "$profile_directory"
build_simulator "profile-generate=$profile_directory/raw"
"$simulator" run --jobs 1 --seeds 0..40 >/dev/null
"${LLVM_PROFDATA:-llvm-profdata}" merge -o "$profile_directory/merged" "$profile_directory/raw"
build_simulator "profile-use=$profile_directory/merged"
exec "$simulator" run --seeds "$seeds" "${@:2}"
