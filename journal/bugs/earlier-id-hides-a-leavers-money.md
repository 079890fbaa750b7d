# F2344: earlier id hides a leavers money

**Found by** an independent, model-run test of a treasurer's year.

**How it showed.** A leaver's statement lacks her money and a take-back, if it is asked for by her earlier id. Ada never claimed her account, and the board took her dividend back. Her id was corrected from 1001 to 1101, she got a second dividend, and she left. She turns up with a letter that has her old id. That statement lists both dividends as paid to her, but neither the take-back, by which the treasurer should repay her, nor her account and its balance. It has always been the same account.

**Cause.** `earlier_addresses` in report.rs keeps only the former rows with the id that was asked for, or the present one, and a leaver has none.

**Fix.** A leaver's statement also follows each address at which a dividend or a list paid them. One who was never paid at their last address is still not followed there from an earlier id.

**Test.** [`treasury/earlier_id_hides_a_leavers_money`](../../tests/regression/cases/treasury/earlier_id_hides_a_leavers_money.py).
