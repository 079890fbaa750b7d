# F830: producers that returned under load fetched the same batches again and again

**Found by** [the short large day](../large-day.md#the-short-day) on ordinary links.

**How it showed.** Nineteen producers were cut off for 30 s, and came back 14 blocks behind. Two minutes later they were 27 behind, although they received 5 to 7 MB a second. The other 41 sent all that, and made a block only every 5 s or so.

**Cause.** One late stripe handed its whole block to the path that asks one peer after another. That asked for all the missing batches, and a reply holds 2 MiB, which takes about 10 s on one far and lossy connection.
The time-outs were 0.5, 1, 2 and 4 s, so five peers were asked for the same bytes. Those replies blocked five connections, which made more stripes late. The newest blocks were never striped at all.

**Fix.** A block stays in stripes, and the other path asks for only 32 KiB of batches beside them, drawn at random. A producer also stripes a new block of which it lacks over 128 KiB.

**A wrong guess.** Those bounds were first 8 and 32 batches. On the full day, full pools made the batches large, and the returning producers again received several copies.
A second test has such blocks. With the counts its producers were not back in 60 s, and with the sizes they are in 20.

**Test.** `producers_that_return_to_full_blocks_fetch_them_about_once`. Before, five of 16 were not back within 60 s, and were sent 3.7 copies. Now they are back after 27 s, with 1.2.

**Why the simulator had missed it.** Its test of 19 producers that are cut off under load never let them return.
