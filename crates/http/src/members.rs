//! Members' accounts and their guardians.

use marrowgate_api::{
    AccountKeys, Claimed, Denial, ErrorCode, Guardian, InvitationBatch, Invitations, MotionFate,
    MotionSearch, OpenMotion, WaitingChange, schema,
};
use marrowgate_ledger::{Batch, Fate, MemberAccount};
use marrowgate_types::{Address, Hash, ORDER_LIFE_MS};
use serde::Deserialize;
use utoipa::IntoParams;

use super::App;
use super::reply::{Refused, Reply, json};
use super::request::{At, Path, Query};

const PAGE_BATCHES: usize = 100;
const PAGE_ACCOUNTS: usize = 10_000;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Inviter {
    /// The key of a batch of invitations, to learn whether one of them can claim the account.
    #[param(value_type = Option<schema::Address>)]
    inviter: Option<Address>,
}

/// The keys of a member's account, the changes to them that wait, and what its sponsor would pay.
#[utoipa::path(get, path = "/v1/accounts/{address}/keys",
    params(("address" = schema::Address, Path), At, Inviter), responses((status = OK, body = AccountKeys)))]
pub(super) async fn keys(
    api: App,
    Path(address): Path<Address>,
    Query(At { at }): Query<At>,
    Query(Inviter { inviter }): Query<Inviter>,
) -> Reply {
    api.read(move |_, snapshot| {
        let state = &snapshot.tip(at).state;
        let not_a_member = || {
            let message = format!("{address} is not a member's account, so its only key is itself");
            Refused::new(ErrorCode::NotFound, message)
        };
        let MemberAccount {
            guardian,
            number,
            keys,
            turns,
            waiting,
            delay_ms,
            has_objected,
            frozen_by,
            given_up_by,
            former_keys,
            sponsorship,
            sponsor_limit,
        } = state.member_account(address)?.ok_or_else(not_a_member)?;
        let waiting = waiting.iter().map(|it| WaitingChange {
            dropped_by: it.dropped_by,
            key: it.key,
            due: it.due,
        });
        let denial = inviter.map(|it| state.invitation_denial(address, it)).transpose()?.flatten();
        Ok(json(&AccountKeys {
            height: snapshot.height(at),
            guardian,
            number,
            keys,
            // It must also be brief enough for a node that is behind this one.
            expires: turns.as_ref().map(|_| state.time().after_ms(ORDER_LIFE_MS / 2)),
            turns,
            waiting: waiting.collect(),
            delay_ms,
            has_objected,
            frozen_by,
            given_up_by,
            former_keys,
            sponsorship,
            sponsor_limit: Some(sponsor_limit),
            denial: denial.map(|it| Denial { code: it.code().into(), message: it.to_string() }),
        }))
    })
    .await
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct FromMotion {
    /// The `next` of the page before.
    #[param(value_type = Option<schema::Hex>)]
    from: Option<Hash>,
}

/// A contract as a guardian: its members' sponsor and allowance, and the motions before its board.
#[utoipa::path(get, path = "/v1/guardians/{address}",
    params(("address" = schema::Address, Path), At, FromMotion), responses((status = OK, body = Guardian)))]
pub(super) async fn guardian(
    api: App,
    Path(address): Path<Address>,
    Query(At { at }): Query<At>,
    Query(FromMotion { from }): Query<FromMotion>,
) -> Reply {
    api.read(move |_, snapshot| {
        let state = &snapshot.tip(at).state;
        let found = state.guardian(address, from)?;
        let motions = found.motions.into_iter().map(|it| OpenMotion {
            id: it.motion.id(),
            approvers: it.approvers,
            revocations: it.revocations,
            obstacle: it.obstacle.map(|why| why.to_string()),
            motion: it.motion,
        });
        Ok(json(&Guardian {
            height: snapshot.height(at),
            time: state.time(),
            sponsor: Address::of_member(address, 0),
            allowance: found.allowance.amount,
            period_ms: found.allowance.period_ms,
            bases: found.bases,
            motions: motions.collect(),
            next: found.next,
        }))
    })
    .await
}

/// What has become of a motion. One request searches 10,000 of the guardian's motions.
#[utoipa::path(get, path = "/v1/guardians/{address}/motions/{id}",
    params(("address" = schema::Address, Path), ("id" = schema::Hex, Path), At, FromMotion),
    responses((status = OK, body = MotionSearch)))]
pub(super) async fn motion(
    api: App,
    Path((address, id)): Path<(Address, Hash)>,
    Query(At { at }): Query<At>,
    Query(FromMotion { from }): Query<FromMotion>,
) -> Reply {
    api.read(move |_, snapshot| {
        let found = snapshot.tip(at).state.fate(address, id, from)?;
        let (fate, next) = match found {
            Fate::Pending => (Some(MotionFate::Pending), None),
            Fate::Done | Fate::DoneByAnother => (Some(MotionFate::Done), None),
            Fate::Revoked => (Some(MotionFate::Revoked), None),
            Fate::Lapsed => (Some(MotionFate::Lapsed), None),
            Fate::Unknown => (Some(MotionFate::Unknown), None),
            Fate::Later(from) => (None, Some(from)),
        };
        let by_another = found == Fate::DoneByAnother;
        Ok(json(&MotionSearch { height: snapshot.height(at), fate, by_another, next }))
    })
    .await
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct FromKey {
    /// The `next` of the page before.
    #[param(value_type = Option<schema::Address>)]
    from: Option<Address>,
}

/// The batches of invitations that a guardian's board has approved, in pages.
#[utoipa::path(get, path = "/v1/guardians/{address}/invitations",
    params(("address" = schema::Address, Path), At, FromKey), responses((status = OK, body = Invitations)))]
pub(super) async fn invitations(
    api: App,
    Path(address): Path<Address>,
    Query(At { at }): Query<At>,
    Query(FromKey { from }): Query<FromKey>,
) -> Reply {
    api.read(move |_, snapshot| {
        let from = from.unwrap_or(Address([0; 32]));
        let mut batches = snapshot.tip(at).state.batches(address, from, PAGE_BATCHES + 1)?;
        let next = batches.split_off(batches.len().min(PAGE_BATCHES)).pop().map(|it| it.inviter);
        let batches =
            batches.into_iter().map(|Batch { inviter, members, expires, is_void, .. }| {
                InvitationBatch { inviter, members, expires, is_void }
            });
        Ok(json(&Invitations { height: snapshot.height(at), batches: batches.collect(), next }))
    })
    .await
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct FromNumber {
    /// The `next` of the page before.
    from: Option<u32>,
}

/// The numbers of a guardian's accounts that have a key, in pages.
#[utoipa::path(get, path = "/v1/guardians/{address}/claimed",
    params(("address" = schema::Address, Path), At, FromNumber), responses((status = OK, body = Claimed)))]
pub(super) async fn claimed(
    api: App,
    Path(address): Path<Address>,
    Query(At { at }): Query<At>,
    Query(FromNumber { from }): Query<FromNumber>,
) -> Reply {
    api.read(move |_, snapshot| {
        let state = &snapshot.tip(at).state;
        let marrowgate_ledger::Claimed { numbers, voided, next } =
            state.claimed(address, from.unwrap_or(0), PAGE_ACCOUNTS)?;
        Ok(json(&Claimed { height: snapshot.height(at), numbers, voided: Some(voided), next }))
    })
    .await
}
