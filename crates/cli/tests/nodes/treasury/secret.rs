//! A secret election, from the trustees' appointment to the record.

use marrowgate_treasury::secret::SealedVote;

use super::*;

/// A meeting of three trustees, of whom two decrypt, and three members with keys.
fn meeting(office: &Office) -> Address {
    let mut all = members(12);
    for (member, key) in all.iter_mut().zip(["ann", "bob", "member"]) {
        member.address = office.address(key);
    }
    let treasury = office.create(&all);
    office.share_with_bob(treasury);
    ["t1", "t2"]
        .into_iter()
        .for_each(|it| _ = support::json(office.dir(), &format!("key new {it}")));
    let [t1, t2, t3] = ["t1", "t2", "member"].map(|key| office.address(key));
    [t1, t2, t3].into_iter().for_each(|it| _ = office.run("ann", &format!("transfer {it} 1")));
    let join = format!("trustee join {treasury} --id agm");
    office.refuses("t1", &join, "has appointed no trustees");
    office.both_run(&format!("treasury trustees appoint {treasury} --id agm {t1} {t2} {t3}"));
    office.refuses("bob", &join, "is no trustee");
    let turns = ["t1", "t1", "t2", "member", "t1", "t2", "member", "t1", "t2"];
    let steps = turns.map(|key| office.run(key, &join)["steps_taken"].take());
    assert_eq!(json!(steps), json!([[1], [], [1], [1, 2], [2], [2, 3], [3], [3], []]));
    let shown = office.run("ann", &format!("treasury trustees show {treasury} --id agm"));
    assert_eq!((&shown["ready"], &shown["threshold"]), (&json!(true), &json!(2)));
    treasury
}

#[test]
fn members_elect_in_secret_with_a_trustee_absent_and_anyone_checks_the_record() {
    let office = Office::on(Network::launch(1, 0, |_| ()));
    let treasury = meeting(&office);
    let ballot =
        |verb: &str, rest: &str| format!("treasury ballot {verb} {treasury} --id board {rest}");
    office.write(
        "all.csv",
        &String::from_iter((0..=40).map(|at| match at {
            0 => "candidate\n".into(),
            _ => format!("Name-{at}\n"),
        })),
    );
    let open =
        ballot("open", "Whom? --candidates all.csv --candidate-count 40 --seats 2 --secret agm");
    // The members' shares differ. The default is the same proposal as the option, and says so.
    let (_, said) = office.text(&open);
    assert!(said.contains("each member has one vote"), "{said}");
    let opened = office.run("bob", &format!("{open} --one-member-one-vote"));
    assert_eq!([&opened["secret"], &opened["by_shares"]], [true, false]);

    let vote = |key, marks| {
        office.run(key, &ballot("vote", marks))["tracker"].as_str().unwrap().to_owned()
    };
    office.refuses("t1", &ballot("vote", "Name-1"), "belongs to nobody");
    let (replaced, _) = (vote("ann", "Name-9"), vote("bob", "Name-40"));
    let (counted, _) = (vote("ann", "Name-40 Name-3"), vote("member", "--abstain"));
    let statement =
        office.run("ann", &format!("treasury statement {treasury}"))["ballots"][0].take();
    assert_eq!((&statement["tracker"], &statement["marks"]), (&json!(counted), &Value::Null));

    let decrypt = format!("trustee decrypt {treasury} --id board");
    office.both_run(&ballot("close", ""));
    office.refuses("t1", &decrypt, "not tallied yet");
    office.refuses("ann", &ballot("export", ""), "not tallied yet");
    assert!(office.run("bob", &ballot("tally", ""))["tally"].is_null());
    office.refuses("t1", &format!("{decrypt} --trustee-file lost"), "is missing");
    (0..2).for_each(|_| assert!(office.run("t1", &decrypt)["tally"].is_null()));
    let result = office.run("member", &decrypt);
    assert_eq!(result["chosen"], json!(["Name-40", "Name-3"]));
    assert_eq!(result["tally"][39], json!({ "choice": "Name-40", "voters": 2, "shares": null }));
    assert_eq!(result["turnout"], json!({ "members": 3, "shares": null }));
    assert_eq!(office.run("t2", &decrypt)["decrypted_by"], result["decrypted_by"]);

    let (record, _) = office.text(&ballot("export", ""));
    let genesis = block_on(async { office.network.client(0).genesis().await.unwrap().clone() });
    office.write("real.json", &json!(genesis).to_string());
    office.write(
        "other.json",
        &json!(marrowgate_types::Genesis { name: "other".into(), ..genesis }).to_string(),
    );
    office.write("record", &record);
    let verify = |rest: &str| format!("treasury ballot verify record --genesis {rest}");
    let verified = support::json(office.dir(), &verify(&format!("real.json --tracker {counted}")));
    for field in ["tally", "chosen", "turnout", "fingerprint"] {
        assert_eq!(verified[field], result[field]);
    }
    let audited = office.run("ann", "audit --genesis real.json")["secret_ballots"][0].take();
    assert_eq!((&audited["fingerprint"], &audited["votes"]), (&result["fingerprint"], &json!(3)));
    let refusal = |rest: &str| support::refusal(office.dir(), &verify(rest));
    assert!(
        refusal(&format!("real.json --tracker {replaced}"))
            .contains("has no vote with this tracker")
    );
    assert!(refusal("other.json").contains("is of the chain"));
    // No producer has signed a block of another height.
    let height =
        serde_json::from_str::<Value>(&record).unwrap()["anchors"]["tally"]["height"].take();
    office.write("record", &record.replace(&format!("\"height\":{height},"), "\"height\":99999,"));
    assert!(refusal("real.json").contains("not that of the chain"));

    let reader = block_on(Reader::open(&office.network.client(0), treasury)).unwrap();
    let (secret, details) =
        block_on(async { (reader.secret("board").await, reader.details("board").await) });
    let terms = (&secret.unwrap().unwrap(), &details.unwrap().rules, 40);
    let spoiled = SealedVote::new(terms, office.address("bob"), &[0, 39], &[7; 32]).unwrap();
    let code = format!("{}.{}.0.39", office.address("bob"), Hash([7; 32]));
    let shown = office.run("ann", &ballot("spoiled", &code));
    assert_eq!(
        (&shown["tracker"], &shown["marks"]),
        (&json!(spoiled.tracker()), &json!(["Name-1", "Name-40"]))
    );
}
