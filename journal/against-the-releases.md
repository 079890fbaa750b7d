# Release 0.4.0 against 0.3.0 and 0.1.0

The work for 25 million members was to make nothing slower or larger at 400,000. This entry checks that, and has every run.

## What got worse

[The series of the frozen code](#the-frozen-code) has the latest findings. This table is from the series up to `f29c5c24`.

| What | 0.3.0 | 0.4.0 | Why |
| --- | --- | --- | --- |
| the binary; stripped | 47.7 MB; 37.8 | 65.8 MB; 52.3 | New features. Its code grew by 9 MB, of which about half bears the project's own names and 0.7 MB is `object_store`. Its constants grew by 3 MB. Nothing was tried. |
| transfers that are refused at first, of a million at 50,000 a second | 250; 0; 0 | 3,450; 1,150; 0 | Probably the door, which now also refuses by a prediction. The reasons were not counted. The retries are inside the waits, which did not grow. |
| a restart just after loading | 1.6 to 2.0 s in four runs, and 9 to 11 s in two | 2.4 to 4.9 s in five runs, and 0.5 s in one | It depends on [where the last checkpoint fell](resident-state.md#a-restart-that-only-seemed-slower). The usual case is worse, and the worst is better. |
| the disk just after loading | 118 MB, or 63 in those two runs | 109 to 115 MB, or 154 in that one | The same. A checkpoint takes room, and shortens the restart. |
| memory at 50,000 transfers a second | 487 to 495 MB | 493 to 520 MB | It may be noise, since the early comparison had equal medians. |
| running the 50,000 waiting calls | 2.10 to 2.11 s | 2.13 to 2.15 s | Not examined. |

Against 0.1.0, the binary has more than doubled. Loading at 300 ms blocks takes 25 s, where it took 21 in two runs of three. That came with 0.3.0, which [bounded a block's bytes](runs-of-later-releases.md#what-the-fixes-of-030-cost).
The dry run took about 2 s in 0.1.0, and took 2.2 to 3.4 s at `f29c5c24`, though those ran on different machines.

[The final series](#the-final-series) adds these findings:

- A restart after loading took up to 6.85 s, where the worst had been 4.9.
- In one undisturbed run, 15,200 transfers were refused at first. The other five runs had none.
- Against 0.1.0, the dividend and the export at 300 ms blocks were slower in two runs of three, though the ranges overlap. The dry run after loading was slower in all three.
- The higher memory at 50,000 transfers a second did not recur.

[The early comparison](#the-early-comparison) also found a lower peak rate and a slower export. Both were mended before `f29c5c24`.
The clearest gain is that dividend day takes about 40% less processor time than in 0.3.0, as it also did in the final series.

## The method

Each series ran a release and a later commit in turn, three times each, with no warm-up. Each series had a fresh 32-core AMD EPYC virtual machine (family 25, no AVX-512 IFMA) that ran nothing else, so only figures of one series compare well.
Both commits were built with `cargo build --release --locked -p marrowgate`, and the later one's `scenarios/compare` drove both. One run is:

```sh
part() { taskset -c $1 scenarios/compare $BINARY members.csv $2; }
part 0-11 day & part 12-21 loading & part 22-31 quick & wait
part 0-7 transfers & part 16-31 peak & wait
```

| Part | Is, always with 400,000 members and 2 cores for each producer |
| --- | --- |
| `day` | 90 s of dividend day on 4 producers in the default profile: 2,000 transactions a second, the payout's start, 499 heaps of 2 MB, 50,000 waiting calls and a killed leader. The payout does not land in that time. |
| `loading` | `treasury create` and a dry run, on 4 producers in the default profile. One is then killed and started again. |
| `quick` | The same with 300 ms blocks of a million units, and also a dividend and its export. |
| `transfers` | One producer at 50,000 transfers a second for 20 s. |
| `peak` | One producer with large blocks, offered 150,000 a second for 20 s, with no retries. |

Processor time, peak memory and writes are the kernel's figures for the median node. No run had a violation, and the script worked out every row of each dividend by itself.

### Where the loads are not equal

- Each commit runs its own bench. The days had 181,885 to 182,151 transactions. The bench of 0.1.0 ends a wait without asking for a status, which favours it a little.
- The rules decide how far the long calls come, so the tables give their steps and units. They ran as many units as in 0.3.0 or up to 6% more, and three times those of 0.1.0.
- The waiting calls come after their lock's first step, so they were all parked anywhere from 26 to 78 s into the day.
- In `peak`, a client that has been refused gives up what falls due during its pause. So the rate measures the node and its client together.
- The host had other tenants. The row "waited for the host" sums that over the 32 cores. **Three runs lost about 300 s or more to it**, and say little about the code.

## The frozen code

`7e425a6`, `9a1b8d2` and `a4067c5b` ran in turn on one quiet machine, three times each. No run had a violation. Each cell has runs 1; 2; 3.
To save time, **`transfers` and `peak` ran beside `day`**, on cores 12-19 and 20-31, once `loading` and `quick` had ended. The rest followed the method above.
The two releases together waited 17 s for the host in their first runs, and no other run waited more than 2 s.
**The second day of 0.3.0 had a line of only 20,900, and its third had no waiting calls**, so those loads were lighter.

These got worse than in 0.3.0:

- A restart after loading took 2.6 to 3.0 s, where it took 1.5 to 1.6.
- The binary is 0.7 MB larger, and 4.5 MB larger without its symbols.
- In two runs, loading left 136 and 152 MB on the disk, where it left 119.
- Against the one day of 0.3.0 with the whole line, the p50 and the p99 were about 10 ms higher, and the worst 10 s 18 to 42 ms. The waiting calls took 0.1 s longer.
- At 50,000 transfers a second, the node wrote and kept about 1% more.
- In `quick`, the slowest dry run took 3.1 s, where the slowest of 0.3.0 took 2.8. The medians were 2.5 and 2.6.

These got worse than in 0.1.0:

- The binary is 18 MB larger.
- Loading at 300 ms blocks took 26 s, where it took 21 to 22.
- Every dry run and every export was slower than the slowest of 0.1.0 in the same part. So was the dividend, in two runs of three.
- One restart of 0.1.0 after loading took 0.5 s, which no later one matched. Its other two took over 8 s.
- In two runs, `peak` took more memory than in any run of 0.1.0, at a higher rate.

| Part | Figure | 0.1.0 | 0.3.0 | `a4067c5b` |
| --- | --- | --- | --- | --- |
| `day` | p50, ms | 1,126; 1,121; 1,123 | 1,115; 1,107; 1,103 | 1,124; 1,126; 1,124 |
| | p99, ms | 2,135; 2,123; 2,130 | 2,099; 2,092; 2,089 | 2,108; 2,112; 2,110 |
| | worst 10 s, ms | 2,580; 2,575; 2,511 | 2,164; 2,134; 2,111 | 2,193; 2,206; 2,182 |
| | running the waiting calls, s | 9.47; 9.95; 9.97 | 2.05; 2.00; none | 2.13; 2.15; 2.16 |
| | all parked at, s | 70; 76; 36 | 90; never; never | 60; 66; 46 |
| | steps | 1,011; 1,012; 1,009 | 786; 786; 761 | 874 each |
| | units, thousands | 423 each | 1,248; 1,248; 1,238 | 1,265 each |
| | processor, s | 39.2; 35.1; 37.3 | 42.4; 39.5; 38.6 | 24.2; 23.6; 24.2 |
| | memory, MB | 663; 641; 642 | 665; 587; 565 | 588; 581; 636 |
| | written, MB | 1,646; 1,640; 1,618 | 1,537; 1,497; 1,395 | 1,350; 1,308; 1,324 |
| | disk, MB | 1,610; 1,605; 1,584 | 1,527; 1,494; 1,367 | 1,450; 1,449; 1,430 |
| `loading` | `treasury create`, s | 123.0; 122.6; 122.8 | 25.4; 25.2; 25.2 | 22.5; 22.6; 22.4 |
| | dry run, s | 2.38; 2.05; 1.78 | 2.43; 2.77; 2.81 | 2.78; 2.75; 2.72 |
| | restart, s | 0.53; 8.40; 8.18 | 1.49; 1.63; 1.56 | 2.99; 2.67; 2.57 |
| | processor, s | 16.2; 15.7; 15.9 | 8.6; 9.2; 9.5 | 8.1; 8.2; 7.6 |
| | memory, MB | 283; 280; 276 | 272; 266; 268 | 244; 246; 237 |
| | written, MB | 204; 165; 167 | 119 each | 152; 149; 119 |
| | disk, MB | 216; 175; 165 | 118; 119; 119 | 152; 136; 118 |
| `quick` | `treasury create`, s | 21.5; 21.9; 22.2 | 27.4; 27.5; 27.6 | 25.9; 25.7; 25.8 |
| | deposit, s | 0.25; 0.20; 0.09 | 0.55; 0.23; 0.22 | 0.59; 0.29; 0.29 |
| | dry run, s | 1.75; 2.04; 1.98 | 2.12; 2.64; 2.80 | 3.06; 2.45; 2.25 |
| | dividend, s | 1.14; 1.13; 1.20 | 1.15; 1.42; 1.75 | 1.18; 1.49; 1.47 |
| | export, s | 2.09; 2.03; 2.08 | 2.14; 2.41; 2.60 | 2.56; 2.20; 2.34 |
| | restart, s | 1.08; 1.13; 1.14 | 1.05; 1.17; 0.91 | 0.86; 0.78; 0.83 |
| | processor, s | 14.4; 14.8; 15.2 | 11.8; 12.6; 13.0 | 11.0; 10.4; 10.3 |
| | memory, MB | 337; 331; 336 | 278; 278; 260 | 241; 243; 241 |
| | disk, MB | 189 each | 152 each | 152 each |
| `transfers` | p99, ms | 2,648; 2,459; 2,469 | 2,303; 2,269; 2,262 | 2,245; 2,243; 2,237 |
| | refused at first | 0 each | 0 each | 0 each |
| | processor, s | 27.7; 25.2; 26.9 | 27.2; 24.9; 26.6 | 24.2 each |
| | memory, MB | 557; 549; 569 | 478; 554; 525 | 469; 504; 459 |
| | written, MB | 529; 540; 536 | 417; 415; 415 | 419; 419; 417 |
| | disk, MB | 531; 532; 531 | 369; 372; 371 | 376; 377; 375 |
| `peak` | final a second | 74,741; 85,864; 82,118 | 76,731; 87,490; 85,902 | 98,614; 95,584; 102,074 |
| | p99, ms | 3,633; 3,143; 3,414 | 2,799; 2,809; 2,776 | 2,628; 2,649; 2,646 |
| | processor, s | 39.7; 39.8; 39.8 | 38.2; 38.5; 38.8 | 39.1; 38.9; 39.0 |
| | memory, MB | 868; 909; 830 | 892; 935; 971 | 971; 805; 948 |
| all | binary; stripped, MB | 30.1; 23.2 | 47.7; 37.8 | 48.4; 42.3 |

## The closing series

`9a1b8d2` ran against `06a4ac9a`, which is later than the commit of [the final series](#the-final-series) and is built with [one codegen unit](binary-size.md).
It comes before the linger and the handling of peaks. The series followed the method above, and no run was disturbed. Each cell has runs 1; 2; 3.
**The third day of 0.3.0 had no waiting calls, and the first of `06a4ac9a` had a line of only 29,950**, so those two loads were lighter.

These got worse than in 0.3.0:

- The binary is 0.6 MB larger, and 4.4 MB larger without its symbols.
- The day's p50 and p99 were 7 to 15 ms higher in the two runs with the whole line. The 50,000 waiting calls took 2.15 and 2.16 s, where they took 2.07 and 2.10.
- One restart after loading took 3.0 s, where 0.3.0 took 1.7. The other two took 0.5 s.
- Loading wrote 124 to 153 MB, where it wrote 119 to 121, and left 123 to 152 MB on the disk, where it left 119.
- One dry run after loading took 3.4 s, where the worst of 0.3.0 took 2.8.
- At 50,000 transfers a second, the node wrote about 2.5% more.
- The best run of `peak` was that of 0.3.0, though the later commit has the higher median.

| Part | Figure | 0.3.0 | `06a4ac9a` |
| --- | --- | --- | --- |
| `day` | p50, ms | 1,112; 1,112; 1,108 | 1,112; 1,125; 1,122 |
| | p99, ms | 2,097; 2,098; 2,093 | 2,097; 2,112; 2,105 |
| | worst 10 s, ms | 2,156; 2,166; 2,148 | 2,134; 2,188; 2,167 |
| | running the waiting calls, s | 2.10; 2.07; none | 2.05; 2.16; 2.15 |
| | all parked at, s | 90; 60; never | never; 34; 64 |
| | transactions | 182,065; 182,070; 182,109 | 181,885 each |
| | steps | 786; 759; 838 | 901; 874; 872 |
| | units, thousands | 1,248; 1,238; 1,268 | 1,276; 1,265; 1,265 |
| | processor, s | 44.6; 39.9; 41.8 | 22.5; 25.4; 23.7 |
| | memory, MB | 672; 706; 574 | 624; 710; 660 |
| | written, MB | 1,544; 1,478; 1,491 | 1,354; 1,288; 1,364 |
| | disk, MB | 1,517; 1,457; 1,460 | 1,479; 1,448; 1,465 |
| `loading` | `treasury create`, s | 25.4; 25.6; 25.7 | 21.5; 23.1; 23.4 |
| | dry run, s | 2.55; 2.32; 2.84 | 2.55; 3.42; 2.67 |
| | restart, s | 1.67; 1.70; 1.72 | 0.54; 0.53; 3.01 |
| | processor, s | 9.9; 9.2; 9.5 | 6.8; 9.5; 8.0 |
| | memory, MB | 265; 271; 271 | 236; 246; 241 |
| | written, MB | 119; 121; 119 | 124; 153; 136 |
| | disk, MB | 118; 119; 119 | 123; 152; 123 |
| `quick` | `treasury create`, s | 27.9; 27.7; 27.6 | 25.2; 26.4; 25.5 |
| | dry run, s | 2.46; 2.20; 2.78 | 2.37; 2.80; 2.59 |
| | dividend, s | 1.52; 1.16; 1.17 | 1.14; 1.11; 1.41 |
| | export, s | 2.45; 2.41; 2.77 | 2.48; 2.72; 2.57 |
| | restart, s | 1.14; 1.12; 1.26 | 0.82; 1.08; 0.92 |
| | processor, s | 12.8; 12.1; 13.2 | 9.4; 11.5; 10.2 |
| | memory, MB | 278; 284; 281 | 243 each |
| | disk, MB | 152 each | 151; 153; 152 |
| `transfers` | p99, ms | 2,216; 2,289; 2,290 | 2,246; 2,246; 2,239 |
| | refused at first | 0; 0; 2,550 | 0; 0; 0 |
| | processor, s | 23.1; 27.8; 26.1 | 25.3; 25.2; 24.1 |
| | memory, MB | 520; 544; 555 | 494; 480; 487 |
| | written, MB | 416; 418; 418 | 428; 431; 425 |
| | disk, MB | 380; 373; 376 | 380; 375; 372 |
| `peak` | final a second | 98,370; 79,138; 84,436 | 88,743; 90,279; 93,815 |
| | p99, ms | 2,738; 2,873; 2,864 | 2,764; 2,654; 2,623 |
| | processor, s | 38.8; 37.8; 38.8 | 38.8; 38.4; 38.9 |
| | memory, MB | 991; 817; 992 | 908; 794; 916 |
| all | binary; stripped, MB | 47.7; 37.8 | 48.4; 42.2 |
| | waited for the host, s | 0; 1; 2 | 1; 2; 1 |

## The final series

Both releases ran against `f0736030`, which is later than the commits of the series below. Each cell has runs 1; 2; 3.

### The final series against 0.1.0

This followed the method above. No run was disturbed, and every day had 498 live calls and a line of 50,000.

| Part | Figure | 0.1.0 | `f0736030` |
| --- | --- | --- | --- |
| `day` | p50, ms | 1,124; 1,120; 1,121 | 1,123; 1,128; 1,131 |
| | p99, ms | 2,134; 2,122; 2,130 | 2,105; 2,115; 2,116 |
| | worst 10 s, ms | 2,544; 2,530; 2,515 | 2,187; 2,184; 2,189 |
| | running the waiting calls, s | 9.99; 10.03; 9.97 | 2.20; 2.15; 2.16 |
| | transactions | 182,096; 182,094; 182,066 | 181,885 each |
| | steps | 1,011; 1,011; 1,008 | 874; 874; 872 |
| | units, thousands | 423 each | 1,265 each |
| | processor, s | 36.6; 35.2; 35.1 | 24.0; 27.0; 27.8 |
| | memory, MB | 666; 630; 630 | 673; 617; 589 |
| | written, MB | 1,592; 1,622; 1,623 | 1,374; 1,350; 1,337 |
| | disk, MB | 1,629; 1,582; 1,588 | 1,485; 1,455; 1,438 |
| `loading` | `treasury create`, s | 124.7; 121.9; 123.7 | 23.6; 21.5; 23.4 |
| | dry run, s | 2.52; 2.04; 2.03 | 2.74; 2.98; 2.80 |
| | restart, s | 0.52; 8.50; 0.52 | 6.85; 2.17; 3.28 |
| | processor, s | 19.1; 16.5; 17.3 | 7.2; 8.6; 9.1 |
| | memory, MB | 294; 280; 293 | 214; 234; 230 |
| | disk, MB | 219; 174; 219 | 63; 115; 112 |
| `quick` | `treasury create`, s | 22.7; 21.1; 22.4 | 25.4; 25.3; 26.1 |
| | deposit, s | 0.35; 0.25; 0.34 | 0.28; 0.58; 0.58 |
| | dry run, s | 2.58; 1.77; 2.52 | 2.44; 2.69; 2.34 |
| | dividend, s | 1.21; 1.21; 1.13 | 1.18; 1.72; 1.77 |
| | export, s | 2.76; 2.00; 2.24 | 2.30; 3.30; 3.03 |
| | restart, s | 1.33; 1.06; 1.34 | 0.86; 1.24; 0.88 |
| | processor, s | 18.0; 14.0; 17.0 | 10.0; 10.9; 12.2 |
| | memory, MB | 333; 334; 330 | 243; 237; 243 |
| | disk, MB | 189; 188; 189 | 152; 151; 152 |
| `transfers` | p99, ms | 2,333; 2,408; 2,439 | 2,207; 2,248; 2,232 |
| | refused at first | 0; 0; 0 | 0; 0; 15,200 |
| | processor, s | 23.2; 24.1; 24.7 | 23.0; 25.5; 25.5 |
| | memory, MB | 547; 556; 554 | 462; 498; 471 |
| | disk, MB | 531; 530; 530 | 380; 376; 377 |
| `peak` | final a second | 93,306; 91,211; 88,563 | 97,531; 88,844; 90,295 |
| | p99, ms | 3,165; 3,268; 3,138 | 2,591; 2,638; 2,611 |
| | processor, s | 39.8; 39.7; 39.7 | 38.7; 38.5; 38.5 |
| | memory, MB | 898; 954; 898 | 857; 878; 929 |
| all | binary; stripped, MB | 30.1; 23.2 | 65.9; 52.4 |
| | waited for the host, s | 4; 1; 1 | 0; 1; 0 |

### The final series against 0.3.0

To save time, **`loading` and `quick` were left out, and the other three parts ran at once**, on cores 0-11, 12-19 and 20-31.
**The first day of 0.3.0 had no waiting calls**, so its load was lighter. The third run of each was somewhat disturbed, and that of 0.3.0 more.

| Part | Figure | 0.3.0 | `f0736030` |
| --- | --- | --- | --- |
| `day` | p50, ms | 1,104; 1,111; 1,127 | 1,121; 1,121; 1,125 |
| | p99, ms | 2,089; 2,096; 2,116 | 2,111; 2,110; 2,116 |
| | worst 10 s, ms | 2,109; 2,175; 2,206 | 2,183; 2,179; 2,219 |
| | running the waiting calls, s | none; 2.00; 2.11 | 2.10; 2.15; 2.16 |
| | all parked at, s | never; 78; 74 | 58; 52; 38 |
| | transactions | 182,090; 182,096; 182,084 | 181,885 each |
| | steps | 760; 760; 759 | 874 each |
| | units, thousands | 1,238 each | 1,265 each |
| | processor, s | 41.4; 38.9; 45.4 | 24.6; 22.5; 27.1 |
| | memory, MB | 571; 600; 655 | 569; 610; 666 |
| | written, MB | 1,405; 1,507; 1,519 | 1,345; 1,339; 1,351 |
| | disk, MB | 1,387; 1,468; 1,512 | 1,455; 1,446; 1,461 |
| `transfers` | p99, ms | 2,311; 2,244; 2,335 | 2,223; 2,187; 2,282 |
| | refused at first | 0; 0; 0 | 0; 0; 0 |
| | processor, s | 25.6; 24.3; 27.5 | 22.9; 22.0; 26.6 |
| | memory, MB | 495; 502; 539 | 518; 475; 502 |
| | written, MB | 417; 417; 417 | 420; 430; 419 |
| | disk, MB | 383; 374; 373 | 377; 377; 376 |
| `peak` | final a second | 89,459; 89,760; 79,746 | 100,741; 101,599; 82,056 |
| | p99, ms | 2,743; 2,775; 2,769 | 2,713; 2,571; 2,665 |
| | processor, s | 38.8; 38.5; 38.4 | 38.8; 38.8; 38.3 |
| | memory, MB | 997; 946; 931 | 967; 896; 853 |
| all | binary; stripped, MB | 47.7; 37.8 | 65.9; 52.4 |
| | waited for the host, s | 1; 0; 85 | 0; 0; 35 |

## Against 0.3.0

`9a1b8d2` ran against `f29c5c24`. Each cell has runs 1; 2; 3. The first run of 0.3.0 was disturbed. Later commits changed pruning and checkpoints on a full disk, and were not timed.

| Part | Figure | 0.3.0 | `f29c5c24` |
| --- | --- | --- | --- |
| `day` | p50, ms | 1,169; 1,117; 1,120 | 1,122; 1,123; 1,117 |
| | p99, ms | 2,237; 2,102; 2,107 | 2,114; 2,112; 2,106 |
| | worst 10 s, ms | 2,564; 2,163; 2,179 | 2,217; 2,186; 2,163 |
| | running the waiting calls, s | 2.11; 2.11; 2.10 | 2.13; 2.15; 2.15 |
| | the long calls' steps | 783; 769; 772 | 876; 874; 874 |
| | their units, in thousands | 1,243; 1,240; 1,189 | 1,266; 1,265; 1,265 |
| | processor time, s | 51.8; 43.2; 43.8 | 25.2; 25.7; 21.7 |
| | peak memory, MB | 741; 700; 721 | 677; 555; 718 |
| | written, MB | 1,495; 1,529; 1,563 | 1,392; 1,344; 1,380 |
| | disk, MB | 1,521; 1,499; 1,531 | 1,533; 1,472; 1,495 |
| `loading` | `treasury create`, s | 29.5; 25.3; 26.6 | 26.7; 23.5; 23.5 |
| | dry run, s | 4.49; 3.00; 3.98 | 3.00; 2.83; 2.62 |
| | restart, s | 10.77; 2.01; 9.28 | 0.54; 2.89; 3.15 |
| | processor time, s | 12.6; 8.8; 10.9 | 12.7; 8.7; 8.7 |
| | peak memory, MB | 227; 278; 227 | 246; 229; 230 |
| | disk, MB | 63; 118; 63 | 154; 115; 110 |
| `quick` | `treasury create`, s | 34.9; 27.9; 29.3 | 27.4; 26.3; 25.4 |
| | dry run, s | 4.12; 2.82; 3.75 | 3.40; 2.89; 2.15 |
| | dividend, from the command to final, s | 2.36; 1.49; 1.18 | 1.43; 1.46; 1.45 |
| | export, s | 3.63; 2.95; 2.83 | 2.57; 2.36; 2.14 |
| | restart, s | 1.26; 1.32; 1.29 | 0.81; 0.82; 0.78 |
| | processor time, s | 18.9; 12.2; 14.8 | 14.1; 10.8; 10.1 |
| | peak memory, MB | 267; 282; 275 | 243; 242; 242 |
| | disk, MB | 154; 152; 152 | 153; 152; 152 |
| `transfers` | p99, ms | 2,319; 2,316; 2,279 | 2,252; 2,204; 2,271 |
| | refused at first | 250; 0; 0 | 3,450; 1,150; 0 |
| | processor time, s | 26.2; 26.5; 26.7 | 25.6; 22.6; 26.2 |
| | peak memory, MB | 495; 493; 487 | 520; 493; 502 |
| | disk, MB | 382; 372; 373 | 375; 378; 381 |
| `peak` | final a second | 76,589; 81,446; 77,939 | 85,701; 98,170; 82,498 |
| | p99, ms | 2,853; 2,929; 2,937 | 2,764; 2,611; 2,868 |
| | processor time, s | 37.8; 38.6; 38.4 | 38.7; 39.0; 38.0 |
| | peak memory, MB | 871; 951; 852 | 965; 965; 799 |
| all | the binary, MB | 47.7 | 65.8 |
| | waited for the host, s | 288; 8; 21 | 33; 4; 29 |

## Against 0.1.0

`7e425a6` ran against `557fd86a`, which is **before the door and the export were mended**. The second run of each was disturbed.

| Part | Figure | 0.1.0 | `557fd86a` |
| --- | --- | --- | --- |
| `day` | p50, ms | 1,124; 1,197; 1,119 | 1,124; 1,286; 1,123 |
| | p99, ms | 2,131; 2,257; 2,123 | 2,112; 3,999; 2,108 |
| | worst 10 s, ms | 2,554; 2,544; 2,510 | 2,182; 4,452; 2,179 |
| | running the waiting calls, s | 9.97; 10.06; 10.01 | 2.15; 2.29; 2.15 |
| | the long calls' steps | 1,011; 1,011; 1,009 | 874; 884; 874 |
| | their units, in thousands | 423; 423; 423 | 1,265; 1,268; 1,265 |
| | processor time, s | 37.9; 52.7; 32.2 | 25.8; 41.5; 24.3 |
| | peak memory, MB | 658; 639; 618 | 637; 731; 628 |
| | written, MB | 1,632; 1,581; 1,622 | 1,396; 1,385; 1,340 |
| | disk, MB | 1,590; 1,593; 1,588 | 1,510; 1,525; 1,457 |
| `loading` | `treasury create`, s | 123.2; 121.9; 125.1 | 21.5; 38.8; 21.7 |
| | dry run, s | 1.86; 3.21; 2.20 | 3.25; 6.69; 3.25 |
| | restart, s | 8.11; 0.53; 0.53 | 2.26; 3.75; 2.87 |
| | processor time, s | 15.2; 15.2; 21.1 | 8.0; 21.8; 7.7 |
| | peak memory, MB | 276; 303; 297 | 232; 234; 235 |
| | disk, MB | 165; 218; 219 | 114; 140; 113 |
| `quick` | `treasury create`, s | 21.2; 21.2; 26.0 | 25.8; 44.3; 25.4 |
| | dry run, s | 2.01; 1.87; 3.04 | 3.19; 8.09; 2.74 |
| | dividend, from the command to final, s | 1.29; 1.14; 1.17 | 1.32; 1.83; 1.17 |
| | export, s | 2.21; 1.75; 2.86 | 2.91; 7.69; 2.93 |
| | restart, s | 0.67; 0.63; 1.02 | 2.86; 1.11; 2.81 |
| | processor time, s | 15.1; 13.3; 20.2 | 10.2; 27.7; 9.5 |
| | peak memory, MB | 345; 347; 348 | 244; 273; 245 |
| | disk, MB | 217; 217; 212 | 116; 223; 117 |
| `transfers` | p99, ms | 2,386; 3,126; 2,350 | 2,205; 2,390; 2,430 |
| | refused at first | 0; 0; 0 | 0; 67,050; 19,100 |
| | processor time, s | 23.6; 33.6; 22.6 | 22.4; 29.8; 24.2 |
| | peak memory, MB | 548; 597; 553 | 501; 493; 493 |
| | disk, MB | 531; 535; 532 | 386; 376; 376 |
| `peak` | final a second | 95,852; 55,428; 97,187 | 82,336; 64,591; 89,000 |
| | p99, ms | 3,173; 8,338; 3,135 | 2,465; 2,664; 2,520 |
| | processor time, s | 39.6; 37.2; 39.8 | 33.1; 36.5; 35.6 |
| | peak memory, MB | 942; 704; 949 | 817; 652; 766 |
| all | the binary, MB | 30.1 | 65.8 |
| | waited for the host, s | 0; 362; 4 | 0; 427; 9 |

## The payout in the default profile

A payout alone takes about 300 blocks, so its time hardly depends on the machine. It ran once for each release, with `scenarios/compare BINARY members.csv payout --producers 1` on a busy machine.
From the command to final it took 603.8 s in 0.1.0, 601.5 s in 0.3.0, and 600.0 s in a development build from just before `750b1f76`.

## The early comparison

`9a1b8d2` ran against `750b1f76`. **Two of these days had no waiting calls:** the second of 0.3.0 and the third of the later commit. I had taken their time to count from the load's start, and it counts from their lock's first step. The script now sends them sooner, but one day of the final series still had none.

| Part | Figure | 0.3.0 | `750b1f76` |
| --- | --- | --- | --- |
| `day` | p99, ms | 2,123; 2,087; 2,094 | 2,107; 2,105; 2,100 |
| | worst 10 s, ms | 2,229; 2,114; 2,165 | 2,224; 2,186; 2,128 |
| | processor time, s | 43.6; 35.4; 39.7 | 24.0; 23.8; 23.6 |
| | peak memory, MB | 678; 557; 628 | 566; 592; 557 |
| | disk, MB | 1,474; 1,379; 1,499 | 1,438; 1,411; 1,388 |
| `loading` | `treasury create`, s | 25.8; 25.7; 25.6 | 23.6; 21.8; 23.7 |
| | dry run, s | 2.43; 2.70; 2.47 | 3.33; 3.34; 3.60 |
| | restart, s | 1.66; 1.55; 1.59 | 2.38; 3.21; 4.90 |
| | peak memory, MB | 269; 268; 277 | 230; 231; 230 |
| | disk, MB | 119; 118; 118 | 113; 113; 109 |
| `quick` | `treasury create`, s | 27.2; 27.3; 27.6 | 25.7; 25.4; 25.5 |
| | dividend, from the command to final, s | 1.13; 1.37; 1.08 | 1.23; 1.27; 1.56 |
| | export, s | 2.54; 2.25; 2.33 | 3.05; 3.08; 4.78 |
| | restart, s | 0.78; 0.71; 0.73 | 3.11; 2.78; 4.03 |
| | peak memory, MB | 310; 307; 315 | 247; 245; 250 |
| `transfers` | p99, ms | 2,288; 2,212; 2,253 | 2,194; 2,218; 2,271 |
| | refused at first | 0; 0; 0 | 0; 0; 0 |
| | processor time, s | 26.5; 22.1; 25.6 | 22.4; 24.7; 25.7 |
| | peak memory, MB | 484; 519; 502 | 444; 500; 526 |
| `peak` | final a second | 82,530; 96,485; 85,351 | 79,706; 83,893; 74,516 |
| | processor time, s | 38.4; 38.7; 38.4 | 31.5; 35.8; 34.3 |
| all | waited for the host, s | 2; 0; 1 | 1; 0; 22 |

The ranges of the peak rate touched, so `peak` and `quick` ran again on the same commits, each alone on the machine.

| Part | Figure | 0.3.0 | `750b1f76` |
| --- | --- | --- | --- |
| `peak` | final a second | 93,805; 92,730; 89,365 | 82,921; 62,432; 78,991 |
| | p99, ms | 2,711; 2,771; 2,773 | 3,330; 2,415; 2,523 |
| | processor time, s | 38.6; 38.9; 38.4 | 36.2; 26.2; 32.9 |
| `quick` | `treasury create`, s | 28.6; 27.4; 27.2 | 25.3; 25.9; 25.4 |
| | dry run, s | 2.16; 2.15; 2.32 | 2.73; 2.99; 3.04 |
| | dividend, from the command to final, s | 1.44; 1.47; 1.28 | 1.18; 1.52; 1.77 |
| | export, s | 2.31; 2.13; 2.36 | 2.94; 2.83; 3.22 |
| | restart, s | 0.69; 0.65; 0.65 | 2.78; 2.97; 3.21 |

| Found | Cause | Outcome |
| --- | --- | --- |
| The peak rate was 15% lower, with the processor partly idle. | The door predicted lateness from probes that had few signatures ahead of them. | [Mended](overload.md#a-door-that-refused-while-the-processor-was-idle-f880). |
| An export and a dry run took about a third longer. | The node took 1.47 s of processor time where it had taken 0.96, and the command 0.80 where it had taken 0.59. | [Made up for](treasury-at-size.md#a-slower-export-f881), though the node still does more. |
| A restart after a dividend took four times as long. | I blamed the new rule for checkpoints, which was wrong. The script killed the two at different places in their period. | [The script was mended](resident-state.md#a-restart-that-only-seemed-slower), after the series against 0.1.0. |

My other suspect for the peak was a door that stays shut for lack of room. A build that counted the reasons showed no such refusal, and one that never shut made 80,000, 88,000 and 99,000 a second final, beside 76,000, 86,000 and 93,000.
