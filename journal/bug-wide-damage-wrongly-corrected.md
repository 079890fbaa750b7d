# F4: wide damage was "corrected" into a wrong fee

**Found by** the project's own records.

**How it showed.** Four bytes of a receipt that 0.1.0 wrote were changed so that the CRC pointed at one bit. The node served the wrong fee as final. Random damage does that once in 5 million times.

**Cause.** A record of format 1 has only its CRC, and no hash covers an outcome. Checking that it names its own block's transactions leaves the fees unchecked.

**Wrong guess.** A node with peers was first made to take such a correction for damage, and no more. That lost a final block at every real flip where no peer had a copy (F179), which is worse, so it was undone.

**Fix.** A block whose outcome or confirmation was corrected is *doubtful* (`crates/replica/src/archive/doubts.rs`). It is never packed or signed for, its bytes stay, and its segment is fetched from the peers.
The correction is served only once a node that is caught up and linked has asked for 5 s and seen no seal, and only until a copy comes.

**Cost.** The first request for such a block waits 5 s where no peer has it. A node that is cut off does not serve it, and a block of the open segment waits until that is complete.

**Left.** Where the node has the only copy, as a lone producer does, the correction is served unchecked. One flipped bit and the wider damage that imitates it give the same bytes,
so refusing would lose 5 million sound blocks for each wrong one. Only running the old chain again from its genesis could tell them apart, and that was not tried. The script shows it with `--alone`.

**Tests.** `crates/cli/tests/nodes/corrections.rs`, and `known-bugs/run F4 F179`.
