# F1880: a stranger's upgrade freezes a contract that reads theirs

**Found by** an independent, model-run test of the fixes of waiting calls.

**How it showed.** A vault named a stranger's feed among its reads. During an endless upgrade of the feed, one call that reached it held up the vault's withdrawals, its board and its own upgrade.

**Cause.** The fix of F1217 took a name among `reads` for trust. It also trusted a callee of the same deployer whose authority had gone to someone else.

**Fix.** A callee is trusted only if it has the caller's deployer and the same deciders, who can stop its upgrade. A sleeping line asks that again whenever it is looked at. The deciders alone would not do, since a stranger could begin an upgrade and then hand them its authority.

**Test.** The case `contracts/sleeping_line_locks_out_its_owner`.

**Cost.** A call that waits for another owner's contract is passed even if that is among its reads, and so can be late. A board still waits behind an upgrade that it has approved itself.
