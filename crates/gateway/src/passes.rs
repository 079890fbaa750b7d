//! Whose a pass is, and whether its key is still the account's.
//!
//! A pass is *admitted* once: its signature holds, its key is the account's, and the account is one of
//! the cooperative's or a trustee's. That is remembered only to spare the signature's check. Every read asks a node
//! about the key again.

use std::sync::Arc;

use axum::http::HeaderMap;
use marrowgate_api::{AccountKeys, CallRequest, Denial, ErrorCode, Pass, View, header};
use marrowgate_treasury::{Cause, Identity, Who};
use marrowgate_types::{Address, Hash, Height, encode};
use quick_cache::sync::Cache;

use crate::Gateway;
use crate::limits::Party;
use crate::nodes::Lane;
use crate::reply::{Refusal, Reply};
use crate::table::Standing;
use crate::views::decode;

/// About 300 bytes each.
const MAX_ADMITTED: usize = 500_000;
/// The clocks of gateways behind one address may differ by this much.
const SKEW_MS: u64 = 10_000;
/// What a pass that fails costs the address that it came from, in requests.
const FAILURE_COST: u32 = 4;
const NOT_THE_KEY: &str = "this key does not open an account of the cooperative's";

pub(crate) struct Admitted(Cache<Hash, (Arc<Pass>, Standing)>);

impl Default for Admitted {
    fn default() -> Self {
        Self(Cache::new(MAX_ADMITTED))
    }
}

/// The holder of an admitted pass.
pub(crate) struct Caller {
    pub(crate) pass: Arc<Pass>,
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

impl Gateway {
    /// The holder of a pass that has been admitted before, and has not expired.
    pub(crate) fn known_caller(&self, headers: &HeaderMap) -> Option<Caller> {
        let (pass, standing) =
            self.passes.0.get(&Hash::of(headers.get(header::PASS)?.as_bytes()))?;
        (marrowgate_os::now() < pass.expires).then_some(Caller {
            pass,
            standing,
            is_checked: false,
        })
    }

    pub(crate) async fn admit(&self, headers: &HeaderMap, from: Party) -> Reply<Caller> {
        if let Some(caller) = self.known_caller(headers) {
            return Ok(caller);
        }
        // Many members may share an address, so only failures count against it.
        self.limits.spend(from, 0)?;
        let _turn = self.limits.turn(from).await?;
        let admitted = self.admit_anew(headers).await;
        if admitted.as_ref().is_err_and(|it| it.problem.code != ErrorCode::NotReady) {
            self.limits.charge(from, FAILURE_COST);
        }
        admitted
    }

    async fn admit_anew(&self, headers: &HeaderMap) -> Reply<Caller> {
        let text = headers.get(header::PASS).ok_or_else(|| {
            Refusal::wanting_pass("this gateway answers only members: sign in, or give your key")
        })?;
        let mut pass: Pass = (text.to_str().ok().and_then(|it| it.parse().ok()))
            .ok_or_else(|| Refusal::denied("the pass is malformed"))?;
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
        let standing = self.standing(&pass, Height::ZERO, Lane::Strangers).await?;
        let guardian = pass.account.as_member().map(|(tag, _)| tag);
        if guardian != Some(self.treasury.register.tag())
            && self.identity(pass.account).await?.is_none_or(|it| it.left == Some(Cause::Removed))
            && !self.is_trustee(pass.account, &self.meetings).await?
        {
            return Err(Refusal::wanting_pass(NOT_THE_KEY));
        }
        // It has been checked, and would triple the memory that an entry takes.
        pass.witness.assertion = None;
        let pass = Arc::new(pass);
        self.passes.0.insert(Hash::of(text.as_bytes()), (pass.clone(), standing));
        Ok(Caller { pass, standing, is_checked: true })
    }

    /// Refuses unless the caller has that standing now, at a node that has reached `min_height`.
    pub(crate) async fn check(
        &self,
        caller: &mut Caller,
        least: Standing,
        min_height: Option<u64>,
    ) -> Reply<()> {
        if !std::mem::replace(&mut caller.is_checked, true) {
            let min_height = Height(min_height.unwrap_or(0));
            caller.standing = self.standing(&caller.pass, min_height, Lane::Reads).await?;
        }
        caller.require(least)
    }

    async fn standing(&self, pass: &Pass, min_height: Height, lane: Lane) -> Reply<Standing> {
        let Pass { account, key, invitation, .. } = *pass;
        if account.as_member().is_none() {
            return (key == account)
                .then_some(Standing::Holder)
                .ok_or_else(|| Refusal::wanting_pass(NOT_THE_KEY));
        }
        let inviter = invitation.map(|(it, _)| format!("&inviter={it}")).unwrap_or_default();
        let route =
            format!("/v1/accounts/{account}/keys?at=confirmed&min_height={min_height}{inviter}");
        let AccountKeys { keys, waiting, denial, .. } = self.nodes.get(lane, &route).await?.value;
        let is_coming = waiting.iter().any(|it| it.key == key && it.dropped_by.is_none());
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
            (None, _) if is_coming => Err(Refusal::wanting_pass(
                "the board has approved this key, and it will work once the account's delay is over",
            )),
            (None, _) => Err(Refusal::wanting_pass(NOT_THE_KEY)),
        }
    }

    async fn identity(&self, account: Address) -> Reply<Option<Identity>> {
        let call = CallRequest::new("identity", encode(&Who::Address(account)));
        self.own_view(self.treasury.register, &call).await
    }

    /// Refuses an account that no longer leads to its holder: it is retired, or was never theirs.
    pub(crate) async fn require_person(&self, account: Address) -> Reply<()> {
        let why = "the cooperative has moved you to a new account, which now gets your dividends and \
                   has your vote. If you cannot use that one, ask the cooperative";
        let left = self.identity(account).await?.and_then(|it| it.left);
        matches!(left, None | Some(Cause::Left)).then_some(()).ok_or_else(|| Refusal::denied(why))
    }

    /// A view of the confirmed state, for the gateway's own decisions.
    pub(crate) async fn own_view<T: borsh::BorshDeserialize>(
        &self,
        contract: Address,
        call: &CallRequest,
    ) -> Reply<T> {
        let route = format!("/v1/contracts/{contract}/view?at=confirmed");
        let View { output, .. } = self.nodes.run(&route, call).await?.value;
        decode(&output)
    }
}
