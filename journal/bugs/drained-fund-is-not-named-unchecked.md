# F1636: drained fund is not named unchecked

**Found by** an independent, model-run test of the fixes of the engine, the index and the audit.

**How it showed.** The audit does not name a fund as `unchecked` when other code has emptied it.

docs/reference/audit.md: it cannot check a fund once that "has run other code than a treasury's", and "names
each such fund as `unchecked`". A board upgrades its fund to a module that pays everything to one account.
The audit lists the earlier dividend, finds no violation and names nothing, because it notes a fund only
when that emits an event named `Paid`. With --control the module emits one.

**Cause,** from reading the code. It notes a fund only when that emits the event `Paid`.

**Fix.** The audit names a fund at the upgrade that gives it other code. It still passes, since anyone can deploy and alter a fund, and could otherwise fail every audit.

**Test.** [`backup/drained_fund_is_not_named_unchecked`](../../tests/regression/cases/backup/drained_fund_is_not_named_unchecked.py).
