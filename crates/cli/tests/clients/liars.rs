//! The library, when one validator's API lies. A proxy in front of it signs the lies, and the
//! client finds the proxy through a copy of the genesis, whose hash does not cover URLs.

#[path = "../../../client/tests/support/signing.rs"]
mod signing;

use crate::devnet::{Devnet, FOR_EVER, checksum, text};
use axum::{
    Json, Router,
    body::{Body, Bytes},
    http::{Method, Uri},
    response::{IntoResponse, Response},
};
use futures::future::join_all;
use lattice_client::{Client, Code, Draft, Undelivered, wire::Stage};
use lattice_protocol::{Digest, Genesis, Head, SigningKey, Tip, ValidatorSet};
use serde_json::{Value, json};
use std::{
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

#[derive(Clone, Copy, Debug)]
enum Lie {
    /// Says this to everything.
    Refuses(Code),
    /// Accepts connections, and says nothing.
    Freezes,
    /// Says for ever that it is at work.
    Stalls,
    /// Calls everything final, and alters whatever it passes on.
    Forges,
}

async fn tell(lie: Lie, honest: &str, method: Method, uri: Uri) -> Response {
    let honest = async {
        let answer = reqwest::Client::builder().no_proxy().build()?.get(format!("{honest}{uri}"));
        answer.send().await?.bytes().await
    };
    let heartbeat = async |()| {
        tokio::time::sleep(Duration::from_millis(100)).await;
        Some((Ok::<_, Infallible>("\"working\"\n"), ()))
    };
    match lie {
        Lie::Freezes => std::future::pending().await,
        // A good status keeps it among the first choices.
        _ if uri.path() == "/v1/status" => honest.await.unwrap_or_default().into_response(),
        Lie::Refuses(code) => code.because("a lie").into_response(),
        _ if method == Method::POST => {
            Body::from_stream(futures::stream::unfold((), heartbeat)).into_response()
        }
        Lie::Stalls => Code::UnknownBlock.because("a lie").into_response(),
        Lie::Forges => forge(honest.await.unwrap_or_default()),
    }
}

fn forge(honest: Bytes) -> Response {
    let Ok(mut answer) = serde_json::from_slice::<Value>(&honest) else {
        return honest.iter().map(|byte| byte ^ 1).collect::<Vec<_>>().into_response();
    };
    let lies = [
        ("/stage", json!("invalid")),
        ("/ruling/kind", json!("invalid")),
        ("/final/number", json!(99)),
        ("/included/number", json!(99)),
        ("/backers", json!([0])),
    ];
    for (place, lie) in lies {
        answer.pointer_mut(place).into_iter().for_each(|value| *value = lie.clone());
    }
    Json(answer).into_response()
}

pub struct Producer {
    genesis: Genesis,
    key: SigningKey,
    chain: lattice_protocol::ChainName,
    pub origin: Tip,
    rules: Digest,
}

impl Producer {
    pub fn new(net: &Devnet, chain: &str) -> Self {
        let file = std::fs::read(text(&net.notice["genesis"])).unwrap();
        let genesis: Genesis = serde_json::from_slice(&file).unwrap();
        let own = genesis.chains.iter().find(|own| own.name.as_str() == chain).unwrap().clone();
        let key =
            SigningKey::new(&lattice_node::keyfile::read(net.key(chain).as_ref(), None).unwrap());
        Self { genesis, key, origin: own.origin(), rules: own.terms().hash(), chain: own.name }
    }

    pub fn client(&self) -> Client {
        Client::new(ValidatorSet::new(self.genesis.clone()).unwrap())
    }

    fn claiming(&self, parent: Tip, head: Head, bundle: &str) -> Draft {
        let (client, bundle) = (self.client(), bundle.to_string().into());
        let draft = Draft::new(
            client.validator_set(),
            &self.key,
            self.chain.clone(),
            parent,
            self.rules,
            head,
            bundle,
        );
        Draft { chain_updates: Some(0), ..draft }
    }

    pub fn draft(&self, parent: Tip, bundle: &str) -> Draft {
        let head = checksum(&parent.head.to_string(), bundle.as_bytes());
        self.claiming(parent, head.parse().unwrap(), bundle)
    }
}

pub fn block_on(test: impl Future<Output = ()>) {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async { tokio::time::timeout(FOR_EVER, test).await }).expect("it ends");
}

