# F2458: late assignment undoes its correction

**Found by** an independent, model-run test of assigned refunds.

**How it showed.** A late copy of a mistaken assignment takes the place of its correction, and the refund goes astray.

Ada's request is in doubt, since her old key has stood in Ben's row. The treasurer assigns it to Ben by
mistake, through a follower that goes down before it passes that on. At another node he assigns it to Ada,
which succeeds. The follower returns, and his cancel then pays Ben. With --control it returns before the
correction.

**Cause.** contracts/fund/src/cash_outs.rs assign takes no basis or count of earlier assignments (as Appoint and OfferCashOuts have `after`), so a late copy overwrites a later one. A cancel then pays with no further look.

**Fix.** The mechanism is gone: [changes of identity are stated](../stated-identity.md).

**Test.** [`treasury/late_assignment_undoes_its_correction`](../../tests/regression/cases/treasury/late_assignment_undoes_its_correction.py).
