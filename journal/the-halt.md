# Ending the halt without changing rules 6

## The problem

Any account could stop every node of 0.6.0. A contract pays itself, views another contract, pays its balance out and runs long. The view set the caller's funds from the staged balances, which count
the payment to itself. A frozen call keeps neither those funds nor the order of its payments. So the landing debited more than there was ([F3205](bugs/self-payment-halts-the-chain.md)), or a later payment overflowed ([F3204](bugs/payment-after-a-freeze-halts-the-chain.md)).

A halted chain has the call in its final state, and cannot move to new rules. So the fix had to hold under rules 6. But a deposit during the call lets it land, so valid histories hold the second spending too.

## Under rules 6

| Option | Verdict |
| --- | --- |
| Refuse the second spending | Not tried. It changes blocks that a deposit has made valid. The recording `own-payment` has two such calls |
| Fail a landing that pays more than the pinned balance | Not tried, for the same reason |
| Land the credits before the debit | Not tried. It would let the call succeed, but a payout's credits are published by a flag and folded on demand, so the order changes roots |
| **Fail just the landings that would fault** | Chosen. The check reads what the debits read, and folds only where they would |

The check is exact, so it runs under all rules, and for tokens and callees' payments too. It costs a landing that pays one more look at a row that the debit reads anyway. That was not timed.

Reading the code for the same mistake gave a third stop. A contract can pay itself and view many times in one first run, and the sum of those payments can pass 128 bits. That takes a large part of such a supply, or a simulation, which may attach money that nobody has. The call now fails with `amount_overflow`.

## Under rules 7

Either a payment to oneself is always spendable, or never. "Always" would keep every short call's result, but needs one more field in the frozen state, or drops the payment from the histories.
"Never" is what the manual says, and what happens without a view. So a view now leaves its caller's funds alone, and an assertion holds that a call which goes long has exactly the funds that a thaw gives it.

## The test that was missing

Each feature had its own generator. `crates/audit/tests/anything` draws from every host function and action, two to four functions for each seed.

| Generator | On the code of 0.6.0 |
| --- | --- |
| Orders drawn blindly | No halt in 40,000 calls. Most scripts fail early, on an overdraft or a bad handle |
| An order that makes the simulation fail is dropped 19 times in 20 | Both halts, within CI's 3,000 calls and 150 stories |

The wrong guess was that few kinds for each seed would be enough. The first version also compared state roots across cuts for upgrades, which differ by design: the state records whether an upgrade ended in its first run.

With the fix, 37,000 further calls and 2,350 further stories passed under each of rules 6 and 7.
