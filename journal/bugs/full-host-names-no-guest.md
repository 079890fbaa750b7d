# F1631: full host names no guest

**Found by** an independent, model-run test of the fixes of restores beside followers.

**How it showed.** In a halt, followers past a node's 64 guests still find no way up, and their cancels lose.

Seventy followers with addresses and default settings have producer 0 as their seed. Three producers die, and
producer 0 is down for a moment too. Each follower accepts a cancel of a payment that producer 0 holds, and is
restarted. Producer 0 takes 64 guests, each of which has room for 64 more. But a full node names only those
that it feeds, so the last six never hear of them.

With --control there are sixty followers.

**Cause,** from reading the code. A full node names none of its guests to further followers.

**Fix.** A node that refuses a follower names its guests too. That cannot help where the guests have no addresses, so such a guest yields after 5 s to a follower with no way up. A follower also asks a node that answered second, if that is its only way up.

**Cost.** Beyond 64 followers without addresses at one node, links come and go throughout the halt, and a cancel may wait several turns.

**Test.** [`recovery/full_host_names_no_guest`](../../tests/regression/cases/recovery/full_host_names_no_guest.py).
