# F1104: a callee's payment has another contract's memo

**Found by** an independent, model-run test of the record of clients' requests.

**How it showed.** A checkout paid a shop with the memo "order-2". When a wallet contract with a memo of its own had called it, the shop's history showed the wallet's.

**Cause.** The index kept one memo for a transaction, which was the outermost contract's.

**Fix.** The ledger notes a callee's memo on the payments of that very call of it, and the index keeps it in their rows. Neither is in a root or a receipt.

**Test.** `tests/regression/run F1104`.

**Wrong guesses.** One memo for each contract, read from the receipt, would be wrong for a checkout that is called twice in one transaction.

**Cost.** A byte more for each row of the index, and the memo.
