//! What the tests of real nodes share.

use std::path::Path;
use std::process::{Child, Stdio};
use std::time::{Duration, Instant};

use marrowgate_client::{Client, Signer, Wait};
use marrowgate_devnet::{Devnet, Node, Plan};
use marrowgate_node::genesis_params;
use marrowgate_types::{Action, Address, Amount, Height, SecretKey, Transaction};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

pub(crate) use crate::program::PROGRAM;
use crate::program::{Ran, command};

pub(crate) const BLOCK_TIME: Duration = Duration::from_millis(200);
/// Far more than anything takes. It only turns a hang into a failure.
pub(crate) const PATIENCE: Duration = Duration::from_secs(120);

pub(crate) fn until<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(value) = attempt() {
            return value;
        }
        assert!(start.elapsed() < PATIENCE, "gave up waiting for {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

pub(crate) fn block_on<T>(future: impl Future<Output = T>) -> T {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async { tokio::time::timeout(PATIENCE, future).await.expect("no answer") })
}

pub(crate) fn client(api: &str) -> Client {
    Client::new(api).unwrap().with_patience(PATIENCE)
}

#[track_caller]
pub(crate) fn json(dir: &Path, words: &str) -> Value {
    Ran::success(command(dir, words).arg("--json")).json()
}

/// The options that state the totals of a plain sheet.
pub(crate) fn totals_of(dir: &Path, sheet: &str) -> String {
    let text = std::fs::read_to_string(dir.join(sheet)).unwrap();
    let mut rows = marrowgate_treasury::printed_rows(&text);
    let column = rows.next().unwrap().iter().position(|it| it == "shares").unwrap();
    let shares = Vec::from_iter(rows.map(|row| row[column].parse::<u128>().unwrap()));
    format!("--members {} --total-shares {}", shares.len(), shares.iter().sum::<u128>())
}

/// What a command that must fail says.
pub(crate) fn refusal(dir: &Path, words: &str) -> String {
    let ran = Ran::of(&mut command(dir, words));
    assert!(!ran.succeeded, "{words} succeeded");
    ran.err
}

/// A child that is killed when the test ends.
pub(crate) struct Running(pub(crate) Child);

impl Running {
    pub(crate) fn start(dir: &Path, words: &str) -> Self {
        Self(command(dir, words).stdout(Stdio::null()).spawn().unwrap())
    }

