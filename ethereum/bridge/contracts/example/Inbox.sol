// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.31;

import {ERC20} from "@openzeppelin/contracts/token/ERC20/ERC20.sol";
import {BlockHeader} from "@openzeppelin/contracts/utils/BlockHeader.sol";
import {TrieProof} from "@openzeppelin/contracts/utils/cryptography/TrieProof.sol";
import {RLP} from "@openzeppelin/contracts/utils/RLP.sol";
import {FinalBlock, Proof, Verifier} from "../Verifier.sol";

/// The same token on another chain. It mints what a tenant's `Outbox` has burnt.
contract Inbox is ERC20 {
    Verifier public immutable verifier;
    /// The Keccak hash of the tenant's name.
    bytes32 public immutable tenant;
    address public immutable outbox;

    /// The roots of the outbox's storage in final blocks. One proof of finality serves any number of claims.
    mapping(bytes32 root => bool) public isFinal;
    mapping(uint256 number => bool) public isPaid;

    error OtherChain();
    error OtherBlock();
    error NotFinal();
    error NotWithdrawn();
    error AlreadyPaid();

    constructor(Verifier network, string memory name, address tenantsOutbox) ERC20("Coin", "COIN") {
        (verifier, tenant, outbox) = (network, keccak256(bytes(name)), tenantsOutbox);
    }

    /// `header` is the Ethereum block's, in RLP. `account` is the outbox's proof from `eth_getProof`.
    function noteFinal(Proof calldata proof, bytes calldata header, bytes[] calldata account) external {
        FinalBlock memory proven = verifier.verify(proof);
        require(keccak256(bytes(proven.chain)) == tenant, OtherChain());
        require(keccak256(header) == proven.head, OtherBlock());
        bytes memory key = bytes.concat(keccak256(abi.encodePacked(outbox)));
        bytes memory fields = TrieProof.traverse(BlockHeader.getStateRoot(header), key, account);
        isFinal[RLP.readBytes32(RLP.decodeList(fields)[2])] = true;
    }

    /// Anybody may claim, and `to` is paid. `slot` is the withdrawal's storage proof under `root`.
    function claim(uint256 number, address to, uint256 amount, bytes32 root, bytes[] calldata slot) external {
        require(isFinal[root], NotFinal());
        require(!isPaid[number], AlreadyPaid());
        bytes memory key = bytes.concat(keccak256(bytes.concat(keccak256(abi.encode(number, 0)))));
        bytes32 withdrawal = keccak256(abi.encode(block.chainid, address(this), to, amount));
        require(TrieProof.verify(RLP.encode(uint256(withdrawal)), root, key, slot), NotWithdrawn());
        isPaid[number] = true;
        _mint(to, amount);
    }
}
