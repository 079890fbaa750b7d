# F2110: long approval blocks a revocation

**Found by** an independent, model-run test of the clients, the console and a treasury's commands.

**How it showed.** While the second of three approvals of 500 returned cash-outs ran, `revoke` said that it was too late, and sent nothing. The third approval then made the credit.

**Cause.** `only_approves` tried the running call with 5,000 units, and took running out of them for a payout. But every approval of returns checks them all.

**Fix.** The rule now counts. A running call locks its contract, so the listed approvals are those that it found, and it is the last if its own makes them enough. The staff's call never is. If the officers have changed since it was signed, or a cancel has lapsed its proposal, what it found cannot be read, and it is taken to be the last, as before. A larger trial would only have moved the limit.

That was still a guess, and even a last approval can fail and leave the proposal pending. So `revoke` now always sends its call, and the rule only words what it says.

**Test.** [`treasury/long_approval_blocks_a_revocation`](../../tests/regression/cases/treasury/long_approval_blocks_a_revocation.py).
