// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.31;

import {ERC20} from "@openzeppelin/contracts/token/ERC20/ERC20.sol";
import {ERC20Burnable} from "@openzeppelin/contracts/token/ERC20/extensions/ERC20Burnable.sol";

/// A token on the tenant.
contract Coin is ERC20Burnable {
    constructor(uint256 supply) ERC20("Coin", "COIN") {
        _mint(msg.sender, supply);
    }
}

/// It burns coins on the tenant, and keeps a record of that for good.
contract Outbox {
    /// `Inbox` relies on this being the first slot.
    mapping(uint256 number => bytes32) public withdrawals;
    uint256 public count;
    ERC20Burnable public immutable coin;

    event Withdrawn(uint256 indexed number, uint256 chainId, address inbox, address to, uint256 amount);

    constructor(ERC20Burnable burnable) {
        coin = burnable;
    }

    /// It names one inbox on one chain, so that no other can pay it too.
    function withdraw(uint256 chainId, address inbox, address to, uint256 amount) external {
        require(to != address(0));
        withdrawals[count] = keccak256(abi.encode(chainId, inbox, to, amount));
        emit Withdrawn(count++, chainId, inbox, to, amount);
        coin.burnFrom(msg.sender, amount);
    }
}
