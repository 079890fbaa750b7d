# F3304: At a node that has just caught up, the commands take a running payout for none

**Found by** a model-run test of 0.6.0.

**How it showed.** `rekey` gave no warning, `totals` lacked the dividend, and a withdrawal was paid twice.

**Cause.** The node lacked the block that held the call, and the commands read that as nothing under way.

**Fix.** They refuse if the node cannot show a call that it lists as running or waiting.

**Test.** `treasury/synced_node_hides_a_running_payout`.
