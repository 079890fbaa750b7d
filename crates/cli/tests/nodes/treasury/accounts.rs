//! Members who have no key: their accounts, invitations, sponsor, lost keys and history.

use std::collections::BTreeMap;

use super::*;

const COIN: u128 = 1_000_000;
const SHEET: &str = "Member No.,Name,Shares\n001,Ada,1\n002,Ben,2\n003,Cy,3\n004,Di,4\nTotal,,10\n";

/// A treasury of [`SHEET`] that has paid a dividend of 10 coins.
struct Coop {
    office: Office,
    treasury: String,
}

impl Coop {
    fn open() -> Self {
        let office = Office::open();
        std::fs::write(office.dir().join("members.csv"), SHEET).unwrap();
        office.refuses(
            "ann",
            "treasury create members.csv --members 4",
            "--members N --total-shares S",
        );
        let created =
            office.run("ann", "treasury create members.csv --members 4 --total-shares 10");
        let treasury = created["treasury"].as_str().unwrap().to_owned();
        office.run("ann", &format!("transfer {treasury} 10"));
        let coop = Self { office, treasury };
        coop.board("dividend", "10 --id first");
        for name in ["phone", "tablet", "heir"] {
            support::json(coop.office.dir(), &format!("key new {name}"));
        }
        coop
    }

    fn words(&self, command: &str, rest: &str) -> String {
        format!("treasury {command} {} {rest}", self.treasury).trim_end().into()
    }

    fn board(&self, command: &str, rest: &str) -> Value {
        self.office.run("ann", &self.words(command, rest))
    }

    fn account(&self, member: &str) -> Address {
        self.board("statement", member)["address"].as_str().unwrap().parse().unwrap()
    }

    fn invite(&self, rest: &str) -> BTreeMap<String, String> {
        let words = self.words("invite", &format!("--url https://pay.coop.example {rest}"));
        let (csv, _) = self.office.text(&words);
        let rows = csv.strip_prefix("member,link\n").unwrap().lines();
        rows.map(|row| row.split_once(',').map(|(id, link)| (id.into(), link.into())).unwrap())
            .collect()
    }

    fn import(&self, sheet: &str) -> String {
        std::fs::write(self.office.dir().join("next.csv"), sheet).unwrap();
        self.words("import", "next.csv --yes")
    }

    /// The amount and the memo of each row of `history`.
    fn history(&self, words: &str) -> Vec<String> {
        let (csv, _) = self.office.text(&format!("history {words}"));
        assert!(csv.starts_with("time,amount,memo,"));
        csv.lines()
            .skip(1)
            .map(|row| {
                Vec::from_iter(row.split(',').skip(1).take(2)).join(" ").replace(".000000", "")
            })
            .collect()
    }

    fn audit(&self) {
        support::json(
            self.office.dir(),
            &format!("audit --genesis genesis.json --api {}", self.office.network.api(0)),
        );
    }
}

