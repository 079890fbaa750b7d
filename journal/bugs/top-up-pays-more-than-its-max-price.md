# F3308: a top-up pays more than its `max_price`

**Found by** a model-run test of 0.6.0.

**How it showed.** A long call began at a unit price of 100, which then fell to 1. A top-up that signed a `max_price` of 1 paid 100 for each unit.

**Cause.** A call keeps the price that it has pinned, and a top-up buys units at that price. The signed limit was compared only with the chain's present one.

**Fix.** A top-up that adds units is held to both prices. Every node refuses it at admission, under any rules. Under rules 7 it also fails in a block, as `over_max_price`. One that only raises the tip buys no units, and passes.

**Test.** [`ledger/top_up_pays_more_than_its_max_price`](../../tests/regression/cases/ledger/top_up_pays_more_than_its_max_price.py), and `a_top_up_buys_no_units_above_its_greatest_price` in `crates/ledger/tests/ledger/changes.rs`.

**Left.** Under rules 6 it still pays if a node of 0.6.0 admits it, or if it is admitted before its call is in a block.
