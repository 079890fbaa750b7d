# Members' accounts

## The problem

Tried as a cooperative would use it, the treasury could not be adopted. A sheet needed an address for every member, so a treasurer held
400,000 key files. Money at a lost key was gone. A joiner could do nothing until someone sent them coins for fees.

All timings below come from a 32-core machine that others kept at a load of 40 to 110, with the optimised development build. Each is one run unless it says otherwise.

## Where the accounts lie

A payout to hashed addresses scatters over the whole tree. Accounts that are kept by number make the register's walk, the credits and the fold all merges.

| Option | Outcome |
| --- | --- |
| The hash of the register and the number, as an ordinary address | Not built. It needs no change at all, and keeps the scattering. |
| A tree of their own, keyed by number | Not built. It would save about 28 bytes a row. But a verifier that follows the released docs looks only in the two old trees, so a lying node could prove the account absent there, and that verifier would read 0. Only a new key for the root would stop that. |
| **The same tree, under an address that ends with the number** | Chosen. The steps of a proof and the row are unchanged, so an old verifier gets the right balance. |

The last needed one rule. Accounts whose first six bytes are alike are set aside as namesakes, and one register's are all alike. They are now exempt. That reopens
the attack which namesakes closed, of dust that makes a victim's path deep, unless the beginning of the address cannot be chosen. So it begins with 8 bytes of a hash of the register's tag, which also lets anyone
recognise such an address without state. The number is 32 bits, because dust can add a branch for each of its nibbles: 8 more, where 64 bits would have allowed 16.
An address of this form that rules 3 had already set aside stays there, and a test covers that.

The gain in folding was only reasoned here, and not measured against hashed addresses. A dividend to 400,000 accounts cost 3,001,851 units, which is within the 2.7 to 3.3 million of one to addresses.

Keys and the spent allowance lie in a second table. Putting them in the account's row would have saved a lookup, but released verifiers refuse a row of another length.

## Who gives out the numbers

The first plan had the register derive an account from its own number for the member. Instead the importer picks the lowest numbers that the register has never had, and the register takes the result as any address.
No contract changed, and a treasury of any release has accounts without a migration. The price is that an account's number is not the member's.

An interrupted import must plan the same chunks again. It does, because joiners get the free numbers in a fixed order, and those who are loaded have taken exactly their own.
That order is by the hash of the id, in which the register keeps its second list, so loading appends to both. Creating 400,000 took 13.9 s and 284 MB.

A row of totals has no address, and nor has a keyless member. Guessing by the label had once dropped a member called Suma, so the stated totals choose among four readings.

## How the board acts on an account

| Option | Outcome |
| --- | --- |
| A host function, with which the register stages changes of keys | Not built. A call's effects land at its end, and may span blocks in which a member claims or objects, so each would need checking again at the landing, where nothing may fail. It would also wait behind the register's lock. |
| **An action of the ledger, whose approvals it counts as it does a stop's** | Chosen. It runs no code, takes one transaction, and works for any contract that has an authority. |

The cost is a second list of proposals, which the commands merge with the contracts'.

**A wrong guess.** A late approval must not undo a revocation. The first version let an officer's word with the higher nonce stand. The ledger's tests passed, since their nonces count up.
The first test on real nodes failed: clients draw nonces at random, so a revocation was ignored and a second officer's approval carried the order out. An approval now names how often its officer has revoked the motion.

## A key that may not act

The first design had each transaction name the number of its key's binding, so that one which was refused could never become valid. That costs a lookup before every signature, and a transaction could still name a binding that is yet to come.
Instead the state keeps the id of each transaction that a block has denied, and a key that was dropped cannot return. The same bytes are then dead for good, which surprised two of the ledger's own tests: a retry needs a new nonce.

An invitation's signature needs no state, so it is checked with the transactions' own, in batches and off the path of execution. Checking it in the ledger would have put one unbatched check into every claim.
One producer held 10,000 claims a second with 0.61 cores, against 0.41 for plain transfers, and a 99th percentile of 1.2 s at 1 s blocks. It was not pinned to two cores, and no payout ran meanwhile.

