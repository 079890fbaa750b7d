# F2558: a chain that lost blocks under 0.5.0 must keep its guard

No bug showed. Within a timeline every certificate is a fact, but 0.5.0 lost blocks without beginning one. So the upgrade could have removed what protected such a chain. See [timelines](../timelines.md).

**Test.** [`upgrade/chain_that_lost_blocks_keeps_its_guard`](../../tests/regression/cases/upgrade/chain_that_lost_blocks_keeps_its_guard.py).
