# A poll starved a request behind a rate limit (F673)

A test of `transfer` through nginx, at 5 requests a second, failed once in CI after passing many times. The command had been refused for 30 s.

Before it pays, `transfer` asks whether the address would strand the money. If that read failed, the command retried it, and beside it polled the node's status
every 250 ms to notice a halt. The poll took each request that nginx allowed, and left the read a gap of 50 ms in every 250. With about 25 tries in 30 s, all of them
miss in roughly one run of 250. With one more transfer at 4 requests a second, 2 runs of 6 failed.

Slowing the poll would only have moved the fault to another limit. Now there is one loop with the client's usual pauses, and it asks for the status only when the node has
said that it is not ready. Twelve runs then passed in 8.7 to 9.0 s, where they had taken 9 to 46.

A wrong guess: the watch on the node in use polls every 200 ms, and seemed to have the same fault. It runs only while a request or a stream is open, and a transfer with two addresses
passed without any change to it. A program that holds a stream open behind so tight a limit was not tried.
