# F33: cheap to outbid

**Found by** the project's own records, which admitted it.

**How it showed.** For 0.2 coins a minute, anyone could outbid an unreserved payout for hours, with its contract locked. A tip of one base unit more was enough.

**Cause.** All of a block's spare units went by tip. Only one step in 20 blocks was promised.

**Fix.** Under rules 7, every second block gives its spare units to the call with the most coins behind it, whatever the tips. A call that a board's call waits for has the board's standing. See [stakes](../stakes.md), which also says what a stranger can still do.

**Test.** [`ledger/outbid_while_locked`](../../tests/regression/cases/ledger/outbid_while_locked.py), and `stakes.rs` in the ledger's tests, which shows the same calls starving under rules 6.

**Judged to be no bug, twice.** The promises gave the spare units to the highest tip, and they held. For rules 5 an equal share of some blocks was weighed and not built, since a stranger can fill the other 499 places for about a coin.
