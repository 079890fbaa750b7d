# F2220: old release reads no marks

**Found by** an independent, model-run test of the fixes of restores, restarts and stalls.

**How it showed.** A producer that goes back to 0.4.0 and a snapshot does not notice, since 0.4.0 cannot read today's marks.

The operator takes a snapshot of the data, upgrades, and stays on rules 4. A payment becomes final. The
upgrade is then undone: the old program, and the snapshot. The marks are all kept, and should make the
producer wait. With --four there are four producers. With --control the payment is made under 0.4.0.

**Cause.** store/src/trust/mark.rs Marks::note (9afd47bd) appends the roster to the mark's record under the same FORMAT version. 0.4.0's MarkPlace::read uses borsh::from_slice, which refuses trailing bytes, and silently finds no mark. So undoing an upgrade (old program + snapshot of data) is not seen as a rollback, though every mark is kept. Fix: write the roster as a record of its own, which 0.4.0 skips.

**Fix.** The roster is now a record of its own, which 0.4.0 passes over. The fix of F2001 had caused this. A new file of marks costs one more sync.

**Test.** [`recovery/old_release_reads_no_marks`](../../tests/regression/cases/recovery/old_release_reads_no_marks.py).
