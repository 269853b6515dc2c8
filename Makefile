.PHONY: build package guide web map demo bench bench-readers planted planted-check bug-index mutants fuzz seeds outsider witness test test-venv test-build \
	test-lints test-docs test-product test-web test-simulated test-processes test-clients test-bridges test-witness test-outsider

# `make build PROFILE=dist` builds for a package, into target/dist. The compiler is then guided by
# counts of what the program does. They are in the repository, so that every package of one commit
# has the same code. See journal/guided-build.md.
PROFILE = release
GUIDE = $(abspath $(or $(CARGO_TARGET_DIR),target))/baton.profdata
FLAGS_dist = --config "target.'cfg(all())'.rustflags = ['-Cprofile-use=$(GUIDE)', '-Cllvm-args=-no-pgo-warn-mismatch']"
BUILD = cargo build --profile $(PROFILE) --locked $(FLAGS_$(PROFILE))

# Two builds, because in one cargo would give `baton` the feature `testing` that the lab asks for.
build: map $(GUIDE)
	$(BUILD) --package baton
	$(BUILD) --package baton-lab

# An archive and a Debian package in target/package, each with all that an agency installs. They need
# Node, and Python's venv. `make package PROFILE=release` is four times as quick to build.
package: PROFILE = dist
package: web $(GUIDE)
	@python3 -c 'import ensurepip' 2>/dev/null || { echo "The wheel needs Python 3.11 or later, with its venv"; exit 1; }
	$(BUILD) --package baton
	python3 -m deploy.packaging $(or $(CARGO_TARGET_DIR),target)/$(PROFILE:dev=debug)/baton target/package

$(GUIDE): .cargo/baton.profdata.gz
	mkdir -p $(@D)
	gzip --decompress <$< >$@

# Counts anew. Do that before a release, since a function that has changed is compiled unguided, and a
# new version of Baton, Rust or a library renames every function that depends on it.
guide: web .venv/installed
	lab/guide .cargo/baton.profdata.gz

# The live map, which the gateway serves.
web: web/dist/index.html

# The same, if it can be built. All else works without it.
map:
	@$(MAKE) --no-print-directory --silent web || { \
		echo "SKIPPED the map: it needs Node 20.19 or later, and npm's registry"; test -z "$$CI"; \
	}

