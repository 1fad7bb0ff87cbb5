//! The one equation that every BLS check ends in: a product of pairings is one.
//!
//! Half of a pairing's loop depends only on its key. blst can work that half out ahead, but then pairs
//! one key at a time, and repeats the squarings that all keys could share. So the loop is here, and
//! all its arithmetic is blst's.

use crate::{
    Digest,
    bls::{PublicKey, SIGN_BIT, SecretKey, Signature},
    probe::{self, Work},
};
use blst::{blst_fp, blst_fp6, blst_fp12, blst_p1, blst_p1_affine, blst_p2_affine, p1_affines};
use std::{
    borrow::Cow,
    sync::{LazyLock, OnceLock},
};

/// The size of the curve's parameter. The loop has a step for each of its later bits, and one more if that is set.
const PARAMETER: u64 = 0xd201_0000_0001_0000;
const STEPS: usize = 68;
/// So many keys share their squarings. Each takes 20 kB meanwhile.
const KEYS_AT_ONCE: usize = 32;

type Lines = Vec<blst_fp6>;

#[allow(unsafe_code)]
fn lines_of(key: PublicKey) -> Lines {
    let mut lines = vec![blst_fp6::default(); STEPS];
    // SAFETY: blst reads one point, and writes 68 lines.
    unsafe { blst::blst_precompute_lines(lines.as_mut_ptr(), &blst_p2_affine::from(key)) };
    lines
}

/// A key that is used again and again. Its half of the loop is kept from its first use on.
pub(crate) struct Prepared(PublicKey, OnceLock<Lines>);

impl Prepared {
    pub fn new(key: PublicKey) -> Self {
        Self(key, OnceLock::new())
    }
}

#[derive(Clone, Copy)]
pub(crate) enum Key<'a> {
    Once(PublicKey),
    Often(&'a Prepared),
}

impl<'a> Key<'a> {
    fn point(self) -> PublicKey {
        let (Self::Once(key) | Self::Often(&Prepared(key, _))) = self;
        key
    }

    fn lines(self) -> Cow<'a, Lines> {
        match self {
            Self::Once(key) => Cow::Owned(lines_of(key)),
            Self::Often(Prepared(key, lines)) => {
                Cow::Borrowed(lines.get_or_init(|| lines_of(*key)))
            }
        }
    }
}

/// With this as its key, a signature goes on the same side of the equation as its message.
static MINUS_GENERATOR: LazyLock<Prepared> = LazyLock::new(|| {
    let one = SecretKey::from_bytes(&std::array::from_fn::<_, 32, _>(|at| u8::from(at == 31)));
    let mut generator = one.expect("one is a scalar").sk_to_pk().compress();
    generator[0] ^= SIGN_BIT;
    Prepared::new(PublicKey::uncompress(&generator).expect("every point has a negative"))
});

/// Whether `signature` is the sum of signatures by each of the keys on its point.
pub(crate) fn pairs_up(signed: Vec<(Key, blst_p1)>, signature: blst_p1) -> bool {
    let prepared = signed.iter().filter(|it| matches!(it.0, Key::Often(_))).count();
    let work = Work::BlsVerify { keys: signed.len() - prepared, prepared };
    let all = signed.into_iter().chain([(Key::Often(&MINUS_GENERATOR), signature)]);
    let (keys, points): (Vec<_>, Vec<_>) = all.unzip();
    let points = p1_affines::from(&points);
    let points = points.as_slice();
    let inputs = || {
        let keys = Vec::from_iter(keys.iter().map(|key| key.point().serialize()));
        let points = Vec::from_iter(points.iter().map(|&it| Signature::from(it).serialize()));
        Digest::of("pairing", &(keys, points))
    };
    // The point at infinity, which blst writes as zeros, is nobody's key or signature.
    keys.iter().all(|key| blst_p2_affine::from(key.point()) != blst_p2_affine::default())
        && !points.contains(&blst_p1_affine::default())
        && probe::once(work, inputs, || product(&keys, points) == blst_fp12::default())
}

/// The inverse of the product of the pairings, since the parameter is negative.
fn product(keys: &[Key], points: &[blst_p1_affine]) -> blst_fp12 {
    let parts = keys.chunks(KEYS_AT_ONCE).zip(points.chunks(KEYS_AT_ONCE));
    let loops = parts.map(|(keys, points)| miller_loop(keys, points));
    loops.fold(blst_fp12::default(), |all, one| all * one).final_exp()
}

#[allow(unsafe_code)]
fn miller_loop(keys: &[Key], points: &[blst_p1_affine]) -> blst_fp12 {
    let pairs = Vec::from_iter(keys.iter().map(|key| key.lines()).zip(points.iter().map(factors)));
    let (mut value, mut step) = (blst_fp12::default(), 0);
    let value_at = &raw mut value;
    for bit in (0..PARAMETER.ilog2()).rev() {
        // SAFETY: here and below, all pointers are to live values, and blst lets its output be an input.
        unsafe { blst::blst_fp12_sqr(value_at, value_at) };
        for _ in 0..=PARAMETER >> bit & 1 {
            for (lines, factors) in &pairs {
                let mut line = lines[step];
                for (term, factor) in line.fp2[1..].iter_mut().zip(factors) {
                    for half in term.fp.iter_mut().map(std::ptr::from_mut) {
                        unsafe { blst::blst_fp_mul(half, half, factor) };
                    }
                }
                unsafe { blst::blst_fp12_mul_by_xy00z0(value_at, value_at, &line) };
            }
            step += 1;
        }
    }
    value
}

/// What blst's lines are multiplied by to evaluate them at a point: −2x and 2y.
#[allow(unsafe_code)]
fn factors(blst_p1_affine { x, y }: &blst_p1_affine) -> [blst_fp; 2] {
    let [mut twice_x, mut minus_twice_x, mut twice_y] = [blst_fp::default(); 3];
    // SAFETY: all pointers are to live values.
    unsafe {
        blst::blst_fp_add(&mut twice_x, x, x);
        blst::blst_fp_cneg(&mut minus_twice_x, &twice_x, true);
        blst::blst_fp_add(&mut twice_y, y, y);
    }
    [minus_twice_x, twice_y]
}

#[cfg(test)]
#[test]
fn the_loop_gives_what_the_librarys_own_does() {
    let secrets =
        (0..=2 * KEYS_AT_ONCE as u8).map(|it| SecretKey::key_gen(&[it; 32], &[]).unwrap());
    let pairs = secrets.map(|it| (it.sk_to_pk(), it.sign(b"", b"tag", &[])));
    let (theirs, points): (Vec<_>, Vec<blst_p1_affine>) =
        pairs.map(|(key, point)| (blst_p2_affine::from(key), blst_p1_affine::from(point))).unzip();
    let prepared = Vec::from_iter(theirs.iter().map(|&key| Prepared::new(key.into())));
    let either = |(at, it): (usize, _)| [Key::Often(it), Key::Once(it.0)][at % 2];
    let ours = Vec::from_iter(prepared.iter().enumerate().map(either));
    for count in [1, 2, 3, KEYS_AT_ONCE, KEYS_AT_ONCE + 1, ours.len()] {
        let library = blst_fp12::miller_loop_n(&theirs[..count], &points[..count]).final_exp();
        assert!(library != blst_fp12::default());
        assert!(product(&ours[..count], &points[..count]) * library == blst_fp12::default());
    }
}
