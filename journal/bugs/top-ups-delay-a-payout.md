# F119: top-ups delay a payout

**Found by** an independent, model-run test of the core.

**How it showed.** A stranger's useless top-ups held up the start of a reserved payout for 5 to 8 blocks.

**Cause.** Top-ups and a board's calls shared one urgent queue, in the pool, the outbox and the leader's choice.

**Fix.** What the board of a reserved contract sends has a kind of batch of its own, which goes first. Making only useful top-ups urgent was the first idea,
and would have left the same flood with cancels.

**Test.** `no_urgent_transactions_of_a_stranger_delay_a_reserved_contracts_board` in `crates/sim/tests/cluster/admission/floods.rs`, and `tests/regression/run F119`.

**Cost.** A batch has a fourth kind, in the protocol and in format 3.
