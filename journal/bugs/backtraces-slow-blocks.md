# F142: backtraces slow blocks

**Found by** an independent, model-run test of the core.

**How it showed.** A flood of calls that overflow the stack made blocks take longer than their slot.

**Cause.** A failure built all 1,024 named frames and kept 16, and effort counted none.

**Fix.** `Machine::backtrace` gives an iterator, so only the frames that are kept are built.

**Test.** `crates/vm/tests/backtrace.rs` counts the allocations. The flood itself has no script, and was not run again.

**Cost.** None.
