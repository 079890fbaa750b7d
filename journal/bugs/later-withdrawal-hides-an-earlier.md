# F1844: a later withdrawal hides an earlier one

**Found by** an independent, model-run test of payments without a name, before any release had the fault.

**How it showed.** A `withdraw` without `--id` was sent although other officers, or another machine, had lately paid the same. It took only one like withdrawal with a name in between.

**Cause.** The fix for reruns from another machine looked only at the latest like withdrawal.

**Fix.** There are two checks: for any recent one that this officer did not approve, and for the latest with a made-up name, if this machine has not got past it.

**Test.** The cases `treasury/own_withdrawal_hides_another_officers` and `api/named_withdrawal_hides_an_unshown_one`.
