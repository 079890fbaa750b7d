# F1529: a price that nobody can pay is accepted

**Found by** the project's own records, which admitted it.

**How it showed.** One unit came to cost more than all the chain's money, with no question, and the richest key could not pay.

**Cause.** Nothing compares a new price with the old one, or with the money that exists.

**Fix.** `chain propose` and every node refuse a rise after which all the chain's money would not pay for one full block. That is no rule of the ledger, so it holds under rules 4 too.
A lower price can still be too high for some, which only the producers can judge.

**Test.** `changes::a_price_may_not_rise_until_all_the_money_would_not_fill_a_block` in the ledger, and `tests/regression/run F1529`.
