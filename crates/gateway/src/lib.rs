//! The members' one door to a chain whose nodes are on a private network.
//!
//! Invariants:
//! - It serves only what its table allows, and shows a [pass](marrowgate_api::Pass) only its
//!   own account.
//! - It forwards nothing as it was received. It builds each request to a node, and copies only named
//!   fields and fixed messages into a reply. A view's output is decoded and built anew.
//! - It keeps nothing that it cannot lose, so any number of gateways can serve one address.

mod connections;
mod contracts;
mod gather;
mod limits;
mod nodes;
mod passes;
mod reads;
mod recent;
mod records;
mod reply;
mod request;
mod results;
mod statements;
mod submit;
mod table;
mod views;

use std::net::IpAddr;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::http::{HeaderValue, Request};
use axum::response::Response;
use hyper::service::Service;
use hyper_util::service::TowerToHyperService;
use marrowgate_abi::Interface;
use marrowgate_client::Client;
pub use marrowgate_http::Currency;
use marrowgate_os::{Naps, Priority, napping_pool};
use marrowgate_treasury::{Reader, Treasury};
use marrowgate_types::{Address, ChainId};
use tokio_util::sync::CancellationToken;

use self::limits::{Limits, Network, Party, Seat};
use self::nodes::Urgency;
use self::recent::Recent;
use self::reply::{Refusal, Reply};
use self::request::Asked;
pub use self::table::serves;
use self::table::{Access, Standing};

const MAX_THREADS: usize = 8;
/// In a crowd, a thread takes its work in rounds this far apart.
const ROUND: Duration = Duration::from_millis(1);

/// What an operator chooses.
#[derive(Debug, Clone)]
pub struct Settings {
    /// The treasury whose members it serves.
    pub treasury: Address,
    /// Where members reach it. Their passes name this.
    pub url: String,
    /// What the console calls the cooperative, if not the host in `url`.
    pub name: Option<String>,
    /// What the console calls the money.
    pub currency: Currency,
    /// The token contracts that members may use.
    pub tokens: Vec<Address>,
    /// The meetings whose trustees it serves, whether or not they are members.
    pub meetings: Vec<String>,
    /// The proxies whose `X-Forwarded-For` is believed.
    pub proxies: Vec<IpAddr>,
    /// The requests a second that one key may make.
    pub rate: NonZeroU32,
}

