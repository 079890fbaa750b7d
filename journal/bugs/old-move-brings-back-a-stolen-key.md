# F2770: An old `move` brings back a stolen key

**How it showed.** A member moved to a second key, which was stolen, and then to a third. The treasurer ran the first `move` again. That brought the stolen key back with no question, and her refund went there.

**Cause.** `move` inferred from a member's own retired address that an undoing was meant. Release 0.5.0 did so too.

**Fix.** `move` and `rekey` are now one piece of logic, and ask for `--not-lost` as `correct` does. Scripts that move a member back must add it.

**Test.** [`treasury/old_move_brings_back_a_stolen_key`](../../tests/regression/cases/treasury/old_move_brings_back_a_stolen_key.py).
