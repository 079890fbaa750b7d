# F37: old outcome known to nobody

The project's own records admitted it.

**How it shows.** After a state sync a node cannot say whether an older transaction succeeded. With a small window and no archive, nobody can.

**Cause, as far as known.** A node that is no archive keeps no outcome from before its `first_height`, as docs/reference/api.md says.

**Test.** `tests/regression/cases/api/outcome_unknown_to_all.py`, which `tests/regression/run F37` runs.

**What is known.** The outcome is not lost. Among four producers with a window of 16 blocks and no archive, the id of a transfer in block 23 was unknown
at height 700, and `/v1/blocks/23/outcomes` gave it, from the producers' pieces. The node says "unknown" and where its history begins, and never `failed`.

**Made safe.** `status ID` advised "check the id", and the 404 said only "unknown". Where the history begins after block 1, both now say that it may have
taken effect earlier. No command decides by an id: a rerun and `--id` ask by nonce, which the state keeps for ever, and pay nothing if it is used.

The rest is open. Finding any id needs an index of 14 bytes a transaction for ever, twice what a producer among 60 keeps of the history
itself. That index is what an archive is.
