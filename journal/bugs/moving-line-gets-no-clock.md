# F2307: a line that is moving at the move to rules 5 gets no clock

**Found by** an independent, model-run test of deadlines and late copies.

**How it showed.** An old relayed bid waited in an auction's line behind a direct call. Both ran under rules 5, and the bid was told the earlier time.

**Cause.** The move gave a clock only to lines that were locked.

**Fix.** A moving line gets a clock at zero, which each call that it runs brings up to date. The time of its first direct call would have made timely relayed calls ahead of that late.

**Test.** [`contracts/moving_line_gets_no_clock`](../../tests/regression/cases/contracts/moving_line_gets_no_clock.py).
