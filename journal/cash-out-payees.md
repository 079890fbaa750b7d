# Whom a bank file pays

A fresh trial of a cooperative's year found the faults below. The options that lost were only reasoned about.

## An id can mean two people (F790)

Member 3 cashed out, and the board renamed 4 to X4 and 3 to 4. The export looked up the present id, 4, in a file of bank details that still had the old ids, and paid the wrong person. Its dry run printed 3.

Our wrong guess was that the treasurer's file always follows the register. Using the id of the request is the opposite guess, and is wrong for a file that is up to date.
Refusing only when the two ids differ misses the member who asks after the rename. So the fund gives an id only if it is unchanged since the request and nobody else has had it.
Otherwise the row must name the request's reference. An address would spare a row for each request, but addresses pass between members too.

The register remembered only the last member to give up an id, and an import that moves the new holder overwrites that. It now marks the id when that happens, at the cost of one read for each removal.
What earlier releases overwrote cannot be known.

## A rerun looked the payees up again (F791)

So the same message id and reference could carry another account.

| Option | Verdict |
| --- | --- |
| A hash of the accounts on the chain | Anyone could test a guess of an IBAN against a small run. |
| Only a record on the treasurer's disk | Two officers who race each keep one, and nothing says whose run was closed. |
| A record on disk with a random secret, and its hash on the chain | Chosen. The price is that a rerun on another machine needs a copy of the record. |

The first file is written from the record too, so a rename between the check and the close changes nothing.

## One officer set the currency (F792)

We had reasoned that an offer moves no money. But it sets what every coin is worth. The terms are now an action of the register, which already has proposals, revocation and a page in the console.
The fund's proposals are all payments, and it has little room for code. `--decimals` is gone, since ISO 4217 settles it. The commands check the code against that list, and the contract checks only its form.
A run ends where the currency changes.

## Rows above the header (F793)

The reader of candidates and bank details took them for titles. Nothing tells a title from a candidate's name, so any text above that heading is refused. Bank details may keep a title, but no wanted row may stand there.
The readers of members and changes already refused such rows, and a list of payments must match its stated count and total.

## A payment could spend the coins of a request (F794)

No claim was lost, since a failed cancel changes nothing. But a member's right to cancel depended on the board refilling the treasury. The fund now keeps the sum of the requests that wait, and no payment may go below it.
A sum for every 256 numbers lets a run of 100,000 free its coins with about 650 reads at most.

Coins in a run are freed, because the chain never learns that the bank has paid, so they would be locked for ever. A return needs the board in any case, and can be credited at any later time.
