//! TLS 1.3 with raw public keys (RFC 7250): each end proves the Ed25519 key that it greeted with.
//!
//! There are no certificates, authorities or resumed sessions. The application protocol that the
//! ends negotiate is the digest of both greetings, which puts them under both signatures.
//!
//! What TLS signs begins with 64 spaces, and no namespace of the chain's own statements does, so
//! one key can serve both.

use std::sync::Arc;

use marrowgate_types::{Address, Hash, SecretKey, encode};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, ring, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, NamedGroup,
    ServerConfig, SignatureScheme,
};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::greeting::{Greeting, HandshakeError};

/// The DER that RFC 8410 puts before an Ed25519 public key, and before a seed.
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
const SEED_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

pub(super) type Connection = tokio_rustls::TlsStream<TcpStream>;

/// This node's end of every handshake.
pub(super) struct Tls {
    provider: Arc<CryptoProvider>,
    key: Arc<CertifiedKey>,
}

impl Tls {
    pub(super) fn new(key: &SecretKey) -> Self {
        let seed = [SEED_PREFIX, &key.seed()].concat();
        let signer = ring::sign::any_eddsa_type(&seed.into()).expect("every seed is a key");
        let key = CertifiedKey::new(vec![public_key_der(key.address())], signer);
        #[allow(deprecated, reason = "ring lacks post-quantum secrecy, and links carry no secrets")]
        let mut provider = ring::default_provider();
        // The default, P-384, took most of a handshake's time, and is stronger than the keys that sign.
        // Merely putting X25519 first does not get it chosen. Every release offers it.
        provider.kx_groups.retain(|group| group.name() == NamedGroup::X25519);
        Self { provider: Arc::new(provider), key: Arc::new(key) }
    }

    /// Opens a connection, and returns it with the proven greeting of the other end.
    pub(super) async fn connect(
        &self,
        mut socket: TcpStream,
        ours: Greeting,
    ) -> Result<(Connection, Greeting), HandshakeError> {
        let theirs = ours.exchange(&mut socket).await?;
        self.connect_greeted(socket, ours, theirs).await
    }

    /// The costly part of [`Self::connect`], which follows the exchange of greetings.
    pub(super) async fn connect_greeted(
        &self,
        socket: TcpStream,
        ours: Greeting,
        theirs: Greeting,
    ) -> Result<(Connection, Greeting), HandshakeError> {
        let mut config = ClientConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(self.pin(theirs.key))
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(
                self.key.clone(),
            )));
        config.resumption = Resumption::disabled();
        config.alpn_protocols = vec![binding(&ours, &theirs)];
        let name = ServerName::from(socket.peer_addr()?.ip());
        let connection = TlsConnector::from(Arc::new(config)).connect(name, socket).await?;
        Ok((bound(connection.into())?, theirs))
    }

    /// Answers a connection, and returns it with the proven greeting of the other end.
    pub(super) async fn accept(
        &self,
        mut socket: TcpStream,
        ours: Greeting,
    ) -> Result<(Connection, Greeting), HandshakeError> {
        let theirs = ours.exchange(&mut socket).await?;
        let mut config = ServerConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(self.pin(theirs.key))
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(self.key.clone())));
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config.send_tls13_tickets = 0;
        config.alpn_protocols = vec![binding(&theirs, &ours)];
        let connection = TlsAcceptor::from(Arc::new(config)).accept(socket).await?;
        Ok((bound(connection.into())?, theirs))
    }

    fn pin(&self, key: Address) -> Arc<PinnedKey> {
        Arc::new(PinnedKey { der: public_key_der(key), provider: self.provider.clone() })
    }
}

fn public_key_der(key: Address) -> CertificateDer<'static> {
    [PUBLIC_KEY_PREFIX, &key.0].concat().into()
}

fn binding(dialler: &Greeting, listener: &Greeting) -> Vec<u8> {
    Hash::of(&encode(&(dialler, listener))).0.to_vec()
}

/// rustls refuses a different protocol, but lets the other end leave it out.
fn bound(connection: Connection) -> Result<Connection, Error> {
    let agreed = connection.get_ref().1.alpn_protocol().is_some();
    agreed.then_some(connection).ok_or(Error::NoApplicationProtocol)
}

/// Accepts one key and no other.
#[derive(Debug)]
struct PinnedKey {
    der: CertificateDer<'static>,
    provider: Arc<CryptoProvider>,
}

impl PinnedKey {
    fn check(&self, offered: &CertificateDer<'_>) -> Result<(), Error> {
        let mismatch = CertificateError::ApplicationVerificationFailure;
        (*offered == self.der).then_some(()).ok_or(mismatch.into())
    }
}

/// The methods that rustls asks of both kinds of verifier.
macro_rules! verify_ed25519_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls12NotOfferedOrEnabled.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            _: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = &self.provider.signature_verification_algorithms;
            let key = self.der.as_ref().into();
            verify_tls13_signature_with_raw_key(message, &key, signature, algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for PinnedKey {
    fn verify_server_cert(
        &self,
        offered: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check(offered).map(|()| ServerCertVerified::assertion())
    }

    verify_ed25519_signatures!();
}

impl ClientCertVerifier for PinnedKey {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        offered: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check(offered).map(|()| ClientCertVerified::assertion())
    }

    verify_ed25519_signatures!();
}
