# Showing an import before it is approved

## The problem

An import was shown as "changed 2", and to the other officers as a hash. One member's 2,500 shares
became 250,000 unseen, and a truncated sheet removed 266,001 members without a question.

## How the other officers get the rows

| Option | Why not |
| --- | --- |
| Each needs their own copy of the sheet | It stays possible, but `approve` would still be blind |
| Publish the chunks, and rebuild the root from them | The reader must then interpret any list of changes that a proposer can write, and a change that it describes badly is approved unseen |
| **Publish the edited rows, apply them to the register, and plan again** | Chosen. The rows are shown only if the ordinary planner turns them into the very action that is proposed, so nothing can hide in it |

The rows cost about 50 bytes each in the register's storage until the import loads. Those of a
proposal that lapses stay.

## What is large

A share of the members alone fails at both ends: in a register of three every change is a third, and in
one of 400,000 a twentieth is 20,000 people. So the rule has a floor and a ceiling on the count.

The part of the next dividend that changes hands looked like the truest measure, and was dropped. In a
small register it calls most ordinary changes large, such as a third member joining two, and scripts
would learn to pass `--yes` always. What it would have caught is covered by ordering the rows by the
shares at stake, and by two narrow rules: a tenfold total, which a misread thousands mark gives, and an
id that is replaced by one that looks like it.

## `Leave` and `Remove`

The plan marks a leaver as such only when their address goes to another row. Otherwise the register
works it out when the import ends. So an import without corrected ids has the root that the first
release gave it, and one that was pending or half loaded at the upgrade goes on.
