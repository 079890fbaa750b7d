# F156: a slow clock kept the earlier vote

**Found by** an independent, model-run test of the clients, commands and sheets.

**How it showed.** With a clock 5 s slow, a vote that corrected another within one slot failed, and the first stood.

**Cause.** A clock outside the bound was replaced by the block's time less the time taken, so the slower command got the earlier
date.

**Fix.** No date depends on the time taken ([F155](slow-reply-backdates-vote.md)), but two that see one block would then be
equal. I tried letting a wrong clock count a hundredth beyond the bound, and two commands 50 ms apart still tied. So a command
that has had to correct the date waits until a block holds its vote, even with `--wait none`, and the next is dated past it.

**Test.** `crates/treasury/tests/vote_dates.json` holds both clients to the rule. Only the script shows the waiting, since it
needs a false clock.

**Cost, and what is left.** A program with a wrong clock that prepares two votes within a slot gets one date for both. The second
to arrive fails, and says so.
