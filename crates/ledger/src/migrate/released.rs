//! The treasury modules of each release, known by their hashes.

use marrowgate_types::Hash;

/// The hashes of a release's register, fund and ballots.
pub(super) struct Released(pub(super) [&'static str; 3]);

/// One of a treasury's contracts.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Part {
    Register,
    Fund,
    Ballots,
}

impl Released {
    /// The part whose module has this hash.
    pub(super) fn part(&self, code_hash: Hash) -> Option<Part> {
        let at =
            self.0.iter().position(|hex| hex.parse::<Hash>().is_ok_and(|it| it == code_hash))?;
        Some([Part::Register, Part::Fund, Part::Ballots][at])
    }
}

/// Release 0.1.0.
pub(super) const FIRST: Released = Released([
    "5db5999a3fe2144c91431b313b5bdd7171caecc14271c181768a1e2b906454db",
    "9b3df2d4b0a7261960deb4ca287f57e99462bccceaf811121b3d1bf20e7f28e2",
    "f9dd9ed74f34482b6c6c1139d7ab1f3a736283de41524da9e4df1d5669728d11",
]);

/// Release 0.2.0.
pub(super) const SECOND: Released = Released([
    "f3051594aa2c595b6beaadaef8e5c24bcbbb010f266dd9db976c160616534f3f",
    "326a809fa1c49a94bb41c587928dd4841fe1233b1b3c97a9368a5b059b1be4e8",
    "0ee54be1252673d7ab9de5c24c11c785a92b92ea13cc786087e04c97e8ca578a",
]);

/// Release 0.3.0.
pub(super) const THIRD: Released = Released([
    "1a1680bcf69b9b7fc2416f9777618ea5718052f785975a2b6ed3201fb91612c2",
    "7af2f65d3123d23f3a15b0487ee901ddba3cb4c16303c922bd7c0a94db1de45e",
    "47799b37c7d9bfc9eed3c6203adab39c6687d9b0ac4bca445f1c2dd7fd029cb1",
]);

/// Release 0.4.0.
pub(super) const FOURTH: Released = Released([
    "a2ad6c820f7f46e3b238b08f29f858aa6becdf3a45c9c06d09c36500d38fdd6f",
    "971dbef6d8db8c52391ede7f6ab77b70bd157ec9a4e6f97b34e59be0eb928a58",
    "fd3a88fb6c9239af5adf42a39024ca160afcdbbabb15f854654cb966de9e5cc4",
]);

/// Release 0.5.0.
pub(super) const FIFTH: Released = Released([
    "7e260ed33204f7b545a40d07bf2476258fd45d4c9d5ca4dc7ddd1f8fb48848f7",
    "ef240e640fa5b8fd96f13623b66222c84b455211c024d466fec4193143a74d97",
    "b62c12368ecbc9eea88adcfd7a68efcfc13dbff4b5a46c795575322b3f4341f4",
]);

/// Release 0.6.0.
pub(super) const SIXTH: Released = Released([
    "ee5143de6b9de24242d483d42eac0d2e76c1307ce5bebb1403da83e3ef0cbb11",
    "3585b4544aadea5f717f8915fcef9b1ed37abea66f41668724e0f5c87d1c9570",
    "fa229634e5d1f9fa6254472309edf6d09ee72f1295f1131dec02ce2d2a165328",
]);
