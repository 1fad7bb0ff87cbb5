//! `lost_to` and `stored` are said only where they are true.

use crate::bench::{Bench, post};
use lattice_http::{Code, wire::Stage};
use lattice_mail::{Envelope, Mailbox};
use lattice_producer::{Bundle, Event, Post, Record, Signed, deliver::Outcome};
use lattice_protocol::{BlockId, Candidate, Header, SignedHeader, Tip};

fn prepared(body: &str) -> Post {
    let bundle = Envelope::new(Mailbox::default(), 1, Vec::new()).before(body.as_bytes());
    Post::new(Bundle::new(bundle), Some(BlockId::ZERO))
}

/// Bug 2520.
#[test]
fn a_prepared_bundle_is_final_whether_it_was_signed_as_its_body_or_whole() {
    for signed in [b"a", &prepared("a").bundle.bytes()[..]] {
        let mut bench = Bench::new();
        let origin = bench.chain.included;
        let winner = Header { line: origin.line.then(signed), ..bench.foreign(origin, "any") };
        bench.finalize(&winner);
        bench.run(100);
        let answer = bench.ask(prepared("a")).unwrap();
        assert_eq!((answer.id, answer.stage), (winner.id(), Stage::Final));
        assert_eq!(bench.ask(prepared("b")).unwrap_err().lost_to, Some(winner.id().into()));
    }
}

/// Bug 1400.
#[test]
fn only_a_certificate_for_its_own_key_makes_a_block_stored() {
    let mut bench = Bench::new();
    let other = bench.net.registrar.clone();
    bench.chain.producers.push(other.public());
    let [block] = bench.queue(["a"]);
    bench.run(100);
    let own = bench.net.candidate(block.clone());
    let header = SignedHeader::new(&bench.net.validator_set, &other, block.clone());
    for (at, candidate, is_stored) in
        [(0, Candidate { header, ..own.clone() }, false), (1, own, true)]
    {
        bench.handle(Event::Called(bench.calls[at], Outcome::Saved(candidate)));
        bench.run(100);
        assert_eq!(bench.status(&block).stored, is_stored);
    }
}

/// Bug 2521. Blocks 2 and 3 have crossed from version 3 without block 1.
#[test]
fn a_guessed_line_makes_no_post_lost() {
    let mut bench = Bench::new();
    let [_, second, third] = bench.queue(["a", "b", "c"]);
    let guessed = |header: &Header, parent: BlockId, body: &str| {
        let line = Tip::start(header.number - 1, parent, header.parent_head).line;
        Header { parent, ..header.clone() }.lined(line, body.as_bytes())
    };
    let above = guessed(&second, BlockId([7; 32]), "b");
    let above = [above.clone(), guessed(&third, above.id(), "c")];
    let crossed = bench.disk.values().filter_map(|record| match record {
        Record::Signed(it) => {
            let header = above.iter().find(|own| own.number == it.header.number)?.clone();
            Some(Record::Signed(Signed { header, ..it.clone() }))
        }
        other => Some(other.clone()),
    });
    bench.restart_with(crossed.collect());
    bench.run(100);
    for body in ["a", "b", "c", "d"] {
        bench.finalize(&bench.foreign(bench.chain.included, body));
        bench.run(1000);
    }
    for (header, next) in above.iter().zip(["c", "d"]) {
        assert_eq!(
            (bench.status(header).stage, bench.status(header).lost_to),
            (Stage::Expired, None)
        );
        let refusal = bench.ask(post(next, Some(header.id()))).unwrap_err();
        assert_eq!((refusal.code, refusal.lost_to), (Code::Expired, None));
    }
}
