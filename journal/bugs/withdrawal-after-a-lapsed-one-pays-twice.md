# F1908: withdrawal after a lapsed one pays twice

**Found by** an independent, model-run test of the fixes of nameless payments and the console.

**How it showed.** A withdrawal without --id is paid twice if the rerun's machine once showed a like one that was not paid.
Ann proposes a withdrawal on her laptop, and it lapses when the board lets each officer act alone. She makes
it from the office, where the command cannot print its outcome, and so runs it again on the laptop.
payments.md says that this sends nothing. But the lapsed proposal and the paid one have the same made-up name,
so the laptop believes that it has shown the payment. With --control the lapsed one was made on a third
machine.

**Cause.** slips.rs, name_withdrawal: the name counts only paid withdrawals, so a lapsed proposal's name is used again, and a note settled as "pending" passes for having shown the later payment.

**Fix.** `withdraw` no longer asks what this machine has shown, or who approved. Without `--id` it sends nothing if a like withdrawal is open, or was paid
in the last 6 days. That replaces three conditions, two of them patches. Requiring `--id`, as `dividend` does, would have been as safe, but breaks every script that gives none.
This breaks only those that repeat one amount to one address within 6 days. A full week would have refused about every second run of a weekly job.

`transfer` keeps its rule. A node that has pruned a payment cannot tell its age, so the same rule would refuse a monthly rent on any node with a short history.

**Test.** [`api/withdrawal_after_a_lapsed_one_pays_twice`](../../tests/regression/cases/api/withdrawal_after_a_lapsed_one_pays_twice.py).
