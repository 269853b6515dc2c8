//! TLS towards the agency's own tools, with ordinary certificates.

use std::{
    fs, io,
    net::IpAddr,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use rcgen::{CertificateParams, DnType, ExtendedKeyUsagePurpose, KeyPair};
use rustls::{
    CertificateError, ClientConfig, RootCertStore, ServerConfig,
    crypto::CryptoProvider,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    server::{ClientHello, ResolvesServerCert, WebPkiClientVerifier},
    sign::CertifiedKey,
};

use crate::{StartError, private_file};

/// How often handshakes have the files read again.
const READ_EVERY: Duration = Duration::from_secs(1);

/// A certificate chain and its key, as PEM files.
#[derive(Clone, Debug)]
pub struct Tls {
    certificate: PathBuf,
    key: PathBuf,
    is_self_signed: bool,
}

impl Tls {
    /// With the operator's own certificate.
    pub fn given(certificate: PathBuf, key: PathBuf) -> Self {
        Self { certificate, key, is_self_signed: false }
    }

    /// With the certificate for loopback in this folder, which it makes if there is none. That is no
    /// authority's, so whoever trusts it trusts nothing but the gateway.
    pub fn self_signed(folder: &Path, listen: IpAddr) -> Result<Self, StartError> {
        let (certificate, key) = (folder.join("certificate.pem"), folder.join("tls.key"));
        let generate = || Ok(KeyPair::generate().map_err(io::Error::other)?.serialize_pem());
        let pair = KeyPair::from_pem(&private_file::read_or_create(&key, generate)?);
        let pair = pair.map_err(StartError::about(&key))?;
        // It is no secret, so its user may let others read it.
        if !certificate.exists() {
            let sign = || sign_for_loopback(&pair, listen).map_err(io::Error::other);
            private_file::read_or_create(&certificate, sign)?;
        }
        Ok(Self { certificate, key, is_self_signed: true })
    }

    /// The file that tools must be told to trust, unless the operator has given the certificate.
    pub fn self_signed_certificate(&self) -> Option<&Path> {
        self.is_self_signed.then_some(&self.certificate)
    }

    /// With `client_ca`, only those who hold a certificate that it has issued may connect.
    pub(crate) fn config(&self, client_ca: Option<&Path>) -> Result<ServerConfig, StartError> {
        let clients = match client_ca {
            None => WebPkiClientVerifier::no_client_auth(),
            Some(path) => {
                let builder = WebPkiClientVerifier::builder_with_provider(roots(path)?, provider());
                builder.build().map_err(StartError::about(path))?
            }
        };
        let served = Served { key: self.load()?, read: Instant::now(), problem: None };
        Ok(ServerConfig::builder_with_provider(provider())
            .with_safe_default_protocol_versions()
            .expect("ring has the default versions")
            .with_client_cert_verifier(clients)
            .with_cert_resolver(Arc::new(Renewing { files: self.clone(), served: served.into() })))
    }

    fn load(&self) -> Result<Arc<CertifiedKey>, StartError> {
        CertifiedKey::from_der(
            certificates(&self.certificate)?,
            private_key(&self.key)?,
            &provider(),
        )
        .map(Arc::new)
        .map_err(|error| StartError::about(&self.certificate)(in_plain_words(&error)))
    }

    /// For dialling, with this certificate, a server whose own was issued by `server_ca`.
    pub fn client_config(&self, server_ca: &Path) -> Result<ClientConfig, StartError> {
        ClientConfig::builder_with_provider(provider())
            .with_safe_default_protocol_versions()
            .expect("ring has the default versions")
            .with_root_certificates(roots(server_ca)?)
            .with_client_auth_cert(certificates(&self.certificate)?, private_key(&self.key)?)
            .map_err(|error| StartError::about(&self.certificate)(in_plain_words(&error)))
    }
}

/// Serves what the files hold now. While they are unusable, as in the middle of a renewal, it serves the
/// last pair that was not.
#[derive(Debug)]
struct Renewing {
    files: Tls,
    served: Mutex<Served>,
}

#[derive(Debug)]
struct Served {
    key: Arc<CertifiedKey>,
    read: Instant,
    /// What was last logged as wrong with the files.
    problem: Option<String>,
}

impl ResolvesServerCert for Renewing {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.current())
    }
}

