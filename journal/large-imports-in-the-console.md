# Large imports in the console

A board could approve everything in the console but an import of over 10,000 changes. Such a proposal is only the Merkle root of its chunks. Its proposer published the changed rows, and `approve` planned the import again from those to see whether that gave the root. After the last approval an officer must also sign every chunk.

| Option | Verdict |
| --- | --- |
| Raise the limit of a batch, which one call makes | It changes the contract, and one view must still be able to rehearse a batch. Not tried. |
| Plan again in TypeScript | Pairing, retiring and packing would be written twice, and would have to agree to the byte. Not tried. |
| **Publish the chunks themselves** | Chosen. The browser hashes them, compares the root, and has all that it needs to load them. No contract changes. |

The command still plans again, from the rows that the chunks imply. The browser instead checks that the chunks fit the register. That matters beyond a failed load: chunks run in any order, so two that set the same member's shares would make the rows on the page untrue. It does not check that a new id is a valid one.

The register calls an import taken from its last approval on, so the page would have said "carried out" of one that was half loaded. It now waits for the last chunk. What was published is removed only once all is loaded, so that any officer can finish after a tab has been closed.

With 100,000 joiners in the fast profile, at 1 s blocks, the page showed the rows after 12 s with 121 MB of memory, and loaded them in 13 s. That is one run on a busy machine, over loopback. Nothing larger was tried, and the page holds every row, so millions would need the command.

The test's first version failed by luck. It falsified a row on the first page of what was published, but a random address decided on which page that row was.
