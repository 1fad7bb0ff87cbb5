//! "Unknown" and "expired" have no proof, so a lying third must not get a client to believe them.

#[path = "support/signing.rs"]
mod signing;

use axum::{
    Json, Router,
    http::Uri,
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use lattice_client::{
    Client, Code, Draft,
    wire::{BlockStatus, Stage},
};
use lattice_http::server::serve;
use lattice_protocol::{BlockId, Head, Params, Registration, Seed, SigningKey, ValidatorSet, deal};
use lattice_relay::{
    State,
    testing::{Net, chain, rules},
};
use parking_lot::Mutex;
use rand::{SeedableRng, rngs::StdRng};
use std::{collections::BTreeSet, sync::Arc};
use tokio::net::TcpListener;

const VALIDATORS: u16 = 90;
const FAULTY: usize = 30;

/// One server for all validators. Whoever a client asks first is a liar, until there are a third.
struct Network {
    validator_set: Arc<ValidatorSet>,
    net: Net,
    draft: Draft,
    lie: Mutex<Code>,
    liars: Mutex<BTreeSet<String>>,
    requests: Mutex<usize>,
}

impl Network {
    async fn start() -> Arc<Self> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, key) = (listener.local_addr().unwrap(), SigningKey::new(&Seed([1; 32])));
        let own = Registration::new(chain(0), key.public(), rules(0));
        let (origin, hash, bundle) = (own.origin(), own.terms().hash(), Bytes::from("bundle"));
        let place = |index| (String::new(), format!("http://{address}/{index}"));
        let rng = &mut StdRng::seed_from_u64(0);
        let founded = deal(rng, VALIDATORS, Params::default(), vec![own], place);
        let validator_set = ValidatorSet::new(founded.genesis).unwrap();
        let net = Net {
            state: State::genesis(&validator_set).unwrap(),
            validator_set: validator_set.clone(),
            keys: founded.validators.into(),
            tickets: Arc::new([]),
            registrar: key.clone(),
            producer: key.clone(),
        };
        let draft = Draft::new(&validator_set, &key, chain(0), origin, hash, Head::ZERO, bundle);
        let (lie, liars, requests) = (Code::Busy.into(), Mutex::default(), Mutex::default());
        let network = Arc::new(Self { validator_set, net, draft, lie, liars, requests });
        let server = network.clone();
        let routes = Router::new().fallback(async move |uri| server.answer(&uri));
        tokio::spawn(serve(listener, signing::Signing::of(&network.net).routes(routes)));
        network
    }

    fn answer(&self, uri: &Uri) -> Response {
        *self.requests.lock() += 1;
        let (path, mut liars): (Vec<_>, _) = (uri.path().split('/').collect(), self.liars.lock());
        if liars.len() < FAULTY {
            liars.insert(path[1].into());
        }
        let id = self.draft.id().to_string();
        match path[3..] {
            _ if liars.contains(path[1]) => self.lie.lock().because("a lie").into_response(),
            ["blocks", block] if block == id => {
                Json(BlockStatus::new(&self.draft.header.body, Stage::Saved)).into_response()
            }
            ["blocks", block, "stage"] if block == id => {
                Json(self.net.stage_proof_for(uri.query().unwrap(), &self.draft.header.body, None))
                    .into_response()
            }
            ["blocks", block, "bundle"] if block == id => self.draft.bundle.clone().into_response(),
            ["blocks", block, "ruling"] if block == id => {
                Code::NotFinal.because("").into_response()
            }
            ["blocks", ..] => Code::UnknownBlock.because("truly").into_response(),
            _ => Code::NotSynced.because("truly").into_response(),
        }
    }

    /// A new client, and new liars.
    fn saying(&self, lie: Code) -> Client {
        (*self.lie.lock(), *self.requests.lock()) = (lie, 0);
        self.liars.lock().clear();
        Client::new(self.validator_set.clone())
    }
}

#[tokio::test]
async fn a_third_that_answers_first_denies_nothing() {
    let network = Network::start().await;
    let (id, header) = (network.draft.id(), &network.draft.header.body);
    for lie in [Code::UnknownBlock, Code::Expired, Code::UnknownChain] {
        assert_eq!(network.saying(lie).bundle(id).await, Ok(network.draft.bundle.clone()));
        assert_eq!(network.saying(lie).block(id).await.unwrap().header, *header);
        assert_eq!(network.saying(lie).proof(id).await.unwrap_err().code(), Some(Code::NotFinal));
        let undecided = network.saying(lie).certain_chain(&header.chain).await.unwrap_err();
        assert_eq!(undecided.code(), Some(Code::Unavailable));
    }
}

#[tokio::test]
async fn a_true_denial_is_believed_from_more_than_a_third() {
    let network = Network::start().await;
    let denial = network.saying(Code::UnknownBlock).bundle(BlockId([7; 32])).await.unwrap_err();
    assert_eq!(denial.code(), Some(Code::UnknownBlock));
    assert!(*network.requests.lock() > FAULTY);
}
