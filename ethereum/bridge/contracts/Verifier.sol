// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.31;

import {Bytes} from "@openzeppelin/contracts/utils/Bytes.sol";
import {Blake3} from "./Blake3.sol";
import {Bls} from "./Bls.sol";
import {Keys, Page, Roll} from "./Keys.sol";

/// A quorum's signature.
struct Quorum {
    /// Those who have not signed. Each of the epoch's pages has 12 bytes, with its first place as their highest bit.
    bytes absent;
    /// Uncompressed.
    bytes32[4] signature;
}

/// What a quorum has finalized on the relay chain.
struct Seal {
    /// Relay headers, each the parent of the next.
    bytes headers;
    /// The finalization's first three numbers.
    bytes round;
}

/// The relay chain's ruling that a block is final.
struct Ruling {
    Seal seal;
    /// These two are little-endian.
    bytes8 serial;
    bytes8 dropped;
    uint256 index;
    bytes32[] path;
}

/// A finality proof.
struct Proof {
    /// The bytes that the block's id is the hash of.
    bytes header;
    Quorum quorum;
    /// One, or in a quick proof none.
    Ruling[] ruling;
}

/// What leads to the next epoch, besides its validators.
struct Link {
    bytes32 rest;
    bytes32 opening;
    bytes32 handover;
    Seal seal;
    Quorum quorum;
}

struct FinalBlock {
    bytes32 id;
    string chain;
    uint64 number;
    bytes32 head;
    bytes32 rules;
}

