# F2236: cancel makes a first approval the last

**Found by** an independent, model-run test of the fixes of backups and of the console.

**How it showed.** After a cancel of something else, a first approval that runs is taken for the last.

Two of three officers must approve the credit of 500 returned cash-outs, so Ann's proposal is a long call.
Meanwhile Cy cancels a withdrawal, which lapses nothing of hers. Her `revoke` now sends nothing, and says that
the credit "is being carried out". It is not, and her approval stands. With --control Cy cancels nothing.

**Cause.** treasury/src/fate.rs `only_approves` (and by reading line.ts `isLast`): `is_first` wants `given.cancels == now.cancels`, but under rules 5 the cancel of another proposal's call lapses nothing. So a running first approval is called the last, and `revoke` says that it "is being carried out". It is a neighbour of the known issue about a proposal that has lapsed; here nothing has. Without the cancel `revoke` sends nothing either, but does not say that.

**Fix.** After a cancel, the commands and the client ask the view `fate`. Unless that shows a lapsed proposal, the running call found none, and is the first approval. The modules of 0.4.0 lack the view, and keep the old rule. `revoke` still sends nothing for such a call, and advises `cancel`.

**Test.** [`backup/cancel_makes_a_first_approval_the_last`](../../tests/regression/cases/backup/cancel_makes_a_first_approval_the_last.py).
