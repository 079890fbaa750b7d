# F2239: stepped aside call takes officers time

**Found by** an independent, model-run test of the second fixes of order and of marks.

**How it showed.** A stranger's settlement is due while a timely bid still waits, once an officer has made any call.

A callable auction's board goes first. Before the deadline a stranger sends a settlement that names a token of
their own, which is in an upgrade, so it steps aside. They fill the auction's line, and a bid joins it in
time. After the deadline an officer makes some other call, and the stranger ends the upgrade. The settlement
takes the officer's time, and runs before the bid. With --control the officer makes no call.

**Cause.** engine/calls.rs `first_run` gives a call that has stepped aside `latest_held`, which `end` also raises for a board's call that has passed the line. It is not capped at the time of the first call still waiting in that contract's line. The stranger chooses when it runs, by ending their own token's upgrade.

**Fix.** It is told no later time than the first call that waits in its contract's line.

**Test.** [`contracts/stepped_aside_call_takes_officers_time`](../../tests/regression/cases/contracts/stepped_aside_call_takes_officers_time.py), and `calls::order` in the ledger.
