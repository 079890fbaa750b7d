# The longer checks before a release

## Before 0.5.0

Three of them had not run since 0.4.0 changed the code beneath them, and had gone stale. None then found a fault in the product.

| Check | What was wrong with it | Result |
| --- | --- | --- |
| Planted bugs | One pattern no longer matched its line, which ended the script | All are caught |
| libFuzzer | Its driver had no lock file, so it drew a newer macro crate that does not compile with its own library | All twelve targets ran for 120 s |
| The target `pledges` | It took an empty list for forged pledges, but an operator may accept a restart by its hash alone | It passes over that one input |
| The target `message` | It demanded one encoding of every message. Flushes and the archive's messages hold sets, which borsh reads in any order | Those two may have several, since nothing hashes them |

Making borsh strict would also have ended the last alarm. It would change how stored blocks' inputs are read too, so it was left.

### Two failures of the web tests

The console's first view had grown to 110,147 bytes, past its limit of 110,000. Breaking the bundle's lines at 4,000 characters instead of 400 saves 1,300.

A test of cut networks once found its nginx gone, one second after its neighbour had ended. The likely cause, which was not reproduced, is that two tests drew one free port, so that one used the other's nginx until that test ended. Each now waits until its own listens.

### The fund no longer fitted `contract build`

The shipped fund has 259,978 bytes. `contract build` adds its list of collections and types, which made 264,112, over the limit of 262,144. The level `z` for the whole fund makes it larger, at 286,324.
With `z` for its types alone, and 2 for borsh, it has 261,792. So the next change to the fund must first make room.

## Before 0.6.0

Again no check found a fault in the product, and two had gone stale.

| Check | What was wrong with it | Repair |
| --- | --- | --- |
| The target `message` | After 531,745 inputs it met a packed batch with spare bytes, and demanded one encoding. A batch's hash covers only its plain form, and each node packs it afresh | A batch must keep its hash, in the plain form and at the next node. A packed batch is now a seed |
| Planted bugs of the consensus | Every search now also checks restarts, and that check saw three forks before the check that the script names. The script then ended at the first | The scratch copy ignores the check of restarts, and the script goes on after a miss |

Accepting the other check's message would have been shorter, but then nothing would show that the check of conflicting certificates works.

Two decoders had no target. `submission` reads a transaction's JSON, with a passkey's assertion, and `pack` reads a compressed chunk from a pack and from a peer.
Without a sanitizer libFuzzer needs no nightly Rust, so the script no longer asks for it.

| Run | On | Result |
| --- | --- | --- |
| 3,000 simulated nodes | Rules 6 as pinned | Passes, in 79 s |
| The 27 large models | The same | 24 pass. Three were stopped for lack of time, two after 9 minutes and one after 21 |
| libFuzzer | The same, and later tuning | 21 of the 22 targets ran clean for 60 s each. The other is `message`, above |
| The 31 planted bugs of the consensus | The same | All are caught |
| The 39 planted bugs of the simulator | The same | Not run. Each still finds its line, and compiles |
