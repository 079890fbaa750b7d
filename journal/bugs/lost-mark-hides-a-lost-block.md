# F1272: a lost mark hid a lost block

**Found by** an independent, model-run test of the fixes of starts and recovery.

**How it showed.** A lone producer whose log had lost its last blocks waited with no advice, if its mark was gone too.

**Cause.** Only a sound disk got the verdict that it lacks a block. The fix of F1015 made this disk unproven.

**Fix.** An unproven disk gets that verdict too. Its record carries the other doubt, so it still seeks the chain among followers.

**Test.** The case `recovery/lost_mark_hides_a_lost_block`, which fails without the fix.