/// Verifies the finality proofs of one network, by docs/proofs.md, and follows its changes of validators.
/// It has no owner.
contract Verifier {
    bytes32 private constant NODE_KEY = "lattice relay: merkle inner node";
    bytes private constant RELAY_TAG = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_\x2b";
    bytes private constant QUICK_TAG = "LATTICE-RELAY-V1_BLS12381G1_XMD:SHA-256_SSWU_RO_\x30";
    uint256 private constant RELAY_HEADER_BYTES = 152;

    address private table;
    /// Only this epoch's proofs count, since retired keys could sign anything.
    uint32 public epoch;
    mapping(address page => bool) private made;

    /// The epoch that it began with, and the Keccak hash of that roll's keys. Whoever deployed it vouches for
    /// them, so compare them with your genesis.
    bytes32 public immutable firstHash;
    bytes32 public immutable firstKeys;

    event Adopted(uint32 indexed epoch, bytes32 epochHash);
    event PageMade(address page);

    error NotBegun();
    error BrokenChain();
    error NotFinalized();
    error NotRuled();
    error OtherGenesis();
    error CouldRun();

    constructor(uint32 number, bytes32 hash, bytes32 keys) {
        (epoch, firstHash, firstKeys) = (number, hash, keys);
    }

    /// Stores uncompressed keys for a later `Roll`, which checks them. Anybody may call it.
    function makePage(bytes calldata keys) external returns (address page) {
        require(keys.length > 0 && keys[0] == 0, CouldRun());
        page = address(new Page(keys));
        made[page] = true;
        emit PageMade(page);
    }

    /// Gives it the first epoch's keys, which would not fit into its deployment. Anybody may call it.
    function begin(Roll calldata roll) external {
        require(table == address(0) && keccak256(roll.keys) == firstKeys, OtherGenesis());
        adopt(epoch, firstHash, roll);
    }

    /// Reverts unless the block is final.
    function verify(Proof calldata proof) external view returns (FinalBlock memory) {
        bytes memory own = current();
        bytes32 id = Blake3.hash(bytes.concat("\x06\x00\x00\x00header", proof.header));
        if (proof.ruling.length == 0) {
            bytes32 vote = Blake3.hash(bytes.concat("\x0a\x00\x00\x00quick vote", Keys.hashOf(own), id));
            expectSigned(own, proof.quorum, bytes.concat(vote), QUICK_TAG);
        } else {
            expectSealed(own, proof.ruling[0].seal, proof.quorum);
            expectRuled(proof.ruling[0], id);
        }
        // Validators have signed these bytes, so they are a header.
        uint256 nameEnd = 4 + uint256(uint8(proof.header[0]));
        bytes calldata fields = proof.header[nameEnd:];
        uint64 number = uint64(Bytes.reverseBytes8(bytes8(fields)));
        return FinalBlock(id, string(proof.header[4:nameEnd]), number, bytes32(fields[72:]), bytes32(fields[104:]));
    }

    /// Moves on to the epoch for which the present one has closed. Anybody may call it.
    function follow(Link calldata link, Roll calldata roll) external {
        (bytes memory own, uint32 next) = (current(), epoch + 1);
        expectSealed(own, link.seal, link.quorum);
        bytes memory start = abi.encodePacked("\x07\x00\x00\x00charter", little(next), Keys.hashOf(own));
        bytes32 charter = Blake3.hash(abi.encodePacked(start, little(uint32(Keys.count(roll))), roll.keys, link.rest));
        bytes32 hash = Blake3.hash(bytes.concat("\x05\x00\x00\x00epoch", charter, link.opening));
        bytes32 closed = Blake3.hash(bytes.concat("\x06\x00\x00\x00closed", hash, link.handover));
        bytes calldata header = link.seal.headers;
        require(header.length == RELAY_HEADER_BYTES && bytes32(header[88:]) == closed, OtherGenesis());
        adopt(next, hash, roll);
    }

    function epochHash() external view returns (bytes32) {
        return Keys.hashOf(current());
    }

    /// The pages of this epoch's keys. Each has 12 bytes for the places that are in use, and then its address.
    function pages() external view returns (uint256[] memory) {
        return Keys.pagesOf(current());
    }

    function current() private view returns (bytes memory) {
        require(table != address(0), NotBegun());
        return table.code;
    }

    function adopt(uint32 number, bytes32 hash, Roll calldata roll) private {
        (table, epoch) = (Keys.makeTable(roll, hash, made), number);
        emit Adopted(number, hash);
    }

    function expectRuled(Ruling calldata ruling, bytes32 id) private pure {
        bytes1 isFinal = 0;
        bytes32 node = Blake3.hash(bytes.concat("\x06\x00\x00\x00ruling", id, ruling.serial, isFinal, ruling.dropped));
        (uint256 index, bytes32[] calldata path) = (ruling.index, ruling.path);
        for (uint256 i = 0; i < path.length; (i, index) = (i + 1, index >> 1)) {
            (bytes32 left, bytes32 right) = index & 1 == 0 ? (node, path[i]) : (path[i], node);
            node = Blake3.keyed(NODE_KEY, left, right);
        }
        require(index == 0 && node == bytes32(ruling.seal.headers[120:]), NotRuled());
    }

    function expectSealed(bytes memory own, Seal calldata seal, Quorum calldata quorum) private view {
        require(seal.headers.length > 0 && seal.headers.length % RELAY_HEADER_BYTES == 0, BrokenChain());
        bytes32 last;
        for (uint256 i = 0; i < seal.headers.length; i += RELAY_HEADER_BYTES) {
            bytes calldata header = seal.headers[i:i + RELAY_HEADER_BYTES];
            require(i == 0 || bytes32(header[16:]) == last, BrokenChain());
            last = Blake3.hash(bytes.concat("\x0c\x00\x00\x00relay header", header));
        }
        bytes memory message = bytes.concat("\x36lattice-relay", Keys.hashOf(own), "_FINALIZE", seal.round, last);
        expectSigned(own, quorum, message, RELAY_TAG);
    }

    function expectSigned(bytes memory own, Quorum calldata quorum, bytes memory message, bytes memory tag) private view {
        require(Bls.signs(quorum.signature, Keys.ofQuorum(own, quorum.absent), message, tag), NotFinalized());
    }

    function little(uint32 number) private pure returns (bytes4) {
        return Bytes.reverseBytes4(bytes4(number));
    }
}
