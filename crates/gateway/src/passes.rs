//! Whose a pass is, and whether its key is still the account's.
//!
//! A pass is *admitted* once: its signature holds, its key is the account's, and the account is one of
//! the cooperative's or a trustee's. That is remembered only to spare the signature's check. Every read asks a node
//! about the key again.
//!
//! Only a node that is current, and has all that the member has seen, can deny a key.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, UNIX_EPOCH};

use axum::http::HeaderMap;
use humantime::format_rfc3339_seconds;
use marrowgate_api::{AccountKeys, CallRequest, Demand, Denial, Pass, View, header};
use marrowgate_treasury::{Cause, Identity, Who};
use marrowgate_types::{Address, Hash, encode};
use quick_cache::sync::Cache;

use crate::Gateway;
use crate::limits::{Network, Party};
use crate::nodes::{Lane, Urgency};
use crate::reply::{Refusal, Reply};
use crate::table::Standing;
use crate::views::decode;

/// About 300 bytes each.
const MAX_ADMITTED: usize = 500_000;
/// The clocks of gateways behind one address may differ by this much.
const SKEW_MS: u64 = 10_000;
/// What a pass that fails costs the address that it came from, in requests.
const FAILURE_COST: u32 = 4;
/// A pass is signed at a sign-in, a payment or a vote. So many of its first requests are taken for those.
const PROMPT_REQUESTS: u32 = 40;
const NOT_THE_KEY: &str = "this key does not open an account of the cooperative's";

pub(crate) struct Admitted(Cache<Hash, Arc<Entry>>);

struct Entry {
    pass: Arc<Pass>,
    standing: Standing,
    requests: AtomicU32,
}

impl Default for Admitted {
    fn default() -> Self {
        Self(Cache::new(MAX_ADMITTED))
    }
}

/// The holder of an admitted pass.
pub(crate) struct Caller {
    pub(crate) pass: Arc<Pass>,
    pub(crate) urgency: Urgency,
    /// That of their request.
    demand: Demand,
    /// As it was when a node was last asked.
    standing: Standing,
    /// Whether that was for this request.
    is_checked: bool,
}

impl Caller {
    /// Refuses what the pass could not do even when it was admitted.
    pub(crate) fn require(&self, least: Standing) -> Reply<()> {
        let why = "an invitation shows only its account: claim that first";
        (self.standing >= least).then_some(()).ok_or_else(|| Refusal::denied(why))
    }
}

/// What `judge` says of a key, given the parameters for its reads. A denial is asked for again, of a node
/// that is current and meets `demand`. Another of the member's passes may work even where none is.
async fn unless_behind<T, F: Future<Output = Reply<T>>>(
    demand: Demand,
    judge: impl Fn(String) -> F,
) -> Reply<T> {
    let lenient = format!("at=confirmed&min_height={}", demand.min_height);
    let strict = format!("{lenient}&max_age_ms={}", demand.max_age_ms.unwrap_or(u64::MAX));
    match judge(lenient).await {
        Err(denial) if denial.wants_pass => judge(strict).await.map_err(Refusal::or_another_pass),
        judged => judged,
    }
}

impl Gateway {
    /// The holder of a pass that has been admitted before, and has not expired.
    pub(crate) fn known_caller(&self, headers: &HeaderMap, demand: Demand) -> Option<Caller> {
        let entry = self.passes.0.get(&Hash::of(headers.get(header::PASS)?.as_bytes()))?;
        let Entry { pass, standing, requests } = &*entry;
        let is_new = requests.fetch_add(1, Relaxed) < PROMPT_REQUESTS;
        (marrowgate_os::now() < pass.expires).then(|| Caller {
            pass: pass.clone(),
            urgency: if is_new { Urgency::Prompt } else { Urgency::Routine },
            demand,
            standing: *standing,
            is_checked: false,
        })
    }

    pub(crate) async fn admit(
        &self,
        headers: &HeaderMap,
        from: Network,
        demand: Demand,
    ) -> Reply<Caller> {
        if let Some(caller) = self.known_caller(headers, demand) {
            return Ok(caller);
        }
        let text = headers.get(header::PASS);
        let pass: Option<Pass> = text.and_then(|it| it.to_str().ok()?.parse().ok());
        let (Some(text), Some(pass)) = (text, pass) else {
            self.limits.spend(Party::Network(from), 1)?;
            return Err(match text {
                Some(_) => Refusal::denied("the pass is malformed"),
                None => Refusal::wanting_pass(
                    "this gateway answers only members: sign in, or give your key",
                ),
            });
        };
        // Many members may share an address, so only failures count against it.
        let parties = [Party::FailuresOf(from, pass.key), Party::Failures(from)];
        parties.iter().try_for_each(|&it| self.limits.spend(it, 0))?;
        let _turn = self.limits.turn(Party::Failures(from)).await?;
        let admitted = self.admit_anew(Hash::of(text.as_bytes()), pass, demand).await;
        // A node that cannot confirm a denial has still been asked about it.
        if admitted.as_ref().is_err_and(|it| it.wants_pass || !it.problem.code.is_temporary()) {
            parties.iter().for_each(|&it| self.limits.charge(it, FAILURE_COST));
        }
        admitted
    }

