// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.31;

import {Bls} from "./Bls.sol";

/// Bytes that are kept as code, which is far cheaper to read than storage. Their first must be zero: that
/// instruction stops, so such code can never run. The same code from another constructor is not as safe, since that
/// may have ordered its own deletion.
contract Page {
    constructor(bytes memory data) {
        assembly ("memory-safe") {
            return(add(data, 32), mload(data))
        }
    }
}

/// An epoch's validators, as a caller gives them.
struct Roll {
    /// Each one's identity and compressed voting key, in order.
    bytes keys;
    /// Pages of up to 96 uncompressed voting keys. They come from the verifier's `makePage`, and epochs can share them.
    address[] pages;
    /// Two bytes for each validator: its page, and its place there.
    bytes places;
}

/// An epoch's *table* is a page too. It has the negated sum of all keys, the epoch's hash, the number that may be
/// absent, and a word for each page of keys. That has a bit for each place that is in use, and then the address.
library Keys {
    uint256 private constant MEMBER_BYTES = 128;
    uint256 private constant KEYS_ON_A_PAGE = 96;
    uint256 private constant HIGHEST_BIT = 1 << 255;

    // From the start of the table's length.
    uint256 private constant HASH_AT = 288;
    uint256 private constant FAULTY_AT = 320;
    uint256 private constant PAGES_AT = 352;

    error BadRoll();
    error NoQuorum();

    function count(Roll calldata roll) internal pure returns (uint256) {
        return roll.keys.length / MEMBER_BYTES;
    }

    /// Checks that the pages have the roll's keys. Each proof reads them again, so they must be among those `made`.
    function makeTable(Roll calldata roll, bytes32 epochHash, mapping(address => bool) storage made)
        internal
        returns (address)
    {
        (bytes calldata keys, bytes calldata places, uint256 size) = (roll.keys, roll.places, count(roll));
        require(size >= 4 && keys.length == size * MEMBER_BYTES && places.length == 2 * size, BadRoll());
        // Each page costs every proof up to 5,000 gas, and anybody may bring a change. A tenth more places may be unused.
        require(roll.pages.length <= (size + size / 10 + KEYS_ON_A_PAGE - 1) / KEYS_ON_A_PAGE, BadRoll());
        uint256[] memory pages = new uint256[](roll.pages.length);
        for (uint256 i = 0; i < pages.length; i++) {
            require(made[roll.pages[i]], BadRoll());
            pages[i] = uint160(roll.pages[i]);
        }
        // The sum so far, and the next key.
        uint256[16] memory pair;
        unchecked {
            for (uint256 i = 0; i < size; i++) {
                (uint256 number, uint256 place) = (uint8(places[2 * i]), uint8(places[2 * i + 1]));
                uint256 page = pages[number];
                require(place < KEYS_ON_A_PAGE && page << place < HIGHEST_BIT, BadRoll());
                pages[number] = page | HIGHEST_BIT >> place;
                assembly ("memory-safe") {
                    extcodecopy(page, add(pair, 256), shl(8, place), 256)
                }
                require(Bls.addIfItIs(pair, keys[i * MEMBER_BYTES + 32:(i + 1) * MEMBER_BYTES]), BadRoll());
            }
        }
        return address(new Page(abi.encodePacked(Bls.negatedSum(pair), epochHash, (size - 1) / 3, pages)));
    }

    function hashOf(bytes memory table) internal pure returns (bytes32 epochHash) {
        assembly ("memory-safe") {
            epochHash := mload(add(table, HASH_AT))
        }
    }

    function pagesOf(bytes memory table) internal pure returns (uint256[] memory pages) {
        pages = new uint256[]((table.length + 32 - PAGES_AT) / 32);
        assembly ("memory-safe") {
            mcopy(add(pages, 32), add(table, PAGES_AT), shl(5, mload(pages)))
        }
    }

    /// The negated sum of a quorum's keys. It adds those of the `absent`, who are at most half as many.
    /// They are 12 bytes for each page, with a bit for each place.
    function ofQuorum(bytes memory table, bytes calldata absent) internal view returns (uint256[8] memory sum) {
        bool isQuorum = true;
        assembly ("memory-safe") {
            // The precompile takes two points side by side. So each sum is written just before the next key,
            // over one that is no longer needed. The last is written beyond the page.
            function addFrom(page, bits, total, spare) -> left {
                let room := mload(0x40)
                // Up to the last that is absent.
                extcodecopy(page, add(room, 256), 0, shl(8, add(clz(and(bits, sub(0, bits))), 1)))
                let place := clz(bits)
                let pair := add(room, shl(8, place))
                mcopy(pair, total, 256)
                bits := or(bits, shr(KEYS_ON_A_PAGE, HIGHEST_BIT))
                for { left := spare } lt(place, KEYS_ON_A_PAGE) {} {
                    bits := xor(bits, shr(place, HIGHEST_BIT))
                    place := clz(bits)
                    let next := add(room, shl(8, place))
                    // The keys are on the curve. So it fails only if under 600 gas are left, and no pairing follows.
                    left := sub(left, staticcall(gas(), 0x0d, pair, 512, next, 256))
                    pair := next
                }
                mcopy(total, pair, 256)
            }
            mcopy(sum, add(table, 32), 256)
            let spare := mload(add(table, FAULTY_AT))
            let end := add(add(table, 32), mload(table))
            let given := absent.offset
            for { let page := add(table, PAGES_AT) } lt(page, end) { page := add(page, 32) } {
                let bits := shl(160, shr(160, calldataload(given)))
                given := add(given, 12)
                if bits {
                    isQuorum := and(isQuorum, eq(and(bits, mload(page)), bits))
                    spare := addFrom(mload(page), bits, sum, spare)
                }
            }
            isQuorum := and(and(isQuorum, sgt(spare, not(0))), eq(given, add(absent.offset, absent.length)))
        }
        require(isQuorum, NoQuorum());
    }
}
