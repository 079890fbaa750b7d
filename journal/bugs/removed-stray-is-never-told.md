# F2347: a removed producer of a lost branch is never told

**Found by** an independent, model-run test of nodes from lost branches.

**How it showed.** Three of four producers went on from a backup, and removed the fourth. That one came back with the lost blocks. It stayed not ready for ever, and never named the conflict.

**Cause.** As in [F2346](abandoned-backup-gets-no-offer.md). The others found the conflict and withheld the handover of its removal, without which it could not check their final block.

**Fix.** A producer whose chain moves shows its handovers in spite of a conflict. One whose chain stands still may be the stray itself, so it goes on withholding them.

**Cost.** A stray that returns during a halt is told only when the halt ends.

**Test.** [`recovery/removed_stray_is_never_told`](../../tests/regression/cases/recovery/removed_stray_is_never_told.py).
