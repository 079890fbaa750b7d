# F3306: a withdrawal from a pot repeats a like one

**Found by** a model-run test of 0.6.0.

**How it showed.** One officer paid the tax office 250 with `withdraw --from tax`, and another paid it 250 with a plain `withdraw`. Neither gave `--id`, and nothing stopped the second.

**Cause.** The check compared whole kinds of payment, and a draw from a pot is another kind than a withdrawal.

**Fix.** It compares the recipient and the amount, and so does the check of respelt ids. The name that the command makes up no longer depends on the pot, so the fund pays only one of two that are sent at the same moment.

**Test.** [`treasury/withdrawal_from_a_pot_repeats_a_like_one`](../../tests/regression/cases/treasury/withdrawal_from_a_pot_repeats_a_like_one.py). It does not cover two commands at the same moment.
