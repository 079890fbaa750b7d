# F3224: a file was written again while its credit awaited approval

**Found by** a model-run test of 0.6.0.

**How it showed.** One officer gave a mistaken file to `bank return --rejected` and deleted it. Before the second approval, another ran `bank files`, got that file too and uploaded it. Its member had the money and the coins.

**Cause.** `bank files` left out only the rows of credits that were final.

**Fix.** It also leaves out those of any credit that is uploaded and not revoked, or is paid but not final, and names that credit.

**Test.** [`bank/bank_file_repeats_a_proposed_credit`](../../tests/regression/cases/bank/bank_file_repeats_a_proposed_credit.py).
