//! A read of the disk may end after what it was about has changed.

use crate::bench::{Bench, post};
use lattice_http::Code;
use lattice_producer::{Ask, Event, Record};

/// Bug 4603.
#[test]
fn a_failed_read_from_before_a_repeat_does_not_lose_its_bundle_again() {
    let mut bench = Bench::new();
    let [lost] = bench.queue(["lost"]);
    let key = *bench.disk.keys().find(|key| key.is_bundle()).unwrap();
    bench.disk.remove(&key);
    bench.restart_with(bench.disk.values().cloned().chain([Record::Lacks(key)]).collect());
    bench.run(100);
    assert_eq!(bench.ask(post("lost", Some(lost.parent))).unwrap().id, lost.id());
    let failure = Err(Code::Unavailable.because("the file has gone"));
    bench.handle(Event::Answer(Ask::Bundle(key, None), failure));
    bench.run(10_000);
    assert_eq!(bench.ask(post("next", None)).unwrap().parent, lost.id());
}
