#!/usr/bin/env bash
# Installs what the build needs and this machine lacks: a C++ compiler, libclang for RocksDB's bindings, and
# Perl for the Kafka sink's OpenSSL. It changes nothing if all are present. With --process-test, it installs the tools of
# tests/processes instead, which run only as root. With --minio, it installs the S3 server of the
# backup tests in target/minio.
set -euo pipefail

has_command() { command -v "$1" >/dev/null; }

has_compiler() { has_command "${CXX:-c++}" && has_command "${CC:-cc}"; }

has_libclang() {
    [[ -n ${LIBCLANG_PATH:-} ]] && return
    local directory
    for directory in /usr/lib /usr/lib64 /usr/local/lib /usr/lib/llvm*/lib /usr/lib/*-linux-gnu; do
        compgen -G "$directory/libclang.so*" >/dev/null && return
    done
    return 1
}

# A minimal Perl lacks the modules that OpenSSL's Configure uses.
has_perl() { perl -MFindBin -MIPC::Cmd -MTime::Piece -e 1 2>/dev/null; }

run_as_root() {
    if ((EUID == 0)); then "$@"; else sudo "$@"; fi
}

if [[ ${1:-} == --minio ]]; then
    directory=$(cd "$(dirname "$0")/.." && pwd)/target/minio
    if [[ -x $directory/bin/minio ]] || has_command minio; then
        exit 0
    elif has_command micromamba; then
        exec micromamba create --yes --quiet --prefix "$directory" --channel conda-forge minio-server >&2
    fi
    echo "error: the backup tests need MinIO; put minio on PATH, or install micromamba" \
        "(https://mamba.readthedocs.io) and run this again" >&2
    exit 1
fi

if [[ ${1:-} == --process-test ]]; then
    if ((EUID != 0)) || { has_command nft && has_command ip && has_command tc && has_command strace; }; then
        exit 0
    elif has_command apt-get; then
        apt-get update -qq
        DEBIAN_FRONTEND=noninteractive exec apt-get install -y -qq --no-install-recommends nftables iproute2 strace
    elif has_command dnf; then
        exec dnf install -y nftables iproute iproute-tc strace
    elif has_command pacman; then
        exec pacman -S --needed --noconfirm nftables iproute2 strace
    fi
    echo "error: found no apt-get, dnf or pacman; install nft, ip, tc and strace" >&2
    exit 1
fi

if ! has_command cargo; then
    echo "error: cargo is not on PATH; install Rust 1.95 or later from https://rustup.rs" >&2
    exit 1
fi
if has_compiler && has_libclang && has_perl && has_command make; then
    exit 0
fi

echo "Installing a C++ compiler, libclang, make and Perl, which RocksDB and OpenSSL need." >&2
if has_command apt-get; then
    run_as_root apt-get update -qq
    run_as_root env DEBIAN_FRONTEND=noninteractive \
        apt-get install -y -qq --no-install-recommends g++ libclang-dev make perl
elif has_command dnf; then
    run_as_root dnf install -y gcc-c++ clang-devel make perl
elif has_command pacman; then
    run_as_root pacman -S --needed --noconfirm gcc clang make perl
else
    echo "error: found no apt-get, dnf or pacman; install a C++20 compiler, libclang, make and Perl," \
        "and set LIBCLANG_PATH if libclang.so is outside /usr/lib" >&2
    exit 1
fi
