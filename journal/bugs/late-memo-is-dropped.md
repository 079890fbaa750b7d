# F1637: late memo is dropped

**Found by** an independent, model-run test of the fixes of the engine, the index and the audit.

**How it showed.** A contract's payment loses its memo if 16 KiB of events came first, even if a callee made those.

docs/reference/members.md: "each payment has the memo that its payer gave in that call." A checkout calls a
contract that logs 16 KiB of events, and then pays a shop with the memo "order-2". The history reads the
outermost contract's memo from the receipt, which holds only the first 16 KiB, so the shop gets the money
with no reference. The same archive lists the `Memo` among the checkout's events. With --control the callee
logs less.

**Cause.** The index read the outermost contract's memo from the receipt, which holds only the first 16 KiB of events.

**Fix.** The index and the audit also look among the later events. No rule changes.

**Test.** `tests/regression/run F1637`.

**Cost.** An archive reads a call's later events once more. Blocks that it has already indexed stay as they are.
