# F1541: inviting again leaves the earlier link working

**Found by** the project's own records, which admitted it.

**How it showed.** A link had gone astray and the board sent another. The first then claimed the account, and spent its dividend.

**Cause.** A link works until it expires or is voided, and `invite` voids none.

**Fix.** The ledger keeps the invited ranges exactly, in a tree with 256 slots to a node. A range writes at most seven rows, and an account is looked up in four. Each slot has the date of its latest batch, and a link of any earlier one is void. Batches of rules 4 void none, since their members may hold only the earlier link.

A claim reads four more rows. A treasurer who invites everyone again must now send every new link.

**Test.** [`treasury/earlier_link_still_claims`](../../tests/regression/cases/treasury/earlier_link_still_claims.py), and the model in `crates/ledger/tests/ledger/authority/terms/model.rs`.
