# The journal

Each entry records one design decision: the problem, the options that were tried, their figures, and the wrong guesses.
An entry describes the project as it was when the entry was written. The [manual](../docs/README.md) describes it today.

[bugs/](bugs) has a file for each bug, whose title begins with the bug's id. [experiments/](../experiments) has the code of the designs that lost.

## Long calls

| Entry | The question that it settles |
| --- | --- |
| [continuations](continuations.md) | How can a plain loop stop in one block, and go on in another with the same result and fee? |
| [frozen-pages](frozen-pages.md) | How large is a page of frozen memory, and how are pages stored and freed? |
| [cost-of-a-step](cost-of-a-step.md) | What does it cost to thaw and freeze a call, and how was that cut? |
| [large-memory](large-memory.md) | How can a call have 128 MiB without making blocks slow? |
| [landing](landing.md) | How do 400,000 payments appear in one block of ordinary cost? |
| [scheduling](scheduling.md) | Which of 500 computations get a block's units? |
| [waiting](waiting.md) | Where do calls to a locked contract wait? |
| [fair-shares](fair-shares.md) | How are waits bounded so that no stranger can lengthen them? |
| [time-after-a-halt](time-after-a-halt.md) | What time does a waiting call see after the chain has halted? |
| [the-halt](the-halt.md) | How does a chain that one call has halted go on, under rules that cannot change? |
| [stakes](stakes.md) | What keeps a stranger's tip from holding up a payout? |

## Fees, and the time that a block takes

| Entry | The question that it settles |
| --- | --- |
| [metering](metering.md) | What do host calls cost, and how large is a unit? |
| [effort](effort.md) | How is a block's time bounded without raising fees? |
| [leaders-cut](leaders-cut.md) | How can a leader with time to spare run more calls than the worst case allows? |
| [helpings](helpings.md) | How is a block's effort shared among its parts? |
| [one-budget-for-long-work](one-budget-for-long-work.md) | How is long work paced by the slower producers? |
| [cheaper-blocks](cheaper-blocks.md) | What makes a dividend, its folding and a restart cheaper? |
| [truer-effort](truer-effort.md) | How was the count of effort brought close to the real time? |
| [losers-pay](losers-pay.md) | Who pays for a large transaction that has lost its nonce? |

## Contracts

| Entry | The question that it settles |
| --- | --- |
| [interpreter](interpreter.md) | How can the interpreter be fast, and still stop at an exact instruction? |
| [floats](floats.md) | How can floats give the same bits on every machine? |
| [calls-between-contracts](calls-between-contracts.md) | How can contracts call each other, when a long call holds a lock? |
| [tokens](tokens.md) | How can a long call pay 400,000 holders in another contract's token? |
| [blocked-calls](blocked-calls.md) | Where did a call wait whose callee was being upgraded? |
| [callees-that-never-lock](callees-that-never-lock.md) | Why is a callable contract's migration short? |
| [contract-upgrades](contract-upgrades.md) | How do new code and a long migration take effect together? |
| [upgrades-account-for-storage](upgrades-account-for-storage.md) | How does an upgrade avoid misreading stored data, and which methods may contracts call? |
| [events-without-a-limit](events-without-a-limit.md) | Where do a long call's events go, if no receipt can hold them? |
| [contract-projects](contract-projects.md) | Where does a new project get the SDK? |
| [contract-mistakes](contract-mistakes.md) | Which mistakes of authors gave wrong results, and how are they caught? |
| [collection-records](collection-records.md) | How does a build find two collections with one prefix? |
| [interface-json](interface-json.md) | Where could a contract's JSON stand for another value? |

## The treasury

