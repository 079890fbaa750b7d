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
the handshakes of TCP and TLS. [They were measured later](#the-first-view-with-handshakes).

The scanner has been tried only on a drawn, tilted code, and never with a real camera.

## The first view with handshakes

The guess was 2.05 s, which was too low. `web/test/first-view.bench.ts` puts a relay with 1 Mbit/s and a round trip of 150 ms between a fresh Chromium and nginx, and times until the balance is on the page. It leaves out the look-up of the name, losses and TCP's slow start. All runs below used TLS 1.3, on a machine with a load of 90 to 180 on 32 cores. TLS 1.2 gave about the same over HTTP/1.1.

| Each step adds to the last | HTTP/1.1 | HTTP/2 | Runs of each |
| --- | --- | --- | --- |
| The status, the chain and the balance in turn | 2.46 to 2.59 s | 2.12 to 2.27 s | 15 |
| All three at once | 2.24 to 2.30 s | not measured | 5 |
| The page preloads the genesis and the icon | 1.99 to 2.15 s | 1.81 to 2.03 s | 15 |
| The styles are in the page | 1.86 to 1.94 s | 1.77 to 1.93 s | 10 |

Only the first and third rows were timed alternately. Over HTTP/1.1, asking at once gained less than the 350 ms that were hoped for, probably because only two connections were open. The preloads open more while the script is on its way. Linking the styles before the script gained nothing. The script's 97 KB take 0.8 s, so fetching the board's and the explorer's pages later would be the next gain.
