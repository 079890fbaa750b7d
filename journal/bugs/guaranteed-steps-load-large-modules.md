# F1720: guaranteed steps load large modules

**Found by** looking for the mistake of [F1070](callees-outlast-the-slot.md) elsewhere.

**How it showed.** In the fast profile, computations that each have a large module of their own cost the chain many slots.

**Cause.** Each of a block's 25 guaranteed steps may load a module, which counts as 26 ms. `check_pace` counts only their instructions. Slots of 2 s have time for it.

**Fix.** None yet. A group could take only as much code as its slot can load. But about 80 such computations would then keep every other unreserved one from starting, where that takes 500 today.

Three more ways were reasoned about, and not built:

| Way | Why not |
| --- | --- |
| Count loading in `check_pace` | A slot of 300 ms has time for two or three of the worst modules, so the fast profile would have about 50 places, or a step in 200 blocks |
| Ration only the code beyond an equal share of each group's budget | This looks workable, and only large modules would wait. It needs a further kind of claim in the lines, or one such call holds up every other claimant |
| Keep every live computation's module loaded | 500 of the worst take 8 GB |

**Test.** `tests/regression/run F1720`, which is expected to fail.
