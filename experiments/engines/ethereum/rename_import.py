"""rename_import.py MODULE: gives alloy's import of Keccak the name that the executor offers."""

import sys

OLD, NEW = b"\x08vm_hooks\x10native_keccak256", b"\x07lattice\x09keccak256"
with open(sys.argv[1], "r+b") as file:
    wasm = file.read()
    # The import section's id, its length of one byte, and its two imports.
    length_at = wasm.rindex(b"\x02", 0, min(wasm.index(OLD), wasm.index(b"\x07lattice")) - 2) + 1
    length = bytes([wasm[length_at] - len(OLD) + len(NEW)])
    file.seek(0)
    file.truncate(file.write(wasm[:length_at] + length + wasm[length_at + 1 :].replace(OLD, NEW, 1)))
