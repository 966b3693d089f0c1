//! TLS 1.3 in which both sides prove that they hold the cluster's key.
//!
//! The certificate is the bare public key (RFC 7250), so it has no names to match and no dates for a
//! wrong clock to trip over.

use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{
    CryptoProvider, WebPkiSupportedAlgorithms, aws_lc_rs, verify_tls13_signature_with_raw_key,
};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, SubjectPublicKeyInfoDer, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, ServerConfig,
    SignatureScheme,
};
use tokio_rustls::{TlsAcceptor, TlsConnector};

/// The first byte that a TLS client sends.
pub const HANDSHAKE_RECORD: u8 = 0x16;

pub struct Configuration {
    pub connector: TlsConnector,
    pub acceptor: TlsAcceptor,
}

impl Configuration {
    pub fn new(pkcs8: &[u8]) -> Result<Self, Error> {
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256],
            kx_groups: vec![aws_lc_rs::kx_group::X25519],
            ..aws_lc_rs::default_provider()
        });
        let private_key = aws_lc_rs::sign::any_eddsa_type(&PrivatePkcs8KeyDer::from(pkcs8))?;
        let public_key = private_key.public_key().expect("an Ed25519 key has a public half").into_owned();
        let identity = Arc::new(CertifiedKey::new(vec![public_key.to_vec().into()], private_key));
        let verifier =
            Arc::new(ClusterKey { public_key, algorithms: provider.signature_verification_algorithms });

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(verifier.clone())
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(identity.clone())));
        client.resumption = Resumption::disabled();

        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(identity)));
        server.session_storage = Arc::new(NoServerSessionStorage {});
        server.send_tls13_tickets = 0;

        Ok(Self { connector: Arc::new(client).into(), acceptor: Arc::new(server).into() })
    }
}

/// Accepts one public key and no other.
#[derive(Debug)]
struct ClusterKey {
    public_key: SubjectPublicKeyInfoDer<'static>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl ClusterKey {
    fn recognize(&self, presented: &CertificateDer<'_>) -> Result<(), Error> {
        let ours = presented.as_ref() == self.public_key.as_ref();
        ours.then_some(()).ok_or(CertificateError::UnknownIssuer.into())
    }
}

/// The methods that rustls's two verifier traits have in common.
macro_rules! verify_signatures {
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
            verify_tls13_signature_with_raw_key(message, &self.public_key, signature, &self.algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for ClusterKey {
    fn verify_server_cert(
        &self,
        presented: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.recognize(presented).map(|()| ServerCertVerified::assertion())
    }

    verify_signatures!();
}

impl ClientCertVerifier for ClusterKey {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        presented: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.recognize(presented).map(|()| ClientCertVerified::assertion())
    }

    verify_signatures!();
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Credentials;

    /// A real client gives up on a server of another cluster before the server sees its key, so these
    /// clients are built to trust the server.
    #[tokio::test]
    async fn the_server_admits_only_a_client_with_the_private_key() {
        let (cluster, other) = (Credentials::generate(), Credentials::generate());
        let key = |credentials: &Credentials| {
            aws_lc_rs::sign::any_eddsa_type(&credentials.0.pkcs8[..].into()).unwrap()
        };
        for (shown, held, admitted) in
            [(&cluster, &cluster, true), (&other, &other, false), (&cluster, &other, false)]
        {
            let identity =
                CertifiedKey::new(vec![key(shown).public_key().unwrap().to_vec().into()], key(held));
            let mut client = ClientConfig::clone(cluster.0.tls.connector.config());
            client.client_auth_cert_resolver =
                Arc::new(AlwaysResolvesClientRawPublicKeys::new(identity.into()));
            let (near, far) = tokio::io::duplex(4096);
            let dial = TlsConnector::from(Arc::new(client)).connect("kahn".try_into().unwrap(), near);
            let (_client, server) = tokio::join!(dial, cluster.0.tls.acceptor.accept(far));
            assert_eq!(server.is_ok(), admitted);
        }
    }
}
