# F1012: return finds its coins spent

**Found by** an independent, model-run review of the project's own records.

**How it showed.** A dividend spends the coins of a cash-out that is in a bank run, so its return cannot be credited.

Ann hands in 500 coins, and the run is exported. The board shares out what the treasury shows as free. The
bank then returns Ann's payment, and she has neither the money nor the coins. With --control the board shares
out only its own 1,000 coins.

**Cause,** from reading the code. The fund sets the coins aside only until the run is closed.

**Fix.** A run's coins stay set aside until an officer or a clerk runs `bank settle`, and a return is paid from them. A fixed period was considered, but `--date` may be a year ahead, and only the treasurer sees the bank's statement.

**Cost.** One more step for each run. The fund of 0.4.0 cannot do this, so its runs count as settled.

**Test.** [`treasury/return_finds_its_coins_spent`](../../tests/regression/cases/treasury/return_finds_its_coins_spent.py). The model compares what is set aside, and fails on the modules of 0.4.0.
