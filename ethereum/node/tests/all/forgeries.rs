//! What the rules demand beyond Ethereum's, against a producer that cheats.

use ethrex_common::constants::DEFAULT_OMMERS_HASH;
use ethrex_common::types::{BlockHeader, Withdrawal};
use ethrex_common::{Address, H256};
use ethrex_rlp::encode::RLPEncode;
use lattice_evm::block::Draft;
use lattice_evm::{genesis, producer::next_base_fee};
use lattice_evm_rules::{CLOCK_SLACK_S, validate};
use lattice_rules_sdk::mail;

const NOW_S: u64 = 1_800_000_000;
const THIEF: Address = Address::repeat_byte(7);

struct Producer {
    store: lattice_evm::store::Store,
    _folder: tempfile::TempDir,
    parent: BlockHeader,
    header: BlockHeader,
}

impl Producer {
    fn new() -> Self {
        let mut genesis = genesis::make(&genesis::Args { chain_id: 5, fund: vec![THIEF] });
        genesis["timestamp"] = format!("{NOW_S:#x}").into();
        let (store, parent, _folder) =
            crate::found(serde_json::from_str(&genesis.to_string()).unwrap());
        let header = BlockHeader {
            hash: Default::default(),
            parent_hash: parent.hash(),
            number: 1,
            base_fee_per_gas: next_base_fee(&parent),
            ommers_hash: *DEFAULT_OMMERS_HASH,
            ..parent.clone()
        };
        Self { store, _folder, parent, header }
    }

    fn body(&self, withdrawals: Vec<Withdrawal>) -> Vec<u8> {
        let draft = Draft::new(&self.store, &self.parent, &self.header).unwrap();
        draft.seal(withdrawals).unwrap().body.into()
    }

    fn verdict(&self, body: &[u8]) -> Result<(), &'static str> {
        let run = || validate(&self.parent.hash().0, body);
        mail::with(Default::default(), NOW_S * 1000, run).unwrap().0.map(drop)
    }
}

fn verdict_with(change: impl FnOnce(&mut BlockHeader)) -> Result<(), &'static str> {
    let mut producer = Producer::new();
    change(&mut producer.header);
    producer.verdict(&producer.body(vec![]))
}

#[test]
fn the_timestamp_is_held_to_the_relays_clock() {
    assert_eq!(verdict_with(|_| ()), Ok(()));
    assert_eq!(verdict_with(|it| it.timestamp += CLOCK_SLACK_S), Ok(()));
    let ahead = verdict_with(|it| it.timestamp += CLOCK_SLACK_S + 1);
    assert_eq!(ahead, Err("the timestamp is off the clock"));
    assert_eq!(verdict_with(|it| it.timestamp -= 1), Err("the timestamp is before the parent's"));
}

#[test]
fn the_chain_id_cannot_change() {
    let other = verdict_with(|it| it.extra_data = 1u64.to_be_bytes().to_vec().into());
    assert_eq!(other, Err("the extra data is not the parent's"));
}

#[test]
fn a_withdrawal_cannot_mint() {
    let (producer, mint) =
        (Producer::new(), Withdrawal { index: 0, validator_index: 0, address: THIEF, amount: 1 });
    assert_eq!(producer.verdict(&producer.body(vec![mint])), Err("withdrawals would mint"));
}

#[test]
fn a_balance_cannot_be_forged() {
    let producer = Producer::new();
    let honest = |mints: Vec<Withdrawal>| {
        let draft = Draft::new(&producer.store, &producer.parent, &producer.header).unwrap();
        (draft.state(), draft.seal(mints).unwrap().block)
    };
    let mut block = honest(vec![]).1;
    // A withdrawal gives the root, and the witness, of a state in which only that balance differs.
    for (amount, verdict) in [(0, Ok(())), (1, Err("the state root is wrong"))] {
        let (state, forged) =
            honest(vec![Withdrawal { index: 0, validator_index: 0, address: THIEF, amount }]);
        block.header.state_root = forged.header.state_root;
        let mut body = block.encode_to_vec();
        state.write_witness(&mut body).unwrap();
        assert_eq!(producer.verdict(&body), verdict);
    }
}

/// Bug 4065.
#[test]
fn prevrandao_cannot_be_chosen() {
    assert_eq!(
        verdict_with(|it| it.prev_randao = H256::repeat_byte(1)),
        Err("prevrandao is not zero")
    );
}

/// Whatever a changed byte does, it gives no block on a state that the head does not name.
#[test]
fn a_damaged_witness_is_refused() {
    let producer = Producer::new();
    let draft = Draft::new(&producer.store, &producer.parent, &producer.header).unwrap();
    let sealed = draft.seal(vec![]).unwrap();
    for at in sealed.block.encode_to_vec().len()..sealed.body.len() {
        let mut body = sealed.body.to_vec();
        body[at] ^= 1;
        assert!(producer.verdict(&body).is_err(), "byte {at}");
        assert!(producer.verdict(&sealed.body[..at]).is_err(), "{at} bytes");
    }
}

#[test]
#[should_panic(expected = "a producer may choose an older time")] // Open bug 4065.
fn a_timestamp_is_at_most_a_minute_old() {
    let producer = Producer::new();
    let run = || validate(&producer.parent.hash().0, &producer.body(vec![]));
    let (_, outbox) = mail::with(Default::default(), NOW_S * 1000, run).unwrap();
    let most_s = u64::from(outbox.max_age_ms.unwrap().get()) / 1000 + CLOCK_SLACK_S;
    assert!(most_s <= 60, "a producer may choose an older time");
}
