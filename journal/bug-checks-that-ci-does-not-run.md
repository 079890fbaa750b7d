# W6: checks that CI does not run

The project's own records admitted it.

**How it shows.** CI runs neither the larger model checks, the test of 3,000 nodes nor the planted bugs, and every sweep of 100,000 seeds since 0.1.0 has had failures.

**Cause, as far as known.** They are left out of `.ci/run`.

**Test.** It has none yet.

It is open, as there has been no time to try a fix.
