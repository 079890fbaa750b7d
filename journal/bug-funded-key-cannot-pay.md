# F15: a follower that was a block behind refused a funded key

**Found by** the project's own records, which admitted this and two more faults under one number.

**How it showed.** A key's funding was final, and a follower with a slow link answered its first payment with `cannot_pay`, five times of five.

**Cause.** A current node may be up to a window behind, and the refusal was doubted only if the sender demanded more.

**Fix.** Before that refusal the node waits for word from after the request came, and answers `not_ready` if none comes or the sender has since
gained what it lacked (`http/submit/funds.rs`).

**Test.** `api::freshness::a_follower_that_lacks_the_latest_block_does_not_call_a_funded_key_poor` fails without that. The script passes.

**Cost.** A request with a transaction that cannot pay is answered up to half a second later.

**Left.** The other two faults, whose scripts still show them:

- A node that has just been cut off waives `max_age_ms` until its window ends. Taking the waiver out of `http/freshness.rs` cleared that script, and
  failed seven tests of real nodes: three of payments and four of racing officers. Each cuts a node off, and has a command send through it in the
  next three seconds. They need another way to keep a transaction pending first, so the change was taken back.
- A follower whose volume is rolled back in place, and which reaches nobody, serves its old state marked as stale. Nothing on its disk tells it from a
  follower that has only restarted in a halt.
