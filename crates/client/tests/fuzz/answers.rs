//! The client, when every validator lies.

use crate::{
    inputs, panics,
    validators::{ENDLESS_BYTES, Mood, Validators},
};
use lattice_client::{Client, Error, Progress, is_saved, wire::HandInStep};
use lattice_protocol::{Header, Proof, Seed, SignedHeader, SigningKey};
use std::time::Duration;
use tokio::{sync::mpsc, time::timeout};

const QUESTIONS: usize = 9;

/// These validators sign no quick proof, so any would be forged.
fn is_ruled(truth: &Validators, proof: lattice_protocol::AnyProof) {
    let lattice_protocol::AnyProof::Ruled(proof) = proof else { panic!("{proof:?}") };
    is_true(truth, &proof);
}

fn is_true(truth: &Validators, proof: &Proof) {
    assert_eq!((&proof.header, proof.ruling), (&truth.proof.header, truth.proof.ruling));
}

/// Whatever the client says that it has verified must be the truth.
async fn ask(client: &Client, truth: &Validators, question: usize) -> Result<(), Error> {
    let (draft, id, header) = (&truth.draft, truth.draft.id(), &truth.draft.header.body);
    match question {
        0 => drop(client.network_status(&[client.status(0).await?, client.status(1).await?])),
        1 => {
            let info = client.chain_at(0, &header.chain).await?;
            assert!(info.name == header.chain && info.backers.iter().all(|&backer| backer < 4));
            info.rules_at(2);
        }
        2 => drop(client.certain_chain(&header.chain).await?),
        3 => {
            let status = client.block(id).await?;
            assert_eq!((status.id, status.number, &status.header), (id, 1, header));
            assert!(!status.stage.is_dead());
        }
        4 => is_true(truth, &client.ruling_at(0, id, Duration::ZERO).await?),
        5 => is_true(truth, &client.final_block(&header.chain, 1).await?),
        6 => assert_eq!(client.bundle(id).await?, draft.bundle),
        7 => {
            // Rules that are not in the genesis must be fetched, and these do not exist.
            let fetched = client.rules(&header.chain, 1, header.chunk_root).await;
            assert!(fetched.is_err());
        }
        _ => {
            let candidate = client.hand_in(0, &draft.header, &[0, 1], draft.bundle.clone()).await?;
            assert!(is_saved(&truth.validator_set, id, &candidate));
            assert_eq!(candidate.header, draft.header);
        }
    }
    Ok(())
}

#[tokio::test]
async fn no_answer_makes_the_client_panic_or_believe_a_lie() {
    panics();
    let validators = Validators::start().await;
    let (client, mut answered) = (Client::new(validators.validator_set.clone()), [0; QUESTIONS]);
    for question in 0..QUESTIONS {
        ask(&client, &validators, question).await.unwrap();
    }
    for (rng, question) in inputs(1500).zip((0..QUESTIONS).cycle()) {
        *validators.mood.lock() = Mood::Lying(Box::new(rng));
        answered[question] += u32::from(ask(&client, &validators, question).await.is_ok());
    }
    println!("{} false answers; questions that got by: {answered:?}", validators.lies.lock());
    assert!(answered.iter().filter(|&&count| count > 0).count() >= 6, "they reach too little");
    assert_eq!(panics(), 0);
}

#[tokio::test]
async fn deliveries_among_liars_report_only_the_truth() {
    panics();
    let validators = Validators::start().await;
    let (draft, mut deliveries) = (&validators.draft, 0);
    let progress = |progress| {
        if let Progress::Stored(candidate) = progress {
            assert_eq!(candidate.header, draft.header);
        }
    };
    for rng in inputs(3) {
        *validators.mood.lock() = Mood::Truthful;
        let clients: Vec<_> =
            (0..16).map(|_| Client::new(validators.validator_set.clone())).collect();
        for client in &clients {
            client.prepare(&draft.header.body.chain, draft.bundle.len()).await.unwrap();
        }
        *validators.mood.lock() = Mood::Lying(Box::new(rng));
        // With no honest validator a delivery need not end, and a refusal may be false.
        let deliver = |client: Client| async move {
            timeout(Duration::from_millis(700), client.deliver(draft, progress)).await
        };
        for ending in futures::future::join_all(clients.into_iter().map(deliver)).await {
            ending.into_iter().flatten().for_each(|proof| is_ruled(&validators, proof));
            deliveries += 1;
        }
    }
    println!("{deliveries} deliveries met {} false answers", validators.lies.lock());
    *validators.mood.lock() = Mood::Truthful;
    let proof =
        Client::new(validators.validator_set.clone()).deliver(draft, progress).await.unwrap();
    is_ruled(&validators, proof);
    assert_eq!(panics(), 0);
}

#[tokio::test]
async fn the_client_hangs_up_on_an_answer_without_end() {
    let validators = Validators::start().await;
    let (client, draft) = (Client::new(validators.validator_set.clone()), &validators.draft);
    // Anyone can make up a header and ask a gateway for its bundle, and a liar can vouch for it.
    let made_up = Header { bundle_bytes: u32::MAX, ..draft.header.body.clone() };
    for (status, question) in [(503, "status"), (200, "status"), (200, "hand-in"), (200, "bundle")]
    {
        let (report, mut taken) = mpsc::channel(1);
        *validators.mood.lock() = Mood::Endless(status, report);
        let error = match question {
            "status" => client.status(0).await.err(),
            "bundle" => client.bundle_at(0, &made_up).await.err(),
            _ => client.hand_in(0, &draft.header, &[0], draft.bundle.clone()).await.err(),
        };
        assert!(error.is_some());
        assert!(taken.recv().await.unwrap() < ENDLESS_BYTES, "it read all of a {question}");
    }
}

#[tokio::test]
async fn a_backer_cannot_put_its_own_signature_on_the_saved_block() {
    let validators = Validators::start().await;
    let (validator_set, draft) = (&validators.validator_set, &validators.draft);
    if let HandInStep::Saved(candidate) = &mut *validators.saved.lock() {
        let stranger = SigningKey::new(&Seed([2; 32]));
        candidate.header = SignedHeader::new(validator_set, &stranger, draft.header.body.clone());
    }
    let client = Client::new(validator_set.clone());
    let candidate = client.hand_in(0, &draft.header, &[0], draft.bundle.clone()).await.unwrap();
    assert_eq!(candidate.header, draft.header, "the log would refuse it");
}

#[tokio::test]
async fn no_false_proof_of_a_chain_is_believed() {
    panics();
    let validators = Validators::start().await;
    let (client, name) =
        (Client::new(validators.validator_set.clone()), &validators.draft.header.body.chain);
    let truth = client.poll_chain(name, || 0, None, Duration::ZERO).await.unwrap().unwrap().info;
    for rng in inputs(300) {
        *validators.mood.lock() = Mood::Lying(Box::new(rng));
        if let Ok(Some(proven)) = client.poll_chain(name, || 0, None, Duration::ZERO).await {
            assert_eq!(proven.info, truth);
        }
    }
    assert_eq!(panics(), 0);
}
