# F1153: stop moves the record date

**Found by** an independent, model-run test of the treasury.

**How it showed.** The manual's remedy for a lost key silently moves a dividend's record date, and a leaver goes unpaid.

After a dividend is proposed, one member leaves and another joins. While it runs, a key is reported lost. The
officers do as they are told: they stop it, move that member, and run the same command again. Nothing says
that it now goes by other members. The leaver gets nothing, and the joiner is paid. With --control the payout
is not stopped.

**Cause,** from reading the code. `decide` takes a new record for any proposal that has lapsed.

**Fix.** A proposal that has lapsed keeps its record date, and the command prints it. On the fund of 0.4.0 the command refuses, and asks for a new id. See [what an approval rests on](../one-record-date.md).

**Test.** [`treasury/stop_moves_the_record_date`](../../tests/regression/cases/treasury/stop_moves_the_record_date.py).
