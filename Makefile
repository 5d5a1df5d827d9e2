# Every target uses the release profile, and links one prebuilt RocksDB (scripts/with-rocksdb.sh).

CARGO := scripts/with-rocksdb.sh cargo
export PATH := $(PATH):$(HOME)/.cargo/bin

.PHONY: build demo test fault-test lint prerequisites clean

# Leaves the optimized binary at target/release/torpor.
build: prerequisites
	$(CARGO) build --release --locked -p torpor

demo: build
	target/release/torpor demo

test: prerequisites
	$(CARGO) test --release --locked --workspace --no-fail-fast

# The long form of the fault suite, about 8 minutes. `make test` includes the short form.
fault-test: prerequisites
	$(CARGO) build --release --locked -p torpor -p torpor-faults
	target/release/torpor-faults run

lint: prerequisites
	cargo fmt --all --check
	$(CARGO) clippy --release --locked --workspace --all-targets -- -D warnings

prerequisites:
	@scripts/install-prerequisites.sh

# Keeps the RocksDB library, which is in ~/.cache/torpor.
clean:
	cargo clean