| Entry | The question that it settles |
| --- | --- |
| [treasury](treasury.md) | Why is it three contracts, and how does a board approve? |
| [member-identity](member-identity.md) | Who is a member, when both ids and addresses change? |
| [member-sheets](member-sheets.md) | How is a sheet read, whatever spreadsheet saved it? |
| [sheet-control-totals](sheet-control-totals.md) | Why do stated totals, and not guesses, settle a sheet with two readings? |
| [loading-members](loading-members.md) | What limits the loading of 400,000 members? |
| [import-review](import-review.md) | How do the other officers see what an import changes? |
| [files-come-with-counts](files-come-with-counts.md) | Why does every file need its counts, and which guesses did that delete? |
| [daily-changes](daily-changes.md) | How are a few rows changed without the whole sheet or the whole board? |
| [lapsing-approvals](lapsing-approvals.md) | When must an approval stop counting? |
| [one-record-date](one-record-date.md) | How does a proposal keep one record date, and which approvals does a cancel end? |
| [approvals-and-terms](approvals-and-terms.md) | How are the ledger's approvals tied to one board, and how was room made in the fund? |
| [dated-approvals](dated-approvals.md) | How did a late copy of an approval fail under rules 5? |
| [turns-and-versions](turns-and-versions.md) | What must an order name, so that no late copy lands? |
| [late-words](late-words.md) | What one rule covers approvals, upgrades and invitations that come late? |
| [calls-with-context](calls-with-context.md) | Why does an approval or a vote say what its signer had seen? |
| [record-dates](record-dates.md) | How does a pending dividend survive changes of the register? |
| [dividend-rows](dividend-rows.md) | Where are the rows of a past dividend kept? |
| [lists](lists.md) | How is each member paid an amount of their own? |
| [elections](elections.md) | How did ballots gain seats, quorums and one vote for each member? |
| [secret-ballots](secret-ballots.md) | How can votes be counted that nobody can read, and what does that cost? |
| [bank-reports](bank-reports.md) | How are NACHA files written, and when does a bank's report mean that a payment came back? |
| [named-record-dates](named-record-dates.md) | How do a dividend and a ballot go by the register of an earlier day? |
| [cash-out-payees](cash-out-payees.md) | Whom does a bank file pay, in what currency, and with whose coins? |
| [cash-outs](cash-outs.md) | How do coins become a bank payment exactly once? |
| [bank-payouts](bank-payouts.md) | How does a dividend reach bank accounts without any account on the chain? |
| [checking-the-banks-file](checking-the-banks-file.md) | What must be confirmed, spelled and written before the next bank run closes? |
| [lost-bank-runs](lost-bank-runs.md) | How is a bank run put back after a restore? |
| [books](books.md) | Where do a treasury's books come from? |
| [ids-with-two-readings](ids-with-two-readings.md) | What does a command do when an id may mean two people? |
| [who-a-row-is](who-a-row-is.md) | How does one function say which member a row of an import is? |
| [checks-before-money-moves](checks-before-money-moves.md) | What is checked before a list is paid, or a bank run is closed? |
| [treasury-at-size](treasury-at-size.md) | What do its commands cost with 25 million members? |
| [rows-from-storage](rows-from-storage.md) | How are millions of rows looked up without a view for each? |
| [stated-identity](stated-identity.md) | Why does no sheet change an id or an address, and whose is a cash-out? |
| [one-owner-for-each-key](one-owner-for-each-key.md) | Which votes does a change of identity strike out? |
| [people-with-intentions](people-with-intentions.md) | How is the money path tested without copying its rules? |
| [pots](pots.md) | How is withheld tax kept from other payments, and where did the fund find room? |
| [treasury-model](treasury-model.md) | How are the treasury's features tested together? |
| [treasury-trial](treasury-trial.md) | What went wrong when it was first used from the docs alone? |
| [one-reconciler](one-reconciler.md) | Which of a bank's entries prove that a member was not paid? |
| [the-hold](the-hold.md) | What keeps a treasury from paying again after the chain has lost blocks? |
| [when-a-change-takes-effect](when-a-change-takes-effect.md) | When does a long change of the register count for payouts, refunds and ballots? |

## Members and the console

| Entry | The question that it settles |
| --- | --- |
| [members-accounts](members-accounts.md) | How can a member be paid before they have a key, and after they lose it? |
| [disputed-accounts](disputed-accounts.md) | What happens when an account's keys disagree? |
| [console](console.md) | How does the console stay light, hold a key, and show strangers' text safely? |
| [board-in-the-console](board-in-the-console.md) | What does an officer read and sign in a browser? |
| [true-figures-in-the-console](true-figures-in-the-console.md) | How does a page avoid showing a figure that the chain would not act on? |
| [console-sending](console-sending.md) | How does the console send, so that no page forgets what may have been paid? |
| [keys-from-passkeys](keys-from-passkeys.md) | How does every member's key follow from their passkey? |
| [large-imports-in-the-console](large-imports-in-the-console.md) | How can a browser check and load a large import? |
| [elections-on-a-phone](elections-on-a-phone.md) | How do elections, cash-outs and QR codes fit a phone? |
| [least-turnout](least-turnout.md) | How few votes are too few for trustees to decrypt? |
| [members-views](members-views.md) | How does a gateway show a contract's answer without showing other members? |
| [crowd-of-open-pages](crowd-of-open-pages.md) | How do thousands of open pages leave room for a vote? |

