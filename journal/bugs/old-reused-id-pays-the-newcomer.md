# F1008: an id that 0.3.0 reused pays the newcomer unasked

**Found by** the project's own records, from which an independent, model-run test made a script.

**How it showed.** A leaver's refund went to the next holder of her id.

**Cause.** A later import overwrote the id's trace, and 0.3.0 kept no mark that it had been shared.

**Fix.** The record of the leaver's address still has the id. `pay` and `bank export` doubt an id with which someone left from another address than its latest holder's. That misses a leaver whose address was given up again under another id. Doubting every id with an old trace was weighed, but would refuse each member whom an old import had moved.

**Test.** `tests/regression/run F1008`.

**Cost.** Both commands read all former addresses.
