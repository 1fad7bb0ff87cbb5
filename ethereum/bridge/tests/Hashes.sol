// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.31;

import {Blake3} from "../contracts/Blake3.sol";

contract Hashes {
    /// Memory that is not zero follows the data.
    function hash(bytes calldata data) external view returns (bytes32 digest, uint256 gas) {
        bytes memory own = bytes.concat(data, bytes32(type(uint256).max), bytes32(type(uint256).max));
        assembly ("memory-safe") {
            mstore(own, data.length)
        }
        gas = gasleft();
        digest = Blake3.hash(own);
        gas -= gasleft();
    }

    function keyed(bytes32 key, bytes32 left, bytes32 right) external pure returns (bytes32) {
        return Blake3.keyed(key, left, right);
    }
}
