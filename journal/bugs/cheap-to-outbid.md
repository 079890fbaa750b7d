# F33: cheap to outbid

The project's own records admitted it.

**How it shows.** Anyone can keep untipped calls waiting for 0.2 coins a minute. An unreserved payout, or a deployer's own long call, can be outbid for hours with its contract locked.

**Cause, as far as known.** Steps go by tip, with only one in 20 blocks promised, and loading a large module costs less than its time. See [fair-shares.md](../fair-shares.md) and [leaders-cut.md](../leaders-cut.md).

**Test.** `tests/regression/cases/ledger/outbid_while_locked.py`, which `tests/regression/run F33` runs. It shows only the outbidding.

**Judged to be no bug.** The promises give the spare units to the highest tip, and each computation one step in 20 blocks. Both hold. A rival who pays more can always pass,
so what bounds a treasury's payout is its reservation, and a sender can top up or cancel. A call that waits for effort has a bound that later calls cannot raise. It stays among the known issues, since users can meet it.

**Weighed again for rules 5, and not built.** Every eighth block could give its spare units by age or by turns. That would pass the case, which has one rival. But a stranger can fill the other 499 places
for about a coin, with calls that look like the payout. Even an equal share of all units is then 20 a block, against the 12.5 that are guaranteed today. And a payout that tips most would need over 900 blocks instead of 800.

An independent, model-run reading found that this rules out only equal shares. Nobody has tried to give part of the spare units to the oldest call, while admission gets dearer with the prepaid backlog.
