# The size of the binary

## The problem

Nothing may get larger for the first user, but the release binary had grown from the 47.7 MB of 0.3.0 to 65.9.

## Where it went

The machine code had grown from 25.8 to 35.0 MB, and the symbols' names and the tables for unwinding grew with it. No one library explains that.
The largest newcomer that we found is the client for backups to a bucket, whose symbols take 2.2 MB with its HTTP/2, XML and checksums.
Over half of the code was in functions whose name an earlier function has too. Some of those are one generic function for different types. But the compiler also cuts
each crate into 16 *codegen units*, and each unit gets its own copy of the small functions that it uses.

## The change

A release is now built with one unit for each crate.

| MB | 0.3.0 | 16 units, at `06194a8f` | One unit |
| --- | --- | --- | --- |
| the binary | 47.7 | 65.9 | **47.4** |
| without its symbols | 37.8 | 52.4 | 41.4 |
| its machine code | 25.8 | 35.0 | 28.1 |
| of that, functions whose name is repeated | 14.0 | 19.5 | 9.8 |

The symbols stay, so backtraces still name their functions. There is still more code than 0.3.0 had, and that release would have shrunk by the same setting.

## What it costs

The speed did not change beyond the noise. These ran in turn on a busy machine, three times each, and none had a violation.

| | 16 units | One unit |
| --- | --- | --- |
| a producer's processor time for each of 2 million transfers, half of which entered through it, µs | 9.7; 9.1; 8.6 | 10.2; 9.3; 8.5 |
| the executing threads' time to load and pay 400,000 members, s | 7.9; 7.9; 6.7 | 7.9; 6.3; 6.4 |

A clean build with 8 jobs took 392 s where it had taken 318, in one run each and under different loads.

## Undone: the first build matters more

Nobody had asked for a small binary, but every newcomer waits for the README's first command. With one unit, the last crate alone took over three minutes, mostly on one core.
These are clean release builds on 32 quiet cores, in turn, at commits that differ only in that setting.

| | One unit | 16 units |
| --- | --- | --- |
| the build, s | 340; 338; 348 | **156; 164; 151** |
| of that, the last crate and the link, s | 184; 208; 213 | 65; 69; 64 |
| processor time, s | 1,788; 1,734; 1,682 | 2,087; 2,197; 2,050 |
| the binary, MB | 56.4 | 78.5 |

So releases use 16 units again. That costs a fifth more processor time, so on 2 or 4 cores it is probably no gain, which was not measured. The binary's speed was not timed again.
Of what remains, 65 s are the last crate with thin LTO, and 22 s are the C library of TLS.

## Not tried

Stripping the symbols would save 6 MB and lose the backtraces. Aborting at a panic would save the code that cleans up, but it changes what a panic in one task does to a node.
Full LTO might save more, and does its work on one core.
