# Room in the formats: action tags, the three parties, and certificates

Members' accounts, changes of producers and upgrades of contracts all need new kinds of transaction, and were about to be built side by side. Nothing here changes a signed byte or a result.

## Tags

An action's tag was its position in the `Action` enum. Two branches that each appended an action would both have taken tag 9, and the merge would have renumbered one of them without a word. The TypeScript client and the vectors write those numbers out.

| Option | Outcome |
| --- | --- |
| Empty cases in `Action` that hold the places | Not built. They would decode, so a node would take a transaction that does nothing, and every `match` would need arms for them. |
| Encoding and decoding written by hand | Not built. It would list every field twice more. |
| **Explicit discriminants, taken from one enum of tags** | Chosen. The compiler refuses a number that is used twice. A reserved tag has no case, so the derived decoder refuses it like any unknown byte. |

Each subject has a range of 16, with names for the actions that its design already calls for. The names are guesses and may change. Only the ranges are documented.

The cost is that explicit discriminants need `repr(u8)`, which stops the compiler from hiding the tag inside a call's fields. A model of the enum grew from 128 to 144 bytes in memory. The effect on speed was not measured.

A test tries all 256 tags. Another tries every value of the byte before the expiry, two of whose bits are kept for a separate key and for a sponsor.
That byte is the place for them because it is 0 or 1 in everything signed so far, and because they apply to every action: a tag that wraps another action would have cost a byte more and allowed nesting.

Looking for such room found a fault. The packed form of a batch, which the log stores and peers send, ignored the four unused bits of each transaction's flags. A later release that used one would have been misread. They are now refused.

## The three parties

`Body::sender` meant the key that signs, the account that acts and the account that pays.

| Option | Outcome |
| --- | --- |
| Replace the field by a type with three accessors | Not built. It makes every use choose, but 50 files build a `Body`, as do users' programs, and nearly every read of the field means the account that acts. So do the API's `sender` and a contract's caller. |
| A distinct type for keys | Not built. Producers' keys, key files and both clients use `Address` for a key, and a plain account's address *is* its key. |
| **`sender` stays the account that acts, and `signer()` and `payer()` take over the other uses** | Chosen. |

One place checks a transaction's signature, and it now asks for the signer. The payer was the real work, because a bill was a single sum.
It is now the sender's *value* and the payer's *fees*, which include a call's prepaid units and tip. They are taken together or not at all. A failed call returns its value to the sender and its unused units to the payer.
Where the two are one account they are added first, so a receipt's `needed` and `available` are what they always were. A property test covers both cases.

The index by account, the audit's check of dividends and the simulator's books also ask for the payer. `Body`, the stored call and the receipt each have their own `payer()`, since each must store it in its own way.

A separate key or sponsor still needs these:

- the two bits, in `Body`, in the packed batch, in the API's JSON and in the TypeScript client;
- a check in the ledger that the signer may act for the sender, before the nonce is used;
- the payer in the stored call and in the receipt, and a rule for a top-up whose payer is not the call's;
- the pool's count of what pending transactions have reserved, and the audit's count of what open calls hold, which are kept by sender alone.

## Certificates

Consensus, the replica and the tests read a certificate's list of signatures directly. With 41 votes that list is 2,706 bytes, and a bitmap of voters or aggregated signatures would shrink it.
The list is now private. Callers get `voters`, `vote_count` and `verify`. The phase and the block stay public, since any form has them.

One use resists hiding. Consensus takes single votes out of a certificate, to catch a producer that voted twice. Aggregated signatures cannot give those back, so such a form would have to keep two whole certificates as the proof.
The JSON of a balance's proof also shows the list, and clients in other languages read it.
