//! What the commands let a board's motions and a contract's authority do, under rules 4 and the current ones.

use marrowgate_client::Signer;
use marrowgate_types::{Motion, Order, Rules, Transaction};

use super::*;

const COIN: Amount = Amount(1_000_000);

/// A treasury whose two members have a coin each, and whose officers Ann and Bob must agree.
struct Coop {
    office: Office,
    treasury: Address,
    register: Address,
}

fn under_both_rules(story: impl Fn(Office)) {
    for rules in [None, Some(Rules::CURRENT)] {
        eprintln!("with the rules {rules:?}");
        story(Office::on(Network::launch(1, 0, |plan| plan.rules = rules)));
    }
}

fn send(office: &Office, all: &[Transaction]) {
    block_on(office.network.client(0).send_all(all, Wait::FINAL, drop)).unwrap();
}

impl Coop {
    fn of(office: Office) -> Self {
        office.write("members.csv", "member,shares\n1,1\n2,1\n");
        let created = office.run("ann", "treasury create members.csv --members 2 --total-shares 2");
        let [treasury, register]: [Address; 2] =
            ["treasury", "register"].map(|it| created[it].as_str().unwrap().parse().unwrap());
        office.run("ann", &format!("transfer {treasury} 2"));
        office.run("ann", &format!("treasury dividend {treasury} 2 --id first"));
        office.share_with_bob(treasury);
        Self { office, treasury, register }
    }

    fn words(&self, words: &str) -> String {
        let (command, rest) = words.split_once(' ').unwrap_or((words, ""));
        format!("treasury {command} {} {rest}", self.treasury).trim_end().into()
    }

    fn run(&self, key: &str, words: &str) -> Value {
        self.office.run(key, &self.words(words))
    }

    /// Ann's command, which must leave a proposal.
    fn propose(&self, words: &str) -> String {
        self.run("ann", words)["proposal"].as_str().unwrap().into()
    }

    fn approve(&self, proposal: &str) {
        assert_eq!(self.run("bob", &format!("approve {proposal}"))["decision"], "done");
    }

    #[track_caller]
    fn refuses(&self, key: &str, words: &str, cause: &str) {
        self.office.refuses(key, &self.words(words), cause);
    }

    /// That of member 1.
    fn account(&self) -> Address {
        self.run("ann", "statement 1")["address"].as_str().unwrap().parse().unwrap()
    }

    fn replacing(&self) -> String {
        format!("replace-key 1 {}", self.office.address("member"))
    }

    /// What a command of Ann's would send now to propose each order.
    fn signed(&self, orders: impl IntoIterator<Item = Order>) -> Vec<Transaction> {
        let guardian = block_on(self.office.network.client(0).guardian(self.register)).unwrap();
        let ann = self.office.address("ann");
        let basis = guardian.bases.iter().flatten().find(|it| it.0 == ann).map_or(0, |it| it.1);
        let until = guardian.time.after_ms(30 * 86_400_000);
        let motions =
            orders.into_iter().map(|order| Motion { guardian: self.register, until, order });
        let key = marrowgate_keyfile::read(&self.office.dir().join("ann")).unwrap();
        let signer = Signer::new(self.office.network.devnet.genesis().chain(), key);
        let client = self.office.network.client(0);
        let mut signed = Vec::new();
        block_on(async {
            for motion in motions {
                let approval = Action::Guard { motion, approval: Some(basis) };
                signed.push(client.sign(&signer, approval).await.unwrap());
            }
        });
        signed
    }
}

const INVITE: &str = "invite 1 --url https://pay.coop.example";

#[test]
fn a_link_that_was_voided_before_its_invitation_was_approved_claims_nothing() {
    under_both_rules(|office| {
        let coop = Coop::of(office);
        let claim = |it: &Value| format!("claim {}", it["links"][0]["link"].as_str().unwrap());
        let astray = coop.run("ann", INVITE);
        let void = coop.propose("void 1");
        coop.refuses("ann", INVITE, "would void some of the new links too");
        coop.approve(&void);
        let approval = coop.words(&format!("approve {}", astray["proposal"].as_str().unwrap()));
        // Under rules 4 this is refused.
        command(coop.office.dir(), &coop.office.words("bob", &approval)).output().unwrap();
        coop.office.refuses("member", &claim(&astray), "invitation");
        let fresh = coop.run("ann", INVITE);
        coop.approve(fresh["proposal"].as_str().unwrap());
        coop.office.run("member", &claim(&fresh));
    });
}

#[test]
fn the_approval_of_an_earlier_run_of_a_revoked_command_does_not_count() {
    under_both_rules(|office| {
        let coop = Coop::of(office);
        let (replacing, key) = (coop.replacing(), coop.office.address("member"));
        let late = coop
            .signed([Order::ReplaceKeys { member: coop.account().as_member().unwrap().1, key }]);
        coop.office.prove("bob");
        coop.run("ann", &format!("revoke {}", coop.propose(&replacing)));
        send(&coop.office, &late);
        for listed in coop.run("bob", "proposals")["proposals"].as_array().unwrap() {
            let approval = format!("approve {}", listed["proposal"].as_str().unwrap());
            coop.refuses("bob", &approval, "has revoked");
        }
        assert_eq!(coop.run("bob", &replacing)["keys"], json!([]));
        assert_eq!(coop.run("ann", &replacing)["keys"], json!([key]));
    });
}

