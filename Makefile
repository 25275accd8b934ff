# Every target installs what it lacks. None leaves anything running.

SHELL := bash
.SHELLFLAGS := -eu -o pipefail -c
.NOTPARALLEL:
.PHONY: build deb image demo quick test check check-all interop protocol-tests simulate bench lint tools test-tools
.PHONY: build-test-node build-test-sabotaged build-test-release build-test-lab build-test-sim
.PHONY: test-python test-go test-node test-vectors test-sabotaged-sim test-lab test-full-size
.PHONY: build-ldk-peer exporter exporter-messages fuzz build-test-fuzz list-not-run repeat

TARGET := $(abspath $(or $(CARGO_TARGET_DIR),target))
BIN := $(TARGET)/release
# The tests' builds differ in their features. With a folder each, they can run side by side.
NODE := --locked --release -p picket --target-dir $(TARGET)/node
SABOTAGED := --locked --release -p picket --features sabotage --target-dir $(TARGET)/sabotaged
LAB := --locked --release --workspace --exclude picket
SIM := --locked --release -p picket-sim -p picket-quorum --features sabotage \
	--test sabotage --test members --test planned_stop --target-dir $(TARGET)/sim
# The exporter is Go. LND's packages leave out each backend that no tag names.
GO := CGO_ENABLED=0 GOFLAGS='-buildvcs=false -trimpath -tags=kvdb_etcd,kvdb_postgres,kvdb_sqlite' \
	go -C tools/lnd-export
# The BOLTs' test vectors are beside the repository. Without them their tests show as skipped.
VECTORS ?= $(wildcard ../shared/bolt-vectors)
export PATH := $(PATH):$(TARGET)/tools/bin:/usr/sbin:/sbin

# The node is built apart from the lab, so that the lab's features of LDK never reach it.
build: tools
	cargo build --locked --release -p picket
	cargo build --locked --release -p picket-lab

exporter: exporter-messages
	$(GO) build -ldflags=-s -o $(BIN)/picket-lnd-export

exporter-messages: tools
	@scripts/install-tools $(TARGET)/tools exporter
	$(GO) generate main.go

deb: tools exporter
	cargo build --locked --release -p picket
	packaging/build-deb $(BIN)/picket $(BIN)/picket-lnd-export $(TARGET)/debian

image: deb
	scripts/install-tools $(TARGET)/tools image
	packaging/build-image $(TARGET)/debian/picket_$$($(BIN)/picket --version | cut -d' ' -f2)_*.deb $(TARGET)/image

demo: build
	$(BIN)/picket-lab demo --report $(TARGET)/reports/demo.json

# For every change: the linters, the tests that start no cluster, and a few hundred simulated runs.
SLOW := kind(test) & package(/^picket-(lab|testbed|store)$$/) | binary(seeds)
quick: test-tools lint test-python test-go
	cargo nextest run $(NODE) -E 'kind(bin) | binary(layers)'
	cargo nextest run $(LAB) -E 'not ($(SLOW))'
	for workload in counters store together payments; do $(BIN)/picket-sim $$workload --count 100; done

# Tests on real clocks share the machine with no build. `.ci/run` adds stages of its own.
test:
	@scripts/stages $(TARGET)/stages test-tools+exporter \
		"build-test-node build-test-sabotaged build-test-lab build-test-release \
			build-test-sim+test-sabotaged-sim $(WITH_BUILDS)" \
		"test-python test-go test-node+test-vectors" test-lab test-full-size $(AFTER_TESTS) list-not-run

test-python:
	python3 -m unittest discover lab/check
	python3 -m unittest discover scripts

test-go:
	$(GO) test

test-node:
	cargo nextest run $(NODE) --profile node

test-vectors:
	$(if $(VECTORS),cargo nextest run $(LAB) --profile vectors --run-ignored only, \
		@echo "NOT RUN: the BOLTs' test vectors, which are not in ../shared/bolt-vectors")

test-sabotaged-sim:
	cargo nextest run $(SIM) --profile sabotage

HAS_RELEASE = $(wildcard $(BIN)/picket-0.9.0)
test-lab:
	$(if $(HAS_RELEASE),,@echo "NOT RUN: the tests with 0.8.0 and 0.9.0, which need this repository's history")
	cargo nextest run $(LAB) $(if $(HAS_RELEASE),,-E 'not test(/^(rolling|level)::|on_the_last_release$$/)')

test-full-size:
	$(BIN)/picket-lab scale
	cargo nextest run $(LAB) --profile full-size

