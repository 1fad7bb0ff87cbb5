// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.20;

import "@openzeppelin/contracts/token/ERC20/ERC20.sol";

contract Token is ERC20 {
    constructor() ERC20("Token", "T") {
        _mint(msg.sender, 1e36);
    }
}

/// Work that costs validators far more than its gas says.
contract Heavy {
    /// Deploys contracts of the largest size, each with other code.
    function spawn(uint256 from, uint256 count) external {
        for (uint256 i = from; i < from + count; i++) {
            bytes memory code = abi.encodePacked(hex"7f", i, hex"6001526160005ff3");
            assembly {
                if iszero(create(0, add(code, 32), mload(code))) { revert(0, 0) }
            }
        }
    }

    function sizes(address[] calldata all) external view returns (uint256 sum) {
        for (uint256 i; i < all.length; i++) sum += all[i].code.length;
    }

    /// Calls a precompile until the gas is nearly gone.
    function burn(address target, bytes memory input) external view {
        while (gasleft() > 400_000) {
            (bool ok, bytes memory output) = target.staticcall(input);
            require(ok && output.length > 0);
        }
    }

    function mulmods() external view returns (uint256 x) {
        assembly {
            x := not(5)
            for {} gt(gas(), 5000) {} {
                x := mulmod(x, x, not(188))
                x := mulmod(x, x, not(188))
                x := mulmod(x, x, not(188))
                x := mulmod(x, x, not(188))
            }
        }
    }

    /// Each frame holds its memory while it calls the next.
    function nest(uint256 bytesEach) external view {
        assembly {
            mstore(bytesEach, 1)
            calldatacopy(0, 0, 36)
            pop(staticcall(gas(), address(), 0, 36, 0, 0))
        }
    }

    function shout() external {
        assembly {
            for {} gt(gas(), 900000) {} { log0(0, 100000) }
        }
    }

    function remember(uint256 back) external returns (bytes32 hash) {
        hash = blockhash(block.number - back);
        assembly {
            sstore(back, hash)
        }
    }
}
