#!/bin/bash
# Writes the programs and their blocks to work/. Run `chains/build.sh --debian` first.
# PROGRAM.mvp is WebAssembly 1.0, as Polkadot allows, and PROGRAM.wasm has Rust's default features.
set -euo pipefail
cd "$(dirname "$0")"
top=$(realpath ../../..)

# Copies of the real rules, without their own exports and allocators.
rm -rf work && mkdir -p work/chains/{payments,rules-sdk}
for it in payments rules-sdk; do cp -r "$top/chains/$it"/{src,Cargo.toml} work/chains/$it; done
cp -r ../ethereum/rules work/evm
sed -i '/^\[target/,+1d' work/chains/*/Cargo.toml work/evm/Cargo.toml
# shellcheck disable=SC2016
echo '#![no_std] pub mod crypto; pub type Head = [u8; 32];
  #[macro_export] macro_rules! export_rules { ($v:path) => {} }' > work/chains/rules-sdk/src/lib.rs
: > work/evm/src/guest.rs
sed -i 's|../../../../chains|../chains|' work/evm/Cargo.toml

root=$top/chains/target/debian lld=$(find "$(rustc --print sysroot)" -name rust-lld | head -1)
for build in mvp:mvp wasm:generic; do
  kind=${build%:*}
  for program in toy maps pairing hashing payments evm; do
    RUSTC=$root/usr/bin/rustc RUSTC_BOOTSTRAP=1 LD_LIBRARY_PATH=$root/usr/lib/$(gcc -dumpmachine) \
      RUSTFLAGS="-C linker=$lld -C strip=symbols -C target-cpu=${build#*:}" \
      cargo build -q --release -Zbuild-std=core,alloc --features $program --target wasm32-unknown-unknown --target-dir "target/$kind"
    cp "target/$kind"/wasm32*/release/guest.wasm "work/$program.$kind"
  done
  python3 ../ethereum/rename_import.py "work/evm.$kind"
done
./blocks.sh
