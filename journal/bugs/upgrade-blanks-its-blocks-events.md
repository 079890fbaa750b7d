# F1218: upgrade blanks its blocks events

**Found by** an independent, model-run test of the SDK, ballots and the clients.

**How it showed.** The results and events of every call in the block of a short upgrade are `null`, for good.

A contract is in use while its code is replaced, with the very same interface. The calls that share the
upgrade's block succeed, but their `result` and each event's `value` are null, in the receipt and in the
archive's list. For an option, null is the JSON of "none". `Past::code_of` cannot tell on which side of the
upgrade a call ran, though it has the upgrade's position. With --control the calls pause for the upgrade.

**Cause.** `Past::code_of` is not given the receipt's position in the block.

**Fix.** Where the state cannot tell, `Snapshot::module_of` reads the block, and counts the upgrades whose receipts come before the call's. The position in the state's key would not do: under rules 5 it numbers the contract's upgrades.

**Test.** [`contracts/upgrade_blanks_its_blocks_events`](../../tests/regression/cases/contracts/upgrade_blanks_its_blocks_events.py).
