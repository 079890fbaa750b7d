# F1051: dropped key fills blocks

**Found by** an independent, model-run test of the commands and accounts.

**How it showed.** A member fills blocks for nothing, again and again through one node, by dropping the key that signs.

They add a spare key, which drops itself and sends large calls before the next block. The node takes those,
since the account can pay. A block denies those that come after the drop, and charges the spare key's own
account, which is empty. The member keeps that money for the next round. With --control the key stays.

**Cause.** Admission judges by the account's money, and the ledger then charges the key's own, empty account.

**Fix.** While a drop or an objection of an account is pending, or a waiting change is within a minute of taking the key, a node takes only 8 small transactions of that account, and answers `busy` to the rest. A drop that follows large calls already waits behind them.

Charging the account for a denied transaction was rejected, since a thief who has been shut out could then burn the member's money. A member who sends the drop to another node still gets room for nothing, as does anyone who shows one balance to every node. So does one whose own board replaces the key with no delay.

**Test.** [`ledger/dropped_key_fills_blocks`](../../tests/regression/cases/ledger/dropped_key_fills_blocks.py).