# A test that this machine cannot run says so, and passes.
list-not-run:
	@grep -sho 'NOT RUN: .*' target/nextest/{default,node}/junit.xml | sed 's/: /: a test, since /' || true
	@grep -rhoP --include='*.rs' '#\[ignore = "\K[^"]*' crates lab | grep -Ev 'vectors|other tests' \
		| sort | uniq -c | sed -E 's/ *([0-9]+) (.*)/NOT RUN: \1 ignored as "\2"/'
	@echo 'NOT RUN: `make check`, `make simulate`, `make bench` and `make protocol-tests`'

# `make repeat OPTIONS=--help` says how to choose the tests, the count and the crowding.
repeat: test-tools build-test-node build-test-sabotaged build-test-release
	scripts/repeat.py $(OPTIONS)

# The tests look for these three nodes beside the lab.
build-test-node: tools
	cargo test $(NODE) --no-run
	cargo build $(NODE)
	install -D $(TARGET)/node/release/picket $(BIN)/picket

build-test-sabotaged: tools
	cargo build $(SABOTAGED)
	install -D $(TARGET)/sabotaged/release/picket $(BIN)/picket-sabotaged

build-test-release: tools
	scripts/build-release a88c6fdc $(BIN)/picket-0.9.0 & last=$$!; \
		scripts/build-release a3ba462d $(BIN)/picket-0.8.0; wait $$last

build-test-lab: tools
	cargo test $(LAB) --no-run

build-test-sim: tools
	cargo test $(SIM) --no-run

# Random faults under full load, judged from outside the lab. `make check SEED=7` repeats a plan.
DURATION := 600
SEED := $(shell date +%s)
check: build
	python3 lab/check run $(TARGET)/check/$(shell date +%FT%H%M%S) --programs $(BIN) \
		--seed $(SEED) --seconds $(DURATION) $(FROM:%=--upgrade-from %) $(if $(ARBITERS),--arbiters) \
		$(if $(CHANGES),--changes) $(ENTRY:%=--entry %) $(if $(AGED),--aged) \
		$(if $(LONE),--lone-faults) $(if $(GREY),--grey) $(if $(LIAR),--liar)

# libFuzzer on the parsers, from a fresh corpus, so that a seed repeats a run.
# `$(FUZZER) FILE` replays an input that failed.
RUNS := 100000000
HOST = $(shell rustc --print host-tuple)
FUZZER = $(TARGET)/fuzz/$(HOST)/release/picket-fuzz
# The fuzzer learns from compared values, pointers among them. Some containers forbid this.
SAME_ADDRESSES = $(shell setarch -R true 2>/dev/null && echo setarch -R)
COVERAGE := level=4 inline-8bit-counters pc-table trace-compares
fuzz: build-test-fuzz
	rm -rf $(TARGET)/fuzz/corpus && mkdir $(TARGET)/fuzz/corpus
	$(SAME_ADDRESSES) $(FUZZER) -seed=$(SEED) -runs=$(RUNS) -reload=0 -timeout=60 -verbosity=0 \
		-print_funcs=0 -print_final_stats=1 -artifact_prefix=$(TARGET)/fuzz/ $(TARGET)/fuzz/corpus

# Naming the target keeps the instrumentation out of build scripts.
build-test-fuzz: tools
	RUSTFLAGS='-Cpasses=sancov-module $(COVERAGE:%=-Cllvm-args=-sanitizer-coverage-%)' \
		cargo build --locked --release -p picket-fuzz --features libfuzzer-sys \
		--config profile.release.opt-level=1 --target $(HOST) --target-dir $(TARGET)/fuzz

# Other Lightning programs as peers. One whose path is not given is reported as not run.
BITCOIND := $(TARGET)/tools/bin/bitcoind
LDK := --manifest-path lab/interop/ldk/Cargo.toml
interop: test-tools exporter build-ldk-peer $(BITCOIND)
	cargo build $(NODE)
	python3 lab/interop $(TARGET)/interop/$(shell date +%FT%H%M%S) --seed $(SEED) \
		--picket $(TARGET)/node/release/picket --ldk $(TARGET)/ldk/debug/ldk-peer \
		--bos "$$(command -v bos)" --bitcoind $(BITCOIND) $(LND:%=--lnd %) $(CLN:%=--cln %) $(ECLAIR:%=--eclair %) \
		--exporter $(BIN)/picket-lnd-export $(ETCD:%=--etcd %) $(OPTIONS)

# Every form of the check. One whose FROM, LND or CLN is not given fails as untested.
check-all: DURATION := 270
check-all: build test-tools exporter build-ldk-peer $(BITCOIND)
	python3 lab/check all $(TARGET)/check/$(shell date +%FT%H%M%S) --programs $(BIN) \
		--seed $(SEED) --seconds $(DURATION) $(FROM:%=--upgrade-from %) \
		--interop "--bitcoind $(BITCOIND) --exporter $(BIN)/picket-lnd-export \
			--ldk $(TARGET)/ldk/debug/ldk-peer $(LND:%=--lnd %) $(CLN:%=--cln %)"

