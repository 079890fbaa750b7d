//! A typed call for each route that only reads.

use std::time::{Duration, Instant};

use marrowgate_api::limits::OUTCOME_IDS;
use marrowgate_api::{
    Account, AccountHistory, Activity, Balances, BalancesRequest, BlockInfo, BlockOutcomes,
    BriefOutcomes, CallRequest, Code, Computations, ContractInfo, Contracts, DoubleVote,
    DoubleVotes, ErrorCode, GenesisInfo, Health, Level, Lines, NextNonce, OpenCalls, Outcome,
    Outcomes, OutcomesRequest, Problem, RawBlock, SignedTransaction, Simulation, Status,
    TransactionInfo, View,
};
use marrowgate_types::{Address, ChainId, Genesis, Height, Nonce, Params, Timestamp, TxId};

use crate::tokens::account_path;
use crate::{Client, Error, Result};

/// So many fit the 1 MiB that a proxy allows by default.
const BALANCE_ADDRESSES: usize = 30_000;
/// The most nodes that a balancer is taken to have.
const BALANCED_NODES: usize = 64;
/// The wait before a node that is behind is asked for the chain again.
const CHAIN_RETRY: Duration = Duration::from_millis(100);
/// A simulation runs a whole long call at low priority.
const RUN_TIMEOUT: Duration = Duration::from_secs(600);

/// What a node knows of a nonce.
#[derive(Debug, Clone, PartialEq)]
pub enum NonceUse {
    /// No confirmed block has used it. A pending transaction may have it.
    Unused,
    /// This transaction used it.
    By(Box<TransactionInfo>),
    /// It was used by a transaction that ended before this node's history begins.
    Forgotten {
        /// It ended before this block, if the node that answered says so.
        before: Option<Height>,
    },
}

fn is_not_held(read: &Result<Balances>) -> bool {
    read.as_ref().is_err_and(|it| it.code() == Some(ErrorCode::HistoryUnavailable))
}

impl Client {
    /// The node's status, whether or not it is ready.
    pub async fn status(&self) -> Result<Status> {
        self.get("/v1/status").await
    }

    /// How far the node has come. It is refused unless the node is current and the chain moves.
    pub async fn health(&self) -> Result<Health> {
        self.get("/v1/health").await
    }

    /// The node's status, once it is ready.
    pub async fn wait_until_ready(&self) -> Result<Status> {
        let once = self.clone().with_patience(Duration::ZERO);
        self.retry(|| async {
            let status = once.status().await?;
            if status.ready {
                return Ok(status);
            }
            let reason = status.reason.as_deref().unwrap_or("the node has not caught up yet");
            Err(Problem::new(ErrorCode::NotReady, reason).into())
        })
        .await
    }

    /// The node's genesis. It is fetched once. A gateway's lacks the allocations, so its hash is wrong.
    pub async fn genesis(&self) -> Result<&Genesis> {
        Ok(&self.genesis_info().await?.genesis)
    }

    /// The id that every transaction on this chain names.
    pub async fn chain_id(&self) -> Result<ChainId> {
        Ok(self.genesis_info().await?.chain)
    }

    async fn genesis_info(&self) -> Result<&GenesisInfo> {
        self.genesis.get_or_try_init(|| self.get("/v1/genesis")).await
    }

    /// The chain's producers, parameters and rules as they are now, and the changes to them.
    pub async fn chain(&self) -> Result<marrowgate_api::ChainInfo> {
        // Any node serves the chain, however far behind, so a route that takes demands sets the bar.
        let Activity { height, .. } = self.get("/v1/activity?limit=1").await?;
        let start = Instant::now();
        loop {
            let chain = self.last_known_chain().await?;
            if chain.height >= height {
                return Ok(chain);
            }
            if start.elapsed() >= self.patience {
                let cause = format!("the node is behind: at block {}, not {height}", chain.height);
                return Err(Problem::new(ErrorCode::NotReady, cause).into());
            }
            tokio::time::sleep(CHAIN_RETRY).await;
        }
    }

    /// The same as one node last knew it, even if that is cut off or not ready. Decide nothing by it.
    pub async fn last_known_chain(&self) -> Result<marrowgate_api::ChainInfo> {
        self.get("/v1/chain").await
    }

    /// The parameters of the next block. They may change, so each call asks a node that is current.
    pub async fn params(&self) -> Result<Params> {
        match self.chain().await {
            Err(error) if error.code() == Some(ErrorCode::NotFound) => {
                self.last_known_params().await
            }
            chain => Ok(chain?.params),
        }
    }

