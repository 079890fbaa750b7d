# F2007: a pledge with several wrong names leaves no restart

**Found by** the project's own records, which admitted it.

**How it showed.** Three of seven producers were lost. One of the other four signed a restart without the other three who stay, and could then sign no restart without the lost ones.

**Cause.** A pledge cannot be taken back, and its signer may sign only restarts that [cannot run beside it](rival-pledges-end-the-chain.md).

**Why it stays.** Take a chain whose three "lost" producers are only cut off, and have been sent that pledge. With it they restart the chain, and make blocks final without its signer. If the signer could now pledge for the other side, that would do so too.
The signer's home is the same in both stories. That is why `sign` demands the hash that all operators have compared.

**Checked** by an independent, model-run reading. The argument holds once the pledge is signed. But `sign` could first demand a majority's revocable intents, so this is a fix that was declined, and not an impossible one.

**In the end.** Ended by [timelines](../timelines.md). A card binds nobody, so another restart is always possible.

**Test.** [`recovery/rival_pledges_end_the_chain`](../../tests/regression/cases/recovery/rival_pledges_end_the_chain.py).