#[test]
fn a_member_with_no_key_is_paid_claims_votes_and_spends_it_all_with_no_coins_for_fees() {
    let coop = Coop::open();
    let (office, account) = (&coop.office, coop.account("003"));
    assert_eq!(office.balance(account), Amount(3 * COIN));
    coop.board("sponsor", "1");
    let links = coop.invite("");
    assert_eq!(links.len(), 4);
    let claim = format!("claim {}", links["003"]);
    office.refuses("phone", &claim[..claim.len() - 9], "not a whole invitation link");
    assert_eq!(office.run("phone", &claim)["account"], json!(account));
    assert_eq!(office.run("phone", &claim)["claimed_before"], true);
    office.refuses("tablet", &claim, "claimed already");
    assert!(!coop.invite("").contains_key("003"));

    coop.board("ballot open", "--id agm Agreed?");
    office.run("phone", &coop.words("ballot vote", &format!("--id agm yes --account {account}")));
    let shop = office.address("member");
    let pay = format!("transfer {shop} 3 --memo =bread --id lunch --account {account}");
    office.refuses("tablet", &pay, "not one of the account's keys");
    assert_eq!([(); 2].map(|()| office.run("phone", &pay)["sent_before"].clone()), [false, true]);
    assert_eq!([account, shop].map(|it| office.balance(it)), [Amount::ZERO, Amount(3 * COIN)]);
    coop.board("ballot close", "--id agm");
    assert!(coop.board("ballot tally", "--id agm").to_string().contains(r#""3""#));

    let history = coop.history(&account.to_string());
    assert!(history.len() == 2 && history[0].starts_with("3 "), "{history:?}");
    assert_eq!(history[1], "-3 \"'=bread\"");
    assert_eq!(coop.history(&format!("{shop} --from 2020-01-01")), ["3 \"'=bread\""]);
    assert!(coop.history(&format!("{shop} --from 2999-01-01")).is_empty());
    assert!(coop.history(&format!("{shop} --to 2020-01-01")).is_empty());
    coop.audit();
}

#[test]
fn a_member_keeps_their_account_through_a_new_device_and_a_lost_key_unless_they_object() {
    let coop = Coop::open();
    let (office, account) = (&coop.office, coop.account("004"));
    let as_member = |key, words: &str| office.run(key, &format!("{words} --account {account}"));
    let keys = || as_member("phone", "account show")["keys"].clone();
    let [phone, tablet, heir] = ["phone", "tablet", "heir"].map(|it| office.address(it));
    office.run("phone", &format!("claim {}", coop.invite("004 --delay 2s")["004"]));
    as_member("phone", &format!("account add-key {tablet}"));
    as_member("tablet", &format!("transfer {heir} 1"));
    assert_eq!(keys(), json!([phone, tablet]));
    coop.board("replace-key", &format!("004 {heir}"));
    support::until("the delay has passed", || (keys() == json!([heir])).then_some(()));
    office.refuses("phone", &format!("transfer {phone} 1 --account {account}"), "not one of");
    as_member("heir", &format!("transfer {heir} 1"));
    assert_eq!((coop.account("004"), office.balance(heir)), (account, Amount(2 * COIN)));

    let account = coop.account("001");
    office.run("phone", &format!("claim {}", coop.invite("001")["001"]));
    let replace = coop.words("replace-key", &format!("001 {heir}"));
    assert_eq!(office.run("ann", &replace)["waiting_changes"][0]["key"], json!(heir));
    office.run("phone", &format!("account object --account {account}"));
    office.refuses("ann", &replace, "the member has objected");
    let moved = [(); 2].map(|()| (coop.board("move", "001 new"), coop.account("001")).1);
    assert!(moved[0] != account && moved[0] == moved[1]);
    coop.audit();
}

#[test]
fn a_board_of_two_invites_voids_and_takes_back_only_what_was_never_claimed() {
    let coop = Coop::open();
    let office = &coop.office;
    let lapsing = coop.invite("001 002 --expires 8s");
    let [ann, bob] = ["ann", "bob"].map(|it| office.address(it));
    coop.board("officers", &format!("{ann} {bob} --threshold 2"));
    let second = || {
        let pending = coop.board("proposals", "")["proposals"][0]["proposal"].clone();
        office.run("bob", &coop.words("approve", pending.as_str().unwrap()))
    };
    let links = coop.invite("003 004");
    let claim = |links: &BTreeMap<String, String>, id: &str| format!("claim {}", links[id]);
    office.refuses("phone", &claim(&links, "003"), "has not approved");
    office.refuses("member", &coop.words("void", "004"), "only an officer");
    assert_eq!(second()["decision"], "done");
    office.run("phone", &claim(&links, "003"));
    office.refuses("ann", &coop.words("take-back", "004"), "works until");
    let void = coop.board("void", "004");
    coop.board("revoke", void["proposal"].as_str().unwrap());
    assert_eq!(office.run("bob", &coop.words("void", "004"))["decision"], "pending");
    assert_eq!(coop.board("void", "004")["decision"], "done");
    office.refuses("tablet", &claim(&links, "004"), "has voided");
    let has_expired = || office.text(&coop.words("accounts", "")).0.contains("expired at");
    support::until("the first links have expired", || has_expired().then_some(()));
    office.refuses("tablet", &claim(&lapsing, "001"), "has expired");

    office.refuses("ann", &coop.words("take-back", "003"), "has been claimed");
    office.refuses("ann", &coop.words("take-back", "004"), "was voided");
    assert_eq!(coop.board("take-back", "--all")["accounts"], 2);
    assert_eq!(second()["taken_back"], json!(Amount(3 * COIN)));
    assert_eq!(office.balance(coop.treasury.parse().unwrap()), Amount(3 * COIN));
    assert_eq!(coop.history(&coop.account("002").to_string())[1], "-2 ");
    assert_eq!(coop.board("statement", "002")["taken_back"][0]["amount"], json!(Amount(2 * COIN)));
    let books = office.text(&coop.words("books", "")).0;
    let line = books.lines().find(|it| it.contains("taken back from 002")).unwrap();
    assert!(line.contains(&format!(",{ann} {bob},")), "{line}");
    assert_eq!(coop.board("accounts", "")["claimed"], 1);
    coop.audit();
}

#[test]
fn thousands_are_invited_in_pages_and_their_money_is_taken_back_in_several_orders() {
    let coop = Coop::open();
    let rows = String::from_iter((5..=2_100).map(|id| format!("m{id},1\n")));
    let import = coop.import(&format!("member,shares\n001,1\n002,1\n003,1\n004,1\n{rows}"));
    coop.office.run("ann", &format!("{import} --members 2100 --total-shares 2100"));
    coop.office.run("ann", &format!("transfer {} 2100", coop.treasury));
    coop.board("dividend", "2100 --id second");
    let invited = coop.board("invite", "--url https://pay.coop.example --expires 8s");
    let links = invited["links"].as_array().unwrap();
    assert_eq!((&invited["invited"], links.len()), (&json!(2_100), 2_100));
    let last = links.last().unwrap();
    coop.office.run(
        "phone",
        &format!("claim {}", coop.invite(last["member"].as_str().unwrap()).pop_first().unwrap().1),
    );
    let taken = support::until("the links have expired", || {
        Some(coop.board("take-back", "--all")).filter(|it| it["accounts"] != 0)
    });
    assert_eq!(
        (&taken["accounts"], &taken["taken_back"]),
        (&json!(2_099), &json!(Amount(2_109 * COIN)))
    );
    let (history, _) = coop.office.text(&format!("history {}", coop.treasury));
    assert_eq!(history.matches("taken_back").count(), 2_099);
}

#[test]
fn the_board_sets_the_allowance_voids_a_batch_and_takes_the_sponsors_money_back() {
    let coop = Coop::open();
    let (office, account) = (&coop.office, coop.account("002"));
    coop.board("sponsor", "2");
    let voided = coop.board("invite", "--url https://pay.coop.example");
    coop.board("void", &format!("--batch {}", voided["batch"].as_str().unwrap()));
    office.refuses(
        "phone",
        &format!("claim {}", voided["links"][0]["link"].as_str().unwrap()),
        "has voided",
    );
    coop.board("allowance", "0.00001 --period 1day");
    let claimed = office.run("phone", &format!("claim {}", coop.invite("002")["002"]));
    assert!(claimed["payer"].is_null() && office.balance(account) < Amount(2 * COIN));
    coop.board("allowance", "1");
    let [phone, tablet] = ["phone", "tablet"].map(|it| office.address(it));
    let added = office.run("phone", &format!("account add-key {tablet} --account {account}"));
    assert_eq!(added["payer"], json!(account.sponsor()));
    let dropped = office.run("phone", &format!("account drop-key {phone} --account {account}"));
    assert_eq!(dropped["keys"], json!([tablet]));
    let left = office.balance(account.sponsor());
    assert_eq!(coop.board("take-back", "--sponsor")["taken_back"], json!(left));
    coop.audit();
}

#[test]
fn a_blank_keeps_its_members_address_and_a_return_or_a_changed_id_must_be_stated() {
    let coop = Coop::open();
    let (office, own) = (&coop.office, coop.office.address("member"));
    let [first, second] = ["001", "002"].map(|it| coop.account(it));
    office.run("ann", &coop.import(&format!("member,address,shares\n001,,5\n003,,3\n9,{own},1\n")));
    assert_eq!(coop.account("001"), first);
    let totals = "--members 3 --total-shares 3";
    let import =
        |rows: &str| format!("{} {totals}", coop.import(&format!("member,address,shares\n{rows}")));
    let uncounted = coop.import("member,shares\n001,1\n003,1\n9,1\n5,1\n") + " --members 4";
    office.refuses("ann", &uncounted, "--members N --total-shares S");
    office.refuses("ann", &import("001,,1\n002,,1\n9,,1\n"), &format!("address {second} in it"));
    office.refuses("ann", &import("1,,1\n003,,1\n9,,1\n"), "member \"001\" has left or is leaving");
    let stated = import(&format!("1,{first},1\n002,{second},1\n9,new,1\n"));
    for (verb, row) in [("rename", "001 1"), ("rekey", "9 new")] {
        office.refuses("ann", &stated, &format!("treasury {verb}"));
        office.run("ann", &format!("treasury {verb} {} {row}", coop.treasury));
    }
    office.run("ann", &stated);
    assert_eq!(office.run("ann", &stated)["decision"], "already_done");
    assert_eq!(["1", "002"].map(|it| coop.account(it)), [first, second]);
    assert_eq!(coop.account("9"), first.with_number(5));
}

#[test]
fn joiners_who_await_approval_together_get_different_accounts_in_any_order() {
    let coop = Coop::open();
    let (office, first) = (&coop.office, coop.account("001"));
    office.run("phone", &format!("claim {}", coop.invite("001")["001"]));
    let [ann, bob] = ["ann", "bob"].map(|it| office.address(it));
    coop.board("officers", &format!("{ann} {bob} --threshold 2"));
    let [monday, tuesday] = ["d", "e"].map(|id| {
        std::fs::write(office.dir().join(format!("{id}.csv")), format!("member,shares\n{id},4\n"))
            .unwrap();
        coop.words("import", &format!("{id}.csv --changes --yes"))
    });
    let commands = [monday, coop.words("move", "001 new"), tuesday];
    commands.iter().for_each(|it| assert_eq!(office.run("ann", it)["decision"], "pending"));
    commands.iter().rev().for_each(|it| assert_eq!(office.run("bob", it)["decision"], "done"));
    assert_eq!(
        ["d", "001", "e"].map(|it| coop.account(it)),
        [5, 6, 7].map(|it| first.with_number(it))
    );
    let (_, said) = office.text(&coop.words("move", "002 new"));
    assert!(said.contains("keeps their account") && !said.contains("new account"), "{said}");
}

#[test]
fn a_member_with_no_coins_hears_why_the_sponsor_does_not_pay_and_can_still_object() {
    let coop = Coop::open();
    let (office, account, heir) = (&coop.office, coop.account("001"), coop.office.address("heir"));
    coop.board("sponsor", "1");
    office.run("phone", &format!("claim {}", coop.invite("001")["001"]));
    office.run("phone", &format!("transfer {heir} 1 --account {account}"));
    let add_key = format!("account add-key {heir} --account {account}");
    coop.board("allowance", "0.0001");
    office.refuses("phone", &add_key, "is left of this member's allowance");
    coop.board("allowance", "1");
    coop.board("take-back", "--sponsor");
    office.refuses("phone", &add_key, "sponsor has only 0");
    coop.board("replace-key", &format!("001 {heir}"));
    office.run("phone", &format!("account object --account {account}"));
    office.refuses("ann", &coop.words("replace-key", &format!("001 {heir}")), "has objected");
    coop.audit();
}

#[test]
fn a_transfer_with_an_id_prints_all_that_it_costs() {
    let coop = Coop::open();
    let (office, account, heir) = (&coop.office, coop.account("004"), coop.office.address("heir"));
    office.run("phone", &format!("claim {}", coop.invite("004")["004"]));
    for (key, payer) in [("bob", office.address("bob")), ("phone", account)] {
        let before = office.balance(payer);
        let paid = office.run(key, &format!("transfer {heir} 1 --id rent --account {payer}"));
        let fees =
            ["fee", "name_fee"].map(|it| paid[it].as_str().map_or(0, |it| it.parse().unwrap()));
        assert_eq!((before - office.balance(payer)).0, COIN + fees[0] + fees[1]);
        assert_eq!(fees[1] == 0, payer == account);
    }
}

#[test]
fn a_stranger_can_neither_take_a_claim_that_they_see_nor_use_up_its_nonce() {
    use marrowgate_client::api::Verdict;
    use marrowgate_client::{Invitation, Signer, Wait};
    use marrowgate_types::{Body, SecretKey, Transaction};

    let coop = Coop::open();
    let invitation: Invitation = coop.invite("001")["001"].parse().unwrap();
    let (client, account) = (coop.office.network.client(0), invitation.account);
    let chain = support::block_on(client.genesis()).unwrap().chain();
    let (own, stranger) = (coop.office.address("phone"), SecretKey::from_seed([7; 32]));
    let seen = invitation.signer(chain).sign(invitation.claim(own)).unwrap();
    let ((body, signature), action) =
        ((seen.body().clone(), seen.claim().signature), invitation.claim(stranger.address()));
    let spend = marrowgate_types::Action::Transfer { to: stranger.address(), amount: Amount(1) };
    let stranger = Signer::new(chain, stranger).for_account(account);
    let tries = [
        stranger.sign_with(body.nonce, action.clone()).unwrap(),
        stranger.sign_with(body.nonce, spend).unwrap(),
        Transaction::new(Body { action, ..body }, signature).unwrap(),
    ];
    for verdict in support::block_on(client.try_submit(&tries)).unwrap() {
        assert!(!matches!(verdict, Verdict::Accepted | Verdict::Known), "{verdict:?}");
    }
    assert_eq!(coop.office.balance(account), Amount(COIN));
    support::block_on(client.send(&seen, Wait::FINAL, |_| ())).unwrap();
    assert_eq!(support::block_on(client.account_keys(account, None)).unwrap().keys, [own]);
}

#[test]
fn importing_and_voting_say_what_becomes_public() {
    let coop = Coop::open();
    let (office, ann) = (&coop.office, coop.office.address("ann"));
    let says_so = |words: &str| assert!(office.text(words).1.contains("public"), "{words}");
    says_so("treasury create members.csv --members 4 --total-shares 10");
    says_so(&coop.import("member,shares\n001,1\n002,2\n003,3\n004,5\n"));
    says_so(&(coop.import(&format!("member,address,shares\n9,{ann},1\n")) + " --changes"));
    coop.board("ballot open", "--id agm Agreed?");
    let (_, said) = office.text(&coop.words("ballot vote", "--id agm yes"));
    assert!(said.contains("anyone can see how you vote"), "{said}");
}

#[test]
fn a_key_with_a_passphrase_signs_only_with_it() {
    let office = Office::on(Network::launch(1, 0, |_| ()));
    let run = |words: &str, passphrase| {
        command(office.dir(), words).env("MARROWGATE_PASSPHRASE", passphrase).output().unwrap()
    };
    assert!(run("key copy bob sealed --passphrase", "four calm otters").status.success());
    assert_eq!(
        support::json(office.dir(), "key show sealed")["address"],
        json!(office.address("bob"))
    );
    let pay = format!("transfer {} 1", office.address("member"));
    office.refuses("sealed", &pay, "a passphrase is needed");
    let pay = office.words("sealed", &pay);
    assert!(String::from_utf8_lossy(&run(&pay, "five calm otters").stderr).contains("is wrong"));
    assert!(run(&pay, "four calm otters").status.success());
    assert_eq!(office.balance(office.address("member")), Amount(COIN));
}

#[test]
fn no_batch_of_links_covers_a_member_who_got_none() {
    let office = Office::on(Network::launch(1, 0, |_| ()));
    let sheet = String::from_iter((0..2_000).map(|at| format!("m{at},1\n")));
    office.write("all.csv", &format!("member,shares\n{sheet}"));
    let created = office.run("ann", "treasury create all.csv --members 2000 --total-shares 2000");
    let [treasury, register]: [Address; 2] =
        ["treasury", "register"].map(|it| created[it].as_str().unwrap().parse().unwrap());
    let invite = format!("treasury invite {treasury} --url https://coop.example");
    let half = String::from_iter((0..1_000).map(|at| format!(" m{at}")));
    office.refuses("ann", &format!("{invite}{half}"), "scattered accounts");

    // Two joiners wait for the accounts 2001 and 2002, and the second is revoked.
    office.share_with_bob(treasury);
    let [late, never, early] = ["late", "never", "early"].map(|id| {
        office.write(id, &format!("member,shares\n{id},1\n"));
        format!("treasury import {treasury} {id} --changes")
    });
    office.run("ann", &late);
    let revoked = office.run("ann", &never)["proposal"].take();
    office.both_run(&early);
    office.run("ann", &format!("treasury revoke {treasury} {}", revoked.as_str().unwrap()));
    let batch = office.run("ann", &invite)["proposal"].take();
    office.run("bob", &format!("treasury approve {treasury} {}", batch.as_str().unwrap()));
    office.run("bob", &late);
    office.write("all.csv", &format!("member,shares\n{sheet}late,1\nearly,1\nother,1\n"));
    office.both_run(&format!(
        "treasury import {treasury} all.csv --members 2003 --total-shares 2003"
    ));

    let batch = block_on(office.network.client(0).invitations(register)).unwrap().remove(0);
    let covered = ["m7", "early", "late", "other"].map(|id| {
        let address =
            office.run("ann", &format!("treasury statement {treasury} {id}"))["address"].take();
        batch.covers(address.as_str().unwrap().parse::<Address>().unwrap().as_member().unwrap().1)
    });
    assert_eq!(covered, [true, true, false, false]);
}

#[test]
fn a_batch_of_all_covers_exactly_the_accounts_that_it_has_links_for() {
    let coop = Coop::open();
    let (office, leaver) = (&coop.office, coop.account("002"));
    // Account 5 is a gap, which an import that is planned already might fill.
    let rows = format!("member,shares,address\n002,remove,\n6,1,{}\n", leaver.with_number(6));
    office.run("ann", &(coop.import(&rows) + " --changes"));
    let invited = coop.board("invite", "--url https://pay.coop.example");
    let links = invited["links"].as_array().unwrap();
    let link_of = |address: Address| links.iter().find(|it| it["address"] == json!(address));
    let register = coop.board("show", "")["register"].as_str().unwrap().parse().unwrap();
    let batch = block_on(office.network.client(0).invitations(register)).unwrap().remove(0);
    for number in (1..=7).rev() {
        assert_eq!(batch.covers(number), link_of(leaver.with_number(number)).is_some(), "{number}");
    }
    assert_eq!((links.len(), &link_of(leaver).unwrap()["member"]), (5, &json!("002 (former)")));
    for url in ["https://192.0.2.7", "http://127.0.0.1:7400/", "https://[::1]:7400"] {
        office.refuses("ann", &coop.words("invite", &format!("--url {url}")), "no passkey");
    }
}
