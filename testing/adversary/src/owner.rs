//! Owners who attack the other chains with nothing but well-signed chain updates.

use lattice_executor::toy;
use lattice_protocol::{ChainUpdate, PART_BYTES, Part, Rules};
use lattice_relay::Chain;

/// A module of `bytes` that no other chain has, so that it cannot be shared.
fn junk(chain: &Chain, bytes: usize, salt: u64) -> Rules {
    let variant = chain.owner.0.iter().take(8).fold(salt, |sum, &byte| sum << 7 ^ u64::from(byte));
    Rules { module: toy::padded(variant, bytes).into(), limits: chain.limits }
}

/// The next chain update of an owner who wants to fill relay blocks. Each is as large as a chain
/// update can be, and makes every validator admit a new module.
pub fn flood(chain: &Chain) -> ChainUpdate {
    let (sequence, rules) = (chain.sequence, junk(chain, PART_BYTES, chain.sequence));
    ChainUpdate::upgrade(chain.name.clone(), sequence, rules, Some(u64::MAX))
}

/// The next chain update of an owner who wants all the room for modules. It puts half of its quota
/// into an upgrade that never starts, and the rest into an upload that never ends. Then it asks for
/// more.
pub fn hoard(chain: &Chain) -> ChainUpdate {
    let (name, sequence, quota) = (chain.name.clone(), chain.sequence, chain.module_quota);
    let upload = |rules: &Rules, offset| {
        let part = Part::split(rules).find(|part| part.offset == offset)?;
        Some(ChainUpdate::Upload { chain: name.clone(), sequence, part })
    };
    if chain.all_rules().count() > 1 {
        let free = u64::from(quota).saturating_sub(chain.module_bytes()) as usize;
        let bytes = if free > PART_BYTES { free } else { quota as usize };
        return upload(&junk(chain, bytes, 1), 0).expect("a module has a first part");
    }
    let rules = junk(chain, quota as usize / 2, 0);
    let (module, limits) = (rules.module_hash(), rules.limits.into());
    let received = chain.upload().filter(|it| it.module == module).map_or(0, |it| it.received());
    let chain = name.clone();
    let park = ChainUpdate::UpgradeToStored {
        chain,
        sequence,
        module,
        limits,
        from_number: Some(u64::MAX),
    };
    upload(&rules, received).unwrap_or(park)
}
