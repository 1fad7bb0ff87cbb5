//! Bug 315.

use crate::common::{Network, free_address};
use std::{
    io::{Read, Write},
    net::{Shutdown, SocketAddr, TcpListener, TcpStream},
    sync::{Arc, Mutex},
    thread,
    time::{Duration, Instant},
};

/// A lost machine sends no reset, so its callers' bytes go on being acknowledged.
fn balance(door: TcpListener, current: Arc<Mutex<SocketAddr>>) {
    for caller in door.incoming().flatten().map(Arc::new) {
        let machine = *current.lock().unwrap();
        let Ok(server) = TcpStream::connect(machine).map(Arc::new) else { continue };
        for (from, to) in [(caller.clone(), server.clone()), (server, caller)] {
            let current = current.clone();
            thread::spawn(move || {
                let mut piece = [0; 1 << 16];
                while let Ok(len @ 1..) = (&*from).read(&mut piece) {
                    _ = (&*to).write_all(&piece[..len]);
                }
                if machine == *current.lock().unwrap() {
                    _ = to.shutdown(Shutdown::Both);
                }
            });
        }
    }
}

#[test]
fn a_validator_that_fails_over_behind_a_balancer_votes_within_15_s() {
    let mut network = Network::found();
    let door = TcpListener::bind(network.configs[3].listen).unwrap();
    network.configs[3].listen = free_address();
    let machine = Arc::new(Mutex::new(network.configs[3].listen));
    let current = machine.clone();
    thread::spawn(move || balance(door, current));
    let mut running = network.start_all();

    network.configs[3].listen = free_address();
    *machine.lock().unwrap() = network.configs[3].listen;
    running[3].0.kill().unwrap();
    running[3].0.wait().unwrap();
    running[3] = network.start(3);
    let began = Instant::now();
    while network.status(3).is_none_or(|status| status["synced"] != true) {
        assert!(began.elapsed() < Duration::from_secs(15), "it does not vote");
        thread::sleep(Duration::from_millis(100));
    }
    println!("it voted again after {:.1?}", began.elapsed());
}
