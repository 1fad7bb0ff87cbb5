//! The toy chain does the work that drills count on.

use std::collections::BTreeSet;

use lattice_executor::{Invalid, Limits, Outcome, Program, toy};

const LIMITS: Limits = Limits { fuel: 1_000_000_000, memory_bytes: 64 << 20 };

fn bundle(len: usize, rounds: u32) -> Vec<u8> {
    let mut bundle: Vec<u8> = (0..len).map(|i| (i * 131 + i / 255) as u8).collect();
    toy::set_cost(&mut bundle, rounds);
    bundle
}

#[test]
fn the_module_matches_its_native_twin_within_the_promised_fuel() {
    for variant in [0, 1, u64::MAX] {
        let program = Program::prepare(&toy::module(variant), LIMITS).unwrap();
        for len in [0, 1, 2, 3, 4, 31, 32, 33, 65_400, 65_440, 65_536, 5 << 20] {
            for rounds in [0, 100_000] {
                let bundle = bundle(len, rounds);
                let expected = toy::head(variant, [9; 32], &bundle);
                let outcome = program.run([9; 32], bundle.into()).unwrap();
                let Outcome::Head { head, fuel_used, .. } = outcome else { panic!("{outcome:?}") };
                assert_eq!(head, expected, "{len} bytes");
                assert!(fuel_used <= toy::fuel_for(rounds, len), "{len} bytes took {fuel_used}");
                assert!(len < 4 || fuel_used + 2_000 > toy::fuel_for(rounds, len) / 10 * 6);
            }
        }
    }
}

#[test]
fn the_head_depends_on_the_variant_the_parent_the_length_and_every_byte() {
    let base = bundle(100, 0);
    let longer = [&base[..], &[0]].concat();
    let mut heads = vec![toy::head(0, [0; 32], &base), toy::head(1, [0; 32], &base)];
    heads.extend([toy::head(0, [1; 32], &base), toy::head(0, [0; 32], &longer)]);
    for at in 0..base.len() {
        let mut changed = base.clone();
        changed[at] ^= 1;
        heads.push(toy::head(0, [0; 32], &changed));
    }
    assert_eq!(heads.iter().collect::<BTreeSet<_>>().len(), heads.len());
}

#[test]
fn a_block_beyond_its_limits_is_invalid() {
    let limits = Limits { fuel: 1_000_000, memory_bytes: 1 << 20 };
    let program = Program::prepare(&toy::module(0), limits).unwrap();
    let run = |len, rounds| program.run([0; 32], bundle(len, rounds).into());
    assert_eq!(run(4, u32::MAX), Ok(Outcome::Invalid(Invalid::OutOfFuel)));
    assert_eq!(run(1 << 20, 0), Ok(Outcome::Invalid(Invalid::Memory)));
}
