# F139: a stalled payout raised no alert

**Found by** an independent, model-run test of the operators' and officers' tools.

**How it showed.** An unreserved payout waited for a place for minutes, and nothing fired.

**Cause.** Only live computations counted as urgent.

**Fix.** `marrowgate_urgent_unplaced_calls` counts the calls that tip or are reserved and wait for a place, and `MarrowgatePayoutStalled` fires on it.

**Test.** `a_payout_that_waits_for_a_place_is_counted_for_the_alerts`, `deploy/alerts-fast-test.yml`, and `tests/regression/run F139`.

**Cost.** A scrape reads each unlocked line once more. As with an outbid call, a stranger's call that tips can raise the alert.

**A false page, found later.** A tally beside its own treasury's dividend is meant to give way, and gets one step in 20 blocks. It counted as urgent, so the alert paged on a healthy chain. Raising the threshold above 20 would have
hidden every outbid payout, which gets just that. Now only the first computation of each reservation counts, and a line that waits behind it does not. A stranger's untipped call on a reserved contract no longer counts either.
`a_tally_that_gives_way_to_a_payout_is_not_counted_for_the_alerts` is the test. The rules in `deploy/alerts.yml` are unchanged.
