//! One server in the place of all validators, and a gateway that uses it.

use axum::{
    Json, Router,
    http::Uri,
    response::{IntoResponse, Response},
};
use lattice_client::{
    Code, Problem,
    wire::{BlockStatus, ChainInfo, NodeStatus, Stage, Voucher},
};
use lattice_protocol::{
    ChainProof, Params, Registration, Seed, SignedHeader, SigningKey, Tickets, ValidatorKeys,
    ValidatorSet, deal,
};
use lattice_relay::{
    State,
    testing::{Net, chain, rules},
};
use parking_lot::Mutex;
use rand::{SeedableRng, rngs::StdRng};
use serde_json::{Value, json};
use std::{
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};
use tokio::{net::TcpListener, time::sleep};

pub const PRODUCER: Seed = Seed([1; 32]);
pub const ZEROS: &str = "0000000000000000000000000000000000000000000000000000000000000000";

/// It gets a validator's index and the parts of the path after `/v1`. `None` is the usual answer.
type Script = Box<dyn Fn(u16, &[&str]) -> Option<Response> + Send>;

pub struct Validators {
    pub set: Arc<ValidatorSet>,
    keys: Arc<[ValidatorKeys]>,
    /// The chain as they all have it. They hold no blocks, and take none.
    pub chain: Mutex<ChainInfo>,
    /// What they say of the chain instead, if they are asked only for a hint.
    pub stale: Mutex<Option<ChainInfo>>,
    /// If there are any, they all list these, in pages.
    pub listed: Mutex<Vec<SignedHeader>>,
    script: Mutex<Script>,
    /// The newest proof of the chain, and when the next relay block is due.
    proven: Mutex<Option<(ChainProof, Instant)>>,
    net: OnceLock<Net>,
}

/// A refusal by the first version of the chain's terms.
pub fn no(code: Code) -> Option<Response> {
    Some(Problem { chain_updates: Some(0), ..code.because("no") }.into_response())
}

/// Whether it asks for a chain's tips and terms, with or without their proof.
pub fn is_look(path: &[&str]) -> bool {
    matches!(path, ["chains", _] | ["chains", _, "proof"])
}

/// Each validator vouches for the proof that it would give.
async fn as_voucher(answer: Response) -> Response {
    if !answer.status().is_success() {
        return answer;
    }
    let json = axum::body::to_bytes(answer.into_body(), usize::MAX).await.unwrap();
    let of = |it: ChainProof| Voucher { height: it.height(), chain: Some(it.chain.digest()) };
    Json(serde_json::from_slice(&json).ok().map(of)).into_response()
}

impl Validators {
    pub async fn start(count: u16) -> Arc<Self> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let host = listener.local_addr().unwrap();
        let own = Registration::new(chain(0), SigningKey::new(&PRODUCER).public(), rules(0));
        let place = |index| (String::new(), format!("http://{host}/{index}"));
        let rng = &mut StdRng::seed_from_u64(0);
        let founded = deal(rng, count, Params::default(), vec![own.clone()], place);
        let (genesis, keys) = (founded.genesis, founded.validators.into());
        let info = ChainInfo {
            name: own.name.clone(),
            finalized: own.origin(),
            included: own.origin(),
            backers: (0..count.min(10)).collect(),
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
        let (set, script) = (ValidatorSet::new(genesis).unwrap(), Box::new(|_, _: &[&str]| None));
        let this = Arc::new(Self {
            set,
            keys,
            chain: Mutex::new(info),
            stale: Mutex::default(),
            listed: Mutex::default(),
            script: Mutex::new(script),
            proven: Mutex::default(),
            net: OnceLock::new(),
        });
        let server = this.clone();
        let answer = async move |uri: Uri| {
            let path: Vec<_> = uri.path().split('/').collect();
            let is_hint = uri
                .query()
                .is_some_and(|query| query.contains("hint=true") && !query.contains("min_height"));
            match (path.get(3..), server.stale.lock().as_ref().filter(|_| is_hint)) {
                (Some(["chains", _]), Some(stale)) => return Json(stale).into_response(),
                (Some(["chains", _, "proof"]), Some(stale)) => return server.old_proof(stale),
                _ => {}
            }
            if path.last() == Some(&"held") && !server.listed.lock().is_empty() {
                return server.page(uri.query().unwrap());
            }
            match (path[1].parse().unwrap(), path.get(3..).unwrap_or_default()) {
                (at, ["chains", name, "voucher"]) => {
                    as_voucher(server.answer(at, &["chains", name, "proof"], "")).await
                }
                (_, ["locks"]) => Json(lattice_http::wire::Locks::default()).into_response(),
                (at, ["blocks", id, "stage"]) => {
                    let scripted = server.script.lock()(at, &["blocks", id, "stage"]);
                    match scripted {
                        Some(answer) => answer,
                        None => {
                            server
                                .proven_stage(
                                    server.answer(at, &["blocks", id], ""),
                                    uri.query().unwrap(),
                                )
                                .await
                        }
                    }
                }
                (at, path) => server.answer(at, path, uri.query().unwrap_or_default()),
            }
        };
        let signing = crate::signing::Signing(this.set.clone(), this.keys.clone());
        let routes = signing.routes(Router::new().fallback(answer));
        tokio::spawn(lattice_http::server::serve(listener, routes));
        this
    }

