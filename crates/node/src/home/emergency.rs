//! The file `restarts`, in which a home keeps its part in the emergency restarts of 0.4.0 and 0.5.0.

use std::fs;
use std::path::PathBuf;

use marrowgate_disk::{if_found, replace_file};
use marrowgate_replica::Restarts;
use marrowgate_replica::restart::{seal, unseal};
use marrowgate_types::Hash;

use super::{Home, HomeError, at, invalid};

const RESTARTS: &[u8] = b"marrowgate restarts 2\n";
const RESTARTS_1: &[u8] = b"marrowgate restarts 1\n";

fn decode(contents: &[u8]) -> Option<Restarts> {
    match unseal(RESTARTS, contents) {
        Some(value) => borsh::from_slice(value).ok(),
        None => Restarts::of_format_1(unseal(RESTARTS_1, contents)?),
    }
}

impl Home {
    fn restarts_file(&self) -> PathBuf {
        self.0.join("restarts")
    }

    pub(super) fn restarts(&self) -> Result<Restarts, HomeError> {
        let path = self.restarts_file();
        let Some(contents) = if_found(fs::read(&path)).map_err(at(&path))? else {
            return Ok(Restarts::default());
        };
        let restarts = decode(&contents);
        restarts
            .ok_or("it is damaged, or `marrowgate chain restart` did not write it")
            .map_err(invalid(&path))
    }

    /// Accepts the restarts with these `hashes`, and returns those that are new. The caller holds the lock.
    pub(crate) fn accept_restored(&self, mut hashes: Vec<Hash>) -> Result<Vec<Hash>, HomeError> {
        let (mut restarts, path) = (self.restarts()?, self.restarts_file());
        hashes.retain(|&hash| restarts.accept(hash));
        if !hashes.is_empty() {
            replace_file(&path, &seal(RESTARTS, &restarts)).map_err(at(&path))?;
        }
        Ok(hashes)
    }

    /// Lets the stopped node follow the emergency restart with this `hash`, when a peer shows it.
    pub fn accept_emergency_restart(&self, hash: Hash) -> Result<(), HomeError> {
        let _lock = self.lock()?;
        self.genesis()?;
        self.accept_restored(vec![hash]).map(drop)
    }
}

#[cfg(test)]
mod tests {
    use marrowgate_types::ProducerId;

    use super::*;

    #[test]
    fn the_restarts_of_the_fourth_release_keep_their_pledge_and_their_hashes() {
        let (pledge, accepted) = ((3_u64, vec![ProducerId(4)]), vec![Hash([7; 32])]);
        let none = Vec::<u8>::new();
        let old = seal(RESTARTS_1, &(Some(&pledge), &accepted, &none));
        let new = seal(RESTARTS, &(Some((&pledge, &none)), &accepted, &none));
        assert_eq!(seal(RESTARTS, &decode(&old).unwrap()), new);
    }
}
