# F1133: the books omit withheld tax

**Found by** an independent, model-run test of the treasury.

**How it showed.** A list of 1,000 withheld 250 and retained the rest. The books had no line for it and said that nothing was withheld, and the audit passed them.

**Cause.** Both made lines only from changes of the fund's balance.

**Fix.** The books match the fund's records with its `Paid` events, and those with its history. Every payment of the period gets a line, and every debit must be a payment or a cancelled cash-out. That replaces finding a payment by its memo. The audit demands the same lines.

**Test.** `year::the_books_have_a_list_that_pays_no_cash_and_an_auditor_finds_any_altered_cell` on real nodes, and `tests/regression/run F1133`.

**Cost.** Books that 0.4.0 printed without such a line now fail the audit.
