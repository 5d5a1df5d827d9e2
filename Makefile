# Every target but `quick` uses the release profile, and links one prebuilt RocksDB (scripts/with-rocksdb.sh).

CARGO := scripts/with-rocksdb.sh cargo
export PATH := $(PATH):$(HOME)/.cargo/bin
PYTHON_BIN := $(CURDIR)/target/python/bin
RUN_TESTS := scripts/with-rocksdb.sh scripts/run-tests.py
RUN_WITH_BINARY := TORPOR_BINARY=$(CURDIR)/target/release/torpor $(PYTHON_BIN)/python
# mypy checks each of these by itself.
PYTHON_SOURCES := clients/python/src/torpor examples/billing/billing.py examples/feed/follow_feed.py
PYTHON_PACKAGE_ROOT := clients/python/src

.PHONY: build dist demo ci test quick test-prerequisites rust-lint
.PHONY: fault-test mutation-test fuzz upgrade-fixture schemas lint prerequisites clean
.PHONY: python-environment python-stubs python-lint python-test python-installation-test process-test monitoring-test
.PHONY: audit-test audit-self-test power-loss-test upgrade-test release-upgrade-test stress-test

# Leaves the optimized binary at target/release/torpor. The Python client's extension module is part of the
# same command, because by itself it would compile the shared dependencies again with other features.
build: prerequisites
	$(CARGO) build --release --locked -p torpor -p torpor-python

# Leaves target/dist/torpor-VERSION-linux-ARCHITECTURE.tar.gz and its checksum, with a profile-guided build.
dist: prerequisites
	scripts/with-rocksdb.sh scripts/build-optimized.sh
	scripts/build-archive.sh

demo: build
	target/release/torpor demo

ci: test-prerequisites
	$(RUN_TESTS) --forbid-skips lint rust python process mutation $(ARGUMENTS)

test: test-prerequisites
	$(RUN_TESTS) rust python process $(ARGUMENTS)

test-prerequisites: prerequisites python-stubs
	@scripts/install-prerequisites.sh --minio
	@scripts/install-prerequisites.sh --process-test

# The store's unit tests and the simulator's scripts, built incrementally and without RocksDB.
quick: prerequisites
	cargo test --profile quick --locked -p torpor-store -p torpor-sim --lib --test hazards -- --quiet $(ARGUMENTS)

# The long form of the fault suite, about 12 minutes. `make test` includes the short form.
fault-test: prerequisites
	$(CARGO) build --release --locked -p torpor -p torpor-faults
	target/release/torpor-faults run

# Removes each rule from a copy of the source, and fails unless a checker or a test detects that.
mutation-test: prerequisites
	$(CARGO) run --release --locked -p torpor-mutation -- $(ARGUMENTS)

# Runs the decoders under libFuzzer. Needs `cargo install --locked cargo-fuzz`. `make test` runs them on seeded inputs.
FUZZ_SECONDS ?= 600
fuzz: prerequisites
	$(CARGO) fuzz run --fuzz-dir crates/torpor-fuzz/fuzz --target-dir target/fuzz --sanitizer none decoders -- \
		-max_total_time=$(FUZZ_SECONDS)

# Adds a cluster that the released BINARY writes to those that the tests open.
upgrade-fixture: prerequisites
	$(if $(and $(BINARY),$(RELEASE)),,$(error pass both, as in: make upgrade-fixture BINARY=bin/torpor RELEASE=0.2.0))
	TORPOR_FIXTURE_RELEASE=$(RELEASE) TORPOR_FIXTURE_BINARY=$(abspath $(BINARY)) $(CARGO) test --release --locked -p torpor --test end_to_end cluster_of_each_release

# Rewrites the snapshots of the newest cluster version's encodings. That version must not be released yet.
schemas: prerequisites
	TORPOR_UPDATE_SCHEMAS=1 $(CARGO) test --release --locked --workspace --lib schema_is_frozen

lint: rust-lint python-lint

rust-lint: prerequisites
	scripts/check-structure.py
	cargo fmt --all --check
	$(CARGO) clippy --release --locked --workspace --all-targets --all-features -- -D warnings

python-environment: target/python/installed

