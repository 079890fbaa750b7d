# F1054: the advised cancel misses the account

**Found by** an independent, model-run test of the connectors.

**How it showed.** After an unknown outcome, a member ran the `cancel --nonce N` that was printed. It reported success, they paid again, and the shop got both payments.

**Cause.** The advice left out `--account`, so the command cancelled that nonce of the key's own account.

**Fix.** One function writes the command for all three messages that advise it, with the account and the key file. `cancel` names the account whose nonce it has settled. The advice to object, and the refusals of `cancel` and `top-up` for another sender, name the account too. The node's URL is not repeated: it may hold a secret, and that node is often the one that failed.

**Test.** `tests/regression/run F1054`.
