# True figures in the console

A page must show what the chain would do now, and who is meant. A model-run test in Chromium found pages that did not. A take-back showed 337.55 and moved 837.55, since a grant had landed while the page was open. A list was offered for a second payment with no warning. A lapsed order was called carried out.

The faults had three causes, and each got one rule.

## A figure was read once

| Option | Verdict |
| --- | --- |
| Refresh it every 4 s | Not enough: a director who has read 337.55 does not see it change under the button |
| Sign the figure | Right where the chain has a field for it. The fee has one, `max_price`. Orders would each need their own |
| Read it again at the press, and compare with the first that was shown | Chosen for the rest. It costs one more read, and a second press only if something changed |

The first version compared one figure, and skipped a page that had shown none. So a warning that appeared later would have passed unseen. Now a page has a list of effects, which may be empty, and any that comes or goes takes a second look.
We also suspected the rows, which are read once: a dividend that is revoked and proposed again keeps its id. The test could not be set up, since the fund refuses that once the register has changed.

What lands between the press and the block is still not seen. A take-back moves what is there when it runs.

## The page inferred what nobody had recorded

The register had one mark for a revocation and for a replaced import, and forgot that an action was taken once it was proposed again. The node called a motion done if any motion had carried out its order.
Rewording the page to cover every case would have been true and useless. Giving each proposal a fresh id would end the rule that officers who ask for the same approve the same.
So the register now records a replacement and counts earlier takings, and the node says `by_another`. These are new views and a new field, and not new cases of `Fate`, which released programs could not decode.

## The commands knew more

| Check | Where it is | Why |
| --- | --- | --- |
| A list with the same count and totals | Both clients compare four numbers | A view in the fund was the plan. But funds under rules 5 lack it, so both clients would have needed the comparison anyway |
| An id like one that is paid | The fund, through a trial | It already refuses |
| An id like one that is under way | Both clients, by lower case | No view sees a running call. New ids are ASCII |
| A new spelling of an old id | The commands alone | It needs Unicode's tables. The page refuses unless the new id lacks one of the old one's plain letters or digits, and names the command |

Refusing every payment with the terms of an old one was simpler, but would have kept a monthly rent out of the console for good.
