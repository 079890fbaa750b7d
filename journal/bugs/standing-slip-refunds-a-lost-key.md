# F2315: a standing slip refunds a lost key

**Found by** a reading of the fund, while F2025 was being fixed.

**How it showed.** The sheet that gave Ada a new key had her lost one in Ben's row. Her cash-out was cancelled before that was corrected, and its coins went to the lost key.

**Cause.** The fund took the address's present holder for its true owner. The chain holds just the same after a true correction.

**Fix.** See [refunds in doubt](../refunds-in-doubt.md).

**Test.** [`treasury/standing_slip_refunds_a_lost_key`](../../tests/regression/cases/treasury/standing_slip_refunds_a_lost_key.py).