# LNPROTOTEST is a checkout of that suite. It needs a node whose keys it knows.
protocol-tests: tools $(BITCOIND)
	$(if $(LNPROTOTEST),,$(error give the folder of lnprototest as LNPROTOTEST))
	cargo build $(SABOTAGED)
	python3 -m venv $(TARGET)/lnprototest
	$(TARGET)/lnprototest/bin/pip install --quiet $(abspath $(LNPROTOTEST)) 'pytest<8' pytest-xdist
	PICKET=$(TARGET)/sabotaged/release/picket BITCOIND=$(abspath $(BITCOIND)) \
		PYTHONPATH=lab/interop/protocol unshare --map-root-user --net --pid --kill-child \
		--mount-proc sh -c 'ip link set lo up && "$$@"' - $(TARGET)/lnprototest/bin/pytest \
		-p picket_runner --runner=picket_runner.Runner -n 4 -rfxs $(LNPROTOTEST)/tests

build-ldk-peer:
	cargo build --locked $(LDK) --target-dir $(TARGET)/ldk

$(TARGET)/tools/bin/bitcoind:
	scripts/install-tools $(TARGET)/tools bitcoind

# About sixteen hours of one core, shared among all.
simulate: tools
	cargo run --locked --release -p picket-sim -- counters --count 1000000
	cargo run --locked --release -p picket-sim -- store --count 1000000
	cargo run --locked --release -p picket-sim -- together --count 1000000
	cargo run --locked --release -p picket-sim -- store-of-five --count 200000
	cargo run --locked --release -p picket-sim -- store-changing --count 40000
	cargo run --locked --release -p picket-sim -- store-lasting --count 100000
	cargo run --locked --release -p picket-sim -- together-of-five --count 50000
	cargo run --locked --release -p picket-sim -- zones --count 400000
	cargo run --locked --release -p picket-sim -- stops --count 20000
	cargo run --locked --release -p picket-sim -- payments --count 20000
	cargo run --locked --release -p picket-sim -- lifted --count 20000
	cargo run --locked --release -p picket-sim -- siblings --count 20000
	cargo run --locked --release -p picket-sim -- splices --count 20000
	cargo run --locked --release -p picket-sim -- blinded --count 20000
	cargo run --locked --release -p picket-sim -- streams --count 20000
	cargo run --locked --release -p picket-sim -- partial --count 100000
	cargo run --locked --release -p picket-sim -- partial-payments --count 10000
	MODEL_WRITES=5 cargo test --locked --release -p picket-sim --test model
	MODEL_TAKEOVERS=4 cargo test --locked --release -p picket-sim --test stream_model
	MODEL_THREADS=$$(nproc) cargo test --locked --release -p picket-quorum --test members -- \
		::large:: --ignored --nocapture --test-threads 1

# `make bench PARTS=takeovers` runs one part.
bench: build
	$(BIN)/picket-lab bench --out $(TARGET)/bench all $(PARTS)

# A folder of its own lets this run beside a build.
lint: tools exporter-messages
	scripts/install-tools $(TARGET)/tools lint
	cargo fmt --all --check
	cargo fmt $(LDK) --check
	cargo clippy --locked --workspace --all-targets --target-dir $(TARGET)/lint -- -D warnings
	gofmt -d tools/lnd-export
	$(GO) vet
	$(TARGET)/tools/bin/tsc --noEmit --allowJs --checkJs --noUnusedLocals --target es2023 \
		crates/api/src/watch/page.js
	$(TARGET)/tools/python/bin/ruff format --check --no-cache lab/check lab/interop scripts
	$(TARGET)/tools/python/bin/ruff check --no-cache lab/check lab/interop scripts
	$(TARGET)/tools/python/bin/mypy --strict --cache-dir $(TARGET)/lint/mypy lab/check
	$(TARGET)/tools/python/bin/mypy --strict --cache-dir $(TARGET)/lint/mypy-interop lab/interop
	$(TARGET)/tools/python/bin/mypy --strict --cache-dir $(TARGET)/lint/mypy-scripts scripts
	shellcheck .ci/run $(filter-out %.py %.toml %/__pycache__,$(wildcard scripts/*)) packaging/{build-deb,build-image,postinst,prerm,postrm}

tools:
	@scripts/install-tools $(TARGET)/tools run

test-tools: tools
	scripts/install-tools $(TARGET)/tools test
