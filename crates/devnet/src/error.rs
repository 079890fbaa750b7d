//! What can go wrong with a devnet.

use std::io;
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::time::Duration;

use marrowgate_keyfile::KeyFileError;
use marrowgate_node::{BadEndpoint, HomeError};
use marrowgate_types::BadGenesis;

/// The result of most things done to a devnet.
pub type Result<T> = std::result::Result<T, DevnetError>;

/// Why a devnet did not do as it was asked.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum DevnetError {
    #[error("these parameters cannot start a chain")]
    Genesis(#[from] BadGenesis),
    #[error("{0} already holds keys or homes: choose an empty folder for a new devnet")]
    Occupied(PathBuf),
    #[error("a devnet is already running in {0}: stop it first, or choose another folder")]
    InUse(PathBuf),
    #[error("port {0} is in use: choose another base port, or none")]
    PortTaken(u16),
    #[error("there are not {0} ports to be had: run fewer nodes, or choose another base port")]
    NoPorts(usize),
    #[error("there are {hosts} hosts for {nodes} nodes: name one for each, repeating as needed")]
    Hosts { hosts: usize, nodes: usize },
    #[error("node {0} is running, and must be stopped first")]
    Running(usize),
    #[error("node {0} is not running")]
    NotRunning(usize),
    #[error("node {index} has stopped ({status}). Its log ends:\n{log}")]
    Stopped { index: usize, status: ExitStatus, log: String },
    #[error("node {index} was not ready after {waited:?}. Its log ends:\n{log}")]
    NotReady { index: usize, waited: Duration, log: String },
    #[error(transparent)]
    Endpoint(#[from] BadEndpoint),
    #[error(transparent)]
    Home(#[from] HomeError),
    #[error(transparent)]
    Key(#[from] KeyFileError),
    #[error("cannot use {path}")]
    Io { path: PathBuf, source: io::Error },
}

pub(super) fn at(path: &Path) -> impl Fn(io::Error) -> DevnetError {
    move |source| DevnetError::Io { path: path.into(), source }
}
