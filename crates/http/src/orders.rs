//! What the signer of an order must name.

use marrowgate_api::{BasisRequest, OrderTerms};
use marrowgate_types::Action;

use super::App;
use super::reply::{Reply, json};
use super::request::{At, Payload, Query};

/// The `basis` and `expires` to sign with an upgrade, a stop or an approval. Ask with `at=confirmed`, just before signing.
#[utoipa::path(post, path = "/v1/basis", params(At), request_body = BasisRequest,
    responses((status = OK, body = OrderTerms)))]
pub(super) async fn basis(api: App, Query(At { at }): Query<At>, payload: Payload) -> Reply {
    api.read(move |_, snapshot| {
        let BasisRequest { sender, action } = payload.json()?;
        let (state, action) = (&snapshot.tip(at).state, Action::from(action));
        let basis = state.basis(sender, &action)?;
        let expires = action.order_expiry(state.time(), basis.is_some());
        Ok(json(&OrderTerms { height: snapshot.height(at), basis, expires }))
    })
    .await
}