    /// The same as one node last knew them, for what must work in a halt too.
    #[allow(clippy::disallowed_fields, reason = "such a node is too old to know of changes")]
    pub async fn last_known_params(&self) -> Result<Params> {
        match self.find::<marrowgate_api::ChainInfo>("/v1/chain").await? {
            Some(chain) => Ok(chain.params),
            // A node of an earlier release has no such route, and its chain has had no change.
            None => Ok(self.genesis().await?.params.clone()),
        }
    }

    /// The time in the latest confirmed block of a node that is current.
    pub async fn time(&self) -> Result<Timestamp> {
        // Any node serves its status, however far behind, but only a current one serves these.
        let Activity { height, blocks } = self.get("/v1/activity?limit=1").await?;
        match blocks.last().filter(|block| block.height == height) {
            Some(block) => Ok(block.time),
            None => Ok(self.at(Level::Confirmed).block(height).await?.time),
        }
    }

    /// A block and the ids in it.
    pub async fn block(&self, height: Height) -> Result<BlockInfo> {
        self.get(&format!("/v1/blocks/{height}")).await
    }

    /// The transactions whose status a block changed.
    pub async fn block_outcomes(&self, height: Height) -> Result<BlockOutcomes> {
        self.get_binary(&format!("/v1/blocks/{height}/outcomes")).await
    }

    /// The same in fewer bytes, for a reader who knows the ids that it looks for.
    pub async fn brief_outcomes(&self, height: Height) -> Result<BriefOutcomes> {
        self.get_binary(&format!("/v1/blocks/{height}/outcomes/brief")).await
    }

    /// A block with its batches and certificates, for replaying it.
    pub async fn raw_block(&self, height: Height) -> Result<RawBlock> {
        self.get_binary(&format!("/v1/blocks/{height}/raw")).await
    }

    /// A final block with its outcome, in the encoding of the archive.
    pub async fn packed_block(&self, height: Height) -> Result<Vec<u8>> {
        self.get_binary(&format!("/v1/blocks/{height}/packed")).await
    }

    /// The seal of the segment with a final block, in the encoding of the archive.
    pub async fn seal(&self, height: Height) -> Result<Vec<u8>> {
        self.get_binary(&format!("/v1/blocks/{height}/seal")).await
    }

    /// Which blocks the node holds, and which nobody does.
    pub async fn holdings(&self) -> Result<marrowgate_api::Holdings> {
        self.get("/v1/holdings").await
    }

    /// An account.
    pub async fn account(&self, address: Address) -> Result<Account> {
        self.get(&format!("/v1/accounts/{address}")).await
    }

    /// The changes that up to `limit` transactions made to a final balance, from the genesis or from
    /// an earlier page's `cursor` on. Only an archive node has them.
    pub async fn account_history(
        &self,
        address: Address,
        cursor: Option<&str>,
        limit: usize,
    ) -> Result<AccountHistory> {
        let cursor = cursor.unwrap_or("0");
        self.get(&format!("/v1/accounts/{address}/history?cursor={cursor}&limit={limit}")).await
    }

    /// Every change of a final balance in a stretch of time, and the height up to which that is all.
    pub async fn entries_between(
        &self,
        address: Address,
        times: std::ops::RangeInclusive<marrowgate_types::Timestamp>,
    ) -> Result<(Vec<marrowgate_api::AccountEntry>, Height)> {
        self.entries_in(None, address, times).await
    }

    /// The same in a token, or else in coins.
    pub async fn entries_in(
        &self,
        token: Option<Address>,
        address: Address,
        times: std::ops::RangeInclusive<marrowgate_types::Timestamp>,
    ) -> Result<(Vec<marrowgate_api::AccountEntry>, Height)> {
        let (route, mut all) =
            (format!("{}/history?limit=1000", account_path(token, address)), Vec::new());
        let mut start = format!("from_time={}", times.start());
        loop {
            let page: AccountHistory = self.get(&format!("{route}&{start}")).await?;
            let is_past = page.entries.last().is_some_and(|it| it.time > *times.end());
            all.extend(page.entries.into_iter().filter(|it| times.contains(&it.time)));
            if is_past || !page.more {
                return Ok((all, page.height));
            }
            start = format!("cursor={}", page.cursor);
        }
    }

