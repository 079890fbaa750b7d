# F4: wide damage was "corrected" into a wrong fee

**Found by** the project's own records.

**How it shows.** Four bytes of a receipt that 0.1.0 wrote were changed so that the CRC pointed at one bit. The node served the wrong fee as final. Random damage does that once in 5 million times.

**Cause.** A record of format 1 has only its CRC, and no hash covers an outcome. Checking that it names its own block's transactions leaves the fees unchecked.

**Test.** `known-bugs/run F4`.

**It is open.** A node with peers was made to take such a correction for damage, and to fetch the block. That lost a final block at every real flip where no peer had a copy (F179), which is worse, so it was undone.
One flipped bit and the wider damage that imitates it give the same bytes. What is left to try is to serve the correction while asking the peers, and to prefer their copy if one comes.
