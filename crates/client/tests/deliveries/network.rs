//! A genesis with one chain, and a client whose requests a function answers.

use crate::signing::Signing;
use axum::{
    Json,
    body::Body,
    http::HeaderMap,
    response::{IntoResponse, Response},
};
use futures::{FutureExt, future::BoxFuture};
use lattice_client::{Client, Draft, wire::ChainInfo};
use lattice_protocol::{
    Head, Params, Registration, Seed, SigningKey, Tickets, Tip, ValidatorSet, deal,
};
use lattice_relay::{
    State,
    testing::{Net, chain, rules},
};
use rand::{SeedableRng, rngs::StdRng};
use std::{sync::Arc, time::Duration};
use tokio::time::sleep;

pub const ROUND_TRIP: Duration = Duration::from_millis(50);
pub const PRODUCER: Seed = Seed([1; 32]);

pub struct Network {
    pub validator_set: Arc<ValidatorSet>,
    pub info: ChainInfo,
    /// It signs as the validators would.
    pub net: Net,
}

/// A request, with the validator that it is for and the parts of its path after `/v1`.
pub struct Request {
    pub to: u16,
    pub path: Vec<String>,
    /// It is the first step of a hand-in.
    pub is_ask: bool,
    pub body: Body,
    #[allow(dead_code, reason = "only `thirds` reads it")]
    pub query: String,
    #[allow(dead_code, reason = "only `deliveries` reads it")]
    pub headers: HeaderMap,
}

impl Request {
    pub fn new(path: &str, body: Body) -> Self {
        let parts: Vec<_> = path.split('/').map(String::from).collect();
        let (to, path) = (parts[1].parse().unwrap(), parts.into_iter().skip(3).collect());
        Self { to, path, is_ask: false, body, query: String::new(), headers: HeaderMap::new() }
    }

    pub fn path(&self) -> Vec<&str> {
        self.path.iter().map(String::as_str).collect()
    }
}

impl Network {
    /// Everybody is said to be a backer, up to the size of a group.
    pub fn new(validators: u16, host: &str) -> Self {
        let own = Registration::new(chain(0), SigningKey::new(&PRODUCER).public(), rules(0));
        let place = |index| (String::new(), format!("http://{host}/{index}"));
        let rng = &mut StdRng::seed_from_u64(0);
        let founded = deal(rng, validators, Params::default(), vec![own.clone()], place);
        let validator_set = ValidatorSet::new(founded.genesis).unwrap();
        let tickets = (0..).zip(&founded.validators);
        let net = Net {
            tickets: tickets
                .map(|(v, keys)| Tickets::new(validator_set.clone(), keys, v))
                .collect(),
            state: State::genesis(&validator_set).unwrap(),
            keys: founded.validators.into(),
            registrar: SigningKey::new(&founded.registrar),
            producer: SigningKey::new(&PRODUCER),
            validator_set: validator_set.clone(),
        };
        let info = ChainInfo {
            name: own.name.clone(),
            finalized: own.origin(),
            included: own.origin(),
            backers: (0..validators.min(10)).collect(),
            spare_backers: Vec::new(),
            rules: own.terms().hash(),
            limits: own.rules.limits,
            schedule: Vec::new(),
            owner: own.owner,
            producers: own.producers.clone(),
            interval_ms: own.interval_ms,
            burst: own.burst,
            granted_ms: 0,
            granted_through: None,
            sequence: 0,
            registrar_sequence: 0,
            allowance: own.allowance(),
            suspended: false,
            module_bytes: 0,
            upload: None,
            old: None,
        };
        Self { validator_set, info, net }
    }

    /// A valid block.
    pub fn draft(&self, parent: Tip, bytes: usize) -> Draft {
        let (key, bundle) = (SigningKey::new(&PRODUCER), vec![0; bytes]);
        let head = Head(lattice_executor::toy::head(0, parent.head.0, &bundle));
        let rules = self.info.rules;
        Draft::new(&self.validator_set, &key, chain(0), parent, rules, head, bundle.into())
    }

    /// It uses no sockets, so a test may pause the clock. Questions about the chain are answered.
    pub fn client<F: Future<Output = Response> + Send + 'static>(
        &self,
        answer: impl Fn(Request) -> F + Send + Sync + 'static,
    ) -> Client {
        let info = self.info.clone();
        self.client_told(move || info.clone(), answer)
    }

    /// The same, for a chain that changes.
    pub fn client_told<F: Future<Output = Response> + Send + 'static>(
        &self,
        info: impl Fn() -> ChainInfo + Send + Sync + 'static,
        answer: impl Fn(Request) -> F + Send + Sync + 'static,
    ) -> Client {
        self.bare_client(move |request| match request.path()[..] {
            ["chains", _] => {
                let answer = Json(info()).into_response();
                sleep(ROUND_TRIP).map(|()| answer).boxed()
            }
            _ => answer(request).boxed(),
        })
    }

    /// The same, but `answer` gets every question.
    pub fn bare_client(
        &self,
        answer: impl Fn(Request) -> BoxFuture<'static, Response> + Send + Sync + 'static,
    ) -> Client {
        Signing::of(&self.net).client(move |mut sent| {
            let body = sent.body_mut().take().map_or(Body::empty(), Body::new);
            let query = sent.url().query().unwrap_or_default().into();
            let is_ask = sent.url().as_str().ends_with("step=ask");
            let headers = sent.headers().clone();
            answer(Request { is_ask, query, headers, ..Request::new(sent.url().path(), body) })
        })
    }
}
