# F2762: a missed pin is called catching up

**How it showed.** A follower had a mistyped hash of a committee. At block 72, `status` said that it was "behind, and is catching up to block 72". Only one line of its log named the hash.

**Cause.** A node that is not ready, and has word of the chain, has no other activity to report.

**Test.** [`recovery/missed_pin_is_called_catching_up`](../../tests/regression/cases/recovery/missed_pin_is_called_catching_up.py).
