# F1037: console reserves at first price

**Found by** an independent, model-run test of changes of the chain.

**How it showed.** After a change of `unit_price`, the console misstates what a call that has not ended has reserved.

The producers raise the price from 1 to 10. A holder of 2,000 coins then sends a long call, which sets 1,000
aside. Her account's page works that out at the genesis's price, and shows 100 reserved beside a balance of
about 1,000. With --control the genesis has the price of 10.

**Cause,** from reading the code. `OpenCalls` multiplies by the genesis's price.

**Fix.** A call keeps the price of the block that first held it, so today's price would be wrong too. The page works the price out from the call's fee so far.

**Test.** [`console/console_reserves_at_first_price`](../../tests/regression/cases/console/console_reserves_at_first_price.py).
