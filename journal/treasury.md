# The treasury and the SDK under it

Units below are counts from `cargo run -p marrowgate-treasury --example costs`. Where a figure is
marked *early*, it was taken before the prices were final, when a unit was 400 fuel and not 500.

Later entries replace parts of this one: [who a member is](member-identity.md) and
[what an approval is given on](lapsing-approvals.md).

## Three contracts

A payout locks its contract for 300 blocks. If the members lived in the same one, nobody could
correct an address or vote for ten minutes. So there are three, and the fund and the ballots read
the register through snapshots. Contracts cannot call each other, which shaped the approvals: there
is no central place that decides and then tells the others. Each contract keeps its own proposals,
and all read the officers from the register.

## Loading 400,000 members under m of n

A sheet is far larger than a transaction, and officers cannot be asked to approve 80,000 of them.

- *Trust the loader after one approval.* Then the approval is bound to nothing.
- *A hash chain over the chunks.* Bound, but chunks must arrive in order, and transactions do not.
- *A Merkle root over the whole sheet.* Any order, but a change to one row reloads every row.
- *A Merkle root over the difference* between register and sheet. Chosen.

I reasoned about the first three and built only the last. Its difficulty is resuming: after half
the chunks, the difference is another one, with another root and no approvals. A local file of the
plan would tie the resume to one machine. Instead chunks have a fixed size and order, so the
remaining difference falls into exactly the missing chunks, and the register records the leaf of
each loaded one. The client rebuilds the tree from both. If the root matches, it continues; if not,
this is another sheet, and it proposes a replacement. That also clears an import that can never
finish. Property tests interrupt updates in which members trade addresses. A moved member is a
removal and an addition, and removals go first; that is the only order needed.

**A wrong guess.** I planned on eight members a chunk, counting only the storage calls. Eight did
not fit a least step, and six took 248 of 250 units with 8-byte ids and failed with 64-byte ones
(*early*). Sampling the stack at each unit of a chunk showed why: about 100 units go before and
after the members, on starting an 80 KB module, the proof, the officers and two records. A chunk
now holds five, takes at most 217 units, and still fits with the longest ids in a tree for ten
million. The proof is half of its bytes. The whole load weighs 40.6 million units, or nine blocks.

**A cliff that the even ids of every test had hidden.** On a new sheet of 523,111 members, whose ids were
0 to 28 letters `ø` and a number, the import slowed to about 6 chunks a block, with 99,565 waiting: nine
hours instead of half a minute. A chunk that passes a least step locks the register for a block. I blamed
the checking of UTF-8, which does add 16 units. But ids of 28 letters each cost 235 units a chunk, and the
mixed ones 212 to 272. Ids that extend one another lie deep in the trie, and depth is priced. Four members
a chunk would only have moved the cliff, so the register now keys ids by half their hash. The dearest
chunk that I could make takes 247 units.

## Approvals

A proposal's id is the hash of its contract, the officers' term and the action. There is no counter
and no queue, so a stuck proposal is only an unused row. The approval that completes a dividend is
the call that pays it, so a cancel or a failure takes that approval back with everything else.

A dividend's action includes the register's revision. Without it, an officer could approve after a
dry run and find the money paid to other people. The price is that any change of the register
restarts the approvals of pending dividends.

Withdrawals have ids too. Without them, a late third approval in a 2-of-3 treasury would become the
first approval of a second, identical withdrawal.

## Retired addresses

After a `move` away from a lost key, importing an older sheet moved the member back, and the next
dividend went to the lost key. Naming such members in the import's output was only a warning.

| Option | Verdict |
| --- | --- |
| an import may change no address | blocks ordinary updates, and removing and adding the member gets round it |
| an import retires the addresses that it replaces | rejected at first: members trade addresses, and a mistaken sheet could not be put right by the correct one |
| the client alone checks | the register held nothing to check against, and other clients would not |
| a move retires the old address, and every addition looks it up | chosen |

I built only the last. The look-up is in the one function that gives a member an address. It took a
chunk from 202 units to 217, which still fits a least step with the longest ids, and the register
from 80 KB to 88. The payout reads none of it: 2,999,313 units for 400,000 members. The contract's
refusal comes in the middle of a load and leaves the register half loaded, so the client checks first.

A plain move refuses a retired address too. Otherwise a proposal left over from a late approval
could, when approved months later, return a member to a key lost since. Undoing is a change of its
own, which names the address that the member must be at, and which the officers see as such.

**That left the same hole for a treasurer who only ever edits the sheet.** So imports now retire too,
and the two objections are met one by one. An address that the sheet still holds is not retired, which
allows trades. And `--restore` undoes what an import retired, but never what a move did.

