# F1009: rerun without a name pays twice

**Found by** an independent, model-run review of the project's own records.

**How it showed.** A script's `transfer` fails in a halt, is run again on another machine, and pays twice.

The command needs no --id, and the note that stops a rerun is on the first machine alone, as it is when each
try of a job gets a new container. With --control both runs have one --id.

**Cause,** from reading the code. Only a note on the first machine tells a rerun from a new payment.

**Fix.** Like payments now take their made-up names, and so their nonces, from one series that is the same on every machine. Each machine remembers the last
one whose outcome it has shown, and pays nothing if the chain has a later one from the last 7 days. A first run that no block holds yet has the rerun's nonce, so only one is made.
`treasury withdraw` goes by the same record. Demanding `--id` off a terminal would have broken every script, where this breaks only those that could be reruns.

**Wrong guesses.** With the expiry derived from the name, two machines signed one transaction, and both would have reported it as theirs. So the expiry is drawn.
The first version waited for a current node before it looked. The case then passed for the wrong reason: nothing was sent in the halt at all.

**Cost.** One more read for each payment, and one small file for each set of terms. Machines that share a key need `--id` or a memo to make like payments in one week.
A command that printed its outcome to nobody still pays again on that machine, since nothing tells it from one that was read.

**Test.** [`api/rerun_without_a_name_pays_twice`](../../tests/regression/cases/api/rerun_without_a_name_pays_twice.py). [`api/like_payments_from_two_machines`](../../tests/regression/cases/api/like_payments_from_two_machines.py) shows that each success is one payment.
