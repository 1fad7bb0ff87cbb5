//! Where a validator's connections come from: two ports of its own, or its service.

use crate::{
    Config,
    tenancy::{Requests, Tenancy},
};
use anyhow::Context;
use axum::{Router, middleware::from_fn_with_state};
use futures::{StreamExt, stream};
use lattice_http::server::{Call, Tls, serve_calls};
use lattice_net::{
    mesh,
    sockets::{self, Callers, Transport},
};
use lattice_protocol::ValidatorSet;
use std::{convert::Infallible, num::NonZeroU32, sync::Arc};
use tokio::{net::TcpListener, runtime};

pub struct Ports {
    pub mesh: Callers,
    pub api: Api,
    pub tenancy: Option<Arc<Tenancy>>,
}

pub struct Api {
    callers: Callers,
    terms: (Option<Tls>, Option<NonZeroU32>),
    service: Option<(Arc<Tenancy>, Requests)>,
}

/// Call it within a tokio runtime.
pub fn listen_for_api(config: &Config) -> anyhow::Result<TcpListener> {
    sockets::listen(config.api).with_context(|| {
        format!("cannot serve the API on {}; free that port, or set `api` to another", config.api)
    })
}

impl Ports {
    pub fn open(
        config: &Config,
        epoch: &ValidatorSet,
        api_threads: &runtime::Handle,
    ) -> anyhow::Result<Self> {
        let own = (!Tenancy::is_offered()).then(|| mesh::listen(config.listen)).transpose()?;
        let _on_them = api_threads.enter();
        let (mesh, callers, service) = match own {
            Some(own) => (Callers::At(own), Callers::At(listen_for_api(config)?), None),
            None => {
                let (tenancy, [peers, callers], requests) = Tenancy::begin(epoch)?;
                (Callers::Passed(peers), Callers::Passed(callers), Some((tenancy, requests)))
            }
        };
        let tenancy = service.as_ref().map(|(tenancy, _)| tenancy.clone());
        Ok(Self { mesh, api: Api { callers, terms: config.api_terms()?, service }, tenancy })
    }
}

impl Api {
    pub async fn serve(
        self,
        transport: Transport,
        router: impl Future<Output = Router>,
    ) -> Infallible {
        let accept = async |mut callers: Callers| Some((callers.accept().await, callers));
        let calls = stream::unfold(self.callers, accept).map(move |accepted| {
            let (stream, from) = accepted?;
            _ = stream.set_nodelay(true);
            Ok(Call { stream: transport(stream), from: from.ip(), is_forwarded: false })
        });
        let Some((tenancy, mut requests)) = self.service else {
            return serve_calls(calls, self.terms, router.await).await;
        };
        let forwarded = stream::poll_fn(move |context| requests.poll_recv(context)).map(Ok);
        let router = router.await.layer(from_fn_with_state(tenancy, crate::tenancy::route));
        serve_calls(stream::select(calls, forwarded), self.terms, router).await
    }
}
