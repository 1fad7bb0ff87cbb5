//! How a network's validators are called.
//!
//! No answer rests on TLS, since each has a proof or a signature. It keeps whoever is on the path from
//! reading.

use crate::{
    Carrier, Error,
    authorities::{self, BadAuthorities, CA_FILE},
    carrier,
    resolver::Resolver,
    sockets::Connector,
};
use futures::{FutureExt, TryFutureExt, future};
use hyper_rustls::HttpsConnector;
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

fn tls(roots: Arc<RootCertStore>) -> ClientConfig {
    ClientConfig::builder_with_provider(default_provider().into())
        .with_safe_default_protocol_versions()
        .expect("the provider has them")
        .with_root_certificates(roots)
        .with_no_client_auth()
}

fn believing(roots: Arc<RootCertStore>) -> ClientBuilder {
    reqwest::Client::builder()
        .tls_backend_preconfigured(tls(roots))
        .no_proxy()
        .dns_resolver(Resolver)
        .redirect(reqwest::redirect::Policy::none())
        .tcp_nodelay(true)
}

/// It believes no certificate.
pub(crate) fn http() -> reqwest::Client {
    believing(RootCertStore::empty().into()).build().expect("it needs nothing from the machine")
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
            let new = || carrier(HttpsConnector::from((Connector, tls(roots.clone()))));
            let (_, pool): &(_, Carrier) = kept.get_or_insert_with(|| (roots.clone(), new()));
            let server = request.url().clone();
            pool(request).map_err(move |error| explain(&server, error)).boxed()
        }
        Err(bad) => future::err(Error::Unreachable(bad.to_string())).boxed(),
    })
}

/// Only people can mend a certificate, so they must hear of it even while the caller keeps trying.
fn explain(server: &Url, error: Error) -> Error {
    let why = match error {
        Error::Unreachable(why) if why.starts_with("invalid peer certificate") => why,
        other => return other,
    };
    let why = why.replace("UnknownIssuer", &format!("its authority is unknown; see {CA_FILE}"));
    static WARNED: Mutex<Option<Instant>> = Mutex::new(None);
    let mut warned = WARNED.lock();
    if warned.is_none_or(|at| at.elapsed() >= WARN_EVERY) {
        *warned = Some(Instant::now());
        tracing::warn!("cannot call {}: {why}", server.origin().ascii_serialization());
    }
    Error::Unreachable(why)
}