A claim first weighed 291 units, as a cancel does. That lets a default block of 2 s hold only 8,600 a second, so it now weighs 191, which still covers the 16 µs that it took to run.
At 2 s blocks, beside a payout that held the fund's lock, one producer then took all of 10,000 claims a second for 30 s, with 0.66 cores and a 99th percentile of 2.5 s.
An earlier run was pinned to two cores while the machine's load was 140. It fell behind, at 8,400 a second, and had used only 0.51 cores, so it probably shows the machine and not the node.
A later run bore that out. Pinned to two cores at a high priority, one producer took all of 10,000 claims a second for 30 s during a payout, with 0.54 cores, a 99th percentile of 2.4 s and no refusal.

Signing 400,000 links took 9.9 s and 36 MB, with 20 s of processor time: 50 µs a member. From a real register of 25 million, `invite` took 432 s on four threads, with 1,147 s of processor time and 37 MB.
It sent one transaction. Ten links from across the list were then claimed.

A later run for 400,000 took 45 s, with 21 s of processor time, at a low priority under a load near 100. So it was timed again at a high priority, with a release build,
one producer and blocks of 2 s, while others kept the load at 60 to 70. The time is the whole command's, including its wait for a final block.

| Three runs each | Seconds | The command's processor time, s | Its memory, MB |
| --- | --- | --- | --- |
| free to use all 32 cores | 8.8; 7.0; 7.7 | 17.2; 16.8; 19.1 | 41 to 43 |
| the command and the node pinned to the same three cores | 14.3; 14.4; 13.3 | 15.3; 14.5; 13.0 | 32 to 34 |

The aim of 10 s is met with enough cores, and missed on three. Each run printed one distinct link for every member without a key. Seven links of the pinned runs were claimed.

## The sponsor

A flag in the transaction was planned. It was dropped: nobody wants to pay a fee that the sponsor would, and a client that sets a flag must guess whether the allowance will last. The sponsor pays whenever it can pay the whole.
It is an ordinary account, number 0, so anyone funds it with a transfer and it is never locked.

A member's transfer has 202 bytes against 170, which is 1.19 times. Its processor time was first worked out from the differences between runs of mixed traffic. Three such sets gave 1.07 to 1.23 times a plain one's,
but they were noisy, and the fees of a fourth run showed that only about 60% of the payments that were meant to be sponsored had been. `scenarios/sponsored.toml` instead sends one kind after another, each from 200,000 different senders.
These are the node's microseconds for each transaction, over 14 s of each kind, pinned to two cores.

| Three runs each | A claim | A sponsored transfer | A plain one | Sponsored against plain |
| --- | --- | --- | --- | --- |
| each member's keys are looked up alone | 58.8; 61.5; 58.9 | 54.6; 53.0; 51.0 | 42.9; 41.4; 43.3 | 1.27; 1.28; 1.18 |
| they are read in one sorted pass, as balances are | 54.1; 57.5; 54.6 | 46.9; 48.7; 49.3 | 45.1; 40.7; 43.5 | 1.04; 1.20; 1.13 |

The aim is 1.3. These are a whole node's costs at 10,000 a second. A node spends less on each plain transfer at higher rates, where the ratio may be worse and was not measured.

The audit first counted a sponsored call's prepaid units as the member's own, and so raised a false alarm when such a call ended in the block in which a dividend landed.
The simulator's check that a transaction given back from a lost block ends had gone by its nonce, which a denied one never uses. One seed in the first 180 showed that. Afterwards 3,000 seeds passed.

Planting bugs showed that the simulator's check of allowances proved nothing, since no run spent 6,000 units. At 600 it catches a ledger that forgets what it has paid, in 4 of 200 seeds, and 1,500 seeds pass without that bug.
At first it also fired on a sound ledger, where a fault had lost the order that sets the allowance, so it now applies only once that order is in. A ledger that accepts any key is caught in 61 of 100 seeds.

