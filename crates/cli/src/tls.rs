//! The options of commands that set up a server.

use lattice_http::server::TlsFiles;
use std::{
    io,
    path::{PathBuf, absolute},
};

#[derive(Clone, clap::Args)]
pub struct Options {
    /// Serve HTTPS with this chain of certificates, in PEM. A renewed one is taken up by itself
    // HTTPS hides tokens and bundles from the path, and lets pages that came by HTTPS read. It is off
    // because it needs a certificate. Turn it on wherever no proxy does it and callers are on other
    // machines. `journal/decisions/network/https.md` has its cost.
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_certificate: Option<PathBuf>,
    /// That certificate's private key, in PEM
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    tls_key: Option<PathBuf>,
}

impl Options {
    pub fn files(self) -> io::Result<Option<TlsFiles>> {
        let Some((certificate, key)) = self.tls_certificate.zip(self.tls_key) else {
            return Ok(None);
        };
        Ok(Some(TlsFiles { certificate: absolute(certificate)?, key: absolute(key)? }))
    }
}
