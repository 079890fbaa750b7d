# F351: a running grant is priced by the present register

**Found by** an independent, model-run test of the changes to the treasury.

**How it showed.** A grant to 60,000 members would leave 100 of 1,000 coins. An import added 7,000 members while it ran, and a dry run of a dividend of 600 passed.

**Cause.** `Ahead` multiplies a grant by the present count of members, and left out any payment that the fund could not afford, even one that runs.

**Fix.** In part. A payment that runs is always counted. If its price exceeds the balance, it is taken to leave nothing.

**Test.** `a_running_grant_is_still_counted_when_the_fund_could_not_pay_it_to_the_present_members` in `crates/cli/tests/nodes/treasury/boards.rs`, and `tests/regression/run F351`.

**What is left.** The price is still that of the present count. After members have joined, a payment that would fit may be refused until the grant
ends. After members have left, one may be sent that the fund then refuses, at the cost of its fee: `running_grant_is_underpriced` shows that.
The true count is in the running call's snapshot, and no view that the commands use shows it. Taking every grant whose register has changed to
leave nothing would refuse all payments after a mere `move`. An exact fix needs the contracts or the node to tell the count, and was not tried.

**Since rules 4.** The register keeps its totals for each revision, so the price is exact. That of a grant which an earlier release began may be unknown, and the commands then say so. See [Calls that carry their context](../calls-with-context.md).
