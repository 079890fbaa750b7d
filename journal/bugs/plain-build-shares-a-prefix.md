# F17: a plain build shares a prefix

**Found by** the project's own records, which admitted it.

**How it showed.** A contract built with plain `cargo build` could give two collections one prefix. Reads of a module
with no list of types get only a check of length.

**Cause.** The check is a second build, which only `contract build` makes. See
[contract-mistakes.md](../contract-mistakes.md).

**Fix.** Writing to a collection no longer compiles for WebAssembly outside `contract build`, so every new module from
the SDK is checked and has its list. `cargo check` still works. A check at run time would have cost a read for each
collection in every call.

**Test.** `compiled_by_cargo_alone_a_contract_with_storage_is_checked_but_not_built` in
`crates/devkit/tests/mistakes.rs`.

**Cost, and what is left.** A project with its own build must pass `--cfg marrowgate_checked` and call `check_storage`.
A module that is already deployed with no list cannot gain one, since its types are recorded nowhere.

**Why the rest is a limit, and no longer a known issue.** Storage holds bytes, and eight bytes are a sound `u64` and a sound `i64`. For a module with no list, nothing on the chain says which its author meant: a module in another language may have
no types at all. So no check can tell a right read from a wrong one of the same length. Refusing all such reads would stop deployed contracts, among them every reader of a treasury's register, and would change the results of old blocks.

What can be told is that there is no list. So `contract deploy --reads` names each contract whose types are unknown, in `unchecked_reads`. `a_deployment_says_which_of_its_reads_cannot_be_checked` is the test.

**Since then** the check reads [records after linking](../collection-records.md), and follows no rules of the compiler by hand. Plain `cargo build` works again, and `contract deploy` checks its module.

A second, model-run reading of the argument for the limit found no gap in it.
