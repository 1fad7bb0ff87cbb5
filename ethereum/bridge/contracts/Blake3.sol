// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.31;

/// BLAKE3, for which the EVM has no precompile. A row of its state is one word, in four lanes of 64 bits.
library Blake3 {
    bytes32 private constant IV = 0x67e6096a85ae67bb72f36e3c3af54fa57f520e518c68059babd9831f19cde05b;
    uint256 private constant LANES = 0xffffffff00000000ffffffff00000000ffffffff00000000ffffffff;
    uint256 private constant CHUNK_BYTES = 1024;

    uint256 private constant CHUNK_START = 1;
    uint256 private constant CHUNK_END = 2;
    uint256 private constant PARENT = 4;
    uint256 private constant ROOT = 8;
    uint256 private constant KEYED = 16;

    function hash(bytes memory data) internal pure returns (bytes32) {
        return subtree(data, 0, data.length, ROOT);
    }

    function keyed(bytes32 key, bytes32 left, bytes32 right) internal pure returns (bytes32) {
        return blocks(key, abi.encode(left, right), 0, 64, CHUNK_START, CHUNK_END | ROOT | KEYED);
    }

    function subtree(bytes memory data, uint256 from, uint256 to, uint256 root) private pure returns (bytes32) {
        if (to - from <= CHUNK_BYTES) return blocks(IV, data, from, to, CHUNK_START, CHUNK_END | root);
        uint256 left = CHUNK_BYTES;
        while (2 * left < to - from) left *= 2;
        bytes memory children = abi.encode(subtree(data, from, from + left, 0), subtree(data, from + left, to, 0));
        return blocks(IV, children, 0, 64, 0, PARENT | root);
    }

    /// Compresses at most a chunk. `opening` are its first block's flags, and `closing` its last one's.
    ///
    /// Fixed addresses save a tenth of the gas, so this borrows the start of memory, and puts it back.
    function blocks(bytes32 key, bytes memory data, uint256 from, uint256 to, uint256 opening, uint256 closing)
        private
        pure
        returns (bytes32 out)
    {
        assembly {
            // From little-endian numbers of 32 bits to big-endian ones, and back.
            function swapped(x) -> y {
                let low := div(not(0), 0x101)
                x := or(shl(8, and(x, low)), and(shr(8, x), low))
                low := div(not(0), 0x10001)
                y := or(shl(16, and(x, low)), and(shr(16, x), low))
            }
            // From four numbers of 32 bits to a row, and back.
            function spread(x) -> y {
                y := or(and(shr(96, x), 0xffffffff), and(x, shl(64, 0xffffffff)))
                y := or(y, or(shl(96, and(x, shl(32, 0xffffffff))), shl(192, and(x, 0xffffffff))))
            }
            function gathered(x) -> y {
                y := or(shl(96, and(x, 0xffffffff)), and(x, shl(64, 0xffffffff)))
                y := or(y, or(and(shr(96, x), shl(32, 0xffffffff)), shr(192, x)))
            }
            // Each word of the message ends a slot of zeros, so that a load further on has it in a higher lane.
            function lay(slot, x) {
                mstore(add(slot, 0), and(shr(224, x), 0xffffffff))
                mstore(add(slot, 32), and(shr(192, x), 0xffffffff))
                mstore(add(slot, 64), and(shr(160, x), 0xffffffff))
                mstore(add(slot, 96), and(shr(128, x), 0xffffffff))
                mstore(add(slot, 128), and(shr(96, x), 0xffffffff))
                mstore(add(slot, 160), and(shr(64, x), 0xffffffff))
                mstore(add(slot, 192), and(shr(32, x), 0xffffffff))
                mstore(add(slot, 224), and(shr(0, x), 0xffffffff))
            }
            function pick(i, j, k, l) -> row {
                row := or(mload(mul(i, 32)), mload(add(mul(j, 32), 8)))
                row := or(row, or(mload(add(mul(k, 32), 16)), mload(add(mul(l, 32), 24))))
            }
            // Sums may spill into the lanes' upper halves, which this clears.
            function rotated(x, bits) -> y {
                y := and(shr(bits, mul(and(x, LANES), 0x100000001)), LANES)
            }
            function turned(x, bits) -> y {
                y := or(shr(bits, x), shl(sub(256, bits), x))
            }
            // Four mixes side by side. This order of the rows costs the compiler the fewest moves.
            function mix(x, y, d, b, a, c) -> g, e, f, h {
                a := add(add(a, b), x)
                d := rotated(xor(d, a), 16)
                c := add(c, d)
                b := rotated(xor(b, c), 12)
                e := add(add(a, b), y)
                h := rotated(xor(d, e), 8)
                g := add(c, h)
                f := rotated(xor(b, g), 7)
            }
            // `d` has the counter in two lanes, the block's length, and the flags.
            function compress(a, b, d) -> e, f {
                let c := 0xa54ff53a000000003c6ef37200000000bb67ae85000000006a09e667
                c, a, b, d := mix(pick(0, 2, 4, 6), pick(1, 3, 5, 7), d, b, a, c)
                c, a, b, d := mix(pick(8, 10, 12, 14), pick(9, 11, 13, 15), turned(d, 192), turned(b, 64), a, turned(c, 128))
                b := turned(b, 192) c := turned(c, 128) d := turned(d, 64)
                c, a, b, d := mix(pick(2, 3, 7, 4), pick(6, 10, 0, 13), d, b, a, c)
                c, a, b, d := mix(pick(1, 12, 9, 15), pick(11, 5, 14, 8), turned(d, 192), turned(b, 64), a, turned(c, 128))
                b := turned(b, 192) c := turned(c, 128) d := turned(d, 64)
                c, a, b, d := mix(pick(3, 10, 13, 7), pick(4, 12, 2, 14), d, b, a, c)
                c, a, b, d := mix(pick(6, 9, 11, 8), pick(5, 0, 15, 1), turned(d, 192), turned(b, 64), a, turned(c, 128))
                b := turned(b, 192) c := turned(c, 128) d := turned(d, 64)
                c, a, b, d := mix(pick(10, 12, 14, 13), pick(7, 9, 3, 15), d, b, a, c)
                c, a, b, d := mix(pick(4, 11, 5, 1), pick(0, 2, 8, 6), turned(d, 192), turned(b, 64), a, turned(c, 128))
                b := turned(b, 192) c := turned(c, 128) d := turned(d, 64)
                c, a, b, d := mix(pick(12, 9, 15, 14), pick(13, 11, 10, 8), d, b, a, c)
                c, a, b, d := mix(pick(7, 5, 0, 6), pick(2, 3, 1, 4), turned(d, 192), turned(b, 64), a, turned(c, 128))
                b := turned(b, 192) c := turned(c, 128) d := turned(d, 64)
                c, a, b, d := mix(pick(9, 11, 8, 15), pick(14, 5, 12, 1), d, b, a, c)
                c, a, b, d := mix(pick(13, 0, 2, 4), pick(3, 10, 6, 7), turned(d, 192), turned(b, 64), a, turned(c, 128))
                b := turned(b, 192) c := turned(c, 128) d := turned(d, 64)
                c, a, b, d := mix(pick(11, 5, 1, 8), pick(15, 0, 9, 6), d, b, a, c)
                c, a, b, d := mix(pick(14, 2, 3, 7), pick(10, 12, 4, 13), turned(d, 192), turned(b, 64), a, turned(c, 128))
                b := turned(b, 192) c := turned(c, 128) d := turned(d, 64)
                e := and(xor(a, c), LANES)
                f := xor(b, d)
            }

            // The data is copied too, since it may lie in what is borrowed, and its last block must end in zeros.
            let saved := add(mload(0x40), 544)
            let next := add(saved, 544)
            let left := sub(to, from)
            mcopy(next, add(add(data, 32), from), left)
            calldatacopy(add(next, left), calldatasize(), 64)
            mcopy(saved, 0, 544)
            mstore(512, 0)

            let a := spread(shr(128, swapped(key)))
            let b := spread(swapped(key))
            for { let flags := opening } 1 { flags := 0 } {
                lay(0, swapped(mload(next)))
                lay(256, swapped(mload(add(next, 32))))
                let size := 64
                if lt(left, 65) {
                    size := left
                    flags := or(flags, closing)
                }
                a, b := compress(a, b, or(div(from, CHUNK_BYTES), or(shl(128, size), shl(192, flags))))
                left := sub(left, size)
                if iszero(left) { break }
                next := add(next, 64)
            }
            out := swapped(or(shl(128, gathered(a)), gathered(b)))
            mcopy(0, saved, 544)
        }
    }
}
