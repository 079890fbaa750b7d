# How restored producers find the followers

Restored producers used to wait a fixed time from their own start, and took silence for proof that no follower had later blocks. Whether a follower dialled them in that time
depended on its search for a place. F293 and F331 each patched that search, and F1220 to F1222 were three more ways past it.

The question now travels by itself, in `crates/replica/src/overlay/seekers.rs`:

- While its chain stands still, every node answers a follower's status by naming the producers that seek the chain. The follower dials them, and names them in turn.
- A follower that is linked to one passes on the certificates of others, who may be unable to dial it.
- A producer waits until no new node has turned up for two turns of a follower's dialling, with a majority linked throughout.

The wire is the same. `Tending::Leads` now goes on any link, and a follower may set `seeks_chain`. A node of 0.4.0 ignores both.

## What was tried or set aside

- Counting from the last new node alone was too little. Two producers that had met the third, and lost it again, still went on without its follower. Hence the linked majority.
- The lack of a path is no sign of a halt. A survivor that hears a majority of restored producers can have one.
- A follower does not adopt the certificates that it passes on. One of a branch that was given up would stop it.

## Cost

A restore takes up to one turn, 2 to 8 s, longer for each level of followers. Strangers with new keys can stretch the wait to 18 turns. During a restore, followers link to up to 16 producers each, besides their seeds.

## What is left

- A follower that reaches no running node is not found. After a restart it knows only its seeds, and does not dial the addresses that it has saved.
- Certificates are passed on over one hop. A follower that can dial neither a producer nor a follower linked to one is missed.
