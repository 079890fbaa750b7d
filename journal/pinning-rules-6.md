# Pinning rules 6

The modules that the move to rules 6 installs were links to the treasury's. They are now copies, and tests hold their hashes. The version was set first, since it changes their bytes.

The release then recorded 23 chains, and both kinds of backup amid a dividend. They take 12.6 MB. The backups are of a chain that was restarted, so they hold a second timeline beside the compressed state.

[Rules 5](pinning-rules-5.md) were recorded mostly from regression cases. But a chain with a treasury takes 650 KB for the modules alone, and their hashes already pin what those do.
So this time five scripts aim at the ledger's own differences. Eighteen cases add late orders, callees' times, a greatest price, and a cooperative's open business across the move.

## Does a recording reach each rule?

We planted 18 changes in rules 6, one at a time, and replayed every chain. Each now fails at least one.

| Planted change | Caught by |
| --- | --- |
| `upgrades_lock_callees` | `moving-callee`, `year` and three cases |
| `views_may_go_long`; one import fewer; the prices `token_read` and `token_scan` | `tokens` |
| `shields_cheap_calls`, for new calls and for the lines; `extends_all_long_work`, for steps and for folding; `scales_by_time` | `scale` |
| `names_sponsor_limit` | `members`, which also has the passkeys |
| the prices of `vote_check` and `ristretto_sum`; a term that outlasts a restart | `year` |
| `has_conditions`; cancels without a date | 21 and 12 chains |
| a greatest price is ignored | `later-price-rise-passes-max-fee` |
| a basis's term and version are ignored | `moving-callee` |

Two survived the first recordings. A payout to 40,000 was folded within one block with or without extensions, so it now pays 120,000.
And no recorded order had failed for its basis's term or version, so one is now signed before its contract changes hands.

## Not recorded

- How a block was streamed. Its leader's plan is stored, but a replay runs it in one piece.
- An order that fails for its basis's version alone, or for having no basis. An honest node takes none of the latter.
- A restart that loses blocks, and a restart of several producers.
- Whole homes of 0.6.0, and backups in a bucket.
- A member's claim with a passkey, a secret election among candidates, and a call that moves several tokens or has both tokens and large memory.
- Blocks heavy enough to leave the next one a debt of effort.
- Moves to rules 6 of chains that began before 0.5.0. `upgrade/every_release_reaches_rules_7` runs those, but keeps no roots.
