//! TLS towards the agency's own tools, with ordinary certificates.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use rustls::{
    RootCertStore, ServerConfig,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    server::WebPkiClientVerifier,
};

use crate::StartError;

/// PEM files.
#[derive(Clone, Debug)]
pub struct Tls {
    pub certificate: PathBuf,
    pub key: PathBuf,
}

impl Tls {
    /// With `client_ca`, only those who hold a certificate that it has issued may connect.
    pub(crate) fn config(&self, client_ca: Option<&Path>) -> Result<ServerConfig, StartError> {
        #[allow(deprecated, reason = "ring builds anywhere, and the servers use it too")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let clients = match client_ca {
            None => WebPkiClientVerifier::no_client_auth(),
            Some(path) => {
                let mut roots = RootCertStore::empty();
                roots.add_parsable_certificates(certificates(path)?);
                let builder =
                    WebPkiClientVerifier::builder_with_provider(roots.into(), provider.clone());
                builder.build().map_err(about(path))?
            }
        };
        let key = PrivateKeyDer::from_pem_file(&self.key).map_err(about(&self.key))?;
        ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .expect("ring has the default versions")
            .with_client_cert_verifier(clients)
            .with_single_cert(certificates(&self.certificate)?, key)
            .map_err(about(&self.certificate))
    }
}

fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, StartError> {
    CertificateDer::pem_file_iter(path).and_then(Iterator::collect).map_err(about(path))
}

fn about<E: ToString>(path: &Path) -> impl FnOnce(E) -> StartError {
    move |error| StartError::File { path: path.into(), problem: error.to_string() }
}
