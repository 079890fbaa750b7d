# F17: a plain build shares a prefix

**Found by** the project's own records, which admitted it.

**How it showed.** A contract built with plain `cargo build` could give two collections one prefix. Reads of a module
with no list of types get only a check of length.

**Cause.** The check is a second build, which only `contract build` makes. See
[contract-mistakes.md](contract-mistakes.md).

**Fix.** Writing to a collection no longer compiles for WebAssembly outside `contract build`, so every new module from
the SDK is checked and has its list. `cargo check` still works. A check at run time would have cost a read for each
collection in every call.

**Test.** `compiled_by_cargo_alone_a_contract_with_storage_is_checked_but_not_built` in
`crates/devkit/tests/mistakes.rs`.

**Cost, and what is left.** A project with its own build must pass `--cfg marrowgate_checked` and call `check_storage`.
A module that is already deployed with no list cannot gain one, since its types are recorded nowhere.