## Clients and the API

| Entry | The question that it settles |
| --- | --- |
| [what-an-acknowledgement-promises](what-an-acknowledgement-promises.md) | What can a node promise when it accepts a transaction or a cancel? |
| [nonces-in-clients](nonces-in-clients.md) | How do two programs with one key avoid each other's nonces? |
| [paying-once](paying-once.md) | How can a payment's command be run again safely? |
| [emptying-payments](emptying-payments.md) | Why does a payment of the whole balance need a name? |
| [payment-names](payment-names.md) | Why does every payment have a plain name? |
| [freshness](freshness.md) | How does a node know that its answer is not stale? |
| [cursors](cursors.md) | How does a cursor name its block, so that a restore skips nothing? |
| [failover](failover.md) | How does the Rust client leave a node that has failed? |
| [typescript-failover](typescript-failover.md) | How does the TypeScript client do so? |
| [client-legs](client-legs.md) | Which of a client's round trips could be saved? |
| [one-request-payments](one-request-payments.md) | How is a payment answered from its final block, and why do the clients still read the balance? |
| [gateway](gateway.md) | How do members read their own accounts and nobody else's? |
| [connections](connections.md) | How does the API serve more wallets than it has room for? |
| [heights-and-timelines](heights-and-timelines.md) | Which timeline does a client follow after a restart? |

## Consensus

| Entry | The question that it settles |
| --- | --- |
| [consensus](consensus.md) | Why are there two quorums, and how are rounds paced? |
| [vouching](vouching.md) | How does finality go on without waiting for the slowest producers to execute? |
| [slow-checks-are-no-queue](slow-checks-are-no-queue.md) | Why did a slow voter make other nodes refuse senders? |
| [a-busy-link-does-not-gather](a-busy-link-does-not-gather.md) | Why did it still do so after the first fix? |
| [peak-against-0.5.0](peak-against-0.5.0.md) | Is the peak rate on 2 cores lower than in 0.5.0, and why? |
| [streaming](streaming.md) | How is a block run before it is proposed, and to the same root? |
| [state-root](state-root.md) | Why is the state root in the votes, and not in the proposal? |
| [clocks](clocks.md) | How do producers with wrong clocks keep one time? |
| [time-in-doubt](time-in-doubt.md) | What does a node do when it cannot tell whose clock is wrong? |
| [restart](restart.md) | When may a restarted producer vote again? |
| [old-disks](old-disks.md) | How does a producer recognise that its disk is a copy? |
| [marks-and-one-verdict](marks-and-one-verdict.md) | How does it notice a snapshot of its whole volume? |
| [finding-followers](finding-followers.md) | How do restored producers find the followers that have later blocks? |
| [offers](offers.md) | How does the proof of a later final block reach restored producers? |
| [absence-proves-nothing](absence-proves-nothing.md) | What may a start conclude from a lost mark, or from empty disks? |
| [epochs](epochs.md) | Which part of the code owns the committee, the parameters and the slots? |
| [handover](handover.md) | How does a running chain pass to other producers? |
| [pins](pins.md) | What keeps retired keys from fooling a new node, a proof or an audit? |
| [timelines](timelines.md) | How does a chain go back without leaving two histories that look alike? |
| [emergency-restart](emergency-restart.md) | How does a chain go on when a third of its producers are gone? |
| [long-stalls](long-stalls.md) | What broke when finality stopped for a long time? |
| [restarts-lose-only-what-they-declare](restarts-lose-only-what-they-declare.md) | Which steps of a restart may discard a block or a decided change? |
| [vouched-blocks-are-recoverable](vouched-blocks-are-recoverable.md) | How does a producer recover the blocks that it has vouched for and not yet run? |

## The network

