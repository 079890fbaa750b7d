# F423: an approval that the upgrade voids is taken for the call that pays

**Found by** an independent, model-run test of the treasury.

**How it showed.** 0.2.0 acknowledged a last approval, and a block first held it after the upgrade, behind a payout. Another officer's `approve` said "already under way" and sent nothing. Nothing was paid.

**Cause.** The fund refuses such an approval, since it may have been revoked. The commands' reading of the line knew only of recorded revocations.

**Fix.** They try every approval that names no count of revocations. A trial cannot tell one that the old release held, which counts, so they then look at the rules of the block that holds it.
A waiting call's status gives that block as `held_height`.

**Test.** `tests/regression/run F423`. With `--control` the old release holds the approval.

**Cost.** A trial for each such approval in line, and one whole block for each that may be void.
