//! Runs drawn from seeds.

use marrowgate_sim::{
    FIRST_SEED_FROM_RULES_5, FIRST_SEED_WITH_CHANGES, FIRST_SEED_WITH_EMERGENCY,
    FIRST_SEED_WITH_LAGGARDS, FIRST_SEED_WITH_LARGE_RIVALS, FIRST_SEED_WITH_MEMBERS,
    FIRST_SEED_WITH_NEW_RULES, FIRST_SEED_WITH_PASSKEYS, FIRST_SEED_WITH_READ_ERRORS,
    FIRST_SEED_WITH_STARVATION, FIRST_SEED_WITH_STORY, FIRST_SEED_WITH_TOKENS,
    FIRST_SEED_WITH_UPGRADE, Seen, Sweep, simulate,
};

fn passes(seeds: impl Iterator<Item = u64> + Send, producers: Option<usize>) -> Sweep {
    let sweep = Sweep::run(seeds, producers, 2, 1);
    assert!(sweep.failed.is_empty(), "{sweep}");
    sweep
}

#[test]
fn the_first_seeds_pass_and_reach_every_fault_and_every_fork_position() {
    let sweep = passes(0..1_000, None);
    // Only later seeds have read errors, large rivals, upgrades and changes. A load is too seldom repeated,
    // and has a directed test.
    let elsewhere = [Seen::ReadError, Seen::PayingLoser, Seen::RepeatedLoad, Seen::Starved];
    let elsewhere = [
        &elsewhere[..],
        &[Seen::RestartAfterWipe, Seen::ByPasskey],
        &Seen::OF_UPGRADES,
        &Seen::OF_MEMBERS,
        &Seen::OF_TOKENS,
        &Seen::OF_CHANGES,
        &Seen::OF_EMERGENCIES,
        &Seen::OF_STORIES,
        &Seen::OF_LAGGARDS,
    ]
    .concat();
    for &seen in Seen::ALL.iter().filter(|it| !elsewhere.contains(it)) {
        assert!(sweep.seeds[seen] > 0, "no seed reached: {}", seen.words());
    }
}

#[test]
fn seeds_with_read_errors_that_pass_lose_no_block() {
    let sweep = passes((FIRST_SEED_WITH_READ_ERRORS..).take(300), None);
    assert!(sweep.seeds[Seen::ReadError] >= 30, "too few met a read error:\n{sweep}");
}

#[test]
fn seeds_with_large_rivals_charge_each_loser_once() {
    let sweep = passes((FIRST_SEED_WITH_LARGE_RIVALS..).take(100), None);
    assert!(sweep.seeds[Seen::PayingLoser] >= 10, "too few had a loser that paid:\n{sweep}");
}

#[test]
fn seeds_with_members_accounts_let_only_their_keys_spend_and_conserve_money() {
    let sweep = passes((FIRST_SEED_WITH_MEMBERS..).take(200), None);
    for seen in Seen::OF_MEMBERS {
        assert!(sweep.seeds[seen] >= 5, "too few reached: {}\n{sweep}", seen.words());
    }
}

#[test]
fn seeds_with_passkeys_do_the_same() {
    let sweep = passes((FIRST_SEED_WITH_PASSKEYS..).take(60), None);
    assert!(sweep.seeds[Seen::ByPasskey] >= 20, "too few had a passkey that acted:\n{sweep}");
}

#[test]
fn seeds_with_a_token_pay_its_holders_at_once_and_conserve_its_supply() {
    let sweep = passes((FIRST_SEED_WITH_TOKENS..).take(120), None);
    for seen in Seen::OF_TOKENS.into_iter().chain([Seen::StateSync, Seen::DroppedAtLanding]) {
        assert!(sweep.seeds[seen] >= 2, "too few reached: {}\n{sweep}", seen.words());
    }
}

#[test]
fn chains_cross_to_rules_4_among_their_faults() {
    let sweep = passes((FIRST_SEED_WITH_UPGRADE..).take(400), None);
    for seen in Seen::OF_UPGRADES.into_iter().chain([Seen::Dividend, Seen::StateSync]) {
        assert!(sweep.seeds[seen] > 0, "no seed reached: {}", seen.words());
    }
    // The others were upgraded before their first block was final.
    assert!(sweep.seeds[Seen::Migration] >= 300, "too few crossed:\n{sweep}");
}

