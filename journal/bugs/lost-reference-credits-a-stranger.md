# F1254: a lost run's reference credits a stranger

**Found by** an independent, model-run test of the fixes of imports, lists and bank runs.

**How it showed.** The return of a lost run's payment was credited to the member whose request had got its number.

**Cause.** A reference was only the treasury and the number, and a restored chain gives out numbers again.

**Fix.** A lost run's record stays beside the details. A run with any of its numbers gets longer references, and its seal says so. `bank return` takes only what the run's own file has.

**Test.** `tests/regression/run F1254`. It also credits a longer reference.

**Wrong guess.** The fix of F1095 made only the message id new.

**Cost.** It needs the lost run's record beside the details. Nothing else knows that a number was used.

The longer reference at first passed ISO's 35 letters for the highest numbers, which the test against the schemas caught. It is now cut there.
