// A proposal as a sentence. Each address and amount is whole, since an officer approves exactly that.

import {
  type BallotAction,
  type Change,
  memberOf,
  type Proposal,
  type RegisterAction,
  type Role,
} from "../../client/board.ts";
import {
  type Amount,
  type Motion,
  memberAddress,
  type PaymentOrder,
  type Pot,
  type Terms,
} from "../../client/index.ts";
import { CURRENCY, coins, count, counted, moment, period } from "../format.ts";
import { quorum, secrecy, weights } from "../parts/rules.ts";

type Money = (amount: Amount) => string;

const quoted = (text: string) => `“${text}”`;

export function inWords(proposal: Proposal, decimals: number): string {
  const money = (amount: Amount) => `${coins(amount, decimals)} ${CURRENCY}`;
  switch (proposal.part) {
    case "fund":
      return payment(proposal.action.order, money);
    case "register":
      return registerAction(proposal.action, money);
    case "accounts":
      return motion(proposal.action, money);
    case "ballots":
      return ballotAction(proposal.action);
  }
}

function ballotAction(action: BallotAction): string {
  if ("Close" in action) return `Close the ballot ${quoted(action.Close.id)}.`;
  if ("Withdraw" in action) {
    return `Withdraw the ballot ${quoted(action.Withdraw.id)}, so that it never has a result.`;
  }
  if ("OpenSecret" in action) {
    return `${ballotAction({ OpenWith: action.OpenSecret })} ${secrecy(action.OpenSecret.secrecy)}`;
  }
  const { id, question, rules } =
    "Open" in action ? { ...action.Open, rules: null } : action.OpenWith;
  const end = question.closes_ms === null ? "the board closes it" : moment(question.closes_ms);
  const choices = rules?.slate
    ? counted(rules.slate.candidates, "candidate")
    : question.choices.map(quoted).join(", ");
  const opening = `Open the ballot ${quoted(id)} until ${end}: ${quoted(question.text)} The choices are ${choices}.`;
  if (!rules) return `${opening} Votes are weighted by shares, with no quorum.`;
  return `${opening} ${rules.seats} of them can win. ${weights(rules)}. The quorum is ${quorum(rules)}.`;
}

function payment({ id, kind, amount }: PaymentOrder, money: Money): string {
  const [name, sum] = [quoted(id), money(amount)];
  if (kind === "Grant") return `Give every member ${sum}, as the grant ${name}.`;
  const dividend = `Share ${sum} among the members by their shares, as the dividend ${name}.`;
  if (kind === "Dividend") return dividend;
  if ("DividendWith" in kind) return [dividend, ...terms(kind.DividendWith, money)].join(" ");
  if ("Withdrawal" in kind)
    return `Pay ${sum} to ${kind.Withdrawal.to}, as the withdrawal ${name}.`;
  if ("Banked" in kind) {
    const { due, list, bank, is_put_back } = kind.Banked;
    const whole =
      typeof due === "string"
        ? payment({ id, kind: { List: list }, amount }, money)
        : "Shares" in due
          ? payment({ id, kind: { DividendWith: due.Shares }, amount }, money)
          : `Pay ${sum} again for ${counted(list.rows, "payment")} that the bank returned, as ${name}.`;
    const part = Number(bank.rows)
      ? ` The bank pays ${money(bank.total)} of it to ${counted(bank.rows, "member")}.`
      : "";
    return `${whole}${part}${is_put_back ? " This puts back what a restore has lost." : ""}`;
  }
  const pot = (it: Pot) =>
    typeof it === "string"
      ? `the pot for ${it.toLowerCase()}`
      : `the pot of the payout sealed ${it.Bank.slice(0, 16)}`;
  if ("Draw" in kind)
    return `Pay ${sum} out of ${pot(kind.Draw.from)} to ${kind.Draw.to}, as the withdrawal ${name}.`;
  if ("Earmark" in kind) return `Put ${sum} into ${pot(kind.Earmark.into)}, as ${name}.`;
  if ("Release" in kind)
    return `Release ${sum} from ${pot(kind.Release.from)}, so that any payment may spend it, as ${name}.`;
  if ("Returns" in kind) {
    return `Credit ${sum} again for ${counted(kind.Returns.count, "cash-out")} that the bank did not pay, as ${name}.`;
  }
  const { rows, withheld, retained } = kind.List;
  return `Pay the list ${name}: ${sum} in ${counted(rows, "row")}, of which ${money(withheld)} are withheld and ${money(retained)} retained.`;
}

export function terms({ round_to, minimum, withheld_ppm }: Terms, money: Money): string[] {
  return [
    BigInt(round_to) > 1n && `Round each part down to ${money(round_to)}.`,
    BigInt(minimum) > 0n && `Pay no part under ${money(minimum)}.`,
    withheld_ppm > 0 && `Withhold ${withheld_ppm / 10_000}% of each.`,
  ].filter((sentence) => sentence !== false);
}