| Entry | The question that it settles |
| --- | --- |
| [transport](transport.md) | How are votes kept from waiting behind bulk data? |
| [batches](batches.md) | Why do transactions travel ahead of their block? |
| [spreading](spreading.md) | How does one producer reach 59 others over a thin link? |
| [second-holders](second-holders.md) | How does a pending transaction outlive its node? |
| [followers](followers.md) | How do blocks reach thousands of followers? |
| [three-thousand-nodes](three-thousand-nodes.md) | Does the tree of followers carry a whole dividend day, and what fails first beyond that size? |
| [catch-up](catch-up.md) | Should a node that is behind fetch blocks, or a state? |
| [coming-back](coming-back.md) | How does it fetch a busy chain's state over ordinary links? |
| [the-chains-pace](the-chains-pace.md) | Why did a surge on a thin link stop all blocks, and what sets the pace now? |
| [request-queues](request-queues.md) | What does a node do with more requests than it has time for, and why did senders wait so long through followers? |
| [precedence](precedence.md) | How do blocks get their cores before requests, without privileges? |
| [overload](overload.md) | Why did overload outlast its cause, and what controls it now? |
| [reaching-a-node](reaching-a-node.md) | What failed behind real tunnels, proxies and name servers? |
| [operators](operators.md) | How can one node name the cause of another's slowness? |
| [private-by-default](private-by-default.md) | How are homes, backups and peer ports closed without an operator's step? |

## State, history and versions

| Entry | The question that it settles |
| --- | --- |
| [state-store](state-store.md) | Which structure gives roots, forks, snapshots and checkpoints? |
| [pool-in-slabs](pool-in-slabs.md) | What does it cost to take a transaction, a repeat, or a nonce out of order? |
| [resident-state](resident-state.md) | How does a state of 25 million accounts stay in memory? |
| [uniform-keys](uniform-keys.md) | How do two cores hold 40,000 scattered transactions a second among 25 million accounts? |
| [compact-buckets](compact-buckets.md) | How does the state take less disk without a migration? |
| [memory](memory.md) | Where does a node's memory go? |
| [block-log](block-log.md) | What does it cost to store blocks at high rates? |
| [receipt-index](receipt-index.md) | How is a transaction found by its id? |
| [history](history.md) | How is every block kept, while each producer keeps little? |
| [irreplaceable-index](irreplaceable-index.md) | When may an index be deleted, and how is a doubtful receipt computed again? |
| [mending](mending.md) | How does a chain come back if no disk holds its state whole? |
| [damage](damage.md) | What does a node do about a damaged file? |
| [bundles](bundles.md) | How do history's files stay few? |
| [restore](restore.md) | Why is a restore an offline command, and how do nodes know who holds what? |
| [continuous-backup](continuous-backup.md) | How does a backup stay within seconds of the chain, without holding it up? |
| [checked-backups](checked-backups.md) | How does a continuous backup promise only what restores? |
| [versions](versions.md) | How do the rules change while old blocks still replay? |
| [rules-5](rules-5.md) | How do new chains begin on mended rules, while running ones keep theirs until they move? |
| [room-in-the-formats](room-in-the-formats.md) | How were the encodings made ready for new kinds of transaction? |
| [rules-6-first](rules-6-first.md) | Why did rules 6 begin empty, and which producer still syncs without proof? |

## Speed and scale

