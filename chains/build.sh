#!/bin/bash
# Rebuilds the modules in chains/payments.
#
#   chains/build.sh            with a Rust that has the target: rustup target add wasm32-unknown-unknown
#   chains/build.sh --debian   without it, on Debian 12: unpacks Debian's rustc-web under chains/target
#                              (nothing is installed) and builds the core library from its source
set -euo pipefail
cd "$(dirname "$0")"

flags=(--remap-path-prefix "${CARGO_HOME:-$HOME/.cargo}=cargo" --remap-path-prefix "$PWD=chains")
options=()
if [ "${1:-}" = --debian ]; then
  root=$PWD/target/debian
  if [ ! -d "$root/usr" ]; then
    packages=(rustc-web rust-web-src libstd-rust-web-dev)
    # The compiler's shared library, and the LLVM that it needs, have versions in their names.
    for pattern in 'libstd-rust-web-[0-9.]+' 'libllvm[0-9]+'; do
      packages+=("$(apt-cache depends "${packages[-1]}" | grep -oEm1 "$pattern")")
    done
    mkdir -p "$root"
    (cd "$root" && apt-get download "${packages[@]}" && for deb in *.deb; do dpkg-deb -x "$deb" .; done && rm ./*.deb)
  fi
  flags+=(-C "linker=$(find "$(rustc --print sysroot)" -name rust-lld | head -1)")
  options+=(-Zbuild-std=core,alloc)
  export RUSTC=$root/usr/bin/rustc RUSTC_BOOTSTRAP=1
  export LD_LIBRARY_PATH=$root/usr/lib/$(gcc -dumpmachine)
fi

# The registry's folder is named after the place it was fetched from, which is no part of the module.
for registry in "${CARGO_HOME:-$HOME/.cargo}"/registry/src/*; do
  flags+=(--remap-path-prefix "$registry=crates")
done
CARGO_ENCODED_RUSTFLAGS=$(IFS=$'\x1f' && echo "${flags[*]}")
export CARGO_ENCODED_RUSTFLAGS

build() {
  cargo rustc --locked --release -p payments-rules --crate-type cdylib --features "$2" \
    --target wasm32-unknown-unknown --target-dir target "${options[@]}"
  install -m 644 target/wasm32-unknown-unknown/release/payments_rules.wasm "payments/$1"
}
build payments.wasm ""
build payments-v2.wasm v2
build payments-partners.wasm partners
ls -l payments/*.wasm