function registerAction(action: RegisterAction, money: Money): string {
  if ("Amend" in action) return action.Amend.map(change).join(" ");
  if ("Import" in action)
    return `Make the register equal to a sheet, which is loaded in ${counted(action.Import.chunks, "part")} after the last approval.`;
  if ("Batch" in action) {
    const what = action.Batch.is_whole
      ? "Make the register equal to a sheet"
      : "Change some members";
    return `${what}, in ${counted(action.Batch.changes, "step")}.`;
  }
  if ("SetOfficers" in action) {
    const { addresses, threshold } = action.SetOfficers;
    return `Replace the board by ${addresses.join(", ")}, of whom ${threshold} must approve.`;
  }
  if ("MoveShares" in action) {
    const { id, from, to, shares } = action.MoveShares;
    return `Move ${counted(shares, "share")} from member ${quoted(from)} to member ${quoted(to)}, as the transfer ${quoted(id)}.`;
  }
  if ("Appoint" in action) return appointment(action.Appoint.address, action.Appoint.role);
  if ("AppointTrustees" in action) {
    const { id, trustees, threshold } = action.AppointTrustees;
    return `Appoint ${trustees.join(", ")} as the trustees of the meeting ${quoted(id)}. Any ${threshold} of them together can decrypt its secret ballots.`;
  }
  if ("Reconcile" in action)
    return "End the hold that began when the chain lost blocks. Approve only if every payout and bank run that the bank has had is on the chain again, and the lost changes of the board and the register have been repeated.";
  if ("OfferCashOuts" in action) {
    const { terms } = action.OfferCashOuts;
    if (!terms) return "Take no new cash-outs.";
    return `Let members cash out at 1 ${terms.currency} for each coin, with a minimum of ${money(terms.minimum)} and in multiples of ${money(terms.step)}.`;
  }
  const { to, from_register, from_ballots } = action.Recover;
  return `Move ${money(from_register)} from the register and ${money(from_ballots)} from the ballots to ${to}.`;
}

function appointment(address: string, role: Role | null): string {
  if (role === null) return `Dismiss ${address} from the staff.`;
  if (role === "Clerk") return `Appoint ${address} as a clerk, who can propose but not approve.`;
  const { changes, shares } = role.Registrar;
  return `Appoint ${address} as a registrar, who needs no approval for up to ${counted(changes, "change")} and ${counted(shares, "share")} a day.`;
}

export function change(it: Change): string {
  const member = `member ${quoted(memberOf(it) ?? "")}`;
  if ("Add" in it)
    return `Add ${member} at ${it.Add.address}, with ${counted(it.Add.shares, "share")}.`;
  if ("SetShares" in it) return `Give ${member} ${counted(it.SetShares.shares, "share")} in all.`;
  if ("Move" in it)
    return `Move ${member} to ${it.Move.address}, as the same person with a new key.`;
  if ("Rename" in it)
    return `Rename member ${quoted(it.Rename.id)} to ${quoted(it.Rename.new_id)}.`;
  if ("Correct" in it)
    return `Correct the address of ${member} to ${it.Correct.address}, as the present one was never theirs.`;
  if ("Lose" in it)
    return `State that ${it.Lose.address} is a lost key of member ${quoted(it.Lose.id)}.`;
  if ("Readmit" in it) {
    const { id, address, shares } = it.Readmit.member;
    return `Readmit member number ${it.Readmit.number} as ${quoted(id)}, at ${address} with ${counted(shares, "share")}.`;
  }
  if ("MoveBack" in it) return `Move ${member} BACK to ${it.MoveBack.address}, which is retired.`;
  if ("Retire" in it) return `Retire ${it.Retire.address}.`;
  if ("Restore" in it) return `Bring BACK ${it.Restore.address}, which is retired.`;
  if (!("Link" in it)) return `Remove ${member}.`;
  const rows = `the rows that 0.1.0 kept for ${quoted(it.Link.old_id)} at ${it.Link.old_address}`;
  return it.Link.id === null ? `Unlink ${rows}.` : `Link member ${quoted(it.Link.id)} to ${rows}.`;
}

/** A sentence names this many accounts, and counts the rest. */
const NAMED_ACCOUNTS = 3;

function motion({ guardian, order }: Motion, money: Money): string {
  const accounts = (numbers: number[]) => {
    const named = numbers.slice(0, NAMED_ACCOUNTS).map((number) => memberAddress(guardian, number));
    const rest = numbers.length - named.length;
    return named.join(", ") + (rest > 0 ? ` and ${count(rest)} more` : "");
  };
  const part = "most" in order && order.most != null ? `up to ${money(order.most)} of` : "all of";
  switch (order.type) {
    case "invite": {
      const members = order.members.reduce((sum, [first, last]) => sum + last - first + 1, 0);
      return `Invite up to ${counted(members, "member")} until ${moment(order.expires)}, with ${period(order.delay_ms)} to object to a change of keys. Whoever holds the links of batch ${order.inviter} can claim those accounts.`;
    }
    case "void_batch":
      return `Void the invitations of batch ${order.inviter}.`;
    case "void_invitations":
      return `Void the invitations to ${accounts(order.members)}.`;
    case "replace_keys":
      return `Make ${order.key} the only key of ${accounts([order.member])}, with all its money.`;
    case "take_back":
      return `Move ${part} the unclaimed money of ${accounts(order.members)} to ${order.to}.`;
    case "set_allowance":
      return `Sponsor up to ${money(order.amount)} of each member's fees in ${period(order.period_ms)}.`;
    case "empty_sponsor":
      return `Move ${part} the sponsor's money to ${order.to}.`;
  }
}