/// Why a gateway cannot start.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each has its own message")]
pub enum Error {
    #[error("the gateway's own address must look like https://members.example")]
    Url,
    #[error(transparent)]
    Node(#[from] marrowgate_client::Error),
    #[error(transparent)]
    Treasury(#[from] marrowgate_treasury::Error),
}

/// A gateway that knows its chain and its treasury.
pub struct Gateway {
    chain: ChainId,
    chain_header: HeaderValue,
    origin: String,
    treasury: Treasury,
    tokens: Vec<Address>,
    meetings: Vec<String>,
    proxies: Vec<IpAddr>,
    nodes: nodes::Nodes,
    passes: passes::Admitted,
    interfaces: Recent<Address, Arc<Interface>>,
    /// Whether a recipient is a part of another treasury, in which money would be stranded.
    strands: Recent<Address, bool>,
    /// Whether a ballot's votes are weighed.
    by_shares: Recent<String, bool>,
    lists: gather::Lists,
    limits: Limits,
    naps: Naps,
    console: TowerToHyperService<Router>,
}

impl Gateway {
    /// Finds the treasury through the nodes of `client`.
    pub async fn open(client: Client, settings: Settings) -> Result<Self, Error> {
        let Settings { treasury, url, name, currency, tokens, meetings, proxies, rate } = settings;
        let origin = marrowgate_client::origin_of(&url).ok_or(Error::Url)?;
        let chain = client.chain_id().await?;
        // It must start during a halt too.
        let lenient = client.allow_stale();
        let treasury = Reader::open(&lenient, treasury).await?.treasury();
        for &token in &tokens {
            lenient.contract(token).await?;
        }
        let name = name.as_deref().or(origin.split_once("://").map(|it| it.1)).unwrap_or_default();
        let contracts = [&[treasury.fund, treasury.register], &tokens[..]].concat();
        let cooperative = Some((name, &contracts[..]));
        Ok(Self {
            chain,
            chain_header: chain.to_string().try_into().expect("hexadecimal fits a header"),
            console: TowerToHyperService::new(marrowgate_http::console(&currency, cooperative)),
            origin,
            treasury,
            tokens,
            meetings,
            proxies: proxies.iter().map(IpAddr::to_canonical).collect(),
            nodes: nodes::Nodes::new(client),
            passes: passes::Admitted::default(),
            interfaces: Recent::new(),
            strands: Recent::new(),
            by_shares: Recent::new(),
            lists: gather::Lists::default(),
            limits: Limits::new(rate),
            naps: Naps::new(ROUND),
        })
    }

    /// Serves members until `stop` ends, and then until the requests under way are answered.
    pub async fn serve(
        self,
        listener: std::net::TcpListener,
        stop: impl Future<Output = ()>,
    ) -> std::io::Result<()> {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let threads = napping_pool("gateway", cores.min(MAX_THREADS), Priority::Chain, &self.naps)?;
        let stopping = CancellationToken::new();
        let mut serving =
            threads.spawn(connections::serve(Arc::new(self), listener, stopping.clone()));
        tokio::select! {
            ended = &mut serving => return ended?,
            () = stop => stopping.cancel(),
        }
        serving.await?
    }

    async fn answer(
        self: &Arc<Self>,
        request: Request<Body>,
        from: Network,
        seat: &Seat,
    ) -> Response {
        let answer = self.route(request, from, seat).await;
        reply::finish(answer.unwrap_or_else(Refusal::into_response), &self.chain_header)
    }

    async fn route(self: &Arc<Self>, request: Request<Body>, from: Network, seat: &Seat) -> Reply {
        let (head, body) = request.into_parts();
        let found = Asked::find(&head);
        let needs_pass = found.as_ref().is_some_and(
            |(access, _)| !matches!(access, Access::Read(read) if read.least == Standing::Anyone),
        );
        let asked = found.as_ref().and_then(|(_, asked)| asked.as_ref().ok());
        let demand = asked.and_then(|it| it.demand().ok()).unwrap_or_default();
        let mut caller = match needs_pass {
            true => Some(Box::pin(self.admit(&head.headers, from, demand)).await?),
            false => self.known_caller(&head.headers, demand),
        };
        if let (Some(caller), Some((Access::Submit | Access::Simulate, _))) = (&mut caller, &found)
        {
            caller.urgency = Urgency::Prompt;
        }
        let party = caller.as_ref().map_or(Party::Network(from), |it| Party::Key(it.pass.key));
        self.limits.spend(party, 1)?;
        if caller.is_some() {
            self.limits.reseat(seat, party)?;
        }
        let Some((access, asked)) = found else {
            let Ok(file) = self.console.call(Request::from_parts(head, Body::empty())).await;
            let is_file = !file.status().is_client_error();
            return if is_file { Ok(file) } else { Err(Refusal::no_route()) };
        };
        let _turn = match access {
            Access::Submit => None,
            _ => Some(Box::pin(self.limits.turn(party)).await?),
        };
        // Each is boxed, so that a connection that only pays needs no room for the others.
        match (access, caller, asked?) {
            (Access::Read(read), caller, asked) => Box::pin(self.read(read, &asked, caller)).await,
            (Access::Submit, Some(caller), asked) => self.submit(&asked, &head, body, caller).await,
            (Access::View, Some(caller), asked) => Box::pin(self.view(&asked, body, caller)).await,
            (Access::Simulate, Some(caller), asked) => {
                Box::pin(self.simulate(&asked, body, caller)).await
            }
            (Access::Record, Some(caller), asked) => Box::pin(self.record(&asked, caller)).await,
            _ => Err(Refusal::no_route()),
        }
    }
}
