//! Lets the messages of one batch share their packets.
//!
//! A connection writes whatever is queued when it wakes. Woken by a batch's first message, it would
//! send that alone.

use std::{cell::RefCell, task::Waker};

thread_local! {
    static PUT_OFF: RefCell<Option<Vec<Waker>>> = const { RefCell::new(None) };
}

/// The connections that `send` gives messages to are woken only when it has returned.
pub fn together(send: impl FnOnce()) {
    let outer = PUT_OFF.replace(Some(Vec::new()));
    send();
    PUT_OFF.replace(outer).into_iter().flatten().for_each(wake);
}

pub(super) fn wake(connection: Waker) {
    PUT_OFF.with_borrow_mut(|put_off| match put_off {
        Some(put_off) => put_off.push(connection),
        None => connection.wake(),
    });
}

#[cfg(test)]
#[test]
fn a_connection_is_woken_at_the_end_of_a_batch_and_otherwise_at_once() {
    use std::sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    };
    struct Count(AtomicUsize);
    impl std::task::Wake for Count {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, Relaxed);
        }
    }
    let count = Arc::new(Count(0.into()));
    together(|| {
        wake(count.clone().into());
        assert_eq!(count.0.load(Relaxed), 0);
    });
    assert_eq!(count.0.load(Relaxed), 1);
    wake(count.clone().into());
    assert_eq!(count.0.load(Relaxed), 2);
}
