# F155: a slow reply backdated a vote

**Found by** an independent, model-run test of the clients, commands and sheets.

**How it showed.** One reply that took 15 s dated a member's latest vote before an earlier one, which then replaced it. The fix of
F96 and F108 had caused it.

**Cause.** That fix held the date within two slots of the chain's time *less the time that the reads had taken*. The subtraction
guessed when the block had been read, and made the date fall as well as rise.

**Fix.** The rule is replaced. The date is the device's clock, bounded by the latest block's time with nothing subtracted, so it
rises with both. The time taken only decides whether the date may be raised: after over 2 s it is not, and nothing is signed if it
would have to pass the vote that stands. I first widened the bound by 10 s. A console test then showed a held vote from a fast
clock replacing one cast 2 s later.

**Test.** `crates/treasury/tests/vote_dates.json` holds both clients to the rule. Its case "a slow reply" gets another date under
the old rule.

**Cost, and what is left.** A clock that is behind is not raised when the node is slow.

**Since then.** After the fixes of F182 and F183 nothing is signed in that case.
