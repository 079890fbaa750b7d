# F3228: one American account that was typed as a number lost its zeros

**Found by** a model-run test of 0.6.0.

**How it showed.** In a workbook's column of text, one cell held the number 987654 for the account 000987654. The file paid that other account.

**Cause.** The guard of F3043 was satisfied by any one account that began with 0.

**Fix.** If any account begins with 0, each cell that is stored as a number is refused, unless its format shows all its digits. A CSV file does not say which cells were numbers, so this cannot be seen in one.

**Test.** [`bank/one_american_account_loses_its_zeros`](../../tests/regression/cases/bank/one_american_account_loses_its_zeros.py).
