# Keeping history's files few

## The problem

Every 64 blocks left a seal and a piece on a producer for good. At 2 s blocks, ten years would make 4.9 million files in one folder.

## Options

Only the last was built. The others were only reasoned.

| Option | Why not |
| --- | --- |
| Longer segments | Seals are signed and sent between nodes, and released data has segments of 64. Both sizes would live on everywhere. |
| Subfolders | They shorten listings, but save no inode and no time in a copy. |
| Appending every segment to a shared file | It saves a copy, but a file of history is mended by replacing it, and a live copy relies on files that never change once named. |
| Copy old files into bundles that never change, behind the `Disk` interface | Chosen. Released files stay valid as they are, and sealing, fetching and mending do not know of bundles. Each piece is written once more. |

A bundle has 512 files of one kind or 128 MiB, so ten quiet years are about 9,600 bundles (worked out, not run). Wholes have bundles of their own, so that turning an archive off
still frees room on a full disk. The list of members stands at both ends, since otherwise one bad sector would cost a lone producer 512 segments.

## What failed

A seeded test cuts the power at any write. It found that setting a mended file aside could bring back the older copy in its bundle, since the file was renamed before the member was marked as gone. The mark now comes first.

Two thirds of the simulator's ordinary seeds use bundles of 2 or 5 files. 3,020 seeds passed that way.
On four real producers at block 41,129, one that is no archive had 263 such files in place of 1,285, and gave block 1. An archive's backup with bundles verified.

## What is left

The offline commands write plain files, and the node bundles them later. The files `hashes-*` (77,000 in ten years) and an archive's `addresses-*` are not bundled.
A node holds an entry for each member in memory, and reads every list at its start. Neither was measured at the size of ten years.
