# F2454: move makes a routed bid late

**Found by** an independent, model-run test of deadlines and late copies.

**How it showed.** A timely bid through one owner's contracts is late because the chain moves to rules 5 while it waits.

The bid goes through a router to an auction, which calls a token that is in an upgrade. Either set of rules
alone tells the auction the bid's own time. But a call that waited under rules 4 counts as having stepped
aside, so the auction is told the present, though nothing has passed it. With --control the chain moves
before the bid, and with --stay it never moves.

**Cause.** scheduler/blocked.rs watch_earlier_calls and prepaid.rs has_stepped_aside: every call that waited for a callee under rules 4 counts as having stepped aside, though only its owner's upgrade held it, so tell_time gives the auction the present.

**Fix.** Rules 4 and 5 are released, so the ledger cannot change. `chain propose` and `chain approve` refuse that move while such an upgrade is open. The case gives `--despite-upgrades`, without which a stranger could block the move.

**Test.** [`contracts/move_makes_a_routed_bid_late`](../../tests/regression/cases/contracts/move_makes_a_routed_bid_late.py), which is expected to fail.
