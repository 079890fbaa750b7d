# F386: a newcomer is shown another member's vote

**Found by** an independent, model-run test of the changes to the treasury and its commands. The fix of F344 caused it.

**How it shows.** In the story of F200, the newcomer's statement says that she voted with the other member's 900 shares. She cannot vote, and the tally is right.

**Cause.** 0.1.0 recorded too little to tell her from a member whom it only moved, whose counted vote F344 was about.

**Fix.** Neither is shown the row, and both are told that it is unknown. See [Calls that carry their context](../calls-with-context.md).

**Test.** `tests/regression/run F386`.
