//! A gateway that has lost its disk, while validators hold more of its blocks than fit on a page.

use crate::{
    lost_disks::{by_another_key, draft, holding},
    stand_in::{PRODUCER, Validators, ZEROS, no},
};
use axum::{Json, response::IntoResponse};
use lattice_client::{Code, Draft};
use lattice_protocol::{Digest, Head, SignedHeader, SigningKey};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Siblings of `block` with wrong heads, which are all listed before it.
fn failed_siblings(validators: &Validators, block: &Draft, count: usize) -> Vec<Draft> {
    let sibling = |attempt: u64| {
        let mut body = block.header.body.clone();
        body.head = Head(Digest::of("wrong", &attempt).0);
        let header = SignedHeader::new(&validators.set, &SigningKey::new(&PRODUCER), body);
        Draft { header, ..block.clone() }
    };
    (0..).map(sibling).filter(|one| one.id() < block.id()).take(count).collect()
}

fn hold(validators: &Validators, drafts: Vec<Draft>) {
    *validators.listed.lock() = drafts.iter().map(|one| one.header.clone()).collect();
    validators.script(holding(drafts, 0, None));
}

#[tokio::test]
async fn a_saved_block_is_found_behind_pages_of_failed_siblings() {
    let validators = Validators::start(4).await;
    let origin = validators.chain.lock().included;
    let saved = draft(&validators, origin, 8);
    hold(&validators, [failed_siblings(&validators, &saved, 128), vec![saved.clone()]].concat());
    let gateway = validators.gateway().await;
    assert_eq!(gateway.patiently("", "next").await.1["parent"], saved.id().to_string());
}

/// All four list a retired key's blocks: 768 for good, or 77,000 until those have expired.
#[tokio::test]
async fn many_blocks_of_a_retired_key_do_not_hold_a_gateway_up() {
    for (pages, do_expire) in [(6, false), (601, true)] {
        let validators = Validators::start(4).await;
        let origin = validators.chain.lock().included;
        let retired = by_another_key(&validators, draft(&validators, origin, 8)).header;
        let asked = [(); 4].map(|()| AtomicU64::new(0));
        validators.script(move |at, path| {
            path.last().filter(|last| **last == "held")?;
            let count = asked[usize::from(at)].fetch_add(1, Relaxed);
            let page = if do_expire { count } else { count % (pages + 1) };
            let mut headers = vec![retired.clone(); if page < pages { 128 } else { 0 }];
            (2..).zip(&mut headers).for_each(|(at, one)| one.body.number = page * 128 + at);
            Some(Json(headers).into_response())
        });
        assert_eq!(validators.gateway().await.patiently("", "next").await.1["parent"], ZEROS);
    }
}

/// The liar invents page after page, or repeats one, or falls silent after the first.
#[tokio::test]
async fn a_list_without_an_end_does_not_hold_a_gateway_up() {
    for (step, pages) in [(64, u64::MAX), (0, u64::MAX), (64, 1)] {
        let validators = Validators::start(4).await;
        let origin = validators.chain.lock().included;
        let invented = by_another_key(&validators, draft(&validators, origin, 8)).header;
        let asked = AtomicU64::new(0);
        validators.script(move |at, path| {
            let page =
                (at == 3 && path.last() == Some(&"held")).then(|| asked.fetch_add(1, Relaxed))?;
            let mut headers = vec![invented.clone(); 64];
            (1..).zip(&mut headers).for_each(|(at, one)| one.body.number = page * step + at);
            if page < pages { Some(Json(headers).into_response()) } else { no(Code::Busy) }
        });
        assert_eq!(validators.gateway().await.patiently("", "next").await.1["parent"], ZEROS);
    }
}
