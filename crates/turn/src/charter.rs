//! The charter that follows from an attempt and its chosen dealings.

use crate::dealing::{Parsed, concat, key};
use commonware_cryptography::bls12381::primitives::group::{G2, Scalar};
use commonware_math::algebra::{Additive, CryptoGroup};
use lattice_names::is_plain_move;
use lattice_protocol::{
    BlsKey, Digest, Genesis, Location, Member, Succession, ValidatorIndex, ValidatorSet, format,
    turn::{Next, Player, SealedShares, Settings},
};

/// The `host:port` of a URL.
fn authority(url: &str) -> String {
    let authority = url.split('/').nth(2).unwrap_or_default();
    let has_port = authority.rsplit_once(':').is_some_and(|it| it.1.parse::<u16>().is_ok());
    format!("{authority}{}", if has_port { "" } else { ":0" })
}

/// Everybody trusts the places of a genesis, so it takes only a move that everybody would follow anyway.
fn may_keep(old: &ValidatorSet, member: &Member, moved: &Location) -> bool {
    let is_plain = is_plain_move(&member.address, &moved.address)
        && is_plain_move(&authority(&member.api), &authority(&moved.api));
    !moved.has_new_path(&member.api) && (is_plain || moved.has_consent(old))
}

fn kept_move<'a>(old: &ValidatorSet, next: &'a Next, of: ValidatorIndex) -> Option<&'a Location> {
    let (member, mut moves) = (old.member(of)?, next.moves.iter().map(|signed| &signed.body));
    moves.find(|it| it.validator == of && may_keep(old, member, it))
}

/// The next validators, where they have moved to.
pub fn players(old: &ValidatorSet, next: &Next) -> Vec<Player> {
    let mut players = next.players(old);
    for Player { member, was } in &mut players {
        if let Some(to) = was.and_then(|was| kept_move(old, next, was)) {
            (member.address, member.api) = (to.address.clone(), to.api.clone());
        }
    }
    players
}

/// The charter without its key.
pub fn draft(old: &ValidatorSet, next: &Next, players: &[Player]) -> Result<Genesis, String> {
    let settings =
        next.terms.as_ref().map_or(Some(Settings::of(old.genesis())), |it| it.settings());
    let Some(Settings { version, params, registrar }) =
        settings.filter(|it| it.version == format::GENESIS.version)
    else {
        return Err(
            "the validators have accepted terms that this release cannot run; upgrade it".into()
        );
    };
    params.check().map_err(|why| format!("the accepted terms are unsound: {why}"))?;
    let mut follows = Succession::after(old, players.iter().map(|it| it.was).collect());
    for (at, api) in (0..).zip(&mut follows.predecessor_apis) {
        kept_move(old, next, at).inspect(|to| api.clone_from(&to.api));
    }
    Ok(Genesis {
        version,
        nonce: Digest::ZERO,
        params,
        registrar,
        validators: players.iter().map(|it| it.member.clone()).collect(),
        beacon_key: BlsKey::ZERO,
        chains: Vec::new(),
        follows: Some(follows),
    })
}

fn times(point: G2, factor: usize) -> G2 {
    (0..usize::BITS - factor.leading_zeros()).rev().fold(G2::zero(), |sum, bit| {
        if factor >> bit & 1 == 1 { sum + &sum + &point } else { sum + &sum }
    })
}

/// The polynomial's values at 1, 2 and so on. By its finite differences, each takes only additions.
fn values(commitment: &[G2]) -> impl Iterator<Item = G2> + use<> {
    let mut differences: Vec<G2> = Vec::new();
    // Horner's rule. The difference of order k of x·p(x) at zero is k times those of orders k and k-1 of p.
    for coefficient in commitment.iter().rev() {
        differences.push(G2::zero());
        for order in (1..differences.len()).rev() {
            differences[order] = times(differences[order] + &differences[order - 1], order);
        }
        differences[0] = *coefficient;
    }
    std::iter::repeat_with(move || {
        for order in 1..differences.len() {
            differences[order - 1] = differences[order - 1] + &differences[order];
        }
        differences[0]
    })
}

/// Gives `draft` the sum of the `chosen` dealings as its key. `choice` is a hash of them all.
pub fn keyed(
    mut draft: Genesis,
    (attempt, choice): (Digest, Digest),
    chosen: &[&Parsed],
) -> Genesis {
    // The last dealer sees the revealed shares. Without this term it could make their sums zero, which
    // is no key.
    let offset = Scalar::map(b"LATTICE-RELAY-V1_OFFSET", &choice.0);
    let mut commitment = vec![G2::zero(); chosen[0].commitment.len()];
    commitment[0] = G2::generator() * &offset;
    let mut sums = vec![offset; draft.validators.len()];
    for dealing in chosen {
        commitment.iter_mut().zip(&dealing.commitment).for_each(|(sum, it)| *sum += it);
        sums.iter_mut().zip(&dealing.shares).for_each(|(sum, it)| *sum += it);
    }
    for (member, public) in draft.validators.iter_mut().zip(values(&commitment)) {
        member.beacon = key(&public);
    }
    let locks = chosen.iter().map(|it| it.lock.clone()).collect();
    let shares = SealedShares { attempt, locks, sums: concat(sums) };
    (draft.nonce, draft.beacon_key) = (shares.digest(), key(&commitment[0]));
    draft.follows.as_mut().expect("it is a charter").shares = Some(shares);
    draft
}
