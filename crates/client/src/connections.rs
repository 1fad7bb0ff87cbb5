//! How a network's validators are called, and whose certificates are believed.
//!
//! No proof rests on TLS. It keeps whoever is on the path from reading, and from speaking for a third
//! of the validators where there is no proof.

use crate::{Carrier, Error, IDLE_CONNECTIONS, IDLE_TIME, resolver::Resolver};
use futures::{FutureExt, TryFutureExt, future};
use lattice_protocol::ValidatorSet;
use parking_lot::Mutex;
use reqwest::{ClientBuilder, Url};
use rustls::{
    ClientConfig, RootCertStore,
    crypto::aws_lc_rs::default_provider,
    pki_types::{CertificateDer, pem::PemObject},
};
use std::{
    path::Path,
    sync::{Arc, LazyLock},
    time::{Duration, Instant},
};

/// Names a PEM file of authorities that are believed beside the system's.
const CA_FILE: &str = "LATTICE_CA_FILE";
const WARN_EVERY: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, thiserror::Error)]
#[error("{CA_FILE} names {0}")]
pub struct BadAuthorities(String);

static AUTHORITIES: LazyLock<Result<Arc<RootCertStore>, BadAuthorities>> = LazyLock::new(|| {
    let mut roots = RootCertStore::empty();
    if let Some(file) = std::env::var_os(CA_FILE).filter(|file| !file.is_empty()) {
        let bad = |why| BadAuthorities(format!("{}: {why}", file.display()));
        roots = private_authorities(file.as_ref()).map_err(bad)?;
    }
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    Ok(roots.into())
});

fn private_authorities(file: &Path) -> Result<RootCertStore, Box<dyn std::error::Error>> {
    let mut roots = RootCertStore::empty();
    for certificate in CertificateDer::pem_slice_iter(lattice_files::read_text(file)?.as_bytes()) {
        roots.add(certificate?)?;
    }
    if roots.is_empty() { Err("expected certificates in PEM".into()) } else { Ok(roots) }
}

/// The settings for calling this network. Authorities are read only if it has an `https://` URL.
pub fn connections(validator_set: &ValidatorSet) -> Result<ClientBuilder, BadAuthorities> {
    connections_to(&validator_set.genesis().apis())
}

fn connections_to(apis: &[String]) -> Result<ClientBuilder, BadAuthorities> {
    let mut roots = Arc::new(RootCertStore::empty());
    for url in apis.iter().flat_map(|api| Url::parse(api)) {
        Resolver::expect(&url);
        if url.scheme() == "https" {
            roots = AUTHORITIES.clone()?;
        }
    }
    Ok(believing(roots))
}

fn believing(roots: Arc<RootCertStore>) -> ClientBuilder {
    let tls = ClientConfig::builder_with_provider(default_provider().into())
        .with_safe_default_protocol_versions()
        .expect("the provider has them")
        .with_root_certificates(roots)
        .with_no_client_auth();
    reqwest::Client::builder()
        .tls_backend_preconfigured(tls)
        .no_proxy()
        .dns_resolver(Resolver)
        .redirect(reqwest::redirect::Policy::none())
        .tcp_nodelay(true)
        .pool_max_idle_per_host(IDLE_CONNECTIONS)
        .pool_idle_timeout(IDLE_TIME)
}

fn build(settings: ClientBuilder) -> reqwest::Client {
    settings.build().expect("these settings need nothing more from the machine")
}

/// It believes no certificate.
pub(crate) fn http() -> reqwest::Client {
    build(believing(RootCertStore::empty().into()))
}

pub(crate) fn pool(validator_set: &ValidatorSet) -> Carrier {
    pool_for(&validator_set.genesis().apis())
}

pub(crate) fn pool_for(apis: &[String]) -> Carrier {
    match connections_to(apis).map(build) {
        Ok(pool) => Arc::new(move |request| pool.execute(request).map_err(explain).boxed()),
        Err(bad) => Arc::new(move |_| future::err(Error::Unreachable(bad.to_string())).boxed()),
    }
}

/// Only people can mend a certificate, so they must hear of it even while the caller keeps trying.
fn explain(error: reqwest::Error) -> Error {
    let server = error.url().map(|url| url.origin().ascii_serialization()).unwrap_or_default();
    let why = match error.into() {
        Error::Unreachable(why) if why.starts_with("invalid peer certificate") => why,
        other => return other,
    };
    let why = why.replace("UnknownIssuer", &format!("its authority is unknown; see {CA_FILE}"));
    static WARNED: Mutex<Option<Instant>> = Mutex::new(None);
    let mut warned = WARNED.lock();
    if warned.is_none_or(|at| at.elapsed() >= WARN_EVERY) {
        *warned = Some(Instant::now());
        tracing::warn!("cannot call {server}: {why}");
    }
    Error::Unreachable(why)
}
