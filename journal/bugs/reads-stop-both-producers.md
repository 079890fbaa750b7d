# F1276: two clients' reads stopped both producers

**Found by** an independent, model-run test of the fixes of starts and recovery.

**How it showed.** Two producers had different bad sectors. A read stopped each, and after their restarts both stayed at block 0.

**Cause.** The fix of F1127 stopped a node so that its next start would mend the state, and took for granted that a peer still had one.

**Fix.** Each of two producers replays its own history, as a lone one does. Any other producer keeps the note of damage, and stops only once it hears a majority with a state that does not include itself.

**Test.** The case `recovery/reads_stop_both_producers`, which fails without the fix.

**Cost.** One of two producers now replays its whole history even where its peer could have sent a few chunks. The same may happen with three.

**Left.** The producers do not agree on who stops. If all of four meet damage before any sees another go, all stop.
