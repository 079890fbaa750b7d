# F2630: a dividend pays out withheld tax

**How it showed.** A list withholds 2,250 coins. The next dividend shares them among the members, though the cooperative owes them.

**Cause.** The fund knew one balance, and set coins aside only for cash-outs.

**Fix.** [Pots](../pots.md).

**Test.** [`treasury/withheld_tax_is_paid_out`](../../tests/regression/cases/treasury/withheld_tax_is_paid_out.py), and [across an upgrade](../../tests/regression/cases/treasury/pots_add_up_across_the_upgrade.py).
