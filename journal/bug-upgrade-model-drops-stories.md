# W3: upgrade model drops stories

The project's own records admitted it.

**How it shows.** The model of the upgrade drops every story that the faults of 0.1.0 spoiled.

**Cause, as far as known.** `is_past_mending` was widened in commit fe44b8e, and so hides F9 to F11.

**Test.** It has none yet.

It is open, as there has been no time to try a fix.
