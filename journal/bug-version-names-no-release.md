# F115: version names no release

An independent, model-run test found it.

**How it shows.** `--version` says 0.1.0 for both releases, so an operator cannot tell which binary a machine has.

**Cause, as far as known.** The version in `Cargo.toml` was never raised.

**Test.** `known-bugs/cases/operations/version_names_no_release.py`, which `known-bugs/run F115` runs.

It is open, as there has been no time to try a fix.
