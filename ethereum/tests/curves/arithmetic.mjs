// Schoolbook curves, which share no code with the validator's libraries. An element is [a, b] for a + bi, and null is infinity.
export const hex = (number, size = 32) => number.toString(16).padStart(2 * size, "0");
export const mod = (number, modulus) => ((number % modulus) + modulus) % modulus;

export function inverse(number, modulus) {
  let [a, b, x, y] = [mod(number, modulus), modulus, 1n, 0n];
  while (b) [a, b, x, y] = [b, a % b, y, x - (a / b) * y];
  return mod(x, modulus);
}

/** y² = x³ + ax + b. `parts` says which parts of an element are spelt, in which order. */
function curve({ p, order, a = 0n, b, size = 32, parts = [0] }) {
  const sub = (u, v) => [mod(u[0] - v[0], p), mod(u[1] - v[1], p)];
  const add = (u, v) => sub(u, [-v[0], -v[1]]);
  const mul = (u, v) => [mod(u[0] * v[0] - u[1] * v[1], p), mod(u[0] * v[1] + u[1] * v[0], p)];
  const div = (u, v) => mul(mul(u, [v[0], -v[1]]), [inverse(v[0] ** 2n + v[1] ** 2n, p), 0n]);
  const pow = (u, n) => (n ? mul(pow(mul(u, u), n / 2n), n & 1n ? u : [1n, 0n]) : [1n, 0n]);
  const same = (u, v) => `${u}` === `${v}`;
  const it = {
    p, order, size,
    minus: (u) => u && [u[0], sub([0n, 0n], u[1])],
    plus(u, v) {
      if (!u || !v) return u ?? v;
      if (same(u, it.minus(v))) return null;
      const tangent = () => div(add(mul([3n, 0n], mul(u[0], u[0])), [a, 0n]), add(u[1], u[1]));
      const slope = same(u, v) ? tangent() : div(sub(v[1], u[1]), sub(v[0], u[0]));
      const x = sub(sub(mul(slope, slope), u[0]), v[0]);
      return [x, sub(mul(slope, sub(u[0], x)), u[1])];
    },
    times: (u, n) => (n && u ? it.plus(it.times(it.plus(u, u), n / 2n), n & 1n ? u : null) : null),
    /** The first point whose x is at least this. Each p here is 3 modulo 4. */
    from(least) {
      const x = [least, 0n];
      const square = add(mul(add(mul(x, x), [a, 0n]), x), b);
      const [root, sign] = [pow(square, (p + 1n) / 4n), pow(square, (p - 1n) / 2n)];
      const y = same(sign, [p - 1n, 0n]) ? mul(root, [0n, 1n]) : mul(root, parts[1] === undefined ? [1n, 0n] : pow(add(sign, [1n, 0n]), (p - 1n) / 2n));
      return same(mul(y, y), square) && (parts.length > 1 || !y[1]) ? [x, y] : it.from(least + 1n);
    },
    numbers: (u) => (u ?? [[0n, 0n], [0n, 0n]]).flatMap((element) => parts.map((part) => element[part])),
    spell: (u) => it.numbers(u).map((number) => hex(number, size)).join(""),
  };
  return it;
}

const P = 2n ** 256n - 2n ** 224n + 2n ** 192n + 2n ** 96n - 1n;
export const p256 = curve({ p: P, order: 0xffffffff00000000ffffffffffffffffbce6faada7179e84f3b9cac2fc632551n, a: -3n, b: [0x5ac635d8aa3a93e7b3ebbd55769886bc651d06b0cc53b0f63bce3c3e27d2604bn, 0n] });
p256.generator = p256.minus(p256.from(0x6b17d1f2e12c4247f8bce6e563a440f277037d812deb33a0f4a13945d898c296n));
if (!(p256.generator[1][0] & 1n)) p256.generator = p256.minus(p256.generator);

// Both families follow from one number each. `cofactor` times any point is in the subgroup.
const t = 4965661367192848881n;
const bn = { p: 36n * t ** 4n + 36n * t ** 3n + 24n * t ** 2n + 6n * t + 1n, order: 36n * t ** 4n + 36n * t ** 3n + 18n * t ** 2n + 6n * t + 1n };
export const bn1 = { ...curve({ ...bn, b: [3n, 0n] }), cofactor: 1n };
export const bn2 = { ...curve({ ...bn, b: [27n, -3n].map((part) => mod(part * inverse(82n, bn.p), bn.p)), parts: [1, 0] }), cofactor: 2n * bn.p - bn.order };

const z = -0xd201000000010000n;
const bls = { order: z ** 4n - z ** 2n + 1n, p: ((z - 1n) ** 2n * (z ** 4n - z ** 2n + 1n)) / 3n + z, size: 48 };
export const bls1 = { ...curve({ ...bls, b: [4n, 0n] }), cofactor: (z - 1n) ** 2n / 3n };
export const bls2 = { ...curve({ ...bls, b: [4n, 4n], parts: [0, 1] }), cofactor: [1n, -4n, 5n, 0n, -4n, 6n, -4n, -4n, 13n].reduce((sum, digit) => sum * z + digit) / 9n };
bls1.standard = bls1.from(0x17f1d3a73197d7942695638c4fa9ac0fc3688c4f9774b905a14e3a3f171bac586c55e83ff97a1aeffb3af00adb22c6bbn);
if (bls1.standard[1][0] > bls.p / 2n) bls1.standard = bls1.minus(bls1.standard);
for (const group of [bn1, bn2, bls1, bls2]) group.generator = group.times(group.from(5n), group.cofactor);
