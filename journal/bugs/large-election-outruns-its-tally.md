# F1208: large election outruns its tally

**Found by** an independent, model-run test of the SDK, ballots and the clients.

**How it showed.** `ballot tally` prepays too little for an election with many seats and candidates, and fails every time.

100 members with unlike shares fill 50 seats from 2,000 candidates. The command allows a tenth of a unit for
each seat and candidate, but ranking takes more when most candidates have votes and few are tied. The dry run
passes. The tally runs out of units and keeps the fee. With --control the election has 9 seats.

**Cause,** from reading the code. Its estimate allows too little for the two passes that each seat takes.

**Fix.** It allows half a unit for each seat and candidate, in place of a tenth. What is not used is refunded.

**Test.** [`contracts/large_election_outruns_its_tally`](../../tests/regression/cases/contracts/large_election_outruns_its_tally.py).