| Who decides what an import retires | Verdict |
| --- | --- |
| the register, when it adds a member who had another address | chunks load in any order, so it cannot tell a trade from a replacement |
| the client, by a second kind of removal | misses a member who is removed by one import and comes back with a new key in another |
| the same, retiring at every removal | a sheet cut short by mistake would need `--restore`, which would then bring back lost keys among thousands of lines |
| a removal records the address; the client retires recorded ones whose member is listed elsewhere | chosen |

I reasoned about the first three. Retirements are chunks under the approved root, after the additions,
and are worked out from the chain, so an import still resumes from the sheet alone. I expected five
removals with their records to fit a least step. They did not, so those go three to a chunk: 190 units
with the longest ids in a tree for ten million, where five additions take 231.

## One cancel stops a payment

A cancelled call leaves no write, so the fund cannot tell a second call that waited behind it from
a new order. Following the *running* call, the first fix, missed one that was pending or waiting.

| Option | Verdict |
| --- | --- |
| the fund refuses a payout that had to wait | it cannot see why: with every place taken, no dividend could begin. A pending call may not wait at all |
| a short call names the one officer who may pay | also closes the gap below, but every payment takes two calls and needs a way to change that officer. It still needs the next row |
| the id fixes a *sequence* of nonces | chosen |

A nonce derived from the id had been rejected, because a cancelled dividend could never be sent
again. A sequence has no such fault: the command takes the first nonce that has not finally ended.
If that is live it follows it, and if it is only pending, both calls have one nonce and the chain
admits one. This needs no local file and no change to the fund. A node that has pruned an old attempt
still knows from the state that its nonce is used and its call is not open.

The sequences are public, so an officer also finds the others' live calls, and sends nothing if
those reach the threshold.

No node knows all that is pending, so two different officers could still each send a last approval
before a block held either. The second waited with its fee reserved, and paid if the first was cancelled.

| Option | Verdict |
| --- | --- |
| a short call names the payer, as above | two calls in the line of a locked fund race just as one does |
| a cancel also writes a stop in the register, which the fund reads | holds even if the second officer's command has died, but lets one officer void the others' waiting payments |
| each command looks again once a block holds its call, and cancels it if enough approvals are ahead | chosen |

I built only the last. The line gives every officer the same order, so exactly the spares give way.
It costs the loser two size fees. What is left is a command that dies between sending and the next
block, in the very block of a race; running it again mends that. A tally that finds the same one
running ahead of it gives way likewise. The ledger's [count of cancels](lapsing-approvals.md) has since replaced all this giving way.

## Three ways for a stranger to take the lock

Checking the caller at the top of a long method is not enough.

1. A view that pages through 2,000 rows is long, and the chain would run it as a transaction. The
   SDK's views refuse unless the context says that no block holds the call.
2. Decoding 64 KiB of input comes before the method's first line. So `guard` runs before decoding.
3. Anyone may vote, so `vote` has no guard. It has `max_input`.

One test takes every method from the modules' interfaces, and sends it costly inputs as a stranger.

## Votes

Weighing at the tally would count shares twice if they were sold after their holder voted, so
weights come from a snapshot kept at the opening. Keying votes by the voter's key would give a moved
member two votes, or leave the vote with the lost key. So the key leads to an id in today's
register, and the id to an address in the snapshot.

Deadlines use the time at which a block first held the call, for the *tally* as well as the vote.
Otherwise a tally sent early could wait behind a lock until the deadline had passed, and then run
ahead of votes that were cast in time.

## The payout loop

Members are stored by address with their shares first. The loop then needs one `iter_next` a member,
decodes eight bytes and not the id, and credits accounts in ascending order. It takes 7.5 units a
member, of which the contract's own instructions are about 320 fuel in 3,750. There is little left
to gain inside the contract.

Units are prepaid by formula, not by simulation. Whether an approval turns out to be the last one
can change before it runs, and then a simulation would be wrong by four orders of magnitude.

## The SDK

- **The interface is built by the compiler**, from a constant on each type, not by parsing type
  names in a macro. Aliases and types from other crates just work. Types are written out in place,
  so a node never meets a cycle. The ballots' interface is 5.5 KB.
- **borsh and talc, not our own codec and allocator.** I expected to replace borsh for fuel. In the
  sampled vote, decoding and allocating outside the method itself were about 12 of 59 units
  (*early*), and starting the module and host calls most of the rest. A bump allocator would be
  cheaper, but would run out in any long loop that allocates.
- **Optimising for size lost.** The register is 80 KB at `opt-level = 3`, 63 KB at `"s"` and 64 KB
  at `"z"`. `"s"` saved 2 units of 73 on a small call, but a chunk that fitted at 3 no longer did
  (*early*).
- **The contracts are members of the root workspace.** Cargo puts the absolute path of a dependency
  outside the workspace into symbol hashes, which can reorder a module. `contracts/build --check`
  passed from another folder with another cargo home. It was not tried on another kind of host.
