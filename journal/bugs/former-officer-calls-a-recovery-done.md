# F387: a former officer's `approve` calls an unfinished recovery done

**Found by** an independent, model-run test of the changes to the treasury and its commands.

**How it shows.** It says "done before" and exits 0, while coins stay in the ballots. A present officer's `approve`, or `treasury recover`, gets them.

**Cause.** `report_done` takes any refusal of the recovery's second call to mean that nothing is left, and one who has left the board is refused too.

**Fix.** The command asks whether the ballots still hold their part, whoever runs it. If they do and the key is no officer's, it fails and says who must finish.

**Test.** `tests/regression/run F387`.
