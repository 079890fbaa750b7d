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
a `u128` read as `u32` succeed. A read must now use up the bytes, and `heads` asks for the old way. The compiler checks
that a head is whole fields, or it would have brought the same fault back.

## A value read as another type of its length

`u64::MAX` read as `i64` gave -1, two fields in the other order were swapped, and a wrong key type found nothing.

| Option | Why not |
| --- | --- |
| A fingerprint with each value | It changes what the released contracts' storage means, and costs in every write |
| Compare the modules at deployment | Which contract a collection is read at is decided at run time |
| A host function that reads the other module | A kept snapshot is storage alone, with no module |
| **A list of fingerprints, which the deployment puts in storage** | Chosen. Every snapshot has it, and a call reads it once for each collection |

The second build already knows every collection, so it makes the list. Names of fields count, since swapped
fields differ in nothing else. A module of the first release says nothing of its types anywhere, so no reader can check them.
The treasury's contracts share one crate of declarations, and would only pay for the check, so they leave it out.

## A repeated key in a map argument

borsh's `de_strict_order` refuses repeats, but also keys in any order but ascending, which clients send
today. As a Cargo feature it would reach the ledger's decoders too. Instead the entry compares the
input's length with that of the decoded arguments, and only for methods whose types hold a map or a set.
