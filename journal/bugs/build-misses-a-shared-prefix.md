# F99: the build misses a shared prefix

**Found by** an independent, model-run test of the ledger, the VM, the state and the SDK.

**How it showed.** `contract build` accepted two collections under one prefix, made by a trait's constant or by one call
of a `const fn`, and a debt read as a deposit.

**Cause.** The check told collections apart by the place that declares them, and took any text after `const` for a
single constant.

**Fix.** The source is now parsed, and a collection in a constant of a trait or of a generic type is refused. The
survey's module keeps each constant in its own segment, so two equal records in one constant are two collections.

Two equal records were still one in two cases, since nothing that a constant can compute tells them apart. Further constants could each
take one field of a pair. A `cargo check` in which a collection has a destructor now finds those, because the compiler refuses a constant
that drops one. The survey itself cannot have the destructor, which would forbid `&BALANCES` to outlive its statement. And one file could be
two modules. The build now counts the modules that are made of each source file, and asks for as many records.

**Test.** `compiled_collections_with_one_prefix_are_refused_and_named` in `crates/devkit/tests/mistakes.rs`.

**Cost.** Sound constants of traits are refused too, and so are sound ones that take a field of a pair. Each build runs one more check. What
the count missed is [F310](macro-modules-share-a-prefix.md).

**Since then** the check reads [records after linking](../collection-records.md), and follows no rules of the compiler by hand. That ends this bug.
