# F84: the fee account's history missed open calls

**Found by** an independent, model-run test of consensus, storage, catching up and followers.

**How it showed.** While calls waited or ran, the fee account's entries added up to less than its balance.

**Cause.** A call's fee for its size arrives when a block first holds it, and was booked when the call ended.

**Fix.** Each part is booked in the block in which it arrives. An earlier release's index has no hint of such blocks, so it is
made again. The new one also names the payee of a contract that paid just one, which was null.

**Test.** `the_fee_accounts_history_adds_up_while_calls_are_open_and_after_they_end` in `crates/cli/tests/nodes/api/commands.rs`.

**Cost, and what is left.** An archive runs the chain once more after the upgrade, and the route answers 503 until then.
