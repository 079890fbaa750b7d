# F1051: dropped key fills blocks

**Found by** an independent, model-run test of the commands and accounts.

**How it showed.** A member fills blocks for nothing, again and again through one node, by dropping the key that signs.

They add a spare key, which drops itself and sends large calls before the next block. The node takes those,
since the account can pay. A block denies those that come after the drop, and charges the spare key's own
account, which is empty. The member keeps that money for the next round. With --control the key stays.

**Cause,** from reading the code. Admission judges by the account's money, and the ledger then charges the key's own, empty account.

**Fix.** None has been tried yet.

**Test.** [`clients/dropped_key_fills_blocks`](../../known-bugs/cases/clients/dropped_key_fills_blocks.py), which is expected to fail.
