//! Everything that the gateway serves. What is not allowed here is refused.
//!
//! What is denied is listed too, so that nothing new goes unjudged. A new kind of transaction does not
//! compile until [`kind_of`] has it. A test fails until each route of a node is in [`ROUTES`], and
//! each method of a treasury is in its contract's list.

use marrowgate_abi::{Kind as MethodKind, Method, Type};
use marrowgate_treasury::secret::{Meeting, SealedTally, SecretBallot};
use marrowgate_treasury::{
    self as treasury, CashOut, CashOutTerms, Digest, Identity, LastVote, Member,
};
use marrowgate_types::{Action, Address, Call, KeyChange};

use crate::reply::Reply;
use crate::views::whole;

/// Who is asking. Each may do all that those before it may.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Standing {
    /// Has no pass.
    Anyone,
    /// Has an invitation that can still claim the account.
    Invited,
    /// Has one of the account's keys.
    Holder,
}

/// The fields of a JSON object that are copied: whole, or only in the parts that are named in turn.
pub(crate) struct Fields {
    pub(crate) whole: &'static [&'static str],
    pub(crate) parts: &'static [(&'static str, Fields)],
}

const fn fields(whole: &'static [&'static str]) -> Fields {
    Fields { whole, parts: &[] }
}

/// What a read is about, and so what must be the asker's own.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Subject {
    Chain,
    /// The address in the path is the pass's account.
    Account,
    /// The same, and only an archive has the answer.
    History,
    /// The pass's account is the sender, which this JSON pointer finds in the reply.
    Transaction(&'static str),
    /// The address in the path is one of the treasury's contracts, or a named token.
    Contract,
    /// The same, or it is another treasury's register or ballots, which clients refuse to pay.
    Recipient,
}

pub(crate) struct Read {
    pub(crate) least: Standing,
    pub(crate) subject: Subject,
    /// The parameters that it takes besides `at` and the demands.
    pub(crate) query: &'static [&'static str],
    pub(crate) fields: Fields,
}

pub(crate) enum Access {
    Denied,
    Read(Read),
    Submit,
    View,
    Simulate,
    /// The gateway's own route, for trustees.
    Record,
}

const fn read(
    least: Standing,
    subject: Subject,
    query: &'static [&'static str],
    fields: Fields,
) -> Access {
    Access::Read(Read { least, subject, query, fields })
}

#[rustfmt::skip]
mod replies {
    use super::{Fields, fields};

    pub(crate) const STATUS: Fields = fields(&[
        "height", "ready", "reason", "time_warning", "chain", "timeline", "version", "confirmed_height",
        "final_height", "confirmed", "final", "first_height",
    ]);
    pub(crate) const HEALTH: Fields = fields(&["height", "final_height"]);
    pub(crate) const GENESIS: Fields = Fields {
        whole: &["height", "hash", "chain"],
        parts: &[("genesis", fields(&["name", "time", "params", "fee_account", "producers", "rules"]))],
    };
    pub(crate) const CHAIN: Fields = fields(&[
        "height", "epoch", "rules", "params", "steward", "producers", "final_quorum", "committee",
        "timeline", "changes", "proposals",
    ]);
    pub(crate) const ACTIVITY: Fields =
        Fields { whole: &["height"], parts: &[("blocks", fields(&["height", "time", "producer"]))] };
    pub(crate) const BLOCK: Fields =
        fields(&["height", "hash", "state_root", "parent", "round", "time", "producer", "final"]);
    pub(crate) const ACCOUNT: Fields =
        fields(&["height", "address", "balance", "has_signed", "locked", "computation"]);
    pub(crate) const SUPPLY: Fields = fields(&["height", "token", "supply"]);
    pub(crate) const TOKEN_BALANCE: Fields = fields(&["height", "token", "address", "balance"]);
    pub(crate) const KEYS: Fields = fields(&[
        "height", "guardian", "number", "keys", "waiting", "delay_ms", "has_objected", "frozen_by",
        "given_up_by", "former_keys", "sponsorship", "sponsor_limit", "denial", "turns", "expires",
    ]);
    pub(crate) const CALLS: Fields = fields(&["height", "calls", "next"]);
    pub(crate) const NONCE: Fields = fields(&["height", "nonce"]);
    pub(crate) const HISTORY: Fields = Fields {
        whole: &["height", "address", "cursor", "more", "earlier"],
        parts: &[(
            "entries",
            fields(&["height", "time", "transaction", "reason", "amount", "counterparty", "memo"]),
        )],
    };
    pub(crate) const TRANSACTION: Fields = fields(&[
        "id", "height", "status", "final", "sender", "nonce", "units", "fee", "unverified", "refund",
        "started_height", "ended_height", "waiting", "progress", "failure", "contract", "output",
        "result", "events", "more_events", "stop", "payer",
    ]);
    pub(crate) const SIGNED: Fields = fields(&["height", "transaction", "args"]);
    pub(crate) const CONTRACT: Fields = fields(&[
        "height", "address", "deployer", "code_hash", "reads", "locked", "computation", "waiting",
        "reserved", "callable", "interface",
    ]);
    pub(crate) const CODE: Fields = fields(&["height", "code"]);
    pub(crate) const SIMULATION: Fields = fields(&[
        "height", "output", "result", "failure", "events", "more_events", "units", "memory_bytes",
        "max_memory_mib", "fee", "blocks", "blocks_now", "blocks_unextended", "credits", "paid",
    ]);
}
pub(crate) use replies::{SIMULATION, TRANSACTION};

