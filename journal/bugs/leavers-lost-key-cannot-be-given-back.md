# F2772: a leaver's key cannot be given back to them

**How it showed.** Ada voted and then left. By mistake the board said that her key had been Ben's, with `rekey --lost ben KEY`, which struck out her vote.
The undoing, `rekey --lost ada KEY`, was refused because she "is not in the register". The refusal named no step, and her vote stayed struck out.

**Way out.** `readmit` her with a new address, and then run `rekey --lost`.

**Open.** It has no case. It is the fourth fault in the rules for whose a key's vote is, which were patched three times. One owner for each key at a time would replace them.
The treasury's model copies the contract here, and has no `rekey --lost`, so it finds none of these.
