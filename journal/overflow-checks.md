# Overflow checks in every build

A package does not inherit its workspace's profile, so a node installed from packages wrapped around
where others stopped. Amounts, units and heights were already checked in any build. Plain integers were
not.

| Option | Why not |
| --- | --- |
| Write every operation with `strict_*`, enforced by a lint | The lint found 363 places in the types, ledger, interpreter, state and consensus alone, and cannot see into `sum` or the dependencies |
| Make the program the workspace's root package | `cargo install --path crates/cli` would stop working |
| Fail at compile time | `cfg(overflow_checks)` is unstable, and a build script is not told |
| **Copy the profile into the program's manifest, and test at the start** | Chosen |

The price is a warning from Cargo that the copy is ignored inside the workspace. The test at the start
overflows a byte and expects a panic, so it also catches a profile that is overridden by hand. It does
not cover a program of someone else's that embeds the crates.

The install check had used the debug profile, where the checks are on anyway, which is how this was
missed. It now uses the release profile with the optimiser off.

For contracts, `contract build` passes the flag itself, after the project's profile.
