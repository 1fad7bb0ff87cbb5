//! The way to a gateway. Whoever reads its token can have blocks signed.

use crate::authorities;
use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use reqwest::{Client, Method, RequestBuilder, Url, redirect::Policy};
use rustls::{ClientConfig, RootCertStore};
use std::{net::IpAddr, path::PathBuf, sync::Arc, time::Duration};

pub struct Path {
    url: Url,
    token_file: Option<PathBuf>,
    /// With the authorities that it believes.
    client: Mutex<Option<(Arc<RootCertStore>, Client)>>,
    no_roots: Arc<RootCertStore>,
}

impl Path {
    pub fn new(url: Url, token_file: Option<PathBuf>, allows_plain_http: bool) -> Result<Self> {
        ensure!(["http", "https"].contains(&url.scheme()), "{url} is no http:// or https:// URL");
        let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
        let is_near =
            host == "localhost" || host.parse::<IpAddr>().is_ok_and(|it| it.is_loopback());
        ensure!(
            token_file.is_none() || url.scheme() == "https" || is_near || allows_plain_http,
            "the token would go to {url} in plain text. Use https://, or give --plain-http if \
             nobody else can read that network"
        );
        let no_roots = RootCertStore::empty().into();
        let path = Self { url, token_file, client: None.into(), no_roots };
        // A wrong file is an error at once.
        path.request(Method::GET, "").map(drop).map(|()| path)
    }

    /// The token is read each time, since a gateway on a new disk writes another.
    pub fn request(&self, method: Method, route: &str) -> Result<RequestBuilder> {
        let url = format!("{}/v1/{route}", self.url.as_str().trim_end_matches('/'));
        let request = self.client()?.request(method, url);
        let Some(file) = &self.token_file else { return Ok(request) };
        let token = lattice_files::read_text(file);
        let token = token.with_context(|| format!("cannot read {}", file.display()))?;
        Ok(request.bearer_auth(token.trim()))
    }

    /// Other authorities get another, so no connection outlives the one that vouched for it.
    fn client(&self) -> Result<Client> {
        let is_secure = self.url.scheme() == "https";
        let roots = if is_secure { authorities::newest()? } else { self.no_roots.clone() };
        let mut kept = self.client.lock();
        if let Some((_, client)) = kept.as_ref().filter(|(old, _)| Arc::ptr_eq(old, &roots)) {
            return Ok(client.clone());
        }
        #[allow(deprecated, reason = "it is the provider that this reqwest is built with")]
        let tls =
            ClientConfig::builder_with_provider(rustls::crypto::ring::default_provider().into());
        let tls = tls.with_safe_default_protocol_versions()?.with_root_certificates(roots.clone());
        let client = Client::builder().use_preconfigured_tls(tls.with_no_client_auth());
        let client = client.no_proxy().redirect(Policy::none()).tcp_nodelay(true);
        let client = client.timeout(Duration::from_millis(2 * super::WAIT_MS)).build()?;
        Ok(kept.insert((roots, client)).1.clone())
    }
}
