# F1038: `final_quorum` could not be set back to its default

**Found by** an independent, model-run test of changes of the chain.

**How it showed.** A chain of one producer with `final_quorum=1` could never add a second.

**Cause.** Values are read as TOML, which has no null.

**Fix.** `NAME=default` unsets an optional parameter or setting.

**Test.** The case `consensus/final_quorum_cannot_be_unset`, which fails on 0.4.0.
