name: CI

on:
  push:
    branches: [main]
  pull_request:
  # These two run the long tier.
  schedule:
    - cron: "17 3 * * 0"
  workflow_dispatch:

permissions:
  contents: read

jobs:
  check:
    runs-on: ubuntu-24.04
    # In a Debian container the script is root, and installs what it needs.
    container: rust:1.95.0-bookworm
    timeout-minutes: 360
    steps:
      - uses: actions/checkout@v4
        with:
          # Upgrades are tested against earlier releases, which are built from their commits.
          fetch-depth: 0
      - run: rustup component add clippy rustfmt
      - run: .ci/run ${{ contains('schedule workflow_dispatch', github.event_name) && 'long' || '' }}
        env:
          CHECK_ADVISORIES: "1"
