# F2310: a late upgrade beats one with no date

**Found by** an independent, model-run test of deadlines and late copies.

**How it showed.** A late copy of an upgrade landed after the one sent in its place had failed, if that had no expiry.

**Cause.** The fix of [F2300](late-upgrade-beats-a-failed-one.md) noted only dated upgrades.

**Fix.** One with no date is noted as signed when it arrives.

**Test.** [`contracts/late_upgrade_beats_an_undated_one`](../../tests/regression/cases/contracts/late_upgrade_beats_an_undated_one.py).
