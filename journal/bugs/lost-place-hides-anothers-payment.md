# F2023: a lost place hides another machine's payment

**Found by** an independent, model-run test of the commands and the console.

**How it showed.** A restore lost a payment without `--id`. Another machine made it again, and could not print the outcome. The rerun on the first machine paid once more.

**Cause.** A machine remembered the last place of a series that it had shown, and trusted that place whatever stood in it.

**Fix.** It now always finds the series' end on the chain, and walks back until it meets the very transaction that it has shown. That also replaces the search for a gap, from F1906. A long series takes some tens of reads.

**Test.** [`api/lost_place_hides_anothers_payment`](../../tests/regression/cases/api/lost_place_hides_anothers_payment.py).
