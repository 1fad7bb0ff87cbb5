//! HTTPS, with a certificate that may be renewed while the server runs.

use parking_lot::Mutex;
use rustls::{
    ServerConfig,
    crypto::aws_lc_rs::default_provider,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    server::{ClientHello, ResolvesServerCert},
    sign::CertifiedKey,
};
use serde::{Deserialize, Serialize};
use std::{
    path::{Path, PathBuf},
    sync::{Arc, Weak},
    thread,
    time::Duration,
};
use tokio_rustls::TlsAcceptor;

const READ_EVERY: Duration = Duration::from_secs(2);

/// Two PEM files, as an ACME client writes them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsFiles {
    /// The server's certificate, and then those that lead to its authority.
    pub certificate: PathBuf,
    pub key: PathBuf,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("cannot serve HTTPS with {file}: {why}")]
pub struct TlsError {
    file: PathBuf,
    why: String,
}

fn unfit(file: &Path, why: impl ToString) -> TlsError {
    TlsError { file: file.into(), why: why.to_string() }
}

impl TlsFiles {
    fn read(&self) -> Result<CertifiedKey, TlsError> {
        let Self { certificate, key } = self;
        let text = |file| lattice_files::read_text(file).map_err(|error| unfit(file, error));
        let chain: Result<Vec<_>, _> =
            CertificateDer::pem_slice_iter(text(certificate)?.as_bytes()).collect();
        let chain = chain.ok().filter(|chain| !chain.is_empty());
        let chain = chain.ok_or_else(|| unfit(certificate, "expected certificates in PEM"))?;
        let secret = PrivateKeyDer::from_pem_slice(text(key)?.as_bytes());
        let secret =
            secret.map_err(|_| unfit(key, "expected an unencrypted private key in PEM"))?;
        CertifiedKey::from_der(chain, secret, &default_provider()).map_err(|error| {
            unfit(key, format!("it does not fit {} ({error})", certificate.display()))
        })
    }

    /// Reads the files now, and again and again for as long as the result lives.
    pub fn watch(self) -> Result<Tls, TlsError> {
        let newest = Arc::new(Newest(Mutex::new(self.read()?.into())));
        let watched = Arc::downgrade(&newest);
        thread::spawn(move || self.keep_reading(watched));
        let config = ServerConfig::builder_with_provider(default_provider().into())
            .with_safe_default_protocol_versions()
            .expect("the provider has them")
            .with_no_client_auth()
            .with_cert_resolver(newest);
        Ok(Tls(Arc::new(config).into()))
    }

    /// A renewal writes one file after the other, so a pair that does not fit changes nothing.
    fn keep_reading(&self, watched: Weak<Newest>) {
        let mut last_error = None;
        while let Some(newest) = watched.upgrade() {
            let read = self.read().map(|key| newest.replace(key));
            if let Some(error) = read.as_ref().err().filter(|&it| Some(it) != last_error.as_ref()) {
                tracing::warn!("keeping the old certificate: {error}");
            }
            last_error = read.err();
            thread::sleep(READ_EVERY);
        }
    }
}

/// What a server needs for its handshakes.
#[derive(Clone)]
pub struct Tls(pub(super) TlsAcceptor);

#[derive(Debug)]
struct Newest(Mutex<Arc<CertifiedKey>>);

impl Newest {
    fn replace(&self, key: CertifiedKey) {
        let mut current = self.0.lock();
        if current.cert != key.cert {
            *current = key.into();
            tracing::info!("serving a renewed certificate");
        }
    }
}

impl ResolvesServerCert for Newest {
    fn resolve(&self, _: ClientHello) -> Option<Arc<CertifiedKey>> {
        Some(self.0.lock().clone())
    }
}
