//! The follower tree under load, on ordinary links at three sites.

use marrowgate_replica::Settings;
use marrowgate_sim::Survey;

fn settled(producers: usize, followers: usize) -> Survey {
    let settings = Settings { cache_bytes: 1 << 20, ..Settings::default() };
    let mut survey = Survey::new(producers, followers, settings, 400, 1).unwrap();
    survey.rest(30_000).unwrap();
    survey
}

#[test]
fn followers_lag_little_send_three_copies_and_get_over_the_loss_of_a_fifth_within_a_second() {
    let mut survey = settled(7, 150);
    let steady = survey.load(2_000, 6_000, None).unwrap();
    assert!(steady.lag_ms[1] <= 400 && steady.busiest_percent < 400, "{steady:?}");
    let loss = survey.load(2_000, 4_000, Some(2_050)).unwrap();
    assert!(loss.lag_ms[2] <= 1_000 && loss.wait_ms[2] <= 4_500, "{loss:?}");
}

#[test]
fn a_lone_follower_finds_the_nearest_producer() {
    assert_eq!(settled(4, 1).shape().1, 0);
}

#[test]
fn followers_keep_up_with_twenty_thousand_a_second() {
    let findings = settled(13, 40).load(20_000, 8_000, None).unwrap();
    assert!(findings.lag_ms[2] <= 1_000, "{findings:?}");
}
