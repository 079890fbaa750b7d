# F46: idle connections to the peer port stopped a node

**Found by** an independent, model-run test of consensus, storage, catching up and followers.

**How it showed.** A node that could open 1,024 files exited when 1,100 connections to its peer port sent nothing.

**Cause.** The port held 1,024 handshakes whatever the limit, so the next file of blocks could not be opened. Half-made links (1,536
connections) and guests (768, and more when widened) had the same mistake.

**Fix.** `transport/door.rs` gives the three together half of the files that clients leave. A handshake that was given up, and a guest's
link that lingers, count until they have ended.

**Test.** `siege::strangers_on_the_peer_port_leave_a_node_its_files` failed with the fixed bounds. The script that showed the bug passes.

**Cost.** With 1,024 files a node takes 85 handshakes at once and 28 guests.

**Left.** Links to producers are not counted, since only their keys can make them.
