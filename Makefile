.PHONY: build test test-clients planted demo bench

build:
	cargo build --release --locked

test:
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked -- -D warnings
	cargo test --workspace --locked
	$(MAKE) test-clients

# Third-party clients against a running cluster. Each test that is skipped says what it lacks.
test-clients:
	cargo build --locked --package baton
	@if $(MAKE) --no-print-directory .venv/installed; then \
		.venv/bin/ruff check tests python && .venv/bin/ruff format --check tests python && \
		(cd python && ../.venv/bin/mypy) && \
		.venv/bin/pytest -q -rs tests; \
	else \
		echo "SKIPPED tests/: it needs Python 3.11 or later with venv, and PyPI"; test -z "$$CI"; \
	fi

.venv/installed: tests/requirements.txt python/pyproject.toml $(wildcard proto/baton/v1/*)
	python3 -m venv .venv
	.venv/bin/pip install --quiet --requirement $< --editable './python[dev]'
	touch $@

demo: build
	target/release/baton run scenarios/demo.toml

# The standard scenarios that fit on one machine. Every one is run, whatever became of those before.
BENCH = small evacuation wan stampede split rogue-agency blackout

bench: build
	@mkdir -p target/bench; status=0; for name in $(BENCH); do \
		target/release/baton run scenarios/$$name.toml --report target/bench/$$name.json || status=1; \
		echo; \
	done; exit $$status

# Tests the tests: each bug in planted/bugs.toml must make the simulator fail. Needs Python 3.11.
planted:
	python3 planted/plant.py
