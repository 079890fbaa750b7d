//! The follower tree of up to 3,000 real replicas in virtual time, on ordinary links: its shape, its lag
//! under load, and what happens when a fifth of the followers vanish.
//!
//! `cargo run --release -p marrowgate-sim --example tree -- [PRODUCERS] [FOLLOWERS] [RATE] [MAX_FOLLOWERS] [SEED]`
//!
//! Signatures and execution take no time, so the figures are those of the protocol and the links alone.
//! At full size it needs about 20 GB of memory.

use marrowgate_replica::Settings;
use marrowgate_sim::{Checked, Survey};
use tracing_subscriber::EnvFilter;

const DIAL_MS: u64 = 400;
const SETTLING_MS: u64 = 60_000;
const LOAD_MS: u64 = 6_000;
/// The loss comes at the worst moment, which is just as a block goes down the tree.
const LOSS_MS: u64 = 2_050;

fn main() -> Checked {
    let logger = tracing_subscriber::fmt().with_env_filter(EnvFilter::from_default_env());
    logger.with_writer(std::io::stderr).without_time().init();
    let argument = |at, default: u64| {
        std::env::args().nth(at).map_or(default, |text| text.parse().expect("give numbers"))
    };
    let (producers, followers, rate) = (argument(1, 60), argument(2, 2_940), argument(3, 2_000));
    let max_followers = argument(4, Settings::default().max_followers.into()) as u16;
    let settings = Settings { max_followers, cache_bytes: 1 << 20, ..Settings::default() };
    let mut survey =
        Survey::new(producers as usize, followers as usize, settings, DIAL_MS, argument(5, 1))?;
    let show_shape = |survey: &Survey| {
        let (depths, far) = survey.shape();
        println!("  followers by depth {depths:?}; {far} are fed from another site");
    };
    if followers == 0 {
        survey.rest(SETTLING_MS / 10)?;
        println!("through all producers: {:?}", survey.load(rate, LOAD_MS, None)?);
        return Ok(());
    }
    survey.rest(SETTLING_MS)?;
    show_shape(&survey);
    println!("steady: {:?}", survey.load(rate, LOAD_MS, None)?);
    println!("a fifth lost: {:?}", survey.load(rate, LOAD_MS * 2 / 3, Some(LOSS_MS))?);
    show_shape(&survey);
    Ok(())
}
