//! What the unit tests of several parts share.

use marrowgate_types::{Address, Epochs, Genesis, Params, Producer, Rules, SecretKey, Timestamp};

/// The epochs of a new chain with so many `producers`.
pub(crate) fn epochs(producers: usize, params: Params) -> Epochs {
    let producer = |at: usize| Producer {
        name: format!("p{at}"),
        key: SecretKey::from_seed([at as u8; 32]).address(),
    };
    Epochs::new(&Genesis {
        name: "test".into(),
        time: Timestamp(0),
        params,
        fee_account: Address([1; 32]),
        producers: (0..producers).map(producer).collect(),
        allocations: Vec::new(),
        rules: Some(Rules::CURRENT),
    })
}