target/python/installed: requirements-dev.txt
	python3 -m venv target/python
	$(PYTHON_BIN)/pip install --quiet --disable-pip-version-check -r requirements-dev.txt
	touch $@

# With `make build`, makes the package importable from clients/python/src.
python-stubs: python-environment
	PATH="$(PYTHON_BIN):$$PATH" python clients/python/build_backend.py
	ln -sf ../../../../target/release/libtorpor_python.so $(PYTHON_PACKAGE_ROOT)/torpor/_native.abi3.so

python-lint: python-stubs
	$(PYTHON_BIN)/ruff format --check
	$(PYTHON_BIN)/ruff check
	set -e; for source in $(PYTHON_SOURCES); do MYPYPATH=$(PYTHON_PACKAGE_ROOT) $(PYTHON_BIN)/mypy $$source; done

python-test: build python-stubs
	$(RUN_TESTS) python

# Installs the committed Python client from a wheel and from a git URL. It compiles the client's dependencies again.
python-installation-test: build python-stubs
	$(PYTHON_BIN)/pytest clients/python/tests/check_installation.py

# Real partitions, full disks and signals. The tests are skipped without root.
process-test: build python-stubs
	@scripts/install-prerequisites.sh --process-test && scripts/install-prerequisites.sh --minio
	$(RUN_TESTS) process $(ARGUMENTS)

# Measures the lag on saturated stores. It needs root and nine idle cores.
stress-test: build python-stubs
	@scripts/install-prerequisites.sh --process-test
	TMPDIR=/dev/shm $(PYTHON_BIN)/pytest tests/processes -rxX -m stress

# Checks what gRPC clients observe under load and faults, for about 30 minutes. See tests/audit/README.md.
audit-test: build python-environment
	@scripts/install-prerequisites.sh --process-test
	$(RUN_WITH_BINARY) tests/audit/run.py $(ARGUMENTS)

# Records a short history, corrupts it, and fails unless the audit's checkers report each corruption.
audit-self-test:
	rm -rf target/audit-self-test
	$(MAKE) audit-test ARGUMENTS="--output-directory target/audit-self-test --scenario partitions \
		--faults isolate_from_stores --duration 8 --bench-rate 0 --recorder-rate 500"
	$(PYTHON_BIN)/python tests/audit/run.py --self-test target/audit-self-test/*

# Power losses and disk errors under load, for about 2 minutes. See tests/power_loss/README.md.
power-loss-test: build python-environment
	@scripts/install-prerequisites.sh --process-test
	$(RUN_WITH_BINARY) tests/power_loss/run.py $(ARGUMENTS)

# A rolling upgrade, a downgrade and a finalization under load, for 3 minutes. It needs root, and builds the
# workspace a second time. The ordinary build comes last, so that it is what target/release/torpor holds.
upgrade-test: prerequisites
	$(CARGO) build --release --locked -p torpor -p torpor-python --features torpor/test-next-version
	cp target/release/torpor target/torpor-next
	$(MAKE) build python-stubs
	PYTHONPATH=tests/processes:clients/python/src TORPOR_NEXT_BINARY=$(CURDIR)/target/torpor-next \
		$(RUN_WITH_BINARY) tests/upgrade/run.py

# The same from the previous release's BINARY to this one.
release-upgrade-test: build python-stubs
	$(if $(BINARY),,$(error pass the previous release, as in: make release-upgrade-test BINARY=bin/torpor))
	PYTHONPATH=tests/processes:clients/python/src TORPOR_NEXT_BINARY=$(CURDIR)/target/release/torpor \
		TORPOR_BINARY=$(abspath $(BINARY)) $(PYTHON_BIN)/python tests/upgrade/run.py --released

# Needs promtool and chromium on PATH (Debian: prometheus, chromium).
monitoring-test: build python-environment
	promtool check rules deploy/monitoring/alerts.yml
	promtool test rules deploy/monitoring/alerts_test.yml
	$(PYTHON_BIN)/pip install --quiet --disable-pip-version-check playwright==1.66.1
	$(PYTHON_BIN)/pytest tests/status_page

prerequisites:
	@scripts/install-prerequisites.sh

# Keeps the RocksDB library, which is in ~/.cache/torpor.
clean:
	cargo clean
