# F421: a Turkish name that 0.2.0 paid is paid again in capitals

**Found by** an independent, model-run test of the treasury.

**How it showed.** 0.2.0 paid "Kasım 2027", and "KASIM 2027" was paid again.

**Cause.** The search for old spellings (F73, F353) tried only `ß` and the final sigma.

**Fix.** It also tries `ı` for each `i` of the name as it is spaced, with 200 guesses of their own, so that it takes none from the others.

**Test.** `the_usual_spellings_are_among_a_bounded_number` in `crates/payments/src/spellings.rs`, and `tests/regression/run F421`.

**Cost.** A new name takes 2 to the number of its `i` in reads, within the bound. A name that differs in both `ı` and its spacing remains F73.
