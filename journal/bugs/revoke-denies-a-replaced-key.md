# F1147: `revoke` says that a completed `replace-key` was revoked

**Found by** an independent, model-run test of the treasury.

**How it showed.** An officer who revoked too late was told that the proposal "was revoked already, or has lapsed". The key then took the account.

**Cause.** The commands asked the three contracts, and took absence for an answer. The API listed only open motions.

**Fix.** A node finds a motion by its id, under any rules, and `approve` and `revoke` ask it. At a node of 0.4.0 they say that they cannot tell.

**Test.** `a_new_board_needs_its_own_approvals_and_is_told_what_has_been_done` in `crates/cli/tests/nodes/treasury/motions.rs`, and the case `treasury/revoke_denies_a_replaced_key`.

**Cost, and what is left.** Motions lie by their deadlines, so the search reads a guardian's motions, 10,000 to a request. The contracts' own proposals
still have no such look-up.
