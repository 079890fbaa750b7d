# F26: slow code loses short slots

The project's own records admitted it.

**How it shows.** At blocks of 200 or 300 ms, a flood of slow code can lose slots. It was not seen at 2 s.

**Cause, as far as known.** Unknown. See [leaders-cut.md](leaders-cut.md). An independent, model-run test did not reproduce it at 2 s blocks.

**Test.** It has none yet.

It is open, as there has been no time to try a fix.
