# F1004: client deploys a shared prefix

**Found by** an independent, model-run review of the project's own records.

**How it showed.** A contract whose two collections share a prefix is deployed through the API, and a debt reads as a deposit.

It is built with plain `cargo build`, and only the command `contract deploy` would have checked it. With
--control the prefixes differ.

**Cause,** from reading the code. Only `contract build` and `contract deploy` check the module's records of its collections.

**Fix.** The check moved from the devkit to the ledger, and a node makes it before it accepts or simulates a deployment or an upgrade. It is no rule of blocks, so chains on rules 4
have it too. A module that `contract build` made has no records, and costs one pass over its sections' headers.

**Test.** [`contracts/client_deploys_a_shared_prefix`](../../tests/regression/cases/contracts/client_deploys_a_shared_prefix.py).
