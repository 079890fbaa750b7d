# F1663: reminder blocks every take back

**Found by** an independent, model-run test of the second fixes of approvals and bank runs.

**How it showed.** Twenty members never claim their dividend, and all their links expire. The board invites five scattered
ones again. `take-back --all` should then empty the other fifteen. The ledger holds up one account in a gap
of the new batch, which the command does not know. So the whole order fails as too early, for 90 days, also
for the fourteen that nothing holds up, and nothing says which account is the cause.
With --control four are invited again.

**Cause.** Since the fix of F1281, which kept a stranger from killing nodes, the ledger files an invitation as at most four ranges. The command still goes by the exact ones.

**Fix.** The ledger keeps the invited ranges exactly, in a tree with 256 slots to a node. A range writes at most seven rows, and an account is looked up in four. This replaces both the closing of gaps and the merging of ranges.

**Test.** [`treasury/reminder_blocks_every_take_back`](../../tests/regression/cases/treasury/reminder_blocks_every_take_back.py), and a comparison with a plain list in `invited.rs`.