    async fn admit_anew(&self, name: Hash, mut pass: Pass, demand: Demand) -> Reply<Caller> {
        let now = marrowgate_os::now();
        if pass.expires <= now || pass.expires > now.after_ms(Pass::LIFE_MS + SKEW_MS) {
            let why = "the pass has expired, or lasts over 15 minutes: sign in again";
            return Err(Refusal::wanting_pass(why));
        }
        if !pass.holds(self.chain, &self.origin) {
            return Err(Refusal::denied(format!(
                "the pass is not signed for {} on this chain: use that very address",
                self.origin
            )));
        }
        self.limits.spend(Party::Key(pass.key), 0)?;
        let standing = unless_behind(demand, |query| self.members_standing(&pass, query)).await?;
        // It has been checked, and would triple the memory that an entry takes.
        pass.witness.assertion = None;
        let (pass, requests) = (Arc::new(pass), AtomicU32::default());
        self.passes.0.insert(name, Arc::new(Entry { pass: pass.clone(), standing, requests }));
        Ok(Caller { pass, urgency: Urgency::Prompt, demand, standing, is_checked: true })
    }

    /// A pass's standing, if its account is one of the cooperative's or a trustee's.
    async fn members_standing(&self, pass: &Pass, query: String) -> Reply<Standing> {
        let standing = self.standing(pass, query.clone(), Lane::Strangers).await?;
        let guardian = pass.account.as_member().map(|(tag, _)| tag);
        let is_stranger =
            |it: Option<Identity>| it.is_none_or(|it| it.left == Some(Cause::Removed));
        if guardian != Some(self.treasury.register.tag())
            && is_stranger(self.identity(pass.account, &query, Urgency::Prompt).await?)
            && !self.is_trustee(pass.account, &self.meetings).await?
        {
            return Err(Refusal::wanting_pass(NOT_THE_KEY));
        }
        Ok(standing)
    }

    /// Refuses unless the caller has that standing now.
    pub(crate) async fn check(&self, caller: &mut Caller, least: Standing) -> Reply<()> {
        if !std::mem::replace(&mut caller.is_checked, true) {
            let (pass, lane) = (&caller.pass, Lane::Reads(caller.urgency));
            let judge = |query| self.standing(pass, query, lane);
            caller.standing = unless_behind(caller.demand, judge).await?;
        }
        caller.require(least)
    }

    async fn standing(&self, pass: &Pass, query: String, lane: Lane) -> Reply<Standing> {
        let Pass { account, key, invitation, .. } = *pass;
        if account.as_member().is_none() {
            return (key == account)
                .then_some(Standing::Holder)
                .ok_or_else(|| Refusal::wanting_pass(NOT_THE_KEY));
        }
        let inviter = invitation.map(|(it, _)| format!("&inviter={it}")).unwrap_or_default();
        let route = format!("/v1/accounts/{account}/keys?{query}{inviter}");
        let AccountKeys { keys, waiting, denial, .. } = self.nodes.get(lane, &route).await?.value;
        let coming = waiting.iter().find(|it| it.key == key && it.dropped_by.is_none());
        match (invitation, denial) {
            _ if keys.contains(&key) => Ok(Standing::Holder),
            (Some(_), None) => Ok(Standing::Invited),
            (Some(_), Some(Denial { code, .. })) => {
                Err(Refusal::wanting_pass(match code.as_str() {
                    "invitation_used" => "the invitation has been used",
                    "invitation_expired" => "the invitation has expired: ask for a new one",
                    "invitation_void" => {
                        "the cooperative has voided the invitation: ask for a new one"
                    }
                    _ => {
                        "the board has not approved this invitation: try later, or ask for a new one"
                    }
                }))
            }
            (None, _) => Err(Refusal::wanting_pass(&coming.map_or(NOT_THE_KEY.into(), |it| {
                let due = format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(it.due.0));
                let due = due.to_string().replace('T', " at ").replace('Z', " UTC");
                format!("the board has approved this key, and it will work from {due}")
            }))),
        }
    }

    async fn identity(
        &self,
        account: Address,
        query: &str,
        urgency: Urgency,
    ) -> Reply<Option<Identity>> {
        let call = CallRequest::new("identity", encode(&Who::Address(account)));
        self.view_with(self.treasury.register, &call, query, urgency).await
    }

    /// Refuses an account that no longer leads to its holder: it is retired, or was never theirs.
    pub(crate) async fn require_person(&self, account: Address, urgency: Urgency) -> Reply<()> {
        let why = "the cooperative has moved you to a new account, which now gets your dividends and \
                   has your vote. If you cannot use that one, ask the cooperative";
        let left = self.identity(account, "at=confirmed", urgency).await?.and_then(|it| it.left);
        matches!(left, None | Some(Cause::Left)).then_some(()).ok_or_else(|| Refusal::denied(why))
    }

    /// A view of the confirmed state, for the gateway's own decisions.
    pub(crate) async fn own_view<T: borsh::BorshDeserialize>(
        &self,
        contract: Address,
        call: &CallRequest,
    ) -> Reply<T> {
        self.view_with(contract, call, "at=confirmed", Urgency::Prompt).await
    }

    async fn view_with<T: borsh::BorshDeserialize>(
        &self,
        contract: Address,
        call: &CallRequest,
        query: &str,
        urgency: Urgency,
    ) -> Reply<T> {
        let route = format!("/v1/contracts/{contract}/view?{query}");
        let View { output, .. } = self.nodes.run(urgency, &route, call).await?.value;
        decode(&output)
    }
}
