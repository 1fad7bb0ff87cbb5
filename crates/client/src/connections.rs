//! How a network's validators are called.
//!
//! No answer rests on TLS, since each has a proof or a signature. It keeps whoever is on the path from
//! reading.

use crate::{
    Carrier, Error, IDLE_CONNECTIONS, IDLE_TIME,
    authorities::{self, BadAuthorities, CA_FILE},
    resolver::Resolver,
};
use futures::{FutureExt, TryFutureExt, future};
use lattice_protocol::ValidatorSet;
use parking_lot::Mutex;
use reqwest::{ClientBuilder, Url};
use rustls::{ClientConfig, RootCertStore, crypto::aws_lc_rs::default_provider};
use std::{
    sync::Arc,
    time::{Duration, Instant},
};

const WARN_EVERY: Duration = Duration::from_secs(60);

/// The settings for calling this network. Authorities are read only if it has an `https://` URL.
pub fn connections(validator_set: &ValidatorSet) -> Result<ClientBuilder, BadAuthorities> {
    Ok(believing(roots_for(&validator_set.genesis().apis())()?))
}

/// Gives the authorities that these URLs need at any time.
fn roots_for(apis: &[String]) -> impl Fn() -> Result<Arc<RootCertStore>, BadAuthorities> + use<> {
    let urls = Vec::from_iter(apis.iter().flat_map(|api| Url::parse(api)));
    urls.iter().for_each(Resolver::expect);
    let has_tls = urls.iter().any(|url| url.scheme() == "https");
    let none = Arc::new(RootCertStore::empty());
    move || if has_tls { authorities::newest() } else { Ok(none.clone()) }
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

/// Other authorities get another pool, so no request goes over a connection that a removed one vouched for.
pub(crate) fn pool_for(apis: &[String]) -> Carrier {
    let (roots, kept) = (roots_for(apis), Mutex::new(None));
    Arc::new(move |request| match roots() {
        Ok(roots) => {
            let mut kept = kept.lock();
            kept.take_if(|(old, _)| !Arc::ptr_eq(old, &roots));
            let (_, pool) = kept.get_or_insert_with(|| (roots.clone(), build(believing(roots))));
            pool.execute(request).map_err(explain).boxed()
        }
        Err(bad) => future::err(Error::Unreachable(bad.to_string())).boxed(),
    })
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