impl Renewing {
    fn current(&self) -> Arc<CertifiedKey> {
        let mut served = self.served.lock().expect("nothing panics with the lock");
        if served.read.elapsed() >= READ_EVERY {
            let loaded = self.files.load().map_err(|error| error.to_string());
            match &loaded {
                Ok(key) if key.cert != served.key.cert => {
                    tracing::info!("a new certificate is being served");
                    served.key = key.clone();
                }
                Err(error) if served.problem.as_ref() != Some(error) => {
                    tracing::warn!(%error, "the certificate that was read earlier is still served");
                }
                _ => {}
            }
            (served.read, served.problem) = (Instant::now(), loaded.err());
        }
        served.key.clone()
    }
}

#[allow(deprecated, reason = "ring builds anywhere, and the servers use it too")]
fn provider() -> Arc<CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}

fn roots(path: &Path) -> Result<Arc<RootCertStore>, StartError> {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(certificates(path)?);
    Ok(roots.into())
}

fn sign_for_loopback(key: &KeyPair, listen: IpAddr) -> Result<String, rcgen::Error> {
    let mut names = Vec::from(["localhost", "127.0.0.1", "::1"].map(String::from));
    if listen.is_loopback() && !names.contains(&listen.to_string()) {
        names.push(listen.to_string());
    }
    let mut params = CertificateParams::new(names)?;
    // A store that trusts several finds each by its name.
    let name = format!("Baton gateway {:08x}", rand::random::<u32>());
    params.distinguished_name.push(DnType::CommonName, name);
    params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
    Ok(params.self_signed(key)?.pem())
}

fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, StartError> {
    let all = CertificateDer::pem_file_iter(path).and_then(Iterator::collect::<Result<Vec<_>, _>>);
    let all = Some(all.map_err(StartError::about(path))?).filter(|all| !all.is_empty());
    all.ok_or("it has no certificate in PEM").map_err(StartError::about(path))
}

fn private_key(path: &Path) -> Result<PrivateKeyDer<'static>, StartError> {
    let pem = fs::read(path).map_err(StartError::about(path))?;
    PrivateKeyDer::from_pem_slice(&pem).map_err(|error| {
        // Both of OpenSSL's forms have this word: PKCS #8 in its label, and the older in a header.
        StartError::about(path)(if String::from_utf8_lossy(&pem).contains("ENCRYPTED") {
            "the key is encrypted: decrypt it with `openssl pkey -in OLD -out NEW`".to_owned()
        } else {
            format!("it has no private key in PEM: {error}")
        })
    })
}

fn in_plain_words(error: &rustls::Error) -> String {
    match error {
        rustls::Error::InvalidCertificate(CertificateError::Other(cause))
            if cause.0.downcast_ref() == Some(&webpki::Error::UnsupportedCertVersion) =>
        {
            "it is not of X.509 version 3: have it issued again, with a subjectAltName".to_owned()
        }
        rustls::Error::InconsistentKeys(_) => "it is not the certificate of that key".to_owned(),
        other => other.to_string(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_renewed_pair_is_served_once_both_of_its_files_are_there() {
        let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [old, new] = folders
            .each_ref()
            .map(|it| Tls::self_signed(it.path(), [127, 0, 0, 1].into()).unwrap());
        let [before, after] = [&old, &new].map(|it| it.load().unwrap());
        let served = Served { key: before.clone(), read: Instant::now(), problem: None };
        let renewing = Renewing { files: old.clone(), served: served.into() };
        for (from, to, expected) in
            [(new.certificate, old.certificate, before), (new.key, old.key, after)]
        {
            fs::copy(from, to).unwrap();
            renewing.served.lock().unwrap().read -= READ_EVERY;
            assert_eq!(renewing.current().cert, expected.cert);
        }
    }
}
