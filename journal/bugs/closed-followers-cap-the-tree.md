# F1227: closed followers cap the tree

**Found by** an independent, model-run test of the follower tree and catching up.

**How it showed.** Four followers that advertise an address but feed nobody keep every later follower out for good.

They have `max_followers = 0`, as the settings allow. Each of four producers feeds one follower, and makes
room for one that can feed others only if its present one has no address. So a follower with default
settings, which could feed three, finds no place.

With --firewalled the four have default settings, but nothing answers at their addresses.
The control leaves `max_followers` at its default.

**Cause,** from reading the code. Having an address is taken for being able to feed.

**Fix.** A follower that feeds nobody by its settings says so in its vacancies, and counts as one without an address. Nothing shows a firewall, so a node also gives away the place of a follower that has room for two, once one newcomer has asked in vain for 10 s.

**Cost.** A newcomer that cannot reach a sound follower can take its place. Two firewalled followers may take one place from each other every 10 s. A closed follower of 0.4.0 is not recognised.

**Test.** [`network/closed_followers_cap_the_tree`](../../tests/regression/cases/network/closed_followers_cap_the_tree.py).
