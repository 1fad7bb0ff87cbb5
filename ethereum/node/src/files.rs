//! How the open files are shared out, so that no crowd of clients leaves the databases without any.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::sync::LazyLock;

const MOST: u64 = 1 << 16;

static LIMIT: LazyLock<u64> = LazyLock::new(|| {
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    let (current, wanted) = (current.unwrap_or(u64::MAX), maximum.unwrap_or(MOST).min(MOST));
    let raised = Rlimit { current: Some(wanted), maximum };
    if current >= wanted || setrlimit(Resource::Nofile, raised).is_ok() { wanted } else { current }
});

pub fn for_clients() -> usize {
    (*LIMIT / 2) as usize
}

pub fn for_each_database() -> i32 {
    (*LIMIT / 8) as i32
}
