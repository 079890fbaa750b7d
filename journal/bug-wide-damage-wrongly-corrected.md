# F4: wide damage was "corrected" into a wrong fee

**Found by** the project's own records.

**How it showed.** Four bytes of a receipt that 0.1.0 wrote were changed so that the CRC pointed at one bit. The node served the wrong fee as final. Random damage does that once in 5 million times.

**Cause.** A record of format 1 has only its CRC, and no hash covers an outcome. Checking that it named its own block's transactions left the fees unchecked.

**Fix.** A node with peers takes a corrected outcome of format 1 for damage, and fetches the block.

**Test.** `only_a_lone_producer_takes_a_corrected_outcome_of_format_1`, and `known-bugs/run F4`.

**Cost.** One flipped bit there costs a fetch, which waits until the block's segment is sealed.

**Left.** A lone producer still takes the correction. One flipped bit and the wider damage that imitates it give the same bytes, and the state that could prove the fee is gone. Refusing would lose a final block at every real flip, to save a wrong fee at one wider damage in millions.
