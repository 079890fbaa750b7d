# F1906: gap after a restore pays twice

**Found by** an independent, model-run test of the fixes of nameless payments and the console.

**How it showed.** After a restore has lost a payment, its repeat on one machine is not found by a rerun on another.
The office pays 10 without --id, and the chain is restored from a backup that lacks that payment. The office
pays it again, but cannot print the outcome, so the treasurer runs the command on a laptop. payments.md says
that this pays nothing. But the office has gone on to the series' second place, and the laptop, which finds
the first place free, looks no further. With --control the lost payment was of another amount.

**Cause.** series.rs, next_name trusts `last_shown` without checking that the chain has used that place, and so leaves a gap, at which `first_free` stops on every other machine.

**Fix.** A machine whose last shown payment the chain lacks looks for the first free place from the start.

**Test.** [`api/gap_after_a_restore_pays_twice`](../../tests/regression/cases/api/gap_after_a_restore_pays_twice.py).
