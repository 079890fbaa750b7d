# F2342: withheld tax is called a shortfall

**Found by** an independent, model-run test of a treasurer's year.

**How it showed.** While a dividend runs, the tax that it withholds is taken for spent, and the treasury is said to be short. The treasury holds 10,000 coins, and shares all of them with 25% withheld. While that runs, the treasurer pays the 2,500 of tax, as the manual's next step says. The command refuses, because "the treasury will be 2500 short, once it has paid the dividend". In truth it then holds just those 2,500.

**Cause.** crates/treasury/src/ahead.rs takes a dividend's gross amount off the balance, so what it withholds counts as spent. By reading, web/client/board.ts does the same.

**Fix.** What is withheld now goes into [a pot](../pots.md), so no ordinary payment can count on it. A withdrawal from the pot is told that the payout must end first.

**Test.** [`treasury/withheld_tax_is_called_a_shortfall`](../../tests/regression/cases/treasury/withheld_tax_is_called_a_shortfall.py).
