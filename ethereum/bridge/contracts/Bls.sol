// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.31;

/// BLS12-381 by the precompiles of EIP-2537, whose encoding every point here has. Signatures are in G1, and keys
/// in G2. A precompile that is given a bad point uses up nearly all the gas.
library Bls {
    uint256 private constant SHA_256 = 0x02;
    uint256 private constant MODEXP = 0x05;
    uint256 private constant G1_ADD = 0x0b;
    uint256 private constant G2_ADD = 0x0d;
    uint256 private constant G2_MULTIPLY = 0x0e;
    uint256 private constant PAIRING = 0x0f;
    uint256 private constant MAP_TO_G1 = 0x10;

    uint256 private constant ORDER = 0x73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000001;
    uint256 private constant PRIME_HIGH = 0x1a0111ea397fe69a4b1ba7b6434bacd7;
    uint256 private constant PRIME_LOW = 0x64774b84f38512bf6730d2a0f6b0f6241eabfffeb153ffffb9feffffffffaaab;

    /// `tag` ends with its own length.
    function signs(bytes32[4] calldata signature, uint256[8] memory negatedKey, bytes memory message, bytes memory tag)
        internal
        view
        returns (bool holds)
    {
        bytes memory padded = abi.encodePacked(uint256(0), uint256(0), message, uint16(128), uint8(0), tag);
        assembly ("memory-safe") {
            function run(precompile, input, length, output, expected) {
                let isDone := staticcall(gas(), precompile, input, length, output, expected)
                // A chain that lacks a precompile answers with nothing.
                if iszero(and(isDone, eq(returndatasize(), expected))) { revert(0, 0) }
            }
            // RFC 9380's BLS12381G1_XMD:SHA-256_SSWU_RO_.
            let pairs := mload(0x40)
            let power := add(pairs, 768)
            let link := add(power, 256)
            run(SHA_256, add(padded, 32), mload(padded), 0, 32)
            mstore(link, mload(0))
            mcopy(add(link, 33), add(tag, 32), mload(tag))
            // A number of 64 bytes, to the power of 1, modulo the prime.
            mstore(power, 64)
            mstore(add(power, 32), 1)
            mstore(add(power, 64), 64)
            mstore8(add(power, 160), 1)
            mstore(add(power, 161), PRIME_HIGH)
            mstore(add(power, 193), PRIME_LOW)
            for { let i := 0 } lt(i, 4) { i := add(i, 1) } {
                let half := add(add(power, 96), shl(5, and(i, 1)))
                mstore8(add(link, 32), add(i, 1))
                run(SHA_256, link, add(33, mload(tag)), half, 32)
                mstore(link, xor(mload(0), mload(half)))
                if and(i, 1) {
                    let point := add(pairs, shl(6, sub(i, 1)))
                    run(MODEXP, power, 225, point, 64)
                    run(MAP_TO_G1, point, 64, point, 128)
                }
            }
            run(G1_ADD, pairs, 256, pairs, 128)

            mcopy(add(pairs, 128), negatedKey, 256)
            calldatacopy(add(pairs, 384), signature, 128)
            // The generator of G2.
            mstore(add(pairs, 512), 0x024aa2b2f08f0a91260805272dc51051)
            mstore(add(pairs, 544), 0xc6e47ad4fa403b02b4510b647ae3d1770bac0326a805bbefd48056c8c121bdb8)
            mstore(add(pairs, 576), 0x13e02b6052719f607dacd3a088274f65)
            mstore(add(pairs, 608), 0x596bd0d09920b61ab5da61bbdc7f5049334cf11213945d57e5ac7d055d042b7e)
            mstore(add(pairs, 640), 0x0ce5d527727d6e118cc9cdc6da2e351a)
            mstore(add(pairs, 672), 0xadfd9baa8cbdd3a76d429a695160d12c923ac9cc3baca289e193548608b82801)
            mstore(add(pairs, 704), 0x0606c4a02ea734cc32acd2b02bc28b99)
            mstore(add(pairs, 736), 0xcb3e287e85a763af267492ab572e99ab3f370d275cec1da1aaa9075ff05f79be)
            mstore(0, 0)
            holds := staticcall(gas(), PAIRING, pairs, 768, 0, 32)
            holds := and(holds, eq(mload(0), 1))
        }
    }

    /// Adds the second of two keys to the first. Gives whether it is on the curve, and has this compressed form.
    function addIfItIs(uint256[16] memory pair, bytes calldata compressed) internal view returns (bool isIt) {
        // Each coordinate is a pair of numbers, and each number has two words.
        (uint256 high, uint256 low) = pair[14] | pair[15] == 0 ? (pair[12], pair[13]) : (pair[14], pair[15]);
        (uint256 halfHigh, uint256 halfLow) = (PRIME_HIGH >> 1, PRIME_HIGH << 255 | PRIME_LOW >> 1);
        uint256 flags = high > halfHigh || high == halfHigh && low > halfLow ? 5 : 4;
        assembly ("memory-safe") {
            let given := compressed.offset
            isIt := eq(shr(128, calldataload(given)), or(shl(125, flags), mload(add(pair, 320))))
            isIt := and(isIt, eq(calldataload(add(given, 16)), mload(add(pair, 352))))
            isIt := and(isIt, eq(shr(128, calldataload(add(given, 48))), mload(add(pair, 256))))
            isIt := and(isIt, eq(calldataload(add(given, 64)), mload(add(pair, 288))))
            isIt := and(isIt, staticcall(gas(), G2_ADD, pair, 512, pair, 256))
        }
    }

    /// The first of two keys, negated. It must be in its group.
    function negatedSum(uint256[16] memory pair) internal view returns (bytes memory) {
        bytes memory input = abi.encode(pair[0], pair[1], pair[2], pair[3], pair[4], pair[5], pair[6], pair[7], ORDER - 1);
        (bool holds, bytes memory negated) = address(uint160(G2_MULTIPLY)).staticcall(input);
        require(holds && negated.length == 256);
        return negated;
    }
}
