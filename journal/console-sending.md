# One way of sending in the console

Votes, cancels and approvals were noted in the browser before they were sent. Payments, cash-outs, claims and changes of keys
were awaited by their button, which forgot them at a reload. Now all of these go through `signAndSend` in `sent.ts`.

- What must happen once has a name, and the name a series of nonces, as a named payment of the commands has. The series moves on only
  past a final failure or cancel. So the chain says where it stands, on any device. The first nonce is that of 0.4.0.
- The browser's notes add what the chain cannot know: that something was signed and may be lost.
- A refusal marks one note, and not every note of that id. A second press signs the same bytes, and its refusal says nothing of the first copy.
- A typed payment keeps its random end. A nonce from its terms alone would call next month's rent paid. So its page looks for a
  like payment in the notes and in the account's history, and asks.

The chunks of an import still go through `sendAll`. They are harmless to repeat, and the register shows how far they have come.
