# The manual's layout

## The problem

The manual was 33 pages in one folder, with about 82,000 words. Most of the README's 2,400 words were a list of bugs. A page often mixed the steps of a task with
reference tables, and with notes on earlier releases. Words such as "line", "place" and "steward" had no glossary. In the journal, about 100 decisions lay among
several times as many files on single bugs.

## Decisions

These were only reasoned. No newcomer had tried the result when this was written.

- **Pages are sorted by why they are read**: tasks, reference and internals. A folder for each kind of reader was the alternative, but most reference pages have several kinds.
- **The moves came first, with no change of wording**, so that Git could follow them in the branches that were open.
- **The first day is a test.** It uses the runner that already checked the contract author's page. The price is a few lines of `awk` on the page, where a reader could have copied an address by hand.
- **Links are checked by a short script.** It also checks the pages that code and comments name, which a checker of Markdown would not.
- **The internals still name versions of the rules and of the disk format**, since today's code reads them all. What a user must do or know about an earlier release is in `upgrading.md`.

## What following the steps found

- The page on members said that a node is an archive by default. Only a devnet's is. On a network that was set up by the operator's steps, `history` failed until `chain.archive` was set, and no step said to set it.
- A link to `127.0.0.1`, which is the address that a devnet prints, cannot be claimed in Chromium, because a passkey needs a domain. One to `localhost` can.
- Only the settings file said that a producer's seeds should be the other producers.
