# F142: backtraces slow blocks

An independent, model-run test of the core found it.

**How it shows.** A flood of calls that overflow the stack makes blocks take longer than their slot.

**Cause, as far as known.** `crates/ledger/src/execution.rs` builds all 1,024 named frames and keeps 16, and effort counts none.

**Test.** It has none yet.

It is open, as there has been no time to try a fix.
