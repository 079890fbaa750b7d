# F315: calls that are dear by their depth park cheap ones

**Found by** an independent, model-run test of the ledger and the engine.

**How it showed.** Ten calls of 1,100 units parked all 100 calls of 10 units to another contract, at blocks of 2 s.

**Cause.** The fix of F212 knew only bytes, and only one run. Each later run was again judged by its units, at 5 ms, and counted as 120.

**Fix.** Depth counts like bytes there. And once a run has been far dearer than it looked, a later call of that block needs room for twice its units at that rate.
Sixteen times, as for the estimate, was tried first, and parked the cheap calls at blocks of 200 ms.

**Test.** `calls_that_are_dear_by_their_depth_park_no_cheap_call` in `crates/ledger/tests/ledger/depth.rs`, and `tests/regression/run F315`.

**Cost.** In such a block, honest calls that prepay many units are parked a little sooner.

**What is open.** Another independent test parked the cheap calls with 400 calls of 6 units, each of which walks 512 branches to learn that it cannot pay for them.
They look cheaper than the honest ones, so no judgement by units can keep them out. There was no time for another design. `ledger/unpaid_reads_park_cheap_calls` shows it.
Under [the truer count of effort](../truer-effort.md) 400 such calls park none, and the case passed. That was no fix: 3,000 park all 100, so the case now sends that many.

**Weighed again for rules 5, and not built.** A lookup could stop at the depth that it can pay for, or each contract could have a share of the new calls' effort. Either would pass the case.
But by the rates, 5,300 plain calls of 40 units, each to a contract of its own, use that effort up for about 0.5 coins, and nothing tells them from honest ones. So either would only triple the price of one block's delay.

An independent, model-run reading called that a judgement of cost, and no proof.
