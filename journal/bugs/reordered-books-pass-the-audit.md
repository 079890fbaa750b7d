# F1638: reordered books pass the audit

**Found by** an independent, model-run test of the fixes of the engine, the index and the audit.

**How it showed.** The audit passes books whose balances hide that the treasury was empty.

An officer withdraws all 10,000 coins, and pays them back later. In the books the two lines are swapped, and
the column `balance` is added up again. They now say that the treasury held 10,000 after the withdrawal and
20,000 after the deposit, and never less than 10,000. The audit holds a balance only against the line above,
and does not check the order of the lines, so it says that the books agree with the chain. --control changes
the same two balances but keeps the order.

**Cause,** from reading the code. It files the lines by height, and holds each balance only against the line above.

**Fix.** The lines must follow the order of their blocks, and within a block that of their receipts, with a call's value before its payments. The order of one transaction's other lines is not checked.

**Test.** [`backup/reordered_books_pass_the_audit`](../../tests/regression/cases/backup/reordered_books_pass_the_audit.py).
