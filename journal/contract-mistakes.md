# Mistakes in contracts that gave wrong results

## Two collections with one prefix

They overwrote each other: a bid turned a balance of 5 into 1,000,000. Collections are plain constants,
often outside the `#[contract]` module, and a `const fn` cannot leave a trace at compile time.

| Option | Why not |
| --- | --- |
| A macro that declares all of a contract's collections | Every existing contract would have to be rewritten, or stay unchecked |
| Parse the source | It misses computed prefixes, wrappers such as the treasury's `Approvals`, and other crates |
| Check at run time | It costs fuel in every call, and the two maps are used by different calls |
| Keep a record in the deployed module | The optimiser inlines the constants, and keeping them costs size and fuel |
| **Build a second time, unoptimised, with a record in each collection** | Chosen. The compiler works out the prefixes, and the deployed module is unchanged |

The second build took 8 s the first time and 0.3 s after a change, on a busy machine. A plain
`cargo build` does not check. A collection that is made at run time has no record, so it is refused: a
marker text is linked only if the constructor survives as code. Two collections from one macro or
helper function leave identical records, so a site that is not in a constant's own value is refused too.

## A value read as a shorter type

Reading only a value's first fields was a documented feature, which the payout loop uses. It also made
a `u128` read as `u32` succeed. A read must now use up the bytes, and `heads` asks for the old way.
Types of one length still pass for each other. Storing a type's fingerprint with each value would catch
that, but would change what the released contracts' storage means.

## A repeated key in a map argument

borsh's `de_strict_order` refuses repeats, but also keys in any order but ascending, which clients send
today. As a Cargo feature it would reach the ledger's decoders too. Instead the entry compares the
input's length with that of the decoded arguments, and only for methods whose types hold a map or a set.
