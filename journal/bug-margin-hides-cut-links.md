# F132: margin hides cut links

An independent, model-run test of the operators' and officers' tools found it.

**How it shows.** `producers` can say that one more may fail when links between others are cut, and stopping one then halts the chain. Ask every producer.

**Cause, as far as known.** `crates/replica/src/replica/health.rs` judges only this node's own links.

**Test.** `known-bugs/cases/operators/margin_hides_cut_links.py`, which `known-bugs/run F132` runs.

It is open, as there has been no time to try a fix.
