# F1278: a rolled-back founder went on alone

**Found by** an independent, model-run test of the fixes of starts and recovery.

**How it showed.** One producer of four came back from a snapshot of when it was alone, without its mark. It replaced final blocks while its seeds were down.

**Cause.** An unproven disk counted as proven once every other producer that it knew of had answered, and it knew of none.

**Fix.** It also waits for each of its seeds, unless it is linked to a producer that is free of that doubt. Its log names the silent ones.

**Test.** The case `recovery/unproven_founder_goes_on_alone`, which fails without the fix.

**Cost.** If every producer has lost its mark, one dead seed holds them up until it is taken off the list, or they get `--trust-disk`.

**Left.** A founder that lists no seeds, and that nobody dials in time, still goes on. Nothing tells it from a lone producer in a new container.