| Entry | The question that it settles |
| --- | --- |
| [bench](bench.md) | How is a sender's wait measured without adding to the load? |
| [baseline](baseline.md) | What are later versions measured against? |
| [cost-of-the-fixes](cost-of-the-fixes.md) | What have the fixes since 0.4.0 cost in speed? |
| [longer-checks](longer-checks.md) | What did the planted bugs and the fuzzers show before 0.5.0 and 0.6.0? |
| [pinning-rules-5](pinning-rules-5.md) | What keeps rules 5 from changing, and which open bugs are now part of them? |
| [pinning-rules-6](pinning-rules-6.md) | What keeps rules 6 from changing, and what do their recordings miss? |
| [earlier-promises](earlier-promises.md) | Which promises of 0.2.0 and 0.3.0 still hold, after 0.4.0 dropped them from the manual? |
| [refunds-in-doubt](refunds-in-doubt.md) | Why can no rule tell whose a cash-out is after a mistaken import? |
| [against-the-releases](against-the-releases.md) | What did 0.4.0 make slower or larger at 400,000 members? |
| [signatures](signatures.md) | What is the cheapest way to check every signature? |
| [throughput](throughput.md) | How many transactions a second can two cores carry? |
| [executing-transfers](executing-transfers.md) | Where does the time of a large block go? |
| [rate-among-sixty](rate-among-sixty.md) | What limits the rate among 60 producers? |
| [even-load](even-load.md) | What delays an even load through 60 producers? |
| [wait](wait.md) | What makes up a sender's wait, and what limits a short slot? |
| [wait-on-machines](wait-on-machines.md) | Where does the wait go on 60 small machines, and do QUIC or a shorter slot help? |
| [entry-node](entry-node.md) | Why does the node that takes the load fill at the peak, and why do 19 silent producers cost seconds? |
| [lingering-checked](lingering-checked.md) | Is lingering safe, and why did six seeds with changes stall? |
| [fewer-packets](fewer-packets.md) | Which syncs and packets can a short slot do without? |
| [packets](packets.md) | Which packets does a surge cost each producer, and which can go? |
| [dividend-day](dividend-day.md) | What happened when the whole day first ran on separate machines? |
| [large-day](large-day.md) | What does the hardware allow for 25 million members? |
| [large-day-reads](large-day-reads.md) | How does a node spare its disk when its state outgrows memory? |
| [where-the-time-goes](where-the-time-goes.md) | Where does the time of dividend day and the large day go, and how far is it from the limit? |
| [large-day-on-one-node](large-day-on-one-node.md) | What does the surge cost one node, and how does a newcomer fetch 25 million members in time? |
| [real-members](real-members.md) | How does the bench behave as members do, from several machines, and what does 0.5.0 then carry? |
| [large-day-on-rules-6](large-day-on-rules-6.md) | Where does the large day stand with real members on 60 machines, and what gives way first? |
| [large-day-with-streaming](large-day-with-streaming.md) | Where does the large day stand once blocks run ahead of their proposal, and do shorter slots help? |
| [large-day-for-0.6.0](large-day-for-0.6.0.md) | Which machines carry the large day, and where do the runs on 60 machines stand at release 0.6.0? |
| [staying-at-a-node](staying-at-a-node.md) | How does a late payment choose its node without jamming the laggards? |
| [waiting-for-room](waiting-for-room.md) | How does an overloaded chain carry what its cores can, and how much of the large day's collapse was the bench's? |
| [timed-against-0.5.0](timed-against-0.5.0.md) | What do release builds gain and lose against 0.5.0 on one machine, when they run in turn? |
| [runs-of-the-first-release](runs-of-the-first-release.md) | What were the figures of release 0.1.0, and their methods? |
| [runs-of-later-releases](runs-of-later-releases.md) | What were those of 0.2.0 and 0.3.0? |
| [brakes](brakes.md) | Which loops sustained themselves at the chain's limits, and which brakes outlasted their reason? |

## The code, and how it is checked

| Entry | The question that it settles |
| --- | --- |
| [ledger-layers](ledger-layers.md) | Where do the differences between versions of the rules live? |
| [replica-parts](replica-parts.md) | How was the replica split into parts that own their state? |
| [dependencies](dependencies.md) | What does the code assume of its libraries? |
| [binary-size](binary-size.md) | What shrank the binary, and why did the time of a first build matter more? |
| [overflow-checks](overflow-checks.md) | How does every build keep its overflow checks? |
| [simulator](simulator.md) | How can a meeting of faults be repeated from a seed? |
| [recovery-models](recovery-models.md) | How are restores and restarts checked, and what did those checks find? |
| [sweeps](sweeps.md) | What did 100,000 seeds find that 1,000 did not? |
| [audit](audit.md) | What can a replay check from outside? |
| [promise-check](promise-check.md) | How are the promises checked by code that shares nothing with the node? |
| [upgrade-and-recovery-trials](upgrade-and-recovery-trials.md) | Do the upgrade notes and the runbook work for someone who wrote neither? |
| [hardening](hardening.md) | What did a second reading of the code and its tests find? |
| [ci](ci.md) | How does CI fit in 15 minutes? |
| [manual](manual.md) | How is the manual laid out, and kept true? |
