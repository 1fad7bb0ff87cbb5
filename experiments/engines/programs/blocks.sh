#!/bin/bash
# Writes a block for each program to work/. `build.sh` ends with this.
set -euo pipefail
cd "$(dirname "$0")/work"
host() { cargo run -q --release --manifest-path ../../ethereum/Cargo.toml --bin "$@"; }
numbers() { python3 -c 'import struct, sys; sys.stdout.buffer.write(bytes(96) + struct.pack("<2I", *map(int, sys.argv[1:])))' "$@"; }

numbers 10000000 0 > toy.cases
numbers 20 0 > pairing.cases
numbers 30000 0 > hashing.cases
numbers 150000 65536 > maps.cases
tar xzf "$(npm pack --silent @uniswap/v2-core@1.0.1)"
host payments 2000 payments.cases
host evm-host 1200 transfers.cases
host evm-host 100 swaps.cases swaps package/build
host evm-host 2 arithmetic.cases arithmetic
