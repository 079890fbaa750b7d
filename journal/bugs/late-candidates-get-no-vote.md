# F1207: late candidates get no vote

**Found by** an independent, model-run test of contracts' authors and the clients.

**How it showed.** Neither the TypeScript client nor the console could cast a lone mark for a candidate past the 256th.

**Cause.** `prepareVote` sent a lone mark with `cast_vote`, whose choice is one byte.

**Fix.** It sends every vote with `cast_marks`, as the command does.

**Test.** `tests/regression/run F1207`.

**Cost.** Five more bytes in a vote.
