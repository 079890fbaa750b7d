# F2600: a later rise of the price passes the printed greatest fee

**Found by** reading, when F1237 was fixed.

**How it showed.** A command printed the most that a dividend could cost. A rise of the price was then proposed, and took effect before a block held the call, which paid the new price.

**Cause.** The command counted every rise that had been proposed, but the signed call named no price.

**Fix.** Under rules 6 a transaction may sign a `max_price`. At a higher price it fails, and pays for its size at its own: charging the new price for that could still pass the figure.
An expiry was the other option, but it would fail calls in every halt, and a rise can take effect within seconds.

**Test.** [`treasury/later_price_rise_passes_max_fee`](../../tests/regression/cases/treasury/later_price_rise_passes_max_fee.py).
