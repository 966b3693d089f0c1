//! TLS to S3 and etcd. Certificate files are read at each handshake, so that renewing them needs no restart.

use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{ResolvesClientCert, WebPkiServerVerifier, verify_server_name};
use rustls::crypto::{CryptoProvider, verify_tls12_signature, verify_tls13_signature};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::sign::CertifiedKey;
use rustls::{CertificateError, ClientConfig, DigitallySignedStruct, RootCertStore, SignatureScheme};

use crate::settings::Settings;
use crate::{Error, Result};

/// The variables that name a service's PEM files, and its protocol.
pub struct Service {
    pub authorities: &'static str,
    /// The client's certificate and its key.
    pub identity: Option<[&'static str; 2]>,
    pub protocol: &'static [u8],
}

/// Without a file of authorities it trusts the system's. This reads files, so it blocks.
pub fn configuration(service: &Service, settings: &Settings) -> Result<ClientConfig> {
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let file = |variable| settings.get(variable).map(|path| PemFile { variable, path: path.into() });
    let verifier: Arc<dyn ServerCertVerifier> = match file(service.authorities) {
        Some(file) => {
            file.certificates()?;
            Arc::new(Authorities { file, provider: provider.clone() })
        }
        None => {
            let system = rustls_platform_verifier::Verifier::new(provider.clone());
            Arc::new(system.map_err(|error| Error::refused(service.authorities, error))?)
        }
    };
    let builder = ClientConfig::builder_with_provider(provider.clone()).with_safe_default_protocol_versions();
    let builder =
        builder.expect("the provider has them").dangerous().with_custom_certificate_verifier(verifier);
    let mut configuration = match service.identity.map(|names| (names, names.map(file))) {
        None | Some((_, [None, None])) => builder.with_no_client_auth(),
        Some((_, [Some(certificate), Some(key)])) => {
            let identity = Identity { certificate, key, provider, last: Mutex::default() };
            identity.load()?;
            builder.with_client_cert_resolver(Arc::new(identity))
        }
        Some((names, _)) => return Err(Error::refused(names.join(" and "), "set both or neither")),
    };
    configuration.alpn_protocols = vec![service.protocol.to_vec()];
    // A resumed session would present the old certificate.
    configuration.resumption = rustls::client::Resumption::disabled();
    Ok(configuration)
}

#[derive(Debug)]
struct PemFile {
    variable: &'static str,
    path: PathBuf,
}

impl PemFile {
    fn refuse(&self, cause: impl std::fmt::Display) -> Error {
        Error::refused(format!("{}={}", self.variable, self.path.display()), cause)
    }

    fn certificates(&self) -> Result<Vec<CertificateDer<'static>>> {
        let read = CertificateDer::pem_file_iter(&self.path).and_then(Iterator::collect::<Result<Vec<_>, _>>);
        let read = Some(read.map_err(|error| self.refuse(error))?).filter(|read| !read.is_empty());
        read.ok_or_else(|| self.refuse("expected a file of PEM certificates"))
    }
}

#[derive(Debug)]
struct Identity {
    certificate: PemFile,
    key: PemFile,
    provider: Arc<CryptoProvider>,
    /// The last pair that matched. The files are renewed one by one.
    last: Mutex<Option<Arc<CertifiedKey>>>,
}

impl Identity {
    fn load(&self) -> Result<()> {
        let key = PrivateKeyDer::from_pem_file(&self.key.path).map_err(|error| self.key.refuse(error))?;
        let pair = CertifiedKey::from_der(self.certificate.certificates()?, key, &self.provider);
        *self.last.lock().expect("no holder panics") =
            Some(pair.map_err(|error| self.key.refuse(error))?.into());
        Ok(())
    }
}

impl ResolvesClientCert for Identity {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        if let Err(error) = self.load() {
            tracing::warn!(
                "{error}; the earlier certificate is used, so mend that or restart before it expires"
            );
        }
        self.last.lock().expect("no holder panics").clone()
    }

    fn has_certs(&self) -> bool {
        true
    }
}

#[derive(Debug)]
struct Authorities {
    file: PemFile,
    provider: Arc<CryptoProvider>,
}

impl ServerCertVerifier for Authorities {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        chain: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        let general = |error: &dyn std::fmt::Display| rustls::Error::General(error.to_string());
        let trusted = self.file.certificates().map_err(|error| general(&error))?;
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(trusted.iter().cloned());
        let verifier =
            WebPkiServerVerifier::builder_with_provider(roots.into(), self.provider.clone()).build();
        match verifier.map_err(|error| general(&error))?.verify_server_cert(
            certificate,
            chain,
            name,
            ocsp,
            now,
        ) {
            // `openssl req -x509` marks its certificate as an authority's, which webpki refuses from a server,
            // after checking its dates. One that is in the file itself needs only the right name.
            Err(rustls::Error::InvalidCertificate(CertificateError::Other(_)))
                if trusted.contains(certificate) =>
            {
                verify_server_name(&ParsedCertificate::try_from(certificate)?, name)?;
                Ok(ServerCertVerified::assertion())
            }
            verdict => verdict,
        }
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls12_signature(
            message,
            certificate,
            signature,
            &self.provider.signature_verification_algorithms,
        )
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls13_signature(
            message,
            certificate,
            signature,
            &self.provider.signature_verification_algorithms,
        )
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.provider.signature_verification_algorithms.supported_schemes()
    }
}
