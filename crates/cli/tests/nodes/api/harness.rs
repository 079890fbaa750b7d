//! The ways in which these tests talk to a [`Network`].

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use marrowgate_client::Wait;
use marrowgate_client::api::{TransactionInfo, TxStatus};
use marrowgate_devnet::Plan;
use marrowgate_types::{
    Action, Address, Amount, Body, Call, Conditions, Nonce, Params, SecretKey, Transaction, Units,
};
use serde_json::Value;

use crate::program::{Ran, command};
use crate::support::{Network, PATIENCE};

pub(crate) const FINAL: Wait = Wait { timeout: Some(PATIENCE), ..Wait::FINAL };
pub(crate) const CONFIRMED: Wait = Wait { timeout: Some(PATIENCE), ..Wait::CONFIRMED };

impl Ran {
    #[track_caller]
    pub(crate) fn assert_error(&self, words: &str) {
        assert!(!self.succeeded && self.err.contains(words), "{}{}", self.out, self.err);
    }

    /// The name of the earlier payment for which this command was refused.
    #[track_caller]
    pub(crate) fn advised_name(&self) -> &str {
        self.assert_error("give --id and a new name");
        let rest = self.err.split_once("run this command with --id ").unwrap().1;
        rest.split_whitespace().next().unwrap()
    }
}

pub(crate) fn plan(producers: usize, followers: usize) -> Plan {
    Plan::new(producers, followers, Params { block_time_ms: 100, ..Params::default() })
}

pub(crate) fn user(index: u8) -> SecretKey {
    SecretKey::from_seed([index; 32])
}

pub(crate) fn pay(to: Address, amount: u128) -> Action {
    Action::Transfer { to, amount: Amount(amount) }
}

pub(crate) fn call(contract: Address, method: &str, input: Vec<u8>, max_units: u64) -> Action {
    let (value, tip, max_units) = (Amount::ZERO, Amount::ZERO, Units(max_units));
    Action::Call(Call { contract, method: method.into(), input, value, max_units, tip })
}

/// A call of the load contract that runs until it is cancelled.
pub(crate) fn endless(contract: Address) -> Action {
    let input = borsh::to_vec(&(1u64, 4_096u32, 100u32, None::<u64>)).unwrap();
    call(contract, "churn", input, 1_000_000_000)
}

pub(crate) fn load_wasm() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../treasury/wasm/load.wasm")
}

impl Network {
    /// Signs with the devnet's key and a chosen nonce.
    pub(crate) fn sign_with_nonce(&self, nonce: u64, action: Action) -> Transaction {
        self.body(nonce, action).sign(self.devnet.key()).unwrap()
    }

    pub(crate) fn body(&self, nonce: u64, action: Action) -> Body {
        let (chain, sender) = (self.devnet.genesis().chain(), self.signer.address());
        Body {
            chain,
            sender,
            nonce: Nonce(nonce),
            expires: None,
            key: None,
            conditions: Conditions::NONE,
            action,
        }
    }

    /// Sends `action`, which must succeed, and waits until it is final.
    pub(crate) async fn send(&self, action: Action) -> TransactionInfo {
        let transaction = self.sign(action);
        let info = self.client.send(&transaction, FINAL, |_| {}).await.unwrap();
        assert_eq!(info.status, TxStatus::Succeeded, "{info:?}");
        info
    }

    pub(crate) async fn deploy_load(&self) -> Address {
        let code = std::fs::read(load_wasm()).unwrap();
        self.send(Action::Deploy { code, reads: Vec::new() }).await.contract.unwrap()
    }

    /// Sends `action` and waits until a confirmed block has given it `status`.
    pub(crate) async fn begin(&self, action: Action, status: TxStatus) -> TransactionInfo {
        let transaction = self.sign(action);
        self.client.submit(std::slice::from_ref(&transaction)).await.unwrap();
        until(async || {
            let info = self.client.transaction(transaction.id()).await.unwrap();
            Some(info.expect("a node knows what it acknowledged"))
                .filter(|info| info.status == status)
        })
        .await
    }

    /// A command against node 0 with the devnet's key.
    pub(crate) fn command(&self, words: &str) -> Command {
        let mut command = command(self.dir.path(), words);
        command.env("MARROWGATE_API", self.devnet.node(0).api());
        command.env("MARROWGATE_KEY", self.devnet.key_file());
        command
    }

    /// The value of `--api` that names these nodes.
    pub(crate) fn apis(&self, nodes: &[usize]) -> String {
        nodes.iter().map(|&node| self.api(node)).collect::<Vec<_>>().join(",")
    }

    /// Waits until `node` serves reads as stale.
    pub(crate) async fn until_cut_off(&self, node: usize) {
        until(async || {
            (self.http_at(node, "/v1/lines", None).await.1["stale"] == true).then_some(())
        })
        .await;
    }

    pub(crate) fn run(&self, words: &str) -> Ran {
        Ran::of(&mut self.command(words))
    }

    /// The JSON of a command that must succeed.
    #[track_caller]
    pub(crate) fn json(&self, words: &str) -> Value {
        Ran::success(self.command(words).arg("--json")).json()
    }

    /// A GET, or a POST if there is a body, as `curl` would make it.
    pub(crate) async fn http(&self, path: &str, body: Option<String>) -> (u16, Value) {
        self.http_at(0, path, body).await
    }

    /// The same, to any node.
    pub(crate) async fn http_at(
        &self,
        node: usize,
        path: &str,
        body: Option<String>,
    ) -> (u16, Value) {
        let (http, url) = (http_client(), format!("{}{path}", self.devnet.node(node).api()));
        let request = body.map_or_else(|| http.get(&url), |body| http.post(&url).body(body));
        let response = request.send().await.unwrap();
        let status = response.status().as_u16();
        (status, serde_json::from_slice(&response.bytes().await.unwrap()).unwrap_or_default())
    }
}

pub(crate) fn http_client() -> reqwest::Client {
    #[allow(deprecated, reason = "it is the provider that the client has")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    reqwest::Client::builder().no_proxy().build().unwrap()
}

pub(crate) async fn until<T>(mut look: impl AsyncFnMut() -> Option<T>) -> T {
    let looking = async {
        loop {
            if let Some(found) = look().await {
                return found;
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(PATIENCE, looking).await.expect("it never happened")
}