    /// A relay chain at its genesis, on which a test can make proofs. It has no registrar.
    pub fn net(&self) -> Net {
        let tickets = |(at, keys)| Tickets::new(self.set.clone(), keys, at);
        Net {
            tickets: (0..).zip(&*self.keys).map(tickets).collect(),
            state: State::genesis(&self.set).unwrap(),
            keys: self.keys.clone(),
            registrar: SigningKey::new(&PRODUCER),
            producer: SigningKey::new(&PRODUCER),
            validator_set: self.set.clone(),
        }
    }

    /// Each validator proves the status that it would give.
    async fn proven_stage(&self, answer: Response, query: &str) -> Response {
        if !answer.status().is_success() {
            return answer;
        }
        let json = axum::body::to_bytes(answer.into_body(), usize::MAX).await.unwrap();
        let prove = |BlockStatus { header, stage, .. }| {
            let timeline = (stage >= Stage::Included).then(Default::default);
            self.net.get_or_init(|| self.net()).stage_proof_for(query, &header, timeline)
        };
        Json(serde_json::from_slice(&json).ok().map(prove)).into_response()
    }

    pub fn old_proof(&self, info: &ChainInfo) -> Response {
        Json(self.net.get_or_init(|| self.net()).chain_proof(info, 1)).into_response()
    }

    /// A relay block comes with each change, and else seldom, since everybody must sign it.
    fn proof(&self, mut info: ChainInfo) -> ChainProof {
        let mut proven = self.proven.lock();
        let height = proven.as_ref().map_or(1, |(proof, _)| proof.height()) + 1;
        info.backers.clear();
        proven.take_if(|(proof, due)| proof.chain != info || *due < Instant::now());
        let next = || {
            let proof = self.net.get_or_init(|| self.net()).chain_proof(&info, height);
            (proof, Instant::now() + Duration::from_secs(2))
        };
        proven.get_or_insert_with(next).0.clone()
    }

    pub fn script(&self, script: impl Fn(u16, &[&str]) -> Option<Response> + Send + 'static) {
        *self.script.lock() = Box::new(script);
    }

    fn page(&self, query: &str) -> Response {
        let value = |name| query.split('&').find_map(|pair| pair.strip_prefix(name));
        let after: u64 = value("after=").unwrap().parse().unwrap();
        let start = (after, value("past=").unwrap_or("z").to_owned());
        let place = |one: &SignedHeader| (one.body.number, one.body.id().to_string());
        let mut page = self.listed.lock().clone();
        page.retain(|one| place(one) > start);
        page.sort_by_cached_key(place);
        page.truncate(64);
        Json(page).into_response()
    }

    fn answer(&self, at: u16, path: &[&str], query: &str) -> Response {
        let info = self.chain.lock().clone();
        self.script.lock()(at, path).unwrap_or_else(|| match path {
            ["status"] => {
                Json(NodeStatus { height: 5, synced: true, ..Default::default() }).into_response()
            }
            ["relay", "seal"] => Json(lattice_http::Sighting::Passed).into_response(),
            ["chains", _, "held"] => Json([(); 0]).into_response(),
            ["chains", _, "proof"] if query.contains("nonce=") => {
                let (height, net) = (self.proof(info.clone()).height(), self.net.get().unwrap());
                Json(net.chain_proof_for(query, &info, height)).into_response()
            }
            ["chains", _, "proof"] => Json(self.proof(info)).into_response(),
            ["chains", _] => Json(info).into_response(),
            ["chains", _, "final", at] if at.parse::<u64>().unwrap() > info.finalized.number => {
                Code::NotFinal.because("not yet").into_response()
            }
            ["blocks", ..] => Code::UnknownBlock.because("truly").into_response(),
            _ => Code::Busy.because("later").into_response(),
        })
    }

