//! The library finds every letter, whatever the validator that it asks for one says.

use crate::world::*;
use lattice_client::{Client, Code, Cursor};
use lattice_mail::Letter;
use lattice_protocol::encode;
use lattice_relay::testing::chain;
use std::sync::{
    Arc, LazyLock,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

/// The numbers of the blocks that send, three messages each.
const SENDING: [usize; 6] = [3, 4, 20, 21, 190, 197];

static HISTORY: LazyLock<(World, Vec<Final>)> = LazyLock::new(|| {
    let mut world = World::new(4, 2);
    let body =
        |number| if SENDING.contains(&number) { send(1, &["a", "b", "c"]) } else { Vec::new() };
    let blocks = (1..=200).map(|number| world.make(0, &body(number), &[])).collect();
    (world, blocks)
});

type Lie = fn(Letter) -> Vec<u8>;

/// The bundles of the first `expired` blocks are gone.
fn answer(path: &str, lie: Lie, expired: u64) -> Result<Vec<u8>, Code> {
    let (world, blocks) = &*HISTORY;
    let find = |id: &str| blocks.iter().find(|it| it.proof.ruling.block.to_string() == id).unwrap();
    let kept =
        |id| Some(find(id)).filter(|it| it.proof.header.number > expired).ok_or(Code::Expired);
    let json = match Vec::from_iter(path.split('/').skip(3))[..] {
        ["chains", _, "final", number] => {
            serde_json::json!(blocks[number.parse::<usize>().unwrap() - 1].proof)
        }
        ["chains", _, "proof"] => serde_json::json!(
            world.net.chain_proof(&world.net.state.chain(&chain(0)).unwrap().info(), 9)
        ),
        ["blocks", id] => {
            serde_json::json!(lattice_client::wire::BlockStatus::ruled(&find(id).proof))
        }
        ["blocks", id, "bundle"] => {
            return kept(id).map(|it| it.opened.envelope.before(&it.opened.body).into());
        }
        ["blocks", id, "letters", _] if kept(id)?.opened.mailbox.rows.is_empty() => {
            return Ok(Vec::new());
        }
        ["blocks", id, "letters", _] => return Ok(lie(find(id).letter(1))),
        _ => return Err(Code::Unavailable),
    };
    Ok(json.to_string().into())
}

fn client(lie: Lie, expired: u64) -> (Client, Arc<AtomicUsize>) {
    let mut genesis = HISTORY.0.net.validator_set.genesis().clone();
    (0..)
        .zip(&mut genesis.validators)
        .for_each(|(at, it)| it.api = format!("http://127.0.0.1/{at}"));
    let validator_set = lattice_protocol::ValidatorSet::new(genesis).unwrap();
    let signing = crate::signing::Signing(validator_set, HISTORY.0.net.keys.clone());
    let requests = Arc::new(AtomicUsize::new(0));
    let counted = requests.clone();
    let client = signing.client(move |request| {
        counted.fetch_add(1, Relaxed);
        let (status, body) = match answer(request.url().path(), lie, expired) {
            Ok(body) => (200, body),
            Err(code) => (code.status().as_u16(), serde_json::to_vec(&code.because("")).unwrap()),
        };
        let response = axum::http::Response::builder().status(status).body(body.into());
        std::future::ready(response.unwrap())
    });
    (client, requests)
}

async fn numbers(client: &Client, message: u64) -> Vec<u64> {
    let (mut cursor, mut found) = (Cursor { block: None, message }, Vec::new());
    while cursor.block != Some(200) {
        let letters;
        (letters, cursor) = client.letters(&HISTORY.1[199].proof, &chain(1), cursor).await.unwrap();
        for letter in letters {
            assert_eq!(letter.verify(client.validator_set(), &chain(1)), Ok(()));
            found.extend(letter.numbers().filter(|number| *number >= message));
        }
    }
    found
}

#[tokio::test]
async fn no_lie_hides_or_changes_a_message() {
    let lies: [Lie; 7] = [
        |letter| encode(&letter),
        |_| Vec::new(),
        |letter| encode(&letter.only(letter.numbers().start + 1..u64::MAX)),
        |letter| encode(&letter.only(0..letter.numbers().end - 1)),
        |letter| encode(&letter.only(u64::MAX..u64::MAX)),
        |letter| encode(&Letter { messages: vec!["x".into(); 3], ..letter }),
        |_| encode(&HISTORY.1[2].letter(1)),
    ];
    for lie in lies {
        for first in [0, 7, 17, 18] {
            assert_eq!(numbers(&client(lie, 0).0, first).await, Vec::from_iter(first..18));
        }
    }
}

#[tokio::test]
async fn a_search_reads_few_blocks_and_passes_over_those_that_are_gone() {
    let (near, requests) = client(|letter| encode(&letter), 0);
    assert_eq!(numbers(&near, 15).await, [15, 16, 17]);
    assert!(requests.load(Relaxed) < 20, "{requests:?}");
    for (expired, first) in [(3, 3), (20, 9), (100, 12), (200, 18)] {
        assert_eq!(
            numbers(&client(|letter| encode(&letter), expired).0, 0).await,
            Vec::from_iter(first..18)
        );
    }
}

#[tokio::test]
async fn a_letter_is_renewed_over_later_messages_and_a_forged_one_is_not() {
    let (client, _) = client(|letter| encode(&letter), 3);
    let old = HISTORY.1[2].letter(1);
    let renewed = client.renewed(&old, &chain(1), &()).await.unwrap();
    assert_eq!((&renewed.messages, renewed.source.sent()), (&old.messages, 18));
    let forged = World::new(4, 2).make(0, &send(1, &["x", "y", "z"]), &[]).letter(1);
    assert_eq!(
        client.renewed(&forged, &chain(1), &()).await.unwrap_err().code(),
        Some(Code::WrongMail)
    );
}