#[test]
fn a_new_board_needs_its_own_approvals_and_is_told_what_has_been_done() {
    under_both_rules(|office| {
        let coop = Coop::of(office);
        let old = coop.propose(&coop.replacing());
        let [ann, bob, third] = ["ann", "bob", "member"].map(|it| coop.office.address(it));
        coop.office.both_run(&coop.words(&format!("officers {ann} {bob} {third} --threshold 2")));
        coop.refuses("bob", &format!("approve {old}"), "has lapsed");
        let new = coop.run("bob", &coop.replacing());
        assert_eq!(new["keys"], json!([]));
        assert_eq!(coop.run("ann", &coop.replacing())["decision"], "done");
        let new = new["proposal"].as_str().unwrap();
        coop.refuses("bob", &format!("revoke {new}"), "too late");
        assert_eq!(coop.run("bob", &format!("approve {new}"))["decision"], "already_done");
    });
}

#[test]
fn a_take_back_that_awaits_approval_waits_for_a_later_link_even_a_void_one() {
    under_both_rules(|office| {
        let coop = Coop::of(office);
        coop.approve(&coop.propose(&format!("{INVITE} --expires 8s")));
        let taking = support::until("the link has expired", || {
            Some(coop.run("ann", "take-back --all")["proposal"].as_str()?.to_owned())
        });
        let (approval, again) = (format!("approve {taking}"), coop.run("ann", INVITE));
        coop.refuses("bob", &approval, "awaits approval");
        coop.approve(again["proposal"].as_str().unwrap());
        coop.refuses("bob", &approval, "works until");
        coop.approve(&coop.propose(&format!("void --batch {}", again["batch"].as_str().unwrap())));
        coop.refuses("bob", &approval, "was voided");
        coop.refuses("bob", "take-back 1", "was voided");
        assert_eq!(coop.office.balance(coop.account()), COIN);
    });
}

#[test]
fn officers_who_run_one_take_back_move_only_what_the_first_saw() {
    let coop = Coop::of(Office::on(Network::launch(1, 0, |it| it.rules = Some(Rules::CURRENT))));
    coop.approve(&coop.propose(&format!("{INVITE} --expires 4s")));
    let sponsor = Address::of_member(coop.register, 0);
    coop.office.run("ann", &format!("transfer {sponsor} 3"));
    for (command, account) in
        [("take-back --sponsor", sponsor), ("take-back --all", coop.account())]
    {
        let seen = coop.office.balance(account);
        support::until("it is proposed", || {
            coop.run("ann", command)["proposal"].as_str().map(drop)
        });
        coop.office.run("ann", &format!("transfer {account} 1"));
        assert_eq!(coop.run("bob", command)["taken_back"], json!(seen));
        assert_eq!(coop.office.balance(account), COIN);
    }
}

#[test]
fn a_thousand_open_motions_hide_no_later_one() {
    under_both_rules(|office| {
        let coop = Coop::of(office);
        let key = coop.office.address("member");
        send(
            &coop.office,
            &coop.signed((3..1_003).map(|member| Order::ReplaceKeys { member, key })),
        );
        let open = block_on(coop.office.network.client(0).guardian(coop.register)).unwrap();
        assert_eq!(open.motions.len(), 1_000);
        coop.approve(&coop.propose("void 1"));
        coop.propose("void 2");
        assert_eq!(coop.run("bob", "void 2")["decision"], "done");
    });
}

/// Deploys an upgradable contract of Ann's. `board.wasm` adds a board to it, and `endless.wasm` a
/// migration that never ends.
fn upgradable(office: &Office) -> Address {
    for (name, more) in [
        ("plain", ""),
        ("board", r#"(@custom "marrowgate.board" "\00\00\00\00\01\00\00\00o")"#),
        ("endless", r#"(func (export "migrate") (loop (br 0)))"#),
    ] {
        let text = format!(r#"(module (memory (export "memory") 1) (func (export "run")) {more})"#);
        let file = office.dir().join(name).with_extension("wasm");
        std::fs::write(file, wat::parse_str(text).unwrap()).unwrap();
    }
    let deployed = office.run("ann", "contract deploy plain.wasm --upgradable");
    deployed["contract"].as_str().unwrap().parse().unwrap()
}

#[test]
fn a_board_that_an_upgrade_adds_takes_the_authority_from_the_deployer() {
    under_both_rules(|office| {
        let contract = upgradable(&office);
        for _ in 0..2 {
            let adding = format!("contract upgrade {contract} board.wasm --wait none");
            assert_eq!(office.run("ann", &adding)["upgraded"], true);
        }
        let alone = format!("contract upgrade {contract} plain.wasm");
        office.refuses("ann", &alone, "only the contract's authority");
    });
}

#[test]
fn the_authority_is_not_given_up_while_an_upgrade_runs() {
    under_both_rules(|office| {
        let contract = upgradable(&office);
        let endless = format!("contract upgrade {contract} endless.wasm --max-units 1000000000");
        office.until(office.start("ann", &endless), "running");
        let giving_up = format!("contract authority {contract} --nobody");
        office.refuses("ann", &giving_up, "is running");
        office.run("ann", &format!("contract stop {contract}"));
        office.run("ann", &giving_up);
    });
}
