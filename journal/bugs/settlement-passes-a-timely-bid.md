# F1217: settlement passes a timely bid

**Found by** an independent, model-run test of the SDK, ballots and the clients.

**How it showed.** An auction is settled without a bid that was held in time, because the bid waits for a token's upgrade.

Its deadline goes by `held_ms`, so that "waiting for a lock makes nobody late". A bid calls a token
that is being upgraded, and so waits in the token's line. `settle` comes after the deadline, passes it, and
finds no bid. The bid then succeeds too. With --control the token is not upgraded.

**Cause,** from reading the code. It moves to the callee's line, and its own contract cannot learn that it waits.

**Fix.** None has been tried yet.

**Test.** [`authors/settlement_passes_a_timely_bid`](../../known-bugs/cases/authors/settlement_passes_a_timely_bid.py), which is expected to fail.
