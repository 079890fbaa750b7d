# F1924: removal waits behind a moved one

**Found by** an independent, model-run test of the fixes of keys and approvals.

**How it showed.** A stolen key still spends after the date that the API gives for its removal.
A member asks to drop two keys, 4 s apart. A halt covers the first deadline and moves it, but ends before the
second. Changes settle in order, so the second waits for the first. With --control the member asks to drop
only the stolen key.

**Cause.** crates/ledger/src/world/keyrings.rs, `is_due`: it looks only at `waiting.first()`, but a halt can move that deadline past the next one.

**Fix.** Under rules 5 changes take effect in the order of their moved deadlines, and the API lists them so.

**Test.** `members::a_removal_is_due_on_its_own_date_though_a_halt_has_moved_an_earlier_one` in the ledger, and `tests/regression/run F1924`.