web/dist/index.html: web/node_modules/.package-lock.json $(shell find web/src) $(wildcard web/*.html web/*.js web/*.json)
	cd web && npm run --silent build

web/node_modules/.package-lock.json: web/package-lock.json
	@found=$$(node --version 2>/dev/null); printf '%s\n' v20.19 "$$found" | sort -CV || \
		{ echo "The map needs Node 20.19 or later, and this machine has $${found:-none}"; exit 1; }
	@command -v npm >/dev/null || { echo "The map needs npm, which is not installed"; exit 1; }
	cd web && npm ci --loglevel=error

# With `CI=true`, a test that lacks a tool or a right fails, so that it cannot be skipped unnoticed.
# That gain was not measured. It is off so that a contributor can test without every tool. Turn it
# on wherever a pass decides what is merged, as .ci/run does. No journal entry discusses it.
#
# It runs the targets `test-*` side by side, as lab/suite/parts.py lists them. Each also runs alone,
# and `make test PARTS="test-lints test-docs"` runs some.
test:
	@python3 -m lab.suite.parts $(PARTS)

# Without it, the Python tests and their lints are left out.
test-venv:
	@$(MAKE) --no-print-directory .venv/installed || { \
		echo "SKIPPED tests/: it needs Python's venv, and PyPI"; test -z "$$CI"; \
	}

# All that the other parts run. `baton` is built again, alone, so that they test it as it ships.
test-build: map
	@mkdir -p target
	cargo test --workspace --locked --no-run --message-format json-render-diagnostics >target/test-build.json
	cargo build --locked --package baton

test-lints: test-venv
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked -- -D warnings
	cargo clippy --package baton --locked -- -D warnings
	@if test -e .venv/installed; then set -ex; \
		.venv/bin/ruff check deploy tests python lab/witness lab/suite lab/readers lab/rehearsal; \
		.venv/bin/ruff format --check deploy tests python lab/witness lab/suite lab/readers lab/rehearsal; \
		.venv/bin/mypy --strict --explicit-package-bases lab/suite deploy; \
		.venv/bin/mypy --strict --explicit-package-bases --ignore-missing-imports lab/readers lab/rehearsal; \
		cd python; ../.venv/bin/mypy; \
	fi

# The API's documentation has no warnings, its examples run, and the documents name only files that exist.
test-docs:
	RUSTDOCFLAGS="-D warnings" cargo doc --workspace --no-deps --locked
	cargo test --workspace --locked --doc
	.ci/check-docs

# Nothing of the lab is in `baton`. `lab/check-product target/release` looks at that build.
test-product: test-build
	lab/check-product target/debug

test-web: map
	@if test -e web/node_modules/.package-lock.json; then \
		$(MAKE) --no-print-directory web && cd web && npm run --silent check; \
	fi

# The Rust tests: those in made-up time, those with real processes, sockets or timers, and the outsider's.
test-simulated test-processes test-outsider: test-build
	python3 -m lab.suite.programs $(@:test-%=%)

# Third-party clients against a running cluster. Each test that is skipped says what it lacks.
# Most of them wait for a world's clock. But only a few files run at once, since their servers share
# a disk with those of `test-processes`, and their browsers draw on the CPU.
CLIENT_FILES = $$(cores=$$(nproc); echo $$((cores >= 32 ? 5 : cores >= 16 ? 3 : 2)))

test-clients: test-build test-venv
	@if test -e .venv/installed; then \
		.venv/bin/pytest -q -rsfE --durations 10 --numprocesses $(CLIENT_FILES) --dist loadfile tests --ignore tests/bridges; \
	fi

# Each bridge against programs that others wrote.
test-bridges: test-build test-venv
	@if test -e .venv/installed; then \
		.venv/bin/pytest -q -rsfE --durations 5 --numprocesses 2 --dist worksteal tests/bridges; \
	fi

# With the Python package, the witness also uses that and gRPC.
WITNESS_PYTHON = $$(test -e .venv/installed && echo .venv/bin/python || echo python3)

# The witness must catch each doctoring of a real record. The record is kept only if it does not.
test-witness: test-build
	rm -rf target/witness/selftest
	$(WITNESS_PYTHON) -m lab.witness.selftest --baton target/debug/baton target/witness/selftest
	rm -rf target/witness/selftest

# opendis asks for NumPy 1, though the three functions that it uses are the same in 2.
.venv/installed: tests/requirements.txt python/pyproject.toml $(wildcard proto/baton/v1/*)
	python3 -m venv .venv
	.venv/bin/pip install --quiet --requirement $< --editable './python[dev]'
	.venv/bin/pip install --quiet --no-deps opendis==1.0
	touch $@

# It goes on for as long as its map is open. `make demo STAY=1` goes on until Ctrl-C.
demo: build
	@rm -f target/demo-report.html
	target/$(PROFILE)/baton-lab demo --html target/demo-report.html $(if $(STAY),--stay)

# The standard scenarios that fit on one machine. Every one is run, whatever became of those before.
# Those from `field` on imitate links with real packets, and need root: see scenarios/README.md.
BENCH = small evacuation wan stampede split rogue-agency blackout siege shelter backlog \
	field field-stampede relief reinforcements field-siege field-rogue overrun brownout two-days \
	field-f2 field-far field-feeds field-one-down one-border one-border-200k starved bad-days

bench: PROFILE = dist
bench: build
	@mkdir -p target/bench; status=0; for name in $(BENCH); do \
		target/$(PROFILE)/baton-lab run scenarios/$$name.toml --report target/bench/$$name.json || status=1; \
		echo; \
	done; exit $$status

# A gateway's watches, finds and snapshots, beside Redis and Arrow Flight. It needs `redis-server`.
# Then one gateway on a world of 10 million entities, and on a quarter of that.
bench-readers: build .venv/installed
	.venv/bin/pip install --quiet --requirement lab/readers/requirements.txt
	.venv/bin/python -m lab.readers --programs target/$(PROFILE)
	.venv/bin/python -m lab.readers.whole --programs target/$(PROFILE) --share 0.25
	.venv/bin/python -m lab.readers.whole --programs target/$(PROFILE)

# Tests the tests: each bug in lab/planted/*.toml must be caught. `make planted BUG="part of its name"`
# tries one, and `AREA=protocol` those of one file. See lab/planted/plant.py. Needs Python 3.11.
planted:
	python3 -m lab.planted.plant $(if $(AREA),--area $(AREA)) $(if $(JOBS),--jobs $(JOBS)) \
		$(if $(TREES),--trees $(TREES)) $(if $(RESUME),--resume) "$(BUG)"

# Builds nothing: every planted bug must still fit the source, and every test that it names exist.
# It is no part of `make test`, since it fails whenever code moves. Run it before `make planted`.
planted-check:
	python3 -m lab.planted.plant --check

bug-index:
	python3 -m lab.suite.bug_index

# Mutation testing: `make mutants [CRATES="group server"] [FILES="catch_up.rs chain/*.rs"] [ITERATE=1]
# [JOBS=4]`. See lab/mutants/run.py. Needs Python 3.11 and cargo-mutants.
mutants:
	python3 -m lab.mutants.run $(CRATES) $(if $(ITERATE),--iterate) $(if $(JOBS),--jobs $(JOBS)) \
		$(if $(FILES),--files "$(FILES)")

# Each target for this long, so many at a time. It needs a nightly Rust and cargo-fuzz.
FUZZ_SECONDS = 600
FUZZ_JOBS = 4

fuzz:
	lab/fuzz/run $(FUZZ_SECONDS) $(FUZZ_JOBS)

# Simulator seeds of every kind: `make seeds FIRST=1000000 [COUNT=50000] [JOBS=8]`. Each failure is shown
# as it comes, with the command that replays it, and is kept in target/seeds.
FIRST = 0
COUNT = 1000

seeds: SHELL = bash
seeds:
	cargo build --profile $(PROFILE) --locked --package baton-lab
	@mkdir -p target/seeds
	set -o pipefail; target/$(PROFILE)/baton-lab simulate --mixed $(if $(JOBS),--jobs $(JOBS)) \
		--seeds $(FIRST)..$$(($(FIRST) + $(COUNT))) 2>&1 | tee target/seeds/$(FIRST)-$(COUNT).log

# The independent check: every promise, against what clients saw while servers failed under load.
SEED = 1
DURATION = 60

outsider:
	cargo build --locked --package baton
	cargo build --locked --package baton-lab --package baton-outsider
	target/debug/outsider run --baton target/debug/baton --seed $(SEED) --duration $(DURATION) \
		target/outsider/seed-$(SEED)-$$(date +%Y%m%d-%H%M%S)

# The other one, which also plays the clock, amendments and outages. Its splits need root and nft.
witness: DURATION = 180
witness:
	cargo build --locked --package baton
	cargo build --locked --package baton-lab
	$(WITNESS_PYTHON) -m lab.witness --baton target/debug/baton --seed $(SEED) --seconds $(DURATION) \
		target/witness/seed-$(SEED)-$$(date +%Y%m%d-%H%M%S)
