# F826: a treasury pays an old name again in its new spelling

A trial of the upgrade guide found it.

**How it shows.** A dividend that 0.3.0 paid as `2026 Q1` is paid again as `2026-Q1`. New names take no spaces, so a script's owner has to rewrite them just so.

**Cause.** Only `transfer` had a guard. The fund knows `2026Q1` for the same name, but must keep `a-1` apart from `a1`.

**Fix.** Every command that proposes or approves a payment first looks for one with the same kind and amount, paid or under way, whose name could not be given today and has the same letters and digits.
Unlike a transfer's, those names are on record, so nothing has to be guessed. A call that is made by hand is not checked.

**Test.** `tests/regression/run F826`.
