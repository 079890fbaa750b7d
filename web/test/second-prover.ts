// A prover of secret votes on @noble/curves, which shares no code with the one in Rust.

import { ristretto255 } from "@noble/curves/ed25519.js";
import { bytesToNumberLE, concatBytes, numberToBytesLE } from "@noble/curves/utils.js";
import { blake3 } from "@noble/hashes/blake3.js";

const { Point } = ristretto255;
const { Fn, BASE } = Point;
const total = (numbers: bigint[]) => Fn.create(numbers.reduce((a, b) => a + b, 0n));

export interface Terms {
  key: Uint8Array;
  context: Uint8Array;
  choices: number;
  seats: number;
}

function scalars({ key, context, choices, seats }: Terms, purpose: string, from: Uint8Array) {
  const hasher = blake3.create({
    context: new TextEncoder().encode(`marrowgate vote 1 ${purpose}`),
  });
  for (const part of [key, context, Uint8Array.of(choices, seats), from])
    hasher.update(numberToBytesLE(part.length, 8)).update(part);
  return () => Fn.create(bytesToNumberLE(hasher.xof(64)));
}

/** Its time depends on the marks, so it is fit only for tests. */
export function seal(terms: Terms, marks: number[], seed: Uint8Array): Uint8Array {
  const values = Array.from({ length: terms.choices }, (_, at) => Number(marks.includes(at)));
  const random = scalars(terms, "randomness", Uint8Array.of(...seed, ...values));
  const [key, out] = [Point.fromBytes(terms.key), [] as Uint8Array[]];
  const encrypt = (r: bigint, value: bigint) => {
    const hidden = key.multiplyUnsafe(r).add(BASE.multiplyUnsafe(Fn.create(value)));
    out.push(BASE.multiplyUnsafe(r).toBytes(), hidden.toBytes());
  };
  const claims = values.map((value) => ({ r: random(), value, allowed: 2 }));
  for (const { r, value } of claims) encrypt(r, BigInt(value));
  if (terms.seats < terms.choices)
    claims.push({
      r: total(claims.map(({ r }) => r)),
      value: marks.length,
      allowed: terms.seats + 1,
    });
  const proofs = claims.map((claim) => {
    const branches = Array.from({ length: claim.allowed }, (_, j) => {
      const [u, c] = [random(), random()];
      encrypt(u, c * BigInt(j - claim.value));
      return { u, c };
    });
    return { ...claim, branches };
  });
  const challenge = scalars(terms, "challenge", concatBytes(...out))();
  for (const { r, value, branches } of proofs) {
    const rest = challenge - total(branches.map(({ c }) => c));
    const settled = branches.map(({ u, c }, j) => ({ u, c: j === value ? total([c, rest]) : c }));
    const answers = settled.map(({ u, c }) => total([u, c * r]));
    for (const number of [...settled.slice(0, -1).map(({ c }) => c), ...answers])
      out.push(numberToBytesLE(number, 32));
  }
  return concatBytes(...out);
}
