# F1725: reading a balance passes staged credits, uncounted

**Found by** an independent, model-run test of the engine, as a lead.

**How it showed.** In the sandbox, 400 computations each staged a credit for the same 3,000 accounts, and never ended. While another payout was being folded, a block of 3,000 transfers that those
accounts could not pay took 286 ms, against 10 ms with one such computation.

**Cause.** An account's credits lie together, so `Layers::take` reads the staged ones to find the published ones.

**Fix, in part.** Under rules 5 a call's effort counts those that it passes, so such calls wait.

**Test.** `folding::reading_a_contracts_balance_counts_the_unfinished_payouts_that_name_it` in the ledger.

**Left.** A transfer cannot wait. One reads credits only if its sender's base falls short, and 30,000 such senders would by this rate take 3 s, after five hours of staging. That belongs with [F116](deep-accounts-slow-blocks.md).
