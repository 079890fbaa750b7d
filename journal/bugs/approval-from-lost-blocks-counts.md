# F2750: an approval from lost blocks counts

**Found by** reading, while orders were made to end at a restart.

**How it showed.** An officer signs a grant on blocks that hold one cancel, and a restart loses them. The officer approves again, and cancels that call. The first copy then arrives, names one cancel as the chain does, and pays. The same held for the officers' term and the register's revision.

**Cause.** A basis was made of counts, and two histories can reach one count by different events.

**Fix.** They cannot reach it at the same time. The register and the ledger record when each count was reached, and a basis's `revocations` is no earlier than the events that it names. An approval lapses if an event that bears on it is later than that. A basis from blocks that survive passes, and it keeps its 20 bytes.

**Not chosen.** Making the counts jump to the clock: users name revisions, and contracts walk through the cancels. Naming the timeline: that ends approvals from blocks that survive too. Dating a basis by the time of reading: two runs of one command would sign different calls.

**Test.** The last four in [`lapses.rs`](../../crates/treasury/tests/sandbox/lapses.rs).
