# F1720: guaranteed steps load large modules

**Found by** looking for the mistake of [F1070](callees-outlast-the-slot.md) elsewhere.

**How it showed.** In the fast profile, computations that each have a large module of their own cost the chain many slots.

**Cause.** Each of a block's 25 guaranteed steps may load a module, which counts as 26 ms. `check_pace` counts only their instructions. Slots of 2 s have time for it.

**Fix.** None yet. A group could take only as much code as its slot can load. But about 80 such computations would then keep every other unreserved one from starting, where that takes 500 today.

**Test.** `known-bugs/run F1720`, which is expected to fail.
