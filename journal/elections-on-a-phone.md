# Elections, cash-outs and a scanner in the console

## The problem

A model followed the docs as a member, a shop and an officer would, in Chromium at 360 px, behind nginx with TLS, with and without PRF.
Claiming, voting, paying and the till worked at the first try. The board's page said "coins" beside a fee in "EUR".
The contracts had meanwhile gained elections and cash-outs, of which the console knew nothing.

## Decisions

**One form serves every ballot.** A vote is a list of marks, and an empty list abstains. A page of its own for elections would have repeated all that
guards a vote against arriving late. Clearing the last mark selects nothing, because abstaining counts towards the quorum and should be a decision.

**A cash-out takes its nonce from its link**, as a payment does, so that a reload cannot ask twice.

**A recovery's second call is found by simulating it.** The browser keeps no note, so any officer can finish what another began.

**The QR decoder is a file of its own.** `BarcodeDetector` was not tried, because not every browser has it. The guess was that the package `qr` would add 10 KB.

| Build | console.js, compressed | The balance's reply, over 1 Mbit/s with 150 ms of delay |
| --- | --- | --- |
| with elections and cash-outs | 88.9 KB | 1,697 ms |
| with the decoder bundled | 112.9 KB | not measured |
| with the decoder fetched for a scan | 96.7 KB | not measured |
| and with its MIT notice in place of its Apache one | 93.0 KB | 1,743 ms |

Each time is one run on a busy machine, with an empty cache and Chromium's throttling. That delays requests and not packets, so a real link adds
the handshakes of TCP and TLS. Two more round trips would make it about 2.05 s (only reasoned). Before the balance is asked for, the page waits for
`/v1/status` and then for `/v1/chain`, which took about 350 ms together. Asking for all three at once is the next gain.

The scanner has been tried only on a drawn, tilted code, and never with a real camera.
