# F2602: a cancel or a correction spares a copy that a block holds

**Found by** a model of [turns and versions](../turns-and-versions.md), before they were built.

**How it showed.** An officer cancelled the second copy of an approval, and the first went on counting. And `contract upgrade` with the present code sent nothing, so a mistaken upgrade that waited still landed.

**Cause.** A cancel names only a nonce, so the ledger cannot know which approval was meant. The upgrade command took "nothing to change" for "nothing to say".

**Fix.** `cancel` looks the order up, and withdraws an approval of it that still stands. Under rules 6, `contract upgrade` with the present code sends a withdrawal.

**Test.** [`contracts/cancel_spares_a_held_copy`](../../tests/regression/cases/contracts/cancel_spares_a_held_copy.py).
