# F3237: after a restore, officers without notes paid a bank dividend again

**Found by** a model-run test of 0.6.0.

**How it showed.** Two of five officers paid a dividend by bank, and a restore lost it. Two others saw that it was missing, and paid it in coins.

**Cause.** The only guard was a note on the machines of those who had taken part.

**Fix.** Under rules 7 the fund itself pays nothing after a loss until its board has reconciled it: [the hold](../the-hold.md).

**Test.** [`losses/officers_without_notes_pay_a_bank_dividend_again`](../../tests/regression/cases/losses/officers_without_notes_pay_a_bank_dividend_again.py), and `hold` among the treasury's sandbox tests.
