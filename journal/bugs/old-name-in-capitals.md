# F353: a name that 0.2.0 paid is paid again in capitals

**Found by** an independent, model-run test of the changes to the treasury.

**How it showed.** 0.2.0 paid "Zuschuss Fußball 2027", and the same name in capitals was paid again. So was "μισθος μαιος 2027".

**Cause.** The search for old spellings (F73) dropped the spaces that were typed and guessed them anew, which used up its 200 guesses.

**Fix.** It also tries `ß` and the final sigma in the name as it is spaced, with 200 guesses of their own.

**Test.** `a_long_name_that_an_earlier_release_paid_is_found_in_capitals` in `crates/cli/tests/nodes/api/payments.rs`, and `tests/regression/run F353`.

**Cost.** A new name takes a read more for each such spelling: 2 to the number of its `ss` and `σ`, within the bound. Other spacings remain F73.
