# F3060 to F3063: transferred tokens were stranded, and three refusals misled

**Found by** an independent, model-run test that built an auction from the manual, before any release had tokens.

**F3060, how it showed.** The commands and the console sent tokens to their own issuer, and to a cooperative's sponsor. A saver who
sends tokens back to the savings book gets nothing, and no order takes tokens from a sponsor. The raw API sent them to a treasury, and a
gateway to any contract but its own. In coins, a treasury's are a deposit, and a board recovers those of its sponsor, register and ballots.

**Cause.** Three places guessed whether a contract could spend tokens. Two searched its code for the name of a host function, and the
gateway knew three addresses. But a contract that imports the function still cannot tell whose the tokens are.

**Fix.** The ledger fails a `transfer_token` to any contract or sponsor, and nodes refuse it. The three guesses are gone. A refusal at nodes
alone would have been simpler, but a node that lacked a new contract could then take what another had refused, and the test kit would differ from a chain.
A contract's own payments are still never refused, as in coins, because one address would then stop a whole payout.

**Cost.** Each token transfer looks one key up among the chain's contracts, which was not timed. A contract that is to be funded needs a method that accepts.

**The others.**

| Id | Showed as | Now |
| --- | --- | --- |
| F3061 | A transfer of too many tokens said that the sender had too few coins. | It says tokens, and how many there are. |
| F3062 | With a token's address that is no contract's, both clients' own check met a 404. They sent the transfer, and called its outcome unknown. | They count that balance as 0, and refuse. |
| F3063 | On a chain of rules 5, a node took a module that uses tokens. It failed for a fee of 16,080 units, and said that a node would tell why. | A node also loads a module under the chain's own rules, and refuses it. |

**Tests.** `a_contract_or_a_sponsor_takes_no_transfer_of_tokens` and `rules_5_have_no_tokens` in `crates/ledger/tests/ledger/tokens.rs`,
`crates/cli/tests/nodes/api/tokens.rs` and `web/test/tokens.test.ts`.