## The console

A passkey's PRF extension yields the seed of an Ed25519 key, so the chain needs no second scheme. Without PRF the browser makes a key that it will not export.
A passkey's user handle holds the account's number, the treasury and chance. With the address alone, a second passkey would replace the first, whose key may still be the account's.

A payment's nonce is a hash of the terms in its link. So pressing twice, reloading and a second device all make one payment, with nothing stored.

| A first view of the balance, at 1 Mbit/s with 150 ms of delay | Time | Bytes |
| --- | --- | --- |
| the script compressed, from about 200 KB | 2.02 and 2.03 s until shown | 99 KB |
| also the genesis asked for beside the status, and the contracts' interfaces after the balance | 1.59 to 1.62 s until it arrived, in three runs | 88 KB |

The two rows end at different moments, so the gain is less than they suggest. Chromium's throttle does not delay the handshakes, which a real link would add: about 0.3 s.

## A key file's passphrase

`key new --passphrase` encrypts the file. It is off by default, since a node cannot open such a key, and a forgotten passphrase loses it. That was only reasoned.

## What a trial from the docs changed

| Found | Now | Why this way |
| --- | --- | --- |
| Two joiners who awaited approval together got one account | The planner skips the accounts of pending proposals, and gives an id its pending account again | Skipping alone would give a second officer, who runs the same command, another proposal. A proposal that lapses leaves a gap in the numbers. |
| The board could silence a member with no coins, by stopping the sponsor | An objection is free while the board's replacement waits | The board has paid for each replacement, and an objection ends it. A node takes one such objection at a time from an account. |
| `transfer --id` printed one of its two fees | It prints both, and a member's account pays only one | The second transaction exists for the commands of earlier releases, which cannot sign for such an account. |

## The latest entries

The target is an account's latest 100 entries in 50 ms, among 100 million transactions. The index by account kept only where each entry is, and read the block for the rest.
Each block of 4,000 transactions cost 2.5 ms, so 100 entries in 32 to 40 blocks took 75 to 132 ms among 500,000 transactions. The profile was flat: unpacking, hashing ids, and a map of the block's transfers.

| Option | Outcome |
| --- | --- |
| Read one batch of the block | Not built. It helps only while the block is in the log. |
| Keep whole entries under each account | Not built. A page is one short read, but each transfer is two scattered writes and is stored twice. |
| Append one *line* for each receipt, in groups of 64, and let the hints point at those | Built first, and measured below. A line takes 107 bytes, of which 96 are an id and two addresses. So an archive would grow by 37 GB a day at 2,000 transactions a second, against an aim of 20. |
| **The same, keeping only the latest 12 GiB** | Chosen. Older lines are made again from their blocks, by the same function. What grows for good is the rows that locate the groups, at 0.7 bytes a transaction. |

The halving that finds the start of a page now stops as soon as exactly one page follows, where it used to run through every bit of the cursor. Its gain was not measured by itself.

`MILLIONS=100 cargo test -p marrowgate-index time_the_latest -- --ignored --nocapture` feeds the index 100 million made-up transfers among 400,000 accounts, whose activity follows Zipf's law, in blocks of 4,000.
It then reads and checks the pages of accounts from the busiest to the idlest. No ledger and no HTTP are in that time. Making and indexing them took 92 s, and left 10.7 GB of lines and 0.85 GB of hints.

| Three passes, on the busy machine | Median, ms | Worst, ms |
| --- | --- | --- |
| in the page cache | 5.0; 7.6; 5.0 | 13.6; 15.1; 11.9 |
| after the files were dropped from it, though the virtual disk's host may have had them | 25.0; 24.0; 22.1 | 42.7; 43.9; 40.6 |

A cold page makes 100 reads one after another, so a disk that takes over 0.4 ms for each would miss the target.