    /// Sends SIGTERM, and demands a clean exit.
    pub(crate) fn stop(mut self) {
        kill_process(Pid::from_child(&self.0), Signal::TERM).unwrap();
        assert!(until("the exit", || self.0.try_wait().unwrap()).success());
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// A devnet with one account that is paid, and what that account should hold.
pub(crate) struct Network {
    pub(crate) devnet: Devnet,
    /// A client of node 0.
    pub(crate) client: Client,
    pub(crate) signer: Signer,
    recipient: Address,
    paid: Amount,
    pub(crate) dir: TempDir,
    /// A node that commands reach through a [lenient](crate::lenient) front, and its URL.
    lenient: Option<(usize, String)>,
}

impl Network {
    pub(crate) fn launch(
        producers: usize,
        followers: usize,
        adjust: impl FnOnce(&mut Plan),
    ) -> Self {
        let mut plan = Plan::new(
            producers,
            followers,
            genesis_params(Default::default(), Some(BLOCK_TIME), &[]).unwrap(),
        );
        adjust(&mut plan);
        Self::start(&plan)
    }

    pub(crate) fn start(plan: &Plan) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let devnet = Devnet::launch(PROGRAM.as_ref(), dir.path(), plan).unwrap();
        let recipient = SecretKey::from_seed([7; 32]).address();
        let signer = Signer::new(devnet.genesis().chain(), devnet.key().clone());
        Self {
            client: client(devnet.node(0).api()),
            devnet,
            signer,
            recipient,
            paid: Amount::ZERO,
            dir,
            lenient: None,
        }
    }

    /// Lets commands and new clients read from `node` in the moments after it has been cut off.
    pub(crate) fn lenient_at(mut self, node: usize) -> Self {
        self.lenient = Some((node, crate::lenient::front(self.devnet.node(node).api())));
        self
    }

    /// Where commands reach `node`.
    pub(crate) fn api(&self, node: usize) -> &str {
        let front = self.lenient.as_ref().filter(|(at, _)| *at == node);
        front.map_or(self.devnet.node(node).api(), |(_, url)| url)
    }

    pub(crate) fn client(&self, node: usize) -> Client {
        client(self.api(node))
    }

    pub(crate) fn sign(&self, action: Action) -> Transaction {
        self.signer.sign(action).unwrap()
    }

    /// Transfers that the test is going to get into the chain.
    pub(crate) fn payments(&mut self, count: u128) -> Vec<Transaction> {
        self.paid += (1..=count).map(Amount).sum();
        let transfer = |amount| Action::Transfer { to: self.recipient, amount: Amount(amount) };
        (1..=count).map(|amount| self.sign(transfer(amount))).collect()
    }

    /// Sends some transfers to `node`, and waits for them there.
    pub(crate) fn pay_through(&mut self, node: usize, wait: Wait) {
        let payments = self.payments(20);
        block_on(self.client(node).send_all(&payments, wait, |_| ())).unwrap();
    }

    pub(crate) fn heights(&self, node: usize) -> (Height, Height) {
        let status = until("a status", || self.devnet.node(node).status());
        (status.confirmed_height, status.final_height)
    }

    /// Demands that a node reports every payment so far.
    pub(crate) fn assert_paid(&self, node: usize) {
        assert_eq!(block_on(self.client(node).account(self.recipient)).unwrap().balance, self.paid);
    }

    /// Waits until every node has final all that any has confirmed, and then compares their blocks
    /// and the balance that they report.
    pub(crate) fn assert_agreement(&self) {
        let nodes = 0..self.devnet.nodes().len();
        self.devnet.wait_ready(PATIENCE).unwrap();
        let height = nodes.clone().map(|node| self.heights(node).0).max().unwrap().next();
        let seen = |node| {
            until("finality", || (self.heights(node).1 >= height).then_some(()));
            let client = self.client(node);
            let (block, account) = block_on(async {
                (client.block(height).await, client.account(self.recipient).await)
            });
            assert!(block_on(self.client(node).double_votes()).unwrap().is_empty());
            (block.map(|block| (block.hash, block.state_root)).unwrap(), account.unwrap().balance)
        };
        let (block, _) = seen(0);
        nodes.for_each(|node| assert_eq!(seen(node), (block, self.paid), "node {node}"));
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for (index, node) in self.devnet.nodes().iter().enumerate() {
                eprintln!("--- node {index}: {:?}\n{}", node.status(), node.log_tail());
            }
        }
    }
}

/// The runbook's restart, by some `nodes` of the devnet in `dir`. It loses what none of them has.
pub(crate) fn restart_chain(dir: &Path, nodes: &[Node]) -> Value {
    nodes.iter().filter(|it| it.pid().is_none()).for_each(|it| it.start().unwrap());
    let producers = until("no node ahead of the producers", || {
        let all: Vec<_> = nodes.iter().map(Node::status).collect::<Option<_>>()?;
        let highest = all.iter().map(|it| it.final_height).max()?;
        let seated = || nodes.iter().zip(&all).filter(|(_, it)| it.producer.is_some());
        seated()
            .all(|(_, it)| it.final_height == highest)
            .then(|| Vec::from_iter(seated().map(|it| it.0)))
    });
    let name = |node: &Node| node.home().file_name().unwrap().to_str().unwrap().to_owned();
    let step = |node: &Node, words: &str| {
        json(dir, &format!("chain restart {words} --home {0} --marks {0}.marks", name(node)))
    };
    nodes.iter().for_each(|node| node.kill().unwrap());
    producers.iter().for_each(|node| _ = step(node, &format!("card --out {}.card", name(node))));
    let cards: String = producers.iter().map(|node| format!(" {}.card", name(node))).collect();
    let made = json(
        dir,
        &format!("chain restart assemble --home node0 --out restart --may-lose-blocks{cards}"),
    );
    let hash = made["hash"].as_str().unwrap();
    nodes.iter().for_each(|node| _ = step(node, &format!("join restart --hash {hash}")));
    nodes.iter().for_each(|node| node.start().unwrap());
    made
}

/// The option that gives the committee at `api` as a trusted one, if its chain needs that.
pub(crate) fn trusting(api: &str) -> String {
    let chain = block_on(client(api).chain()).unwrap();
    if !chain.changes.iter().any(|it| it.change.moves_seats()) {
        String::new()
    } else {
        format!(" --committee {}", chain.committee)
    }
}
