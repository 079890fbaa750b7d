# F2348: restored newcomers never learn their seats

**Found by** an independent, model-run test of nodes from lost branches.

**How it showed.** Two of four producers were replaced. All four were then restored from a backup of before that, and got `--trust-disk`. A running follower had every block, but nobody took them, and the chain stood still.

**Cause.** A newcomer on such a disk starts as a follower. The founders show only the handovers that they hold, and it did not believe the follower's, since it had not dialled that one. So the latest committee never had a majority.

**Fix.** In a halt, a follower on `--trust-disk` believes any peer's handovers that give it a seat, as a producer that seeks the chain does. It then recovers like any restored producer. `--ignore-followers` turns this off. The same already happened if that peer was among its seeds.

**Test.** [`recovery/restored_newcomers_never_learn_their_seats`](../../tests/regression/cases/recovery/restored_newcomers_never_learn_their_seats.py), also with `--empty`.
