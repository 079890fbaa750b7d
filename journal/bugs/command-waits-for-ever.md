# F130: a command waited for ever

**Found by** an independent, model-run test of the clients and the network.

**How it showed.** With no `--timeout`, a command whose call ran or waited never gave up on a node that was current and made no
blocks.

**Cause.** Every look at the call counted as progress.

**Fix.** Only a look at a higher block does.

**Test.** `looking_again_at_one_block_is_no_progress` in `crates/cli/src/send.rs`. The script takes two minutes, and shows it
whole.

**Cost, and what is left.** None.