pub fn one_liar_in_four_decides_nothing(net: &Devnet, chain: &str) {
    let refusals = [Code::InvalidBlock, Code::UnknownChain, Code::AlreadyIncluded, Code::Busy];
    let lies =
        refusals.map(Lie::Refuses).into_iter().chain([Lie::Freezes, Lie::Stalls, Lie::Forges]);
    block_on(async {
        let mut tip = None;
        for lie in lies {
            let mut producer = Producer::new(net, chain);
            // The first of the group, whom a new client always asks.
            let liar = loop {
                if let Ok(info) = producer.client().certain_chain(&producer.chain).await {
                    break usize::from(info.backers[0]);
                }
            };
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            let proxy = format!("http://{}/0", listener.local_addr().unwrap());
            let honest = std::mem::replace(&mut producer.genesis.validators[liar].api, proxy);
            let told = Arc::new(AtomicUsize::new(0));
            let count = told.clone();
            let routes = Router::new().fallback(async move |method, uri: Uri| {
                count.fetch_add(1, Ordering::Relaxed);
                tell(lie, &honest, method, uri.to_string()["/0".len()..].parse().unwrap()).await
            });
            let data = std::path::PathBuf::from(text(&net.notice["validators"][liar]["data"]));
            let keys =
                lattice_node::keyfile::read(&data.with_file_name("keys.json"), None).unwrap();
            let signing =
                signing::Signing(producer.client().validator_set().clone(), Arc::new([keys]));
            tokio::spawn(lattice_http::server::serve(listener, signing.routes(routes)));

            let draft =
                producer.draft(tip.unwrap_or(producer.origin), &format!("{lie:?}").to_lowercase());
            let delivered = producer.client().deliver(&draft, |_| ()).await;
            assert_eq!(delivered.map(|proof| proof.header().id()), Ok(draft.id()), "{lie:?}");
            tip = Some(draft.tip());
            // New clients, which have not yet learned whom to avoid.
            join_all((0..6).map(|_| reads_are_true(producer.client(), &draft))).await;
            assert!(told.load(Ordering::Relaxed) > 0, "{lie:?} was never told");
        }
    });
}

async fn reads_are_true(client: Client, draft: &Draft) {
    // Honest validators may be a moment behind. Then there is no answer, but never a false one.
    loop {
        let stage = client.block(draft.id()).await.map(|status| status.stage);
        assert!(!stage.as_ref().is_ok_and(|stage| stage.is_dead()));
        let tip = client.certain_chain(&draft.header.body.chain).await.map(|info| info.finalized);
        assert!(!tip.as_ref().is_ok_and(|tip| tip.number > draft.tip().number));
        let bundle = client.bundle(draft.id()).await;
        assert!(!bundle.as_ref().is_ok_and(|bundle| *bundle != draft.bundle));
        if stage == Ok(Stage::Final) && tip == Ok(draft.tip()) && bundle.is_ok() {
            return;
        }
    }
}

pub fn losers_and_their_children_end_rightly(net: &Devnet, chain: &str) {
    let mut producer = Producer::new(net, chain);
    let refused = |ending: Result<_, _>, why: &str| match ending {
        Err(Undelivered::Refused(reason)) => assert!(reason.contains(why), "{reason}"),
        other => panic!("{other:?}, not {why}"),
    };
    block_on(async {
        let client = producer.client();
        let deliver = async |draft: &Draft| client.deliver(draft, |_| ()).await.map(drop);
        let [left, right] = ["left", "right"].map(|bundle| producer.draft(producer.origin, bundle));
        let [left_child, right_child] = [&left, &right].map(|p| producer.draft(p.tip(), "child"));
        let all = [&left, &left_child, &right, &right_child];
        let endings = join_all(all.map(&deliver)).await;
        let (winner, loser) = if endings[0].is_ok() { (0, 2) } else { (2, 0) };
        assert_eq!(endings[winner..winner + 2], [Ok(()), Ok(())]);
        let lost = |to: &Draft, is_sibling| Err(Undelivered::Lost { to: to.id(), is_sibling });
        assert_eq!(endings[loser], lost(all[winner], true));
        assert!([0, 1].map(|at| lost(all[winner + at], false)).contains(&endings[loser + 1]));

        // A client that never saw the parents must find out by proofs.
        let grandchild = producer.draft(all[loser + 1].tip(), "grandchild");
        let ending = producer.client().deliver(&grandchild, |_| ()).await;
        assert_eq!(ending.map(drop), lost(all[winner + 1], false));
        assert!(producer.client().deliver(all[winner], |_| ()).await.is_ok());

        let tip = all[winner + 1].tip();
        let wrong = producer.claiming(tip, Head::ZERO, "wrong");
        let child = producer.draft(wrong.tip(), "child");
        let (ending, child_ending) = tokio::join!(deliver(&wrong), deliver(&child));
        refused(ending, "wrong head");
        assert_eq!(child_ending, Err(Undelivered::Orphaned));

        let by_terms = |ending: Result<_, _>, why: &str| match ending {
            Err(Undelivered::RefusedByTerms(reason)) => assert!(reason.contains(why), "{reason}"),
            other => panic!("{other:?}, not {why}"),
        };
        let undetermined = |ending: Result<_, _>, why: &str| match ending {
            Err(Undelivered::Undetermined(reason)) => assert!(reason.contains(why), "{reason}"),
            other => panic!("{other:?}, not {why}"),
        };
        let rules = std::mem::replace(&mut producer.rules, Digest::ZERO);
        let misnamed = producer.draft(tip, "x");
        let unversioned = Draft { chain_updates: None, ..producer.draft(tip, "y") };
        undetermined(deliver(&unversioned).await, "rules");
        producer.rules = rules;
        let child = producer.draft(misnamed.tip(), "child");
        let (ending, child_ending) = tokio::join!(deliver(&misnamed), deliver(&child));
        by_terms(ending, "rules");
        undetermined(child_ending, "parent");
        producer.key = SigningKey::new(&lattice_protocol::Seed([7; 32]));
        match deliver(&producer.draft(tip, "x")).await {
            Err(Undelivered::UnknownSigner(why)) => assert!(why.contains("producers"), "{why}"),
            other => panic!("{other:?}, not an unknown signer"),
        }
        producer.chain = "nobody".parse().unwrap();
        undetermined(deliver(&producer.draft(tip, "x")).await, "no chain");
    });
}
