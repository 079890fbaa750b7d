# F310: modules that a macro writes share a prefix

**Found by** an independent, model-run test of the clients and connectors.

**How it showed.** `contract build` accepted one file as two modules, if a macro or `cfg_attr` named it, and a debt read as a deposit.

**Cause.** The fix of F99 counts a file's modules from the parsed source, which does not hold those.

**Fix.** What cannot be counted is refused. If a project hides an inclusion, and names any file by its path, its collections belong in `src/lib.rs`.
A later test passed the `path` to a macro as an argument, so it now counts anywhere among a macro's tokens. Having the compiler count was weighed: it merges equal diagnostics, and only an unstable option stops that.

**Test.** `compiled_collections_with_one_prefix_are_refused_and_named` in `crates/devkit/tests/mistakes.rs`, and `tests/regression/run F310`.

**Cost, and what is left.** Sound projects of that shape are refused too. A `mod` that another crate's macro writes, from no `mod` in this project's source, is not seen.

**Since then** the check reads [records after linking](../collection-records.md), and follows no rules of the compiler by hand. That ends this bug.
