#!/bin/bash
# build.sh OPT_LEVEL OUT [cargo options]. Needs the compiler that `chains/build.sh --debian` unpacks.
set -euo pipefail
cd "$(dirname "$0")"
root=$PWD/../../../chains/target/debian
level=$1 out=$2; shift 2
# k256 0.14 picks 64-bit limbs on wasm32, which has no wide multiplication: 2.6 times the fuel.
export RUSTFLAGS="--cfg cpubits=\"32\" -C linker=$(find "$(rustc --print sysroot)" -name rust-lld | head -1) ${EXTRA:-}"
export RUSTC=$root/usr/bin/rustc RUSTC_BOOTSTRAP=1 LD_LIBRARY_PATH=$root/usr/lib/$(gcc -dumpmachine)
CARGO_PROFILE_WASM_OPT_LEVEL=$level cargo rustc --profile wasm -p evm-rules --crate-type cdylib \
  --target wasm32-unknown-unknown --target-dir target/wasm-build -Zbuild-std=core,alloc "$@" -- -C strip=${STRIP:-symbols}
install -m 644 target/wasm-build/wasm32-unknown-unknown/wasm/evm_rules.wasm "$out"
