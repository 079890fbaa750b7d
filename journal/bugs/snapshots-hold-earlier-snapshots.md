# F1724: a snapshot holds every earlier one

**Found by** the project's own records, which admitted that [nested snapshots stall a pruning](pruning-remembers-too-much.md).

**How it showed.** A contract that kept its own storage again and again, even under one key, never freed any version.

**Cause.** Kept snapshots lie in the contract's storage, so each new one linked to all before it. Nothing could open those.

**Fix.** For a call that pins rules 5, a snapshot leaves them out.

**Test.** `memory::a_snapshot_that_is_replaced_is_not_held_by_the_next` in the ledger. Tests that hoarded versions under one key now use a key for each.

**Left.** Such a hoard still pays less than it holds, which is F34, and probably slows a pruning as much.
