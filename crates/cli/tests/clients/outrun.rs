//! An order that is sure to lose its place to another.

use crate::devnet::{Devnet, FOR_EVER, text};
use std::{
    io::{self, Read, Write},
    net::{Shutdown, TcpListener, TcpStream},
    process::{Output, Stdio},
    sync::{Arc, OnceLock, mpsc},
    thread,
};

/// A command first tries its order with a signature of zeros.
fn is_signed(bytes: &[u8]) -> bool {
    let sent = String::from_utf8_lossy(bytes);
    sent.split_once(r#""signature":""#).is_some_and(|(_, hex)| !hex.starts_with("0000000000000000"))
}

fn relay(mut near: TcpStream, validator: &str, hold: impl Fn()) -> io::Result<()> {
    let mut far = TcpStream::connect(validator)?;
    let (mut answers, mut back) = (far.try_clone()?, near.try_clone()?);
    thread::spawn(move || io::copy(&mut answers, &mut back).and(back.shutdown(Shutdown::Both)));
    let mut bytes = vec![0; 1 << 16];
    while let count @ 1.. = near.read(&mut bytes)? {
        if is_signed(&bytes[..count]) {
            hold();
        }
        far.write_all(&bytes[..count])?;
    }
    far.shutdown(Shutdown::Both)
}

/// Runs `order`. What it signs is held on its way until `rival` has succeeded.
pub fn outrun(net: &Devnet, order: &[&str], rival: &[&str]) -> Output {
    let mut genesis = std::fs::read_to_string(text(&net.notice["genesis"])).unwrap();
    let ((signed, has_signed), released) = (mpsc::channel(), Arc::new(OnceLock::new()));
    for index in 0..4 {
        let validator = net.validator(index).trim_start_matches("http://").to_owned();
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let front = listener.local_addr().unwrap();
        genesis = genesis.replace(&format!("{validator}\""), &format!("{front}\""));
        let (signed, released) = (signed.clone(), released.clone());
        let hold = move || {
            _ = signed.send(());
            released.wait();
        };
        thread::spawn(move || {
            for near in listener.incoming().flatten() {
                let (validator, hold) = (validator.clone(), hold.clone());
                thread::spawn(move || relay(near, &validator, hold));
            }
        });
    }
    let genesis = net.file(&format!("{}.genesis", order[2]), genesis.as_bytes());
    let mut command = net.command(order);
    let held = command.env("LATTICE_GENESIS", genesis).stderr(Stdio::piped()).spawn().unwrap();
    has_signed.recv_timeout(FOR_EVER).expect("it signs an order");
    net.prints(rival);
    released.set(()).unwrap();
    held.wait_with_output().unwrap()
}