/// Every route of a node, by its method and its path in the OpenAPI document.
#[rustfmt::skip]
pub(crate) const ROUTES: &[(&str, &str, Access)] = {
    use Access::{Denied, Record, Simulate, Submit, View};
    use Standing::{Anyone, Holder, Invited};
    use Subject::{Account, Chain, Contract, History, Recipient, Transaction};
    use replies::*;
    &[
        ("POST", "/v1/transactions", Submit),
        ("POST", "/v1/contracts/{address}/view", View),
        ("POST", "/v1/contracts/{address}/simulate", Simulate),
        ("GET", "/v1/status", read(Anyone, Chain, &[], STATUS)),
        ("GET", "/v1/health", read(Anyone, Chain, &[], HEALTH)),
        ("GET", "/v1/genesis", read(Anyone, Chain, &[], GENESIS)),
        ("GET", "/v1/chain", read(Anyone, Chain, &[], CHAIN)),
        ("GET", "/v1/activity", read(Invited, Chain, &["limit"], ACTIVITY)),
        ("GET", "/v1/blocks/{height}", read(Invited, Chain, &[], BLOCK)),
        ("GET", "/v1/accounts/{address}", read(Invited, Account, &[], ACCOUNT)),
        ("GET", "/v1/accounts/{address}/keys", read(Invited, Account, &["inviter"], KEYS)),
        ("GET", "/v1/accounts/{address}/nonce", read(Invited, Account, &[], NONCE)),
        ("GET", "/v1/accounts/{address}/nonces/{nonce}", read(Invited, Account, &[], TRANSACTION)),
        ("GET", "/v1/accounts/{address}/calls", read(Holder, Account, &["after"], CALLS)),
        ("GET", "/v1/accounts/{address}/history",
            read(Holder, History, &["cursor", "from_time", "before", "limit"], HISTORY)),
        ("GET", "/v1/transactions/{id}",
            read(Invited, Transaction("/sender"), &["until", "hold_ms"], TRANSACTION)),
        ("GET", "/v1/transactions/{id}/signed",
            read(Holder, Transaction("/transaction/sender"), &[], SIGNED)),
        ("GET", "/v1/contracts/{address}", read(Invited, Recipient, &[], CONTRACT)),
        ("GET", "/v1/contracts/{address}/replaced/{upgrade}", read(Holder, Contract, &[], CODE)),
        ("GET", "/v1/tokens/{token}", read(Holder, Chain, &[], SUPPLY)),
        ("GET", "/v1/tokens/{token}/accounts/{address}", read(Holder, Account, &[], TOKEN_BALANCE)),
        ("GET", "/v1/tokens/{token}/accounts/{address}/history",
            read(Holder, History, &["cursor", "from_time", "before", "limit"], HISTORY)),
        ("GET", "/v1/record", Record),
        // A proof holds the balances of the accounts beside its own.
        ("GET", "/v1/accounts/{address}/proof", Denied),
        ("GET", "/v1/tokens/{token}/accounts/{address}/proof", Denied),
        ("POST", "/v1/balances", Denied),
        ("POST", "/v1/basis", Denied),
        ("POST", "/v1/outcomes", Denied),
        ("GET", "/v1/blocks/{height}/outcomes", Denied),
        ("GET", "/v1/blocks/{height}/outcomes/brief", Denied),
        ("GET", "/v1/blocks/{height}/packed", Denied),
        ("GET", "/v1/blocks/{height}/raw", Denied),
        ("GET", "/v1/blocks/{height}/seal", Denied),
        ("GET", "/v1/computations", Denied),
        ("GET", "/v1/contracts", Denied),
        ("GET", "/v1/contracts/{address}/code", Denied),
        ("GET", "/v1/contracts/{address}/events", Denied),
        ("GET", "/v1/contracts/{address}/proof", Denied),
        ("GET", "/v1/contracts/{address}/storage", Denied),
        ("GET", "/v1/double-votes", Denied),
        ("GET", "/v1/events", Denied),
        ("GET", "/v1/guardians/{address}", Denied),
        ("GET", "/v1/guardians/{address}/claimed", Denied),
        ("GET", "/v1/guardians/{address}/invitations", Denied),
        ("GET", "/v1/guardians/{address}/motions/{id}", Denied),
        ("GET", "/v1/holdings", Denied),
        ("GET", "/v1/lines", Denied),
        ("GET", "/v1/producers", Denied),
        ("GET", "/metrics", Denied),
    ]
};

