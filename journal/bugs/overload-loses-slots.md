# F3289: an overloaded chain loses slots

**It is open.** It costs time and nothing else.

**Found by** a model-run test of 0.6.0.

**How it shows.** Producers that lack a quarter of the processor time which their load needs stop running blocks in parts, and lose up to half of the slots.

**Cause.** The capacity counts only a block's transactions. A late block runs in series with the votes and with the next block's work ahead, so the next is late too. A leader that is a little slower than the majority also lost its round.

**Tried.** A late voter now waits longer for its leader, which saves rounds but no slots. Smaller blocks fill the slots, but carry less. See [brakes that outlast their reason](../brakes.md#an-overloaded-chain).

**Test.** [`limits/overload_loses_slots`](../../tests/regression/cases/limits/overload_loses_slots.py). It shows only at a rate that suits the machine.
