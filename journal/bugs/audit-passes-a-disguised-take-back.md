# F1131: the audit passes a disguised take-back

**Found by** an independent, model-run test of the treasury.

**How it showed.** A take-back's line was given another name, counterparty, date and transaction, and -225 as withheld. The audit said that the books agreed with the chain.

**Cause.** Of a line of the kind `received` it checked only the amount. Most cells of the opening and closing lines were not checked either.

**Fix.** A take-back's line is built from its receipt, and its name from the register. Any other `received` line must match a call of its block in every cell but the amount. The opening and closing lines are built again and compared.

**Test.** `tests/regression/run F1131`, and `year::the_books_have_a_list_that_pays_no_cash_and_an_auditor_finds_any_altered_cell`, which alters each cell of four lines.

**Left.** A receipt does not say which of a callee's memos belongs to which payment, so any of them passes, and so does none.
