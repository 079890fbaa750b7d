# CI in 15 minutes

## The problem

`.ci/run` took 42 minutes on 32 cores, and most cores were idle. Its steps ran in turn, `cargo test` ran 57 test programs in turn, and the web tests ran in turn too.
Meanwhile 278 of the 332 fixed cases of known bugs never ran there. A run that long was skipped on final commits more than once.

## What was chosen

| Change | Why | Gain by itself |
| --- | --- | --- |
| Steps that only compute run at once, on all cores | They cannot disturb each other's results | Their times add up to over 26 minutes, and they end after 5:31 |
| Steps with real nodes run side by side, each pinned to its own cores | A test of a 100 ms slot fails if a compiler or a flood takes its core | Their times add up to 23 minutes, and they end after 7:19 |
| cargo-nextest, with no retries | It runs the tests of all programs together, and lets a test claim several cores | Not measured alone |
| The simulator's sweeps claim two slots, and not all | They use two threads, so each had left 11 of 13 cores idle | The Rust tests went from 11:26 to 7:19, for the same 57 minutes of processor time. The slower run also had one test that hung for two minutes |
| 164 more cases of known bugs | They mostly wait: 4,800 s of their time is only 760 s of processor | They cost nothing, since their step ends at 4:20, before the Rust tests |

The sums are of times measured side by side, so they overstate what the steps would take alone.
The whole took **13:39** in a fresh clone, with no cache but the downloaded crates, and with some other work on the machine.

Running everything at once on all cores was rejected without a trial. With other work on the machine, a case that bounds a block's time failed, and took 4.2 s for a 2 s slot.

## Which cases moved into CI

A case moved if it ended alike in three runs, at loads of one to five times the machine's cores, and never took over 120 s, or 25 s of processor.
That is fewer runs than the five that a new case needs, under harsher conditions. Races, mounts and cases that take gigabytes or build with Cargo stay in `.ci/run before-release`. CI now has 230 of 400 fixed cases.

The first full run of the table showed why they belong in CI: seven cases had been broken by redesigns, and nobody had noticed.

## What is left

The limit is now processor time: about 140 minutes of compiling and 95 of tests, or 7.5 minutes on 32 cores. Building the three released binaries is 55 of those, and a cache would remove it.
The Rust tests keep their 13 cores only 60% busy. Why was not looked into.

Later the whole took 29:44. Its first phase lasted 13:44, since four released binaries took 122 minutes of processor time, and the promise check's own tests ran on one core for 11:30.
Those releases are now built without link-time optimisation, and those tests run on eight cores.

## Tests that failed now and then

One of 573 cases failed in a run whose output was cut before its name. The runner and `.ci/run` now repeat each failure last. Five more runs of them all, on a loaded machine, showed two causes:

- `faketime` names a semaphore after its process's id, and a killed process leaves that behind. A later one with the same id exits. Each case now has a `/dev/shm` of its own.
- F1037's case read a final balance just after a confirmed block had begun its call, and so blamed the page. It now waits for that block to be final. This one ends as the lost failure did, and so is its likely cause.


A commit passed the whole run in a fresh clone, and failed two tests on another machine. Running the tests again and again at four times the machine's load then showed more.

| Test | Cause | At fault |
| --- | --- | --- |
| a transfer through a rate limit | [a poll starved the request](bugs/poll-starves-a-request.md) | the product |
| the audit after an emergency restart | a follower deleted blocks that nobody served yet (F850) | the product |
| the last long slot before shorter blocks | [two views of one block](bugs/stop-reported-between-two-views.md) | the product |
| merging the index's hints | hints are 40 bits of a salted hash. Among 153,600 keys, about one salt in 200 puts another key's hint first. Readers check each hint, but the test did not | the test |

So three of four were real, and a retry would have hidden them. The property tests now have a fixed seed in CI, so that a commit's verdict does not depend on the draw. A plain `cargo test` still draws new cases.

The case of a restart during a state sync (F68) began to fail every time when fetches moved to several connections. Its relay slowed each connection and not the line, so the sync was over before the restart.
The connections now share the 300 kB a second, and the case demands that the sync is still under way.

The case of a treasury that the console denied for good (F235) broke in its set-up once, and then in 8 of 96 runs that printed the page. The case kills two of five producers. If that falls amid a block's last votes,
the others cannot know what is final, so they rightly answer 503 and never "not found". The page showed that reason, while the case waited for a denial.
The set-up now makes a new chain until its node does deny the treasury. The verdict is unchanged. The first guess, that the browser had failed to load the page, was wrong.

Two cases of overload (F554) failed in a run of all the cases, and passed by themselves. Each pins 60 or 70 producers to the first cores that it may use, and the runner had started them together, so they got 1.5 to 2 of their 3 or 4 cores.
The table now marks such cases as `alone`.

The case of a long stall (F556) ran into the runner's limit of 30 minutes, although finality had returned after 18. Since outcomes came in brief, the bench had built a table of every transaction in flight for each block that it read.
After the stall that was half a million entries for each of 20,000 blocks. Shorter stalls showed the growth: the report came 79 s after finality with 2,000 blocks, and 222 s with 4,000. The bench now keeps one table.

The case of a long halt (F303) once passed although neither the transfer nor its cancel had ended after 200 s, on cores that eight cases shared. On five cores no block came within 120 s. With 14 it took 10 s, and the cancel won.
The case now demands that both end, and runs alone. Why 20 producers with so little processor time take minutes over 20,000 tiny batches was not traced.
