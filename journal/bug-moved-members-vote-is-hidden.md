# F344: a moved member's counted vote is hidden

**Found by** an independent, model-run test of the changes to the treasury.

**How it showed.** 0.1.0 moved a member while ballots were open, and an import followed. After the upgrade her waiting vote failed as nobody's, and her statement lacked a vote that the tally counted.

**Cause.** The fix of F200 refuses a vote whose owner the records leave in doubt, and `standing` asks the same question. The model test excuses both for such members.

**Open.** There was no time. The refusal is meant, but its message is untrue, and a vote that counts should be shown. Undoing F200's fix would again let a newcomer cast another's vote, which is worse.
`move` there and back mends it. `known-bugs/run F344` shows it.