/// Whether the gateway passes on this route of a node, or `None` if nobody has decided that.
pub fn serves(method: &str, path: &str) -> Option<bool> {
    let (.., access) = ROUTES.iter().find(|it| (it.0, it.1) == (method, path))?;
    Some(!matches!(access, Access::Denied))
}

/// How a member's reply is built from a view's output.
#[derive(Clone, Copy)]
pub(crate) enum Output {
    /// By a function that knows its type, and keeps every field.
    Whole(fn(&[u8]) -> Reply<Vec<u8>>),
    /// As a ballot's [result](crate::results).
    Result,
    /// As a [statement](crate::statements).
    Statement,
}

/// What a member may do with a contract's method.
#[derive(Clone, Copy)]
pub(crate) enum Use {
    /// A view that gives everyone the same answer, with nothing of any one member in it.
    Shared(Standing, Output),
    /// A view of the one address among its arguments, which must be the pass's account.
    OfAccount(Standing, Output),
    /// A view of the person whom `who` leads to. The account must be theirs, and not retired.
    OfPerson(Output),
    /// A call whose result and failures concern only its caller.
    Call,
    /// A call whose argument is the number of a cash-out, which must be the member's.
    CallOnCashOut,
}

/// A contract's methods.
pub(crate) struct Methods {
    pub(crate) allowed: &'static [(&'static str, Use)],
    #[cfg_attr(not(test), expect(dead_code, reason = "it shows the test what has been judged"))]
    denied: &'static [&'static str],
}

impl Methods {
    pub(crate) fn use_of(&self, method: &str) -> Option<Use> {
        self.allowed.iter().find(|it| it.0 == method).map(|it| it.1)
    }
}

#[rustfmt::skip]
pub(crate) const FUND: Methods = Methods {
    allowed: &[
        ("ballots", Use::Shared(Standing::Invited, Output::Whole(whole::<Option<Address>>))),
        ("cash_out_terms", Use::Shared(Standing::Holder, Output::Whole(whole::<Option<CashOutTerms>>))),
        ("statement", Use::OfPerson(Output::Statement)),
        ("cash_outs_of", Use::OfPerson(Output::Whole(whole::<Vec<CashOut>>))),
        ("cash_out", Use::Call),
        ("cancel_cash_out", Use::CallOnCashOut),
    ],
    denied: &[
        "approve", "approve_on", "assign_cash_out", "bank_run", "basis", "begin_list",
        "bank_rows", "numbers", "pot", "returned", "sealed",
        "cash_out_owners", "cash_outs", "close_bank_run", "discard_list", "dividends", "dry_run",
        "fate", "init", "is_cancelled", "load_list", "note_returns", "order_of", "particulars",
        "payees", "payment", "payment_of", "payments", "pots", "proposals", "propose", "propose_on",
        "propose_only_on", "propose_titled_on", "prospect", "returns", "revoke", "revoke_all",
        "rows", "rows_to_pay",
        "keep_register", "propose_dated_on", "rows_by_record",
        "cancel_unpaid", "hold",
        "set_aside", "settle_bank_run", "title", "uploaded", "uploads",
    ],
};

