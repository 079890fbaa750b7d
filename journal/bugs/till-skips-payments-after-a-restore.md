# F1053: the till skips payments after a restore

**Found by** an independent, model-run test of the clients.

**How it showed.** After a restore that lost only empty blocks, the till never booked a new final payment, and said nothing.

**Cause.** A cursor was a bare place at the chain's end. The restored chain took it for one of its own.

**Fix.** A cursor of a history or of events lies just after the last thing read, and has that block's hash. [The entry on cursors](../cursors.md) has the design. `api/cursor_outlives_its_block` covers events, undone blocks and older cursors.

**Test.** `tests/regression/run F1053`.

**Cost.** Each page looks up two or three blocks' hashes. Archives of 0.4.0 refuse the new cursors.
