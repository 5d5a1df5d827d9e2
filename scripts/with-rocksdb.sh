#!/usr/bin/env bash
# Usage: scripts/with-rocksdb.sh COMMAND [ARGUMENT...]
#
# Runs a command with ROCKSDB_LIB_DIR set to a prebuilt static RocksDB, and builds that first if it
# is missing. A ROCKSDB_LIB_DIR that is already set is left alone.
#
# Cargo would compile RocksDB again whenever the features of a build dependency differ between two
# commands, and again in each clone. The library is kept outside the repository for that reason.
set -euo pipefail

repository=$(cd "$(dirname "$0")/.." && pwd)

# Prints a hash of everything that determines the library's contents.
compute_cache_key() {
    {
        grep -A 1 -E '^name = "(librocksdb|lz4)-sys"' "$repository/Cargo.lock"
        grep '^rocksdb = ' "$repository/crates/torpor-rocksdb/Cargo.toml"
        ${CXX:-c++} --version
        uname -m
        echo "${CXXFLAGS:-} ${RUSTFLAGS:-}"
    } | sha256sum | cut -c 1-16
}

build_library() {
    local library_directory=$1 output_directory
    echo "Compiling RocksDB into $library_directory. This happens once, and takes up to" \
        "50 CPU-minutes." >&2
    output_directory=$(
        cd "$repository" &&
            cargo build --release --locked -p torpor-rocksdb --message-format json-render-diagnostics |
            sed -n 's/.*"build-script-executed".*librocksdb-sys.*"out_dir":"\([^"]*\)".*/\1/p'
    )
    mkdir -p "$library_directory"
    # The rename is atomic, so an interrupted or a concurrent build never leaves half a library.
    cp "$output_directory/librocksdb.a" "$library_directory/librocksdb.a.$$"
    mv "$library_directory/librocksdb.a.$$" "$library_directory/librocksdb.a"
}

if [[ -z ${ROCKSDB_LIB_DIR:-} ]]; then
    unset ROCKSDB_LIB_DIR
    library_directory=${XDG_CACHE_HOME:-$HOME/.cache}/torpor/rocksdb-$(compute_cache_key)
    [[ -f $library_directory/librocksdb.a ]] || build_library "$library_directory"
    export ROCKSDB_LIB_DIR=$library_directory ROCKSDB_STATIC=1
fi
# The Python binding uses the stable ABI. A search for an interpreter would rebuild it whenever PATH changes.
export PYO3_NO_PYTHON=1
exec "$@"
