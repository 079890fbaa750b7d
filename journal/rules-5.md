# The frame of rules 5

Many bugs of 0.4.0 lie in its rules or in the treasury's modules, and 0.4.0 promised that the next upgrade happens while the chain runs.
Until now one constant, `Rules::CURRENT`, meant both "what new chains begin on" and "what the first epoch of every chain has".

## What was considered

| Way | Why not |
| --- | --- |
| Raise the constant | An upgraded node would propose blocks of rules 5 at once, and part from the nodes of 0.4.0. |
| Leave it | Every new chain, devnet and test would begin on the faulty rules. |
| Judge by the genesis's time | Its hash would keep its form, but a chain that 0.4.0 starts later would have two readings. |

So a genesis may name its `rules`. They add two bytes to its hash, and none if they are absent.
**The cost:** a program that works out the genesis hash by the manual of 0.4.0 needs one more step on a new chain, and the commands of 0.4.0 refuse such a chain.
Their message blames the address, and names no step. Seven older cases run earlier commands against today's node, and most went on passing only because of that refusal. They now use a chain that has moved.

## The move

It replaces the treasury's modules of 0.4.0 by their hashes, and converts no storage. Three things would have gone wrong had it been written as the earlier moves were:

- It would have run `take_over_from_rules_3` again, which dates the move to rules 4. Now only a call that has been frozen since before rules 4 causes that, on the module of rules 4.
- It would have made every treasury upgradable, even one whose deployer chose otherwise.
- Under rules 4, anyone can upgrade a contract of their own to a module of 0.1.0. Replacing that would have looked for the modules of rules 3 in the contract, found none, and stopped every node.
  So the move leaves such a module alone.

## Tests

Seventeen chains that 0.4.0 made replay byte for byte. One is a whole year. The others come from the scripts that show its bugs, because those reach exactly the code that the fixes change.
Two more were recorded and left out for their size, 44 MB and 6 MB: `callees_outlast_the_slot` and `smaller_blocks_strand_waiting_calls`.

`upgrade/rolling_move_to_rules_5` (F1200) rolls four producers under load, and moves in the middle of a dividend. It passed at its first run, so it proves no fix.
It did show that a node of 0.4.0 is told to install "0.4.0", since a proposal names the proposer's version. That ends when the version is raised.
