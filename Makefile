.PHONY: build test planted demo bench

build:
	cargo build --release --locked

test:
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked -- -D warnings
	cargo test --workspace --locked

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
