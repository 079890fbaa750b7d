# F3213: approvals from a lost timeline remove a producer

**Found by** a model-run test of 0.6.0.

**How it showed.** Someone sent the lost blocks' transactions again after a restart. A removal fitted, since the restart had used its epoch's number again.

**Cause.** A proposal named only that number.

**Fix.** Under rules 7 a proposal names the epoch's *stamp*, which mixes in the timeline, and no step counts in a restart's first block. The signed bytes keep their layout, and the first timeline its numbers. A chain on earlier rules has the bug until it moves.

**Test.** [`recovery/lost_approvals_remove_a_producer`](../../tests/regression/cases/recovery/lost_approvals_remove_a_producer.py), and `a_proposal_of_a_lost_timeline_fits_no_epoch_of_the_one_that_stands` in the ledger.
