# F25: waiting calls choke a thin link

The project's own records admitted it.

**How it showed.** A crowd of waiting calls choked a follower's link of 0.5 Mbit/s for good. With `tc`, 1,790 of 6,000 calls were still not acknowledged after three times what the link needs.

**Cause.** Work was thrown away. A request for a keeper was dropped after the 4 s in which its senders are answered, and made again when they came back. Spares were sent copies of what was only queued.
And after 10 s the follower blamed its upstream, left it, and sent its whole pool again.

**Fix.** A follower's requests go on after their senders have been answered, and a sender who asks again is told how they stand. No more than the window is unanswered, however long that takes.
A grant shows that the link moves, so nothing behind it is copied to a spare or sent again, and the upstream is kept. Without that last part the link was as choked as before.

Transfers choked it too: the least window took longer than the 3 s after which a flight counts as lost, so more was sent than the link carried. A follower's window now halves, down to 16 KiB, with each flight that takes 2 s.

Large calls still choke a link that is [thin both ways](thin-both-ways.md).

**Tests.** `a_crowd_of_transfers_gets_through_half_a_megabit`, `a_crowd_that_keeps_asking_gets_through_half_a_megabit` and `a_crowd_gets_through_a_link_on_which_every_answer_is_late`, at 0.2 Mbit/s, in `crates/sim/tests/cluster/admission/custody.rs`, and `tests/regression/run F25`.

**Cost.** A follower's requests are half as large. If one is lost on a link that stays up, its senders are answered `in_doubt` for 10 s before it is made again.
