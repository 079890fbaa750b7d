# F1217: settlement passes a timely bid

**Found by** an independent, model-run test of the SDK, ballots and the clients.

**How it showed.** An auction is settled without a bid that was held in time, because the bid waits for a token's upgrade.

Its deadline goes by `held_ms`, so that "waiting for a lock makes nobody late". A bid calls a token
that is being upgraded, and so waits in the token's line. `settle` comes after the deadline, passes it, and
finds no bid. The bid then succeeds too. With --control the token is not upgraded.

**Cause.** The bid moved to the callee's line, and its own contract could not learn that it waited.

**Fix.** Under rules 5 the bid keeps its place if its contract and the token have one deployer, and the same people hold the authority of both. Otherwise it is still passed, but then takes the time of the latest call that passed it, so the auction refuses it and its money comes back. See [Waiting for a callee](../blocked-calls.md).

**Test.** `calls::blocked::a_call_keeps_its_place_if_its_contract_chose_the_callee_and_else_takes_the_time_of_those_that_pass` in the ledger, and `tests/regression/run F1217`.

**Cost.** A trusted callee's upgrade now holds up its caller's whole line.

**Left.** A bid that waits for any other token can be late. Keeping its place would let a stranger's token stop the auction for ever.
