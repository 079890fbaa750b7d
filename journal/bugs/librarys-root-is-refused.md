# F385: `contract build` refuses a library's collection

**Found by** an independent, model-run test of the changes to the treasury and its commands. The fix of F368 caused it.

**How it showed.** A sound contract was refused if it included a file that its build script wrote, and a library declared a collection in its own `src/lib.rs`.

**Cause.** Only the project's own root counted as compiled once.

**Fix.** Any `src/lib.rs` does again, unless an inclusion that cannot be followed has `lib.rs` in one of its strings.

**Test.** A row of `compiled_collections_with_one_prefix_are_refused_and_named` in `crates/devkit/tests/mistakes.rs`, and `tests/regression/run F385`.

**Cost, and what is left.** No cost. A name that is put together from parts, none of which is `lib.rs`, is not seen.

**A second reading**, model-run and of the code alone, adds this. A `lib.rs` that a visible `#[path]` names is taken for a root even if a macro names the holder of that `#[path]` twice, so a shared prefix there is missed. And a contract with a collection in its own root is refused if it includes a generated file whose name ends in `lib.rs`. There was no time for either.

**Since then** the check reads [records after linking](../collection-records.md), and follows no rules of the compiler by hand. That ends this bug.
