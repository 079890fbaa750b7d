# F1235: old pledges halt second restart

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A restart that is made again after a restore takes the first restart's pledges, and the chain stays down.

Three of five producers restart the chain, and then lose their disks. Their only backup is from before the
restart, so they do as docs/tasks/emergency-restart.md says: "Move `restarts` aside in every home, restore,
and restart the chain again." `sign` refuses to overwrite the earlier pledge, so each names a new file, and
step 5, `accept ... *.pledge`, then has both. The two restarts have one hash, so `accept` says "A majority has
signed it", and saves locks on a block that is gone. No block is made. `accept` with only the new pledges says
the same and changes nothing. With --control the old pledges are deleted first.

**Cause.** A restart's hash is only its committee's, and the higher lock of a signer's two pledges wins.

**Fix.** `accept` refuses two pledges that one producer signed at different blocks, and names both files. Nothing in them says which is the later. Accepting the same restart again now replaces its pledges.

**Test.** [`recovery/old_pledges_halt_second_restart`](../../tests/regression/cases/recovery/old_pledges_halt_second_restart.py).
