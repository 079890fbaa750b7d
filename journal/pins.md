# Pins: where a newcomer starts

**The problem.** Retired keys can sign another future. A trusted hash of a committee, a *pin*, ended that for whoever gave one, but nothing asked for it
([F1542](bugs/retired-key-fools-a-new-node.md)). The choices below were reasoned, and then tried on real nodes. None was about speed, so there are no numbers.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Which chains need a pin? | Any whose seats have changed | Only those with a leaver: a forger simply shows the chain up to the last addition. All chains: that breaks every script which joins or audits a chain that has never changed |
| What does a node without one do? | It stops, and names the setting | Staying unready: it would go on fetching the false chain, and a later start could not tell that data from a backup |
| When is a pin met? | When a confirmed block is of its committee | When a handover leads to it: the hash names no block, so retired keys can forge a handover to the very same committee |
| How is a blank producer kept from voting? | Its recovery does not end, which its vote record remembers | Not running consensus: it could then neither catch up nor say that a restart is needed |
| Where does a pin come from unasked? | The node writes the last final committee into its home. A joined restart counts, and so does restored data with changed seats | Writing the founders' hash at `genesis join` or `devnet`: that silences the refusal and protects nobody |

**A wrong guess.** The first design let a follower without a pin trust its chain once it was ready. But anyone can replay the true chain up to its first change, and then show forged changes to a node
that now counts as running. So that doubt ends only at a block less than an hour old, and only then is the disk marked as sound.
The new regression case then found a race: an upstream's certificates can come before its handovers, and are dropped, so the follower seemed level at the genesis. A new follower now also waits until it knows its upstream's epoch.

**What stays.** A quorum of the keys of the pinned committee, or of a later one, can still forge once they have retired. With no pin that leaves the founders' keys and a chain that shows no change of seats.
In another run those founders never left and signed the same bytes, and there the genesis alone must do. The fault model says so.
