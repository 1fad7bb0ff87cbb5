//! Reads that reach an earlier epoch. Its client makes its own connections, so these use sockets.

use crate::signing::Signing;
use axum::{
    Json, Router,
    http::Uri,
    response::{IntoResponse, Response},
};
use lattice_client::{
    Client, Code, Draft, Undelivered,
    wire::{BlockStatus, ChainInfo, Stage},
};
use lattice_protocol::{Digest, Header, PlaceWitness, StageProof, ValidatorSet};
use lattice_relay::testing::{Net, chain};
use std::{future::ready, sync::Arc};

/// Gives the URLs of four validators at which `answer` gets each path and query.
async fn serve(
    signing: Signing,
    answer: impl Fn(&str, &str) -> Response + Send + Sync + 'static,
) -> Vec<String> {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (url, answer) = (format!("http://{}", listener.local_addr().unwrap()), Arc::new(answer));
    let handler = move |uri: Uri| ready(answer(uri.path(), uri.query().unwrap_or_default()));
    tokio::spawn(lattice_http::server::serve(
        listener,
        signing.routes(Router::new().fallback(handler)),
    ));
    (0..4).map(|at| format!("{url}/{at}")).collect()
}

/// Bug 1640.
#[tokio::test]
async fn a_liar_does_not_have_an_earlier_epochs_orphan_called_received() {
    let mut old = Net::new(4, 1);
    let [parent, _] = [(); 2].map(|()| old.include(&chain(0)));
    let accuse = |one| old.votes(one, &[(parent, lattice_protocol::Verdict::Invalid)]);
    let ended = old.step(&Vec::from_iter((0..3).map(accuse)));
    let kind = lattice_protocol::RulingKind::Orphaned;
    let at = ended.ruled.iter().position(|it| it.ruling.kind == kind).unwrap();
    let truth = StageProof {
        header: ended.ruled[at].header.body.clone(),
        place: ended.ruled[at].place(),
        witness: PlaceWitness::Ruling(Box::new(old.proof(&ended, at))),
    };
    let new = old.hand_over(&old.charter(0..0, &[None; 4], old.validator_set.params().clone()));
    let fresh = new.child(&chain(0), new.header(&chain(0), 7).tip(), 7);
    let (headers, mut genesis) =
        ([truth.header.clone(), fresh], new.validator_set.genesis().clone());
    let [orphan, fresh] = headers.clone().map(|it| it.id());

    let passed_on = truth.ending().cloned();
    let earlier =
        serve(Signing::of(&old), move |path, _| match path.contains(&orphan.to_string()) {
            true => Json(&truth).into_response(),
            false => Code::UnknownBlock.because("no").into_response(),
        });
    let later = serve(Signing::of(&new), move |path, query| {
        match headers.iter().find(|it| path.contains(&it.id().to_string())) {
            _ if path.ends_with("ruling") => Json(&passed_on).into_response(),
            Some(header) => Json(new.stage_proof_for(query, header, None)).into_response(),
            None => Json(Digest::ZERO).into_response(),
        }
    });
    let (earlier, later) = (earlier.await, later.await);
    genesis.follows.as_mut().unwrap().predecessor_apis = earlier;
    genesis.validators.iter_mut().zip(later).for_each(|(it, api)| it.api = api);
    let client = Client::new(ValidatorSet::new(genesis).unwrap());
    assert_eq!(client.block(orphan).await.unwrap().stage, Stage::Orphaned);
    assert_eq!(client.block(fresh).await.unwrap().stage, Stage::Received);
}

/// Bug 520.
#[tokio::test]
async fn a_losers_child_is_orphaned_also_if_the_winner_has_the_same_head() {
    let mut old = Net::new(4, 1);
    let mut new = old.hand_over(&old.charter(0..4, &[], old.validator_set.params().clone()));
    let serial = new.include(&chain(0));
    let ended = new.approve(serial);
    let proof = new.validator_set.linked(new.proof(&ended, 0));
    let twin = Header { cpu_ms: Some(5), ..proof.header.clone() };
    let loser = twin.clone().lined(twin.parent_line, b"another body");
    let info = ChainInfo { backers: vec![0, 1, 2], ..new.state.chain(&chain(0)).unwrap().info() };
    let (parents, to) = ([twin.clone(), loser.clone()], proof.ruling.block);
    let urls = serve(Signing::of(&new), move |path, _| {
        match parents.iter().find(|it| path.ends_with(&it.id().to_string())) {
            Some(parent) => Json(BlockStatus::new(parent, Stage::Received)).into_response(),
            None if path.ends_with("/final/1") => Json(&proof).into_response(),
            None if path.ends_with(chain(0).as_str()) => Json(&info).into_response(),
            None if path.ends_with("hand-in") => Code::WrongParent.because("no").into_response(),
            None => Code::NotFinal.because("no").into_response(),
        }
    });
    let urls = urls.await;
    let client = Client::new(
        new.validator_set.at((0..).zip(urls.into_iter().map(|url| (String::new(), url)))),
    );
    let end = async |parent: Header| {
        let header = new.sign(new.child(&chain(0), parent.tip(), 0));
        let bundle = vec![0; header.body.bundle_bytes as usize].into();
        let draft = Draft { header, bundle, chain_updates: None, key: None };
        client.deliver(&draft, |_| ()).await.unwrap_err()
    };
    assert!(matches!(end(twin).await, Undelivered::Undetermined(_)));
    assert_eq!(end(loser).await, Undelivered::Lost { to, is_sibling: false });
}
