# F3239: a dividend that was put back was in the wrong year, with the wrong shares

**Found by** a model-run test of 0.6.0.

**How it showed.** A dividend of the old year was put back in the new one. `totals` counted it in the new year, and `statements` showed today's shares beside its amounts.

**Cause.** A put-back was a plain list, with the time and the register of its own call.

**Fix.** Writing the files notes when the payout began. Under rules 7 the put-back's order carries that time, and `totals` and `statements` go by it. A record has no shares, so `statements` leaves them empty on any rules.

**Test.** [`losses/put_back_misstates_the_tax_slips`](../../tests/regression/cases/losses/put_back_misstates_the_tax_slips.py).