#[rustfmt::skip]
pub(crate) const REGISTER: Methods = Methods {
    allowed: &[
        ("member", Use::OfAccount(Standing::Invited, Output::Whole(whole::<Option<Member>>))),
        ("identity", Use::OfPerson(Output::Whole(whole::<Option<Identity>>))),
    ],
    denied: &[
        "approve", "approve_on", "basis", "cash_out_offer", "enter_on", "excerpt", "fate", "former",
        "init", "last_address", "load", "loaded_chunks", "members", "officers", "pieces", "post",
        "proposals", "propose", "propose_on", "publish", "published", "recovery", "rehearse",
        "revoke", "revoke_all", "share_transfer", "staff", "stated", "summary",
        "take_over_from_rules_3", "times_taken_before", "totals_at", "upload", "void_earlier",
        "was_replaced", "was_taken", "name_record_date", "record_dates", "has_unaddressed",
    ],
};

#[rustfmt::skip]
pub(crate) const BALLOTS: Methods = Methods {
    allowed: &[
        ("ballots", Use::Shared(Standing::Holder, Output::Result)),
        ("ballot", Use::Shared(Standing::Holder, Output::Result)),
        ("details", Use::Shared(Standing::Holder, Output::Result)),
        ("counts", Use::Shared(Standing::Holder, Output::Result)),
        ("struck", Use::Shared(Standing::Holder, Output::Whole(whole::<u64>))),
        ("candidates", Use::Shared(Standing::Holder, Output::Whole(whole::<Vec<String>>))),
        ("deadline", Use::Shared(Standing::Holder, Output::Whole(whole::<Option<u64>>))),
        ("secret", Use::Shared(Standing::Holder, Output::Whole(whole::<Option<SecretBallot>>))),
        ("sealed", Use::Shared(Standing::Holder, Output::Whole(whole::<Option<SealedTally>>))),
        ("meeting", Use::Shared(Standing::Holder, Output::Whole(whole::<Option<Meeting>>))),
        ("shares", Use::Shared(Standing::Holder, Output::Whole(whole::<Option<Vec<Digest>>>))),
        ("tracker", Use::OfPerson(Output::Whole(whole::<Option<Digest>>))),
        ("standing", Use::OfPerson(Output::Whole(whole::<Option<treasury::Standing>>))),
        ("standing_is_unknown", Use::OfPerson(Output::Whole(whole::<bool>))),
        ("marks", Use::OfPerson(Output::Whole(whole::<Option<Vec<u16>>>))),
        ("last_vote", Use::OfPerson(Output::Whole(whole::<Option<LastVote>>))),
        ("vote", Use::Call),
        ("cast_vote", Use::Call),
        ("cast_marks", Use::Call),
        ("cast_secret", Use::Call),
        // The contract takes these only from trustees.
        ("trustee_post", Use::Call),
        ("post_shares", Use::Call),
        ("post_totals", Use::Call),
    ],
    denied: &[
        "approve", "approve_on", "basis", "cast", "cast_votes", "corrections", "fate", "load_slate",
        "proposals", "propose", "propose_on", "record_date", "recover", "revoke", "revoke_all",
        "roll_at", "tally", "keep_register", "propose_dated_on",
    ],
};

/// A token that the operator has named, with the methods of `examples/token`.
pub(crate) const TOKEN: Methods = Methods {
    allowed: &[
        ("balance", Use::OfAccount(Standing::Holder, Output::Whole(|number| Ok(number.into())))),
        ("send", Use::Call),
    ],
    denied: &[],
};

/// Whether a token's `balance` is a number about one address, or its `send` tells nothing of the recipient.
pub(crate) fn fits_a_token(Method { name, kind, inputs, output }: &Method) -> bool {
    let mut named = inputs.iter().map(|it| &it.ty).filter(|it| names_a_member(it));
    let names_one = named.next() == Some(&Type::Address) && named.next().is_none();
    let is_number = matches!(output, Type::U32 | Type::U64 | Type::U128 | Type::Amount);
    match (name.as_str(), kind) {
        ("balance", MethodKind::View) => names_one && inputs.len() == 1 && is_number,
        ("send", MethodKind::Call) => names_one && *output == Type::Unit,
        _ => false,
    }
}

pub(crate) fn names_a_member(ty: &Type) -> bool {
    match ty {
        Type::Address => true,
        Type::List(inner) | Type::Option(inner) => names_a_member(inner),
        Type::Tuple(parts) => parts.iter().any(names_a_member),
        Type::Struct(fields) | Type::Enum(fields) => fields.iter().any(|it| names_a_member(&it.ty)),
        _ => false,
    }
}

/// What a transaction needs to be passed on.
pub(crate) enum Kind<'a> {
    Denied,
    Plain(Standing),
    /// Its method must be allowed.
    Call(&'a Call),
}