    /// Any number of balances, all of one state.
    pub async fn balances(&self, addresses: &[Address]) -> Result<Balances> {
        let start = Instant::now();
        loop {
            let read = self.balances_of_one_state(addresses).await;
            // A fork has replaced that state, or the node that held it has gone.
            if !is_not_held(&read) || start.elapsed() >= self.patience {
                return read;
            }
        }
    }

    async fn balances_of_one_state(&self, addresses: &[Address]) -> Result<Balances> {
        let (first, rest) = addresses.split_at(addresses.len().min(BALANCE_ADDRESSES));
        let mut all = self.balances_at(None, first).await?;
        for chunk in rest.chunks(BALANCE_ADDRESSES) {
            let more = self.held_balances(all.height, chunk).await?;
            if more.state_root != all.state_root {
                let message = format!("a fork has replaced block {}: ask again", all.height);
                return Err(Problem::new(ErrorCode::HistoryUnavailable, message).into());
            }
            all.balances.extend(more.balances);
        }
        Ok(all)
    }

    /// Only one node holds the state at `height`, and a balancer may try others first.
    async fn held_balances(&self, height: Height, addresses: &[Address]) -> Result<Balances> {
        let mut tries = 1;
        loop {
            let read = self.balances_at(Some(height), addresses).await;
            if !is_not_held(&read) || tries == BALANCED_NODES {
                return read;
            }
            tries += 1;
        }
    }

    async fn balances_at(&self, height: Option<Height>, addresses: &[Address]) -> Result<Balances> {
        let request = BalancesRequest { height, addresses: addresses.to_vec() };
        let reply: Balances = self.post_binary("/v1/balances", &request).await?;
        Ok(Balances { balances: self.one_each(reply.balances, addresses.len())?, ..reply })
    }

    /// Where a key's only user goes on counting. A [`Signer`](crate::Signer) needs no such help.
    pub async fn next_nonce(&self, sender: Address) -> Result<Nonce> {
        Ok(self.get::<NextNonce>(&format!("/v1/accounts/{sender}/nonce")).await?.nonce)
    }

    /// The calls of a sender's that wait or run. The height is that of the last page.
    pub async fn open_calls(&self, sender: Address) -> Result<OpenCalls> {
        let route = format!("/v1/accounts/{sender}/calls");
        let mut all: OpenCalls = self.get(&route).await?;
        while let Some(after) = all.next {
            let page: OpenCalls = self.get(&format!("{route}?after={after}")).await?;
            all.calls.extend(page.calls);
            (all.height, all.next) = (page.height, page.next);
        }
        Ok(all)
    }

    /// A transaction's status, or `None` if it is unknown at this node. A node that cannot tell whether
    /// it is final refuses, unless this client reads [`at`](Self::at) the confirmed level.
    pub async fn transaction(&self, id: TxId) -> Result<Option<TransactionInfo>> {
        self.find(&format!("/v1/transactions/{id}")).await
    }

    /// A transaction as its sender signed it, or `None` if it is unknown at this node.
    pub async fn signed_transaction(&self, id: TxId) -> Result<Option<SignedTransaction>> {
        self.find(&format!("/v1/transactions/{id}/signed")).await
    }

    /// What has become of one of a sender's nonces, by the confirmed blocks. If `final` is false, it
    /// may still be final at a node that is out of reach.
    pub async fn nonce_use(&self, sender: Address, nonce: Nonce) -> Result<NonceUse> {
        match self
            .at(Level::Confirmed)
            .get_here(&format!("/v1/accounts/{sender}/nonces/{nonce}"))
            .await
        {
            Ok(info) => Ok(NonceUse::By(info)),
            Err(Error::Refused(it)) if it.code == ErrorCode::NotFound => Ok(NonceUse::Unused),
            Err(Error::Refused(it)) if it.code == ErrorCode::HistoryUnavailable => {
                Ok(NonceUse::Forgotten { before: it.first_height.filter(|it| it.0 > 1) })
            }
            Err(error) => Err(error),
        }
    }

    /// The outcomes of any number of transactions, with `None` for those unknown at this node.
    /// `final` is as in [`Self::nonce_use`].
    pub async fn outcomes(&self, ids: &[TxId]) -> Result<Vec<Option<Outcome>>> {
        let mut all = Vec::with_capacity(ids.len());
        for chunk in ids.chunks(OUTCOME_IDS) {
            let request = OutcomesRequest { ids: chunk.to_vec() };
            let reply: Outcomes =
                self.at(Level::Confirmed).post_binary("/v1/outcomes", &request).await?;
            all.extend(self.one_each(reply.outcomes, chunk.len())?);
        }
        Ok(all)
    }

