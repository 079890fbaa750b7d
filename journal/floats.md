# Floats, so that ordinary crates work

## The problem

The interpreter refused any module with a float instruction, since machines differ in the bits of a NaN. No contract needs floats for money.
But `serde_json` and `rust_decimal` contain some with their default features, whether or not they ever run, so an author met a refusal for code that they had not written.

## Options

| Option | Outcome |
| --- | --- |
| Accept float instructions, and trap when one runs | Not built. A module would deploy and then fail on the first number with a point in it. |
| Floats in software | Not built. IEEE 754 already fixes every result that WebAssembly has, except the bits of a NaN. |
| **The machine's floats, with every NaN that arithmetic makes replaced by the canonical one** | Chosen. |

Instructions that only move bits, such as loads, `neg`, `abs` and `copysign`, keep a NaN's payload, as the specification requires.
Floats are a feature of rules 4, so an older block that refused such a module still does.

## Evidence

The specification's suite comes from a crate. Of what the interpreter accepts, it loads 1,028 modules, and checks 21,425 results and 2,341 traps.
Each runs uncut, and again frozen and thawed after every instruction, which makes 17 million thaws. Generated modules with floats agree with wasmi under any cuts.

Floats do not make the slowest code any slower. Each of these loops was simulated three times for a million units, on a busy AMD machine:

| Loop | Seconds |
| --- | --- |
| a random mix of cheap integer instructions, which was the slowest code known | 4.3 to 4.8 |
| a random mix of roundings, `abs` and `neg` | 2.4 to 2.7 |
| multiplication, division, square root or narrowing of subnormal numbers | 0.8 to 1.2 |

Only that processor was tried. Some others take far longer over subnormal numbers, so time them again there.

## `std`

The SDK uses `std` by default. On this target `HashMap` has no source of randomness, so its order is the same on every node.
It has a price in size: the election and the median are about 30 KB each, and a contract with `serde_json`, `sha2` and `rust_decimal` is 153 KB.
Each start pays for the module's size, so a contract that others call often may still want `no_std`. See [calls-between-contracts.md](calls-between-contracts.md).
