# F3430: a later long call takes a reserved slot first

**Found by** a model-run test of the ledger's promises.

**How it showed.** A long call waited for its reservation's slot. A cancel freed that slot, and a later long call to the same contract, in the same block, ran first.

**Cause.** A block's new calls run before the queues are served, and a call took a free reserved slot without looking at its own queue.

**Fix.** Under rules 7 it leaves the slot to an earlier call of that queue which has a right to it.

**Test.** [`ledger/later_call_takes_a_reserved_slot_first`](../../tests/regression/cases/ledger/later_call_takes_a_reserved_slot_first.py), and `a_kept_place_that_a_cancel_frees_goes_to_the_call_that_waited_for_it`, which also shows the fault under rules 6.
