//! `payments COUNT OUT.cases` writes a block of the payments chain.

use lattice_rules_sdk::crypto;

/// Transfers between different accounts among 100,000, as a file of cases.
fn payments(count: u32) -> Vec<u8> {
    use payments_rules::*;
    let key = |n: u32| ed25519_dalek::SigningKey::from_bytes(&crypto::blake3(&n.to_le_bytes()));
    let of = |n: u32| if n < count { key(n).verifying_key().to_bytes() } else { crypto::blake3(&n.to_le_bytes()) };
    let mut accounts = Accounts::Empty;
    (0..100_000).for_each(|n| accounts.set(&of(n), Account { balance: 5_000, nonce: 0 }).unwrap());
    let witness = State { currency: [7; 32], accounts: accounts.witness((0..2 * count).map(of)) };
    let transfers = (0..count).map(|n| Transfer::sign(&key(n), &[7; 32], of(count + n), 5, 0)).collect();
    let parent = witness.head();
    let bundle = borsh::to_vec(&Bundle { witness, transfers }).unwrap();
    let sizes = [8, bundle.len() as u64, 0, 0].map(u64::to_le_bytes);
    [sizes.as_flattened(), &parent, &validate(&parent, &bundle).unwrap(), b"payments", &bundle].concat()
}

fn main() {
    let args = Vec::from_iter(std::env::args());
    std::fs::write(&args[2], payments(args[1].parse().unwrap())).unwrap();
}
