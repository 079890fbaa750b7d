//! Views of the contracts that members may use.
//!
//! No contract's output is passed on. Each is decoded into the type that the table names, and the reply is
//! built from that.

use axum::body::Body;
use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_abi::{Method, Type};
use marrowgate_api::{Bytes, CallRequest, ErrorCode, View};
use marrowgate_treasury::{StatementLine, Who};
use marrowgate_types::{Address, encode};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::Gateway;
use crate::contracts::{as_member, not_for_members};
use crate::limits::Party;
use crate::nodes::Answer;
use crate::passes::Caller;
use crate::reply::{Refusal, Reply};
use crate::request::{Asked, bad_body, receive};
use crate::statements::own_line;
use crate::table::{Output, Standing, Use, names_a_member};

/// A view's reply, with the marks of a stale one.
#[derive(Serialize, Deserialize)]
struct Viewed {
    #[serde(skip_serializing_if = "Option::is_none")]
    stale: Option<bool>,
    #[serde(skip_serializing_if = "Option::is_none")]
    age_ms: Option<u64>,
    #[serde(flatten)]
    view: View,
}

pub(crate) fn decode<T: BorshDeserialize>(output: &[u8]) -> Reply<T> {
    borsh::from_slice(output).map_err(|_| Refusal::of(ErrorCode::Internal))
}

/// For a type of which members may see every field.
pub(crate) fn whole<T: BorshDeserialize + BorshSerialize>(output: &[u8]) -> Reply<Vec<u8>> {
    Ok(encode(&decode::<T>(output)?))
}

/// Puts `account` in the argument that names somebody, whatever that is called.
fn confine(method: &Method, given: &Value, account: Address) -> Reply<Value> {
    let mut args = serde_json::Map::new();
    for field in &method.inputs {
        let mut value = given.get(&field.name).cloned();
        if names_a_member(&field.ty) {
            let is_plain = field.ty == Type::Address;
            let own = if is_plain { json!(account) } else { json!({ "Address": account }) };
            // To answer about the member instead would pass their answer off as another's.
            if value.replace(own.clone()).is_some_and(|given| given != own) {
                return Err(Refusal::not_own());
            }
        }
        args.extend(value.map(|value| (field.name.clone(), value)));
    }
    Ok(args.into())
}

impl Gateway {
    pub(crate) async fn view(&self, asked: &Asked<'_>, body: Body, mut caller: Caller) -> Reply {
        let (contract, account) = (self.contract_of(asked)?, caller.pass.account);
        let CallRequest { method, input, args, .. } =
            serde_json::from_slice(&receive(body).await?).map_err(bad_body)?;
        let (least, is_personal, output) = match self.use_of(contract, &method).await? {
            Use::Shared(least, output) | Use::OfAccount(least, output) => (least, false, output),
            Use::OfPerson(output) => (Standing::Holder, true, output),
            Use::Call | Use::CallOnCashOut => return Err(not_for_members()),
        };
        self.check(&mut caller, least).await?;
        let described = self.method(contract, &method).await?;
        let given = match input {
            Some(input) => described.decode_input(&input).map_err(bad_body)?,
            None => args.unwrap_or_default(),
        };
        let args = confine(&described, &given, account)?;
        let input = described.encode_input(&args).map_err(bad_body)?;
        if is_personal {
            self.require_person(account, caller.urgency).await?;
        }

        let route = asked.route(&[])?;
        let run = async |input| {
            let call = as_member(account, method.clone());
            let call = CallRequest { input: Some(Bytes(input)), ..call };
            self.nodes.run::<Viewed>(caller.urgency, &route, &call).await
        };
        let (answer, output) = match output {
            Output::Whole(rebuild) => {
                let answer = run(input).await?;
                let output = rebuild(&answer.value.view.output)?;
                (answer, output)
            }
            Output::Result => {
                let (answer, id) = (run(input).await?, args["id"].as_str().unwrap_or_default());
                let output = self.hide_shares(&method, id, &answer.value.view.output).await?;
                (answer, output)
            }
            // `skip` counts only the lines that the member sees, so the fund's are read from the first.
            Output::Statement => {
                let (who, skip): (Who, u32) = borsh::from_slice(&input).map_err(bad_body)?;
                let (mut lines, mut read) = (Vec::new(), 0_u32);
                loop {
                    let answer = run(encode(&(&who, read))).await?;
                    let page: Vec<StatementLine> = decode(&answer.value.view.output)?;
                    if page.is_empty() {
                        break (answer, encode(lines.get(skip as usize..).unwrap_or_default()));
                    }
                    self.limits.charge(Party::Key(caller.pass.key), 1);
                    read += page.len() as u32;
                    lines.extend(page.into_iter().filter_map(own_line));
                }
            }
        };
        let Answer { value: Viewed { stale, age_ms, view }, freshness, .. } = answer;
        let result =
            described.decode_output(&output).map_err(|_| Refusal::of(ErrorCode::Internal))?;
        let view = View { height: view.height, output: Bytes(output), result: Some(result) };
        Ok(freshness.json(&Viewed { stale, age_ms, view }))
    }
}
