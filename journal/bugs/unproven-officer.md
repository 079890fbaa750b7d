# F471: a board can come to need a key that nobody has

**Found by** an independent, model-run trial of the treasury as a cooperative would use it.

**How it showed.** The only officer made a board of two, both needed, with an address whose key had never signed. A slip there locks the money for good.

**Fix.** `officers` and `approve` refuse a board whose threshold cannot be met by keys that have signed a transaction. See [Calls that carry their context](../calls-with-context.md).

**Test.** `tests/regression/run F471`.
