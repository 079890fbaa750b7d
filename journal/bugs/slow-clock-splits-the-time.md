# F341: a slow clock that falls further splits the time

**Found by** an independent, model-run test of the changes to the ledger and the clocks.

**How it showed.** Three of five producers were up. One's clock was 90 s slow, it restarted, and the clock then fell to 200 s slow. There were 10 blocks in 20 slots.

**Cause.** The fix of [F311](lone-clock-takes-the-chain-ahead.md) has each producer bound its time from when it began to follow a lone clock. The one that restarted began from the chain's time, 36 s earlier, and could not follow when the others went back to theirs.

**Fix.** Letting the bound follow the kept time down cleared this script. Then [F342](slow-clock-catches-up-and-stalls.md) was found, and F311's fix was undone.

**Test.** `tests/regression/run F341`.

**Cost.** F311 is open.
