# Pinning rules 5

Until the release, `contracts/build` kept the modules that the move to rules 5 installs equal to the treasury's. It no longer touches them, and a test holds their hashes.

Rules 4 had been pinned by nothing but those hashes, so their recordings had to be made afterwards from the old binary. This time 32 chains were recorded with the release itself: a cooperative's year,
and the cases of the fixes that change a result. Some begin under 0.4.0 and move while calls wait, since the move is a rule too. They take 8 MB.

They pin open bugs as well. Mending the time that a relayed call is told (F1721, F2304), a late allowance (F2311) or a late copy of a cancelled upgrade now takes rules 6.

The time of a relayed call changed four times before it was pinned, and each version had faults that an independent, model-run test found within the hour.
The last is the simplest, and treats one deployer's contracts as rules 4 did. A full cure needs the callee's help: it could be told its line's time too, or declare itself ordered. Both are new interfaces.

Not recorded: backups and whole homes of 0.5.0, and chains with several producers that hold large calls.