    /// A gateway with an empty disk.
    pub async fn gateway(&self) -> Gateway {
        self.forced_gateway(None).await
    }

    pub async fn forced_gateway(&self, force_block: Option<u64>) -> Gateway {
        self.gateway_on(tempfile::tempdir().unwrap(), force_block).await
    }

    pub async fn gateway_on(&self, data: tempfile::TempDir, force_block: Option<u64>) -> Gateway {
        self.gateway_with(data, force_block, None).await
    }

    pub async fn gateway_with(
        &self,
        data: tempfile::TempDir,
        force_block: Option<u64>,
        archive: Option<std::path::PathBuf>,
    ) -> Gateway {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let config = lattice_gateway::Config {
            validator_set: self.set.clone(),
            chain: chain(0),
            producer: PRODUCER,
            data: data.path().into(),
            token: None,
            force_block,
            archive,
            senders: Default::default(),
        };
        tokio::spawn(lattice_gateway::serve(config, listener));
        let http = reqwest::Client::builder().no_proxy().timeout(Duration::from_secs(100));
        Gateway { url, http: http.build().unwrap(), data }
    }
}

pub struct Gateway {
    pub url: String,
    pub http: reqwest::Client,
    pub data: tempfile::TempDir,
}

/// A status code, and the body if it is JSON.
pub type Answer = (u16, Value);

async fn send(request: reqwest::RequestBuilder) -> Answer {
    let answer = request.send().await.expect("the gateway answers");
    (answer.status().as_u16(), answer.json().await.unwrap_or_default())
}

impl Gateway {
    pub async fn get(&self, path: &str) -> Answer {
        send(self.http.get(format!("{}{path}", self.url))).await
    }

    /// It names a head, so that no rules are run.
    pub async fn post(&self, query: &str, bundle: &'static str) -> Answer {
        self.post_as_is(&format!("head={ZEROS}&{query}"), bundle).await
    }

    /// These validators seldom store a block, so a post that names no wait asks for the early answer.
    pub async fn post_as_is(&self, query: &str, bundle: &'static str) -> Answer {
        let wait = if query.contains("wait") { "" } else { "wait=received" };
        self.post_plainly(&format!("{query}&{wait}"), bundle).await
    }

    pub async fn post_plainly(&self, query: &str, bundle: &'static str) -> Answer {
        let url = format!("{}/v1/chains/chain-0/blocks?{query}", self.url);
        let answer = send(self.http.post(url).body(bundle)).await;
        // A panic gives 500 too, and must not pass for a doubt.
        assert!(!answer.1["detail"].to_string().contains("panicked"), "{}", answer.1);
        answer
    }

    /// The first answer to a post that is not "try again", or that names the block which keeps it out.
    pub async fn patiently(&self, query: &str, bundle: &'static str) -> Answer {
        let is_decided = |(status, body): &Answer| {
            body["code"] == "contested"
                || *status != 503 && !(*status == 500 && body["retry_after_ms"].is_u64())
        };
        until(async || Some(self.post(query, bundle).await).filter(is_decided)).await
    }
}

/// The post was kept out by this block, and is not called lost.
#[track_caller]
pub fn assert_contested((status, body): Answer, rival: impl serde::Serialize) {
    let said = json!([status, body["code"], body["rival"]["id"], body["lost_to"]]);
    assert_eq!(said, json!([503, "contested", rival, null]), "{body}");
}

pub async fn until<T>(attempt: impl AsyncFn() -> Option<T>) -> T {
    for _ in 0..600 {
        if let Some(value) = attempt().await {
            return value;
        }
        sleep(Duration::from_millis(100)).await;
    }
    panic!("waited in vain");
}

/// The file in `data` that has the bundle of the block with this id.
pub fn file_of(data: &std::path::Path, id: impl serde::Serialize) -> std::path::PathBuf {
    let (id, files) = (json!(id), std::fs::read_dir(data.join("queue")).unwrap());
    let mut paths = files.map(|it| it.unwrap().path());
    paths.find(|it| it.to_str().unwrap().ends_with(id.as_str().unwrap())).expect("it is queued")
}

/// Copies that file alone into the data directory `to`.
pub fn copy_file(from: &Gateway, id: impl serde::Serialize, to: &std::path::Path) {
    let file = file_of(from.data.path(), id);
    std::fs::create_dir_all(to.join("queue")).unwrap();
    std::fs::copy(&file, to.join("queue").join(file.file_name().unwrap())).unwrap();
}
