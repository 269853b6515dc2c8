name: CI

on:
  push:
    branches: [main]
  pull_request:

permissions:
  contents: read

jobs:
  test:
    runs-on: ubuntu-24.04
    timeout-minutes: 120
    steps:
      - uses: actions/checkout@v4
      - uses: actions/setup-node@v4
        with:
          node-version: 22
      - run: .ci/run
        env:
          # With debug information the tests' programs would fill a hosted runner's disk.
          CARGO_PROFILE_DEV_DEBUG: 0
          CARGO_INCREMENTAL: 0
      - uses: actions/upload-artifact@v4
        if: failure() || cancelled()
        with:
          name: test-logs
          path: target/test-logs

  dependencies:
    runs-on: ubuntu-24.04
    timeout-minutes: 30
    steps:
      - uses: actions/checkout@v4
      - run: rustup toolchain install
      - run: cargo install --locked cargo-deny --version 0.22.3
      - run: cargo deny --locked check licenses bans sources
      # These are not in `.ci/run`, because they fetch databases that change from day to day.
      - run: cargo deny --locked check advisories
      - run: npm audit --omit dev
        working-directory: web
      - run: python3 -m venv .venv && .venv/bin/pip install pip-audit './python[sumo,examples]'
      - run: .venv/bin/pip-audit
