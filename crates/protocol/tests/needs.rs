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
    let (mut alive, mut forged) = (vec![1.0], 0.0);
    for level in 1..=TRANCHES {
        let chance = 1.0 / f64::from(TRANCHES - level + 1);
        let mut next = vec![0.0; faulty + 1];
        for (count, weight) in alive.iter().enumerate() {
            let more = (count..faulty).fold(vec![*weight], |more, _| toss(&more, chance));
            next[count..].iter_mut().zip(more).for_each(|(sum, weight)| *sum += weight);
        }
        forged += next.drain(needs.at(level)..).sum::<f64>();
        alive = next;
    }
    forged
}

/// R25. A punished try can have two draws, since its seat can become void.
#[test]
fn all_free_tries_of_a_chain_stay_within_the_soundness_and_so_do_two_draws() {
    let most = 0.5f64.powi(SOUNDNESS_BITS as i32);
    for faulty in (1..=20).chain([33, 66, 166, 200, 341]) {
        let chance = |more| chance_of_forgery(faulty, &Needs::new(faulty, SOUNDNESS_BITS + more));
        let (mut free, mut counted) = (0.0, 0);
        for (below, more) in lattice_protocol::FORFEIT_TIERS {
            free += f64::from(below - std::mem::replace(&mut counted, below)) * chance(more);
        }
        println!("{faulty}: {:.3} and {:.3}", free / most, 2.0 * chance(0) / most);
        assert!(free < most && 2.0 * chance(0) < most, "with {faulty} liars");
    }
}

/// A hash stands in for the beacon, which would take a quorum of signatures each time.
fn draw(height: u64, size: u16, place: u16) -> Draw {
    let bytes = Digest::of("beacon", &height).0;
    let beacon =
        Beacon { height, signature: BlsSignature(std::array::from_fn(|at| bytes[at % 32])) };
    Draw { block: BlockId::ZERO, seat: Seat { size, place, ..Seat::default() }, beacon }
}

#[test]
fn every_seat_has_each_tranche_equally_often_and_nobody_draws_more_than_its_share() {
    let mut rng = ChaCha20Rng::seed_from_u64(1);
    let founded = deal(&mut rng, 4, Params::default(), Vec::new(), |_| Default::default());
    let validator_set = ValidatorSet::new(founded.genesis).unwrap();
    let assignment = Assignment { validator: 0, secret: TicketSecret::ZERO };
    let tranche =
        |height, size, place| assignment.tranche(&validator_set, &draw(height, size, place));
    for (size, place) in [(1, 0), (2, 1), (7, 3), (60, 0), (60, 59), (100, 50), (256, 255)] {
        let mut counts = [0.0_f64; 100];
        (0..50_000).for_each(|height| counts[usize::from(tranche(height, size, place)) - 1] += 1.0);
        // Chance exceeds this once in a million times.
        let chi_square: f64 = counts.iter().map(|count| (count - 500.0).powi(2) / 500.0).sum();
        assert!(chi_square < 181.0, "{chi_square} at {place} of {size}");
    }
    for size in 1..=256 {
        let tranches = Vec::from_iter((0..size).map(|place| tranche(size.into(), size, place)));
        for level in 1..=TRANCHES {
            let drawn = tranches.iter().filter(|&&tranche| tranche <= level).count();
            assert!((100 * drawn).abs_diff(usize::from(size) * usize::from(level)) < 100);
        }
    }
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

    // One block of each draw is counted, since the blocks of one draw are not independent.
    let (draws, mut forged) = (40_000, 0);
    let revealed = |draw| Vec::from_iter(attackers.iter().map(|it: &Tickets| it.assignment(&draw)));
    let revealed = revealed(draw(0, 1, 0));
    for height in 0..draws {
        let size = [1, 2, 12, 60, 256][height as usize % 5];
        let draw = draw(height, size, (height / 5) as u16 % size);
        let tranches = revealed.iter().map(|assignment| assignment.tranche(&validator_set, &draw));
        forged += u32::from(needs.certified(tranches).is_some());
    }

    let (tries, chance) = (draws as f64, chance_of_forgery(faulty, &needs));
    println!("{forged} forged in {tries} tries; the formula says {:.0}", chance * tries);
    assert!(chance > 0.01 && chance < 0.5f64.powi(bits as i32));
    assert!((f64::from(forged) - chance * tries).abs() < 4.0 * (chance * tries).sqrt());
}
