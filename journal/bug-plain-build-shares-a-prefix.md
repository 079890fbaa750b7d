# F17: plain build shares a prefix

The project's own records admitted it.

**How it shows.** A contract built with plain `cargo build` can give two collections one prefix. Reads of a module with no list of types get only a length check.

**Cause, as far as known.** The check is a second build, which only `contract build` makes. See [contract-mistakes.md](contract-mistakes.md).

**Test.** `known-bugs/cases/admitted/plain_build_shares_prefix.py`, which `known-bugs/run F17` runs. It shows only the shared prefix.

It is open, as there has been no time to try a fix.
