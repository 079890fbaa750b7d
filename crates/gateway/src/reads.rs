//! Reads of the chain, and of the member's own account and transactions.

use marrowgate_api::ErrorCode;
use serde_json::Value;

use crate::Gateway;
use crate::nodes::{Answer, Lane};
use crate::passes::Caller;
use crate::reply::{Refusal, Reply, keep};
use crate::request::Asked;
use crate::table::{Read, Standing, Subject};

const AILING: &str = "the cooperative's node is behind, or the chain has stopped";

impl Gateway {
    pub(crate) async fn read(
        &self,
        read: &Read,
        asked: &Asked<'_>,
        caller: Option<Caller>,
    ) -> Reply {
        let lane = caller.as_ref().map_or(Lane::Strangers, |it| Lane::Reads(it.urgency));
        let route = asked.route(read.query)?;
        let answer = match caller.filter(|_| read.least > Standing::Anyone) {
            None => self.nodes.get(lane, &route).await?,
            Some(mut caller) => {
                let account = caller.pass.account;
                match read.subject {
                    // The client may have a pass for that account too.
                    Subject::Account | Subject::History if asked.address != Some(account) => {
                        Err(Refusal::not_own().or_another_pass())
                    }
                    Subject::Contract => self.contract_of(asked).map(drop),
                    Subject::Recipient => match (self.contract_of(asked), asked.address) {
                        (Err(_), Some(other)) if self.strands_money(other).await? => Ok(()),
                        (served, _) => served.map(drop),
                    },
                    _ => Ok(()),
                }?;
                self.check(&mut caller, read.least).await?;
                match read.subject {
                    Subject::Transaction(sender) => {
                        let is_own =
                            |it: &Value| it.pointer(sender) == Some(&account.to_string().into());
                        self.own_transaction(asked, (lane, &route), is_own).await?
                    }
                    Subject::History => self.nodes.get(Lane::Histories, &route).await?,
                    _ => self.nodes.get(lane, &route).await?,
                }
            }
        };
        let Answer { mut value, freshness, .. } = answer;
        keep(&mut value, &read.fields);
        // A node's reason may name its peers.
        if let Some(reason @ Value::String(_)) = value.get_mut("reason") {
            *reason = AILING.into();
        }
        // Programs read the genesis as a whole, and members may be among its allocations.
        if let Some(Value::Object(genesis)) = value.get_mut("genesis") {
            genesis.insert("allocations".into(), Value::Array(Vec::new()));
        }
        Ok(freshness.json(&value))
    }

    /// Another's transaction must look like one that is unknown, even in how long the answer takes.
    /// So it is asked for without a hold first, and in both cases of the other nodes, which may keep more.
    async fn own_transaction(
        &self,
        asked: &Asked<'_>,
        (lane, route): (Lane, &str),
        is_own: impl Fn(&Value) -> bool,
    ) -> Reply<Answer<Value>> {
        let own = |answer: Reply<Answer<Value>>| match answer {
            Ok(answer) if is_own(&answer.value) => Ok(answer),
            // A stale node denies nothing.
            Ok(answer) if answer.freshness.is_stale() => Err(Refusal::of(ErrorCode::NotReady)),
            Ok(_) => Err(Refusal::of(ErrorCode::NotFound)),
            Err(refusal) => Err(Refusal::of(match refusal.problem.code {
                ErrorCode::HistoryUnavailable => ErrorCode::NotFound,
                code => code,
            })),
        };
        let at_once = asked.route(&[])?;
        let answer = match own(self.nodes.get(lane, &at_once).await) {
            Err(unknown) if unknown.problem.code == ErrorCode::NotFound => {
                let elsewhere = self.nodes.get_elsewhere(&at_once).await;
                return elsewhere.filter(|it| is_own(&it.value)).ok_or(unknown);
            }
            answer => answer?,
        };
        if route == at_once || answer.value["final"] == true {
            return Ok(answer);
        }
        own(self.nodes.get(Lane::Held, route).await)
    }
}
