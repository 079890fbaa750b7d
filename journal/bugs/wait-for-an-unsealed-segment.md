# F24: wait for an unsealed segment

The project's own records admitted it.

**How it showed.** Producers waited for ever for a block in a peer's unsealed segment. Two seeds showed it, and no test aimed at the cause.

**Cause.** A node jumps to a state once a peer names its last final block, and peers looked only in their logs. See [sweeps.md](../sweeps.md).

**Fix.** Commit 0118faf has them look in their archives too. Nodes now also keep the hash of every block that they delete.

**Test.** `producers_jump_at_once_on_the_word_of_a_peer_whose_only_copy_of_their_next_block_has_no_seal` in `crates/sim/tests/cluster/rebuilding.rs`. It lets no segment get a seal, and removes those hashes, so only the archive can answer.
