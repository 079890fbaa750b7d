# F450: a contract's module depends on `CARGO_HOME`

**Found by** an independent, model-run test.

**How it showed.** One source, lock file and compiler gave another module where `CARGO_HOME` lay outside the home folder, as it does in many containers.

**Cause.** Panic messages name the source files of dependencies, and `contract build` renamed only the home folder in them.

**Fix.** It also renames `CARGO_HOME` to `~/.cargo`.

**Test.** `tests/regression/run F450`.

**What is left.** Those paths also hold the name of the registry's folder, so a build through a mirror can still differ. So can one with the standard library's
sources installed. Neither was tried.
