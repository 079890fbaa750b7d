# F2317: `--restore` keeps a mistaken address

**Found by** an independent, model-run test of several years of a cooperative.

**How it showed.** A mistaken import gave Ben another's address. The right sheet has no addresses, so undoing it with `--restore` left him there without a word.

**Cause.** A row with no address keeps the present one, and only removals were undone.

**Fix.** With `--restore`, such a row is refused for each member whom an import has moved, and the message gives both addresses. Nothing records which import was the mistake, so the cost is that rightly moved members need their address too.

**Test.** [`treasury/restore_keeps_a_mistaken_address`](../../tests/regression/cases/treasury/restore_keeps_a_mistaken_address.py).