    /// The size of each of the latest confirmed blocks, and how long it took to become final.
    pub async fn activity(&self) -> Result<Activity> {
        self.get("/v1/activity").await
    }

    /// The live computations, and the tip that leads them.
    pub async fn computations(&self) -> Result<Computations> {
        self.get("/v1/computations").await
    }

    /// Every contract that has a line. The height is that of the last page.
    pub async fn lines(&self) -> Result<Lines> {
        let mut all: Lines = self.get("/v1/lines").await?;
        while let Some(after) = all.next {
            let page: Lines = self.get(&format!("/v1/lines?after={after}")).await?;
            all.lines.extend(page.lines);
            (all.height, all.next) = (page.height, page.next);
        }
        Ok(all)
    }

    /// A page of the contracts' addresses, from the one after `after`.
    pub async fn contracts(&self, after: Option<Address>) -> Result<Contracts> {
        let query = after.map(|after| format!("?after={after}")).unwrap_or_default();
        self.get(&format!("/v1/contracts{query}")).await
    }

    /// A contract and its interface.
    pub async fn contract(&self, contract: Address) -> Result<ContractInfo> {
        self.get(&format!("/v1/contracts/{contract}")).await
    }

    /// A page of the entries in a contract's storage whose keys begin with `prefix`, from the key `from` on.
    pub async fn storage(
        &self,
        contract: Address,
        prefix: &[u8],
        from: &[u8],
    ) -> Result<marrowgate_api::StoragePage> {
        let hex = |key: &[u8]| String::from_iter(key.iter().map(|byte| format!("{byte:02x}")));
        let (prefix, from) = (hex(prefix), hex(from));
        self.get_binary(&format!("/v1/contracts/{contract}/storage?prefix={prefix}&from={from}"))
            .await
    }

    /// A page of a contract's final events within these heights, from an archive. Give the last page's
    /// `cursor` to go on.
    pub async fn contract_events(
        &self,
        contract: Address,
        name: Option<&str>,
        heights: std::ops::RangeInclusive<Height>,
        cursor: Option<&str>,
    ) -> Result<marrowgate_api::ContractEvents> {
        let (from, to) = heights.into_inner();
        let mut route = format!("/v1/contracts/{contract}/events?limit=1000&from={from}&to={to}");
        for (key, text) in [("name", name), ("cursor", cursor)] {
            // A name is any text, and every byte may be escaped.
            let escaped =
                text.map(|text| String::from_iter(text.bytes().map(|byte| format!("%{byte:02x}"))));
            route.extend(escaped.map(|escaped| format!("&{key}={escaped}")));
        }
        self.get(&route).await
    }

    /// A contract's module.
    pub async fn code(&self, contract: Address) -> Result<Vec<u8>> {
        Ok(self.get::<Code>(&format!("/v1/contracts/{contract}/code")).await?.code.0)
    }

    /// The module that a contract's upgrade of this number replaced, counting from 0, if it has had so many.
    pub async fn replaced_code(&self, contract: Address, upgrade: u16) -> Result<Option<Vec<u8>>> {
        let path = format!("/v1/contracts/{contract}/replaced/{upgrade}");
        Ok(self.get::<marrowgate_api::ReplacedCode>(&path).await?.code.map(|it| it.0))
    }

    /// Runs a method with no fee and no effect. One that fails is refused as `CallFailed`.
    pub async fn view(&self, contract: Address, call: &CallRequest) -> Result<View> {
        self.post(&format!("/v1/contracts/{contract}/view"), call, RUN_TIMEOUT).await
    }

    /// What a call would do and cost if it began now.
    pub async fn simulate(&self, contract: Address, call: &CallRequest) -> Result<Simulation> {
        self.post(&format!("/v1/contracts/{contract}/simulate"), call, RUN_TIMEOUT).await
    }

    /// Each producer's health as the node sees it, whether or not the node is ready.
    pub async fn producers(&self) -> Result<marrowgate_api::Producers> {
        self.get("/v1/producers").await
    }

    /// The proofs of double votes that the node keeps.
    pub async fn double_votes(&self) -> Result<Vec<DoubleVote>> {
        Ok(self.get::<DoubleVotes>("/v1/double-votes").await?.double_votes)
    }

    /// The node's metrics, as Prometheus reads them.
    pub async fn metrics(&self) -> Result<String> {
        let text = self.get_bytes("/metrics", "text/plain").await?;
        String::from_utf8(text.into()).map_err(|error| self.bad_reply(error))
    }
}
