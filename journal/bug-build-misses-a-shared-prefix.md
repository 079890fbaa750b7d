# F99: the build misses a shared prefix

**Found by** an independent, model-run test of the ledger, the VM, the state and the SDK.

**How it showed.** `contract build` accepted two collections under one prefix, made by a trait's constant or by one call
of a `const fn`, and a debt read as a deposit.

**Cause.** The check told collections apart by the place that declares them, and took any text after `const` for a
single constant.

**Fix.** The source is now parsed, and a collection in a constant of a trait or of a generic type is refused. The
survey's module keeps each constant in its own segment, so two equal records in one constant are two collections.

**Test.** `compiled_collections_with_one_prefix_are_refused_and_named` in `crates/devkit/tests/mistakes.rs`.

**Cost, and what is left.** Sound constants of traits are refused too. Two equal records are still one if the contract
uses them only through further constants that each take one field of the pair, or if one file is included as two
modules.