#[deny(clippy::wildcard_enum_match_arm)]
pub(crate) fn kind_of(action: &Action) -> Kind<'_> {
    match action {
        Action::Transfer { .. }
        | Action::TransferWithMemo { .. }
        | Action::TransferToken { .. }
        | Action::Cancel { .. } => Kind::Plain(Standing::Holder),
        Action::Keys(change) => Kind::Plain(match change {
            KeyChange::Claim { .. } => Standing::Invited,
            KeyChange::Add { .. }
            | KeyChange::Drop { .. }
            | KeyChange::Object
            | KeyChange::WithdrawObjection
            | KeyChange::Keep { .. }
            | KeyChange::EndDispute => Standing::Holder,
        }),
        Action::Call(call) => Kind::Call(call),
        // A deployed contract could read the register, and return it in a receipt.
        Action::Deploy { .. }
        | Action::DeployUpgradable { .. }
        | Action::Upgrade { .. }
        | Action::ApproveUpgrade { .. }
        | Action::CallWithMemory { .. }
        | Action::CallWithTokens { .. }
        | Action::TopUp { .. }
        | Action::Stop { .. }
        | Action::Reserve { .. }
        | Action::Unreserve { .. }
        | Action::SetAuthority { .. }
        | Action::Guard { .. }
        | Action::Change(_) => Kind::Denied,
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use marrowgate_abi::{Interface, Kind};
    use marrowgate_treasury::Part;

    use super::*;

    /// Every field and case in the outputs of the allowed views and calls, as it was judged.
    const JUDGED: &str = include_str!("judged.txt");

    fn add_names(ty: &Type, names: &mut BTreeSet<String>) {
        match ty {
            Type::List(inner) | Type::Option(inner) => add_names(inner, names),
            Type::Tuple(parts) => parts.iter().for_each(|it| add_names(it, names)),
            Type::Struct(fields) | Type::Enum(fields) => fields.iter().for_each(|it| {
                names.insert(it.name.clone());
                add_names(&it.ty, names);
            }),
            _ => {}
        }
    }

    #[test]
    fn every_field_that_reaches_a_member_has_been_judged() {
        let mut unjudged = Vec::new();
        for (part, methods) in
            [(Part::Fund, FUND), (Part::Register, REGISTER), (Part::Ballots, BALLOTS)]
        {
            let interface = Interface::of_module(part.code()).unwrap().unwrap();
            for (method, _) in methods.allowed {
                let (start, mut names) = (format!("{part:?}.{method}:"), BTreeSet::new());
                add_names(&interface.method(method).unwrap().output, &mut names);
                let judged = JUDGED.lines().find_map(|it| it.strip_prefix(&start)).unwrap_or("");
                names.retain(|name| !judged.split(' ').any(|it| it == name));
                let line = format!("{start} {}", Vec::from_iter(names.iter().cloned()).join(" "));
                unjudged.extend((!names.is_empty()).then_some(line));
            }
        }
        let unjudged = unjudged.join("\n");
        assert!(
            unjudged.is_empty(),
            "if none tells of another member, add to judged.txt:\n{unjudged}"
        );
    }

    #[test]
    fn every_method_of_a_treasury_is_classified_and_no_view_can_name_another_member() {
        let mut unjudged = Vec::new();
        for (part, methods) in
            [(Part::Fund, FUND), (Part::Register, REGISTER), (Part::Ballots, BALLOTS)]
        {
            let interface = Interface::of_module(part.code()).unwrap().unwrap();
            for (name, _) in methods.allowed {
                assert!(interface.method(name).is_ok(), "{part:?} has no {name}");
                assert!(!methods.denied.contains(name), "{name} is listed twice");
            }
            for method in &interface.methods {
                let named = method.inputs.iter().filter(|it| names_a_member(&it.ty));
                let named = Vec::from_iter(named.map(|it| it.name.as_str()));
                let expected = match methods.use_of(&method.name) {
                    Some(Use::Shared(..)) => (Kind::View, vec![]),
                    Some(Use::OfAccount(..) | Use::OfPerson(_)) => (Kind::View, vec!["who"]),
                    Some(Use::Call | Use::CallOnCashOut) => (Kind::Call, vec![]),
                    None if methods.denied.contains(&method.name.as_str()) => continue,
                    None => {
                        unjudged.push((part, method.name.clone()));
                        continue;
                    }
                };
                assert_eq!((method.kind, named), expected, "{}", method.name);
            }
        }
        assert!(unjudged.is_empty(), "allow or deny these in the gateway's table: {unjudged:?}");
    }
}
