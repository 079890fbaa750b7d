# F183: a slow clock and a slow link backdate a vote

**Found by** an independent, model-run test of the clients.

**How it showed.** On one device with a slow clock, a vote over a slow link was dated before the earlier vote that it corrected.

**Cause.** The fix of F155 corrected a slow clock only when the node was prompt, so the date could fall.

**Fix and cost.** Those of [F182](fast-clock-late-vote-wins.md): nothing is signed.

**Test.** The last case of `crates/treasury/tests/vote_dates.json`, and `tests/regression/run F183`, which meets that refusal, votes again over a fast link, and checks the tally.
