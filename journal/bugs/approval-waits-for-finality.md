# F321: without finality, `--wait confirmed` cannot approve or repeat a payment

**Found by** an independent, model-run test of the clients, as a lead.

**How it showed.** With three of five producers, the rerun of `treasury dividend --wait confirmed` timed out, and so did a second officer's approval.

**Cause.** The search for an officer's next attempt waited until every ended attempt at that id was final, lest a fork revive it.

**Fix.** It waits only for an attempt that failed or was cancelled. One that succeeded is wanted, and the fund pays an id once.

**Cost, and what is left.** A fork may revive an approval beside its repeat, which then spends a fee for nothing. After any officer's attempt has failed or been cancelled,
the commands for that id still wait until that is final.

**Test.** `officers_who_wait_only_for_confirmation_approve_and_repeat_a_payment_without_finality`.
