# Every target installs what it lacks. None leaves anything running.

SHELL := bash
.SHELLFLAGS := -eu -o pipefail -c
.NOTPARALLEL:
.PHONY: build deb demo test check simulate bench lint tools test-tools sabotaged

TARGET := $(abspath $(or $(CARGO_TARGET_DIR),target))
BIN := $(TARGET)/release
HUB_BENCH := $(BIN)/picket-lab bench --out $(TARGET)/bench/hub --with=--other-node=$(BIN)/picket-hub
export PATH := $(PATH):$(TARGET)/tools/bin:/usr/sbin:/sbin

# The node is built apart from the lab, so that the lab's features of LDK never reach it.
build: tools
	cargo build --locked --release -p picket
	cargo build --locked --release -p picket-lab

deb: tools
	cargo build --locked --release -p picket
	packaging/build-deb $(BIN)/picket $(TARGET)/debian

demo: build
	$(BIN)/picket-lab demo --report $(TARGET)/reports/demo.json

# The sabotaged node comes first, so that the shipped one is what stays in $(BIN).
test: test-tools sabotaged
	python3 -m unittest discover lab/check
	cargo nextest run --locked --release -p picket --no-tests=pass
	cargo build --locked --release -p picket
	cargo nextest run --locked --release --workspace --exclude picket
	cargo nextest run --locked --release -p picket-sim --features sabotage --test sabotage
	$(BIN)/picket-lab scale
	cargo nextest run --locked --release --workspace --exclude picket --profile full-size

sabotaged: tools
	cargo build --locked --release -p picket --features sabotage
	cp $(BIN)/picket $(BIN)/picket-sabotaged

# Random faults under full load, judged from outside the lab. `make check SEED=7` repeats a plan.
DURATION := 600
SEED := $(shell date +%s)
check: build
	python3 lab/check run $(TARGET)/check/$(shell date +%FT%H%M%S) --programs $(BIN) \
		--seed $(SEED) --seconds $(DURATION) $(FROM:%=--upgrade-from %)

# About three hours of one core, shared among all.
simulate: tools
	cargo run --locked --release -p picket-sim -- counters --count 1000000
	cargo run --locked --release -p picket-sim -- payments --count 20000
	MODEL_WRITES=5 cargo test --locked --release -p picket-sim --test model

bench: build
	$(BIN)/picket-lab bench --out $(TARGET)/bench all
	cargo build --locked --release -p picket-hub
	$(HUB_BENCH) rate --cores 16 --from 100
	$(HUB_BENCH) workloads peak host-loss

# A folder of its own lets this run beside a build.
lint: tools
	scripts/install-tools $(TARGET)/tools lint
	cargo fmt --all --check
	cargo clippy --locked --workspace --all-targets --target-dir $(TARGET)/lint -- -D warnings
	$(TARGET)/tools/bin/tsc --noEmit --allowJs --checkJs --noUnusedLocals --target es2022 \
		crates/api/src/watch/page.js
	$(TARGET)/tools/python/bin/ruff format --check --no-cache lab/check
	$(TARGET)/tools/python/bin/ruff check --no-cache lab/check
	$(TARGET)/tools/python/bin/mypy --strict --cache-dir $(TARGET)/lint/mypy lab/check
	shellcheck .ci/run scripts/install-tools packaging/{build-deb,postinst,prerm,postrm}

tools:
	@scripts/install-tools $(TARGET)/tools run

test-tools: tools
	scripts/install-tools $(TARGET)/tools test
