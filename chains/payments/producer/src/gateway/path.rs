//! The way to a gateway. Whoever reads its token can have blocks signed, so that never crosses a
//! network in plain text unless the caller says so.

use std::{fs, io, net::IpAddr, path::Path};

use reqwest::{Certificate, Client, ClientBuilder, Url};

use super::Gateway;
use crate::Error;

fn is_loopback(url: &str) -> bool {
    let Some(host) = Url::parse(url).ok().and_then(|it| it.host_str().map(str::to_owned)) else {
        return false;
    };
    host == "localhost"
        || host.trim_matches(['[', ']']).parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}

/// A proxy from the environment would take a request for this machine across the network.
fn builder(url: &str) -> ClientBuilder {
    if is_loopback(url) { Client::builder().no_proxy() } else { Client::builder() }
}

impl Gateway {
    /// The token is needed only if the gateway demands one.
    ///
    /// # Panics
    /// If the system's TLS cannot be set up, as [`Client::new`] does.
    pub fn new(url: &str, chain: &str, token: Option<String>) -> Self {
        let http = builder(url).build().expect("TLS can be set up");
        let url = url.trim_end_matches('/').into();
        Self { http, url, chain: chain.into(), token, allows_plain_http: false }
    }

    /// Believes the authorities in this PEM file beside the system's.
    ///
    /// # Errors
    /// If the file cannot be read, or has no certificate.
    pub fn trusting(self, path: &Path) -> Result<Self, Error> {
        let read = || {
            let all =
                Certificate::from_pem_bundle(&fs::read(path)?).ok().filter(|it| !it.is_empty());
            let all = all.ok_or_else(|| io::Error::other("expected certificates in PEM"))?;
            builder(&self.url).tls_certs_merge(all).build().map_err(io::Error::other)
        };
        let http = read().map_err(|cause| Error::File { path: path.into(), cause })?;
        Ok(Self { http, ..self })
    }

    /// Whether the token may go to another machine by `http://`. By default it may not.
    #[must_use]
    pub fn allowing_plain_http(self, allows_plain_http: bool) -> Self {
        Self { allows_plain_http, ..self }
    }

    /// Every request checks this first.
    ///
    /// # Errors
    /// [`Error::PlainText`] if a request would show the token to the network.
    pub fn vet_path(&self) -> Result<(), Error> {
        let is_plain = Url::parse(&self.url).is_ok_and(|it| it.scheme() == "http");
        if self.token.is_some() && is_plain && !is_loopback(&self.url) && !self.allows_plain_http {
            return Err(Error::PlainText(self.url.clone()));
        }
        Ok(())
    }
}
