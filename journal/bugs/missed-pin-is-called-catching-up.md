# F2762: a missed pin is called catching up

**How it showed.** A follower had a mistyped hash of a committee. At block 72, `status` said that it was "behind, and is catching up to block 72". Only one line of its log named the hash.

**Cause.** A node that was not ready, and had word of the chain, had no other activity to report.

**Fix.** It has one of its own, which its status and its refusals give.

**Test.** [`recovery/missed_pin_is_called_catching_up`](../../tests/regression/cases/recovery/missed_pin_is_called_catching_up.py).
