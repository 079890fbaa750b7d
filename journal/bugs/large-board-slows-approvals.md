# F2106: large board slows approvals

**Found by** an independent, model-run test of the engine and of late approvals.

**How it showed.** Approvals by a board of 255 take many times what they weigh, so one block of them outlasts its slot.

A stranger seats 255 keys of their own on a contract's board, and each approves an upgrade and then another.
From then on each approval searches the board once for every approval and every withdrawal on record, but
weighs what a cancel does. The stranger sends a block of them, for one coin. Its processor time, signatures
included, is held against that of a board of two. With --control both boards have two.

**Cause.** crates/ledger/src/engine/upgrades.rs `approve_upgrade` runs `board.members.contains` for each of up to 255 approvals and 255 withdrawals, and `deciders` and `term` read the 8 KiB board several times. That takes about 110 µs, and the transaction weighs 24 µs. A block of 18,000 takes 2 s or more of one core for under a coin, and `capacity_units` then halves for everyone. `stop` has the same search.

**Fix.** A change of the board ends its term, so former members are dropped once for each term, and not by every approval. Rules 4 keep the search.

**Test.** [`contracts/large_board_slows_approvals`](../../tests/regression/cases/contracts/large_board_slows_approvals.py).
