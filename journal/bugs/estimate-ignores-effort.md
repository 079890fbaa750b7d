# F2601: an estimate ignores effort

**Found by** a model-run trial of a long call on the `fast` profile.

**How it showed.** `contract simulate` promised 8 s, and the call took 267.

**Cause.** The estimate divided the units by `block_units`. With many of those, effort ends each step far sooner, and only a call that tips or is reserved goes on in extensions.

**Fix.** A simulation counts the effort of its slices, and `query/pace.rs` turns that into units a block. No node knows how many extensions leaders will have time for, so it gives the figure for 12, and for none.
A running call goes by the pace that its steps have shown. Chunks that a call reads are not counted, so one that mostly reads cold storage can still take longer.

**Test.** [`contracts/estimate_ignores_effort`](../../tests/regression/cases/contracts/estimate_ignores_effort.py), and `estimates.rs` among the ledger's tests.
