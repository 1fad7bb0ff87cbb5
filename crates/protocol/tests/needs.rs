//! R6: the `need` table, against another calculation and against real tickets.

use lattice_protocol::*;
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;

/// Adds one validator's coin to the distribution of how many were drawn.
fn toss(drawn: &[f64], chance: f64) -> Vec<f64> {
    let at = |count: usize| drawn.get(count).copied().unwrap_or(0.0);
    let next = |count| at(count) * (1.0 - chance) + at(usize::wrapping_sub(count, 1)) * chance;
    (0..=drawn.len()).map(next).collect()
}

#[test]
fn the_table_matches_a_convolution_in_floating_point() {
    for faulty in [1, 2, 10, 20, 33, 50, 200, 341] {
        let needs = Needs::new(faulty, SOUNDNESS_BITS);
        for level in 1..=TRANCHES {
            let chance = f64::from(level) / 100.0;
            let drawn = (0..faulty).fold(vec![1.0], |drawn, _| toss(&drawn, chance));
            let tail = |least: usize| drawn[least..].iter().rev().sum::<f64>();
            let expected = (1..).find(|&least| tail(least) <= 0.5f64.powi(30) / 100.0);
            assert_eq!(Some(needs.at(level)), expected, "faulty {faulty}, level {level}");
        }
    }
}

#[test]
fn the_documented_figures_hold_at_600() {
    let needs = Needs::new(200, SOUNDNESS_BITS);
    assert_eq!([8, 16, 22, 100].map(|level| needs.at(level)), [48, 72, 88, 201]);
    assert_eq!(needs.certified([8; 48]), Some(8));
    assert_eq!(needs.certified([8; 47]), None);
    assert_eq!(needs.certified([8; 47].into_iter().chain([9])), None);
}

/// The exact chance that `faulty` validators' tickets make a certificate at some level.
fn chance_of_forgery(faulty: usize, needs: &Needs) -> f64 {
    // `alive[k]`: no certificate so far, and k validators are in the tranches so far.
    let mut alive = vec![1.0];
    for level in 1..=TRANCHES {
        let chance = 1.0 / f64::from(TRANCHES - level + 1);
        let mut next = vec![0.0; faulty + 1];
        for (count, weight) in alive.iter().enumerate() {
            let more = (count..faulty).fold(vec![*weight], |more, _| toss(&more, chance));
            next[count..].iter_mut().zip(more).for_each(|(sum, weight)| *sum += weight);
        }
        next.truncate(needs.at(level));
        alive = next;
    }
    1.0 - alive.iter().sum::<f64>()
}

#[test]
fn with_low_soundness_real_tickets_forge_as_often_as_the_formula_says() {
    let mut rng = ChaCha20Rng::seed_from_u64(1);
    let founded = deal(&mut rng, 90, Params::default(), Vec::new(), |_| Default::default());
    let validator_set = ValidatorSet::new(founded.genesis).unwrap();
    let (faulty, bits) = (validator_set.thresholds().faulty(), 1);
    let needs = Needs::new(faulty, bits);
    let attackers = (0..).zip(&founded.validators[..faulty]);
    let attackers: Vec<_> =
        attackers.map(|(v, k)| Tickets::new(validator_set.clone(), k, v)).collect();

    let (serials, blocks_each) = (20, 2000);
    let mut forged = 0;
    for serial in 0..serials {
        let mut shares = BeaconShares::new(serial);
        for (v, keys) in (0..).zip(&founded.validators) {
            shares.add(v, &BeaconShare::new(&validator_set, keys, serial).unwrap());
        }
        let beacon = shares.recover(&validator_set).unwrap();
        let revealed: Vec<_> = attackers.iter().map(|tickets| tickets.assignment(serial)).collect();
        for block in (0..blocks_each).map(|salt: u64| BlockId(Digest::of("block", &salt).0)) {
            let draw = Draw { serial, block, beacon };
            let tranches =
                revealed.iter().map(|assignment| assignment.tranche(&validator_set, &draw));
            forged += u32::from(needs.certified(tranches).is_some());
        }
    }

    let (tries, chance) = ((serials * blocks_each) as f64, chance_of_forgery(faulty, &needs));
    println!("{forged} forged in {tries} tries; the formula says {:.0}", chance * tries);
    assert!(chance > 0.01 && chance < 0.5f64.powi(bits as i32));
    assert!((f64::from(forged) - chance * tries).abs() < 4.0 * (chance * tries).sqrt());
}