#[test]
fn seats_and_parameters_change_among_the_faults() {
    let sweep = passes((FIRST_SEED_WITH_CHANGES..).take(150), None);
    for seen in Seen::OF_CHANGES.into_iter().chain([Seen::StateSync, Seen::Recalled]) {
        assert!(sweep.seeds[seen] > 0, "no seed reached: {}", seen.words());
    }
}

#[test]
fn chains_cross_to_rules_5_among_their_faults() {
    cross(FIRST_SEED_WITH_NEW_RULES);
}

#[test]
fn chains_cross_to_rules_6_among_their_faults() {
    cross(FIRST_SEED_FROM_RULES_5);
}

fn cross(first_seed: u64) {
    let sweep = passes((first_seed..).take(40), None);
    assert!(sweep.seeds[Seen::Migration] >= 20, "too few crossed:\n{sweep}");
    for seen in [Seen::MigrationUnderComputation, Seen::MigrationUnderLine] {
        assert!(sweep.seeds[seen] > 0, "no seed reached: {}", seen.words());
    }
}

#[test]
fn a_chain_that_loses_a_site_is_restarted_and_keeps_every_confirmed_block() {
    let once_failed = [82, 126, 154].map(|it| FIRST_SEED_WITH_EMERGENCY + it);
    let sweep = passes((FIRST_SEED_WITH_EMERGENCY..).take(50).chain(once_failed), None);
    assert_eq!(sweep.seeds[Seen::Restart], 53);
    for seen in Seen::OF_EMERGENCIES {
        assert!(sweep.seeds[seen] > 0, "no seed reached: {}", seen.words());
    }
}

#[test]
fn operators_who_follow_the_runbook_or_slip_recover_from_every_disaster() {
    let sweep = passes((FIRST_SEED_WITH_STORY..).take(150).chain([5_730_005]), None);
    for seen in Seen::OF_STORIES.into_iter().chain([Seen::LosslessRestart, Seen::SoundMajority]) {
        assert!(sweep.seeds[seen] > 0, "no seed reached: {}", seen.words());
    }
}

#[test]
fn restarts_beside_laggards_and_early_starts_lose_only_what_they_declare() {
    let sweep = passes((FIRST_SEED_WITH_LAGGARDS..).take(50), None);
    // Under one seed in twenty reaches each of these, so they have directed tests.
    let rare = [Seen::MovedAside, Seen::KeptRemoval];
    for seen in Seen::OF_LAGGARDS.into_iter().filter(|it| !rare.contains(it)) {
        assert!(sweep.seeds[seen] > 0, "no seed reached: {}", seen.words());
    }
}

#[test]
fn nodes_that_run_short_of_processor_time_among_their_faults_recover() {
    let sweep = passes((FIRST_SEED_WITH_STARVATION..).take(150), None);
    for seen in [Seen::Starved, Seen::TurnedAway, Seen::Recovery] {
        assert!(sweep.seeds[seen] >= 50, "too few reached: {}\n{sweep}", seen.words());
    }
}

#[test]
fn a_seed_with_60_producers_passes() {
    passes(0..1, Some(60));
}

#[test]
fn the_seeds_that_once_found_bugs_pass() {
    passes([482, 2_135, 9_342, 11_670, 13_625, 21_615, 33_882, 48_264].into_iter(), None);
}

#[test]
fn a_wiped_node_keeps_its_link_though_it_is_shown_handovers_that_it_cannot_check_yet() {
    passes([3_011_039, 3_015_307].into_iter(), None);
}

#[test]
fn a_follower_that_is_behind_when_it_gets_a_seat_is_not_ready_until_it_has_caught_up() {
    passes([3_000_398].into_iter(), None);
}

#[test]
fn a_node_catches_up_though_its_next_block_is_only_in_a_peers_unsealed_segment() {
    passes([22_806, 85_302].into_iter(), None);
}

#[test]
fn a_seed_reproduces_its_run_exactly() {
    let runs = || (2_000..2_100).map(|seed| simulate(seed, None).unwrap()).collect::<Vec<_>>();
    let (first, second) = (runs(), std::thread::spawn(runs).join().unwrap());
    assert_eq!(first, second);
    assert!(first.windows(2).all(|pair| pair[0].trace != pair[1].trace));
}
