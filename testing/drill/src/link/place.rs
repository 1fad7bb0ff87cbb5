//! With regions, each connection has a delay of its own, which both of its ends must know.
//!
//! The caller knows the other's region by its port, and sends its own ahead as one byte. No request
//! begins with such a byte, so the drill's own questions need none.

use crate::scenario::Region;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, io, time::Duration};
use tokio::{
    io::AsyncReadExt,
    net::{TcpStream, tcp::OwnedReadHalf},
};

#[derive(Clone, Serialize, Deserialize)]
pub struct Place {
    pub region: Region,
    /// Of every port on which a validator listens.
    pub ports: BTreeMap<u16, Region>,
}

impl Place {
    pub(super) fn delay_to_port(&self, port: u16) -> Option<Duration> {
        self.ports.get(&port).map(|&region| self.delay_to(region))
    }

    /// Gives the delay if this end called. If it fails, so does the stream's first use.
    pub(super) fn greet(&self, stream: &TcpStream) -> Option<Duration> {
        let delay = self.delay_to_port(stream.peer_addr().ok()?.port())?;
        socket2::SockRef::from(stream).send(&[greeting(self.region)]).ok()?;
        Some(delay)
    }

    /// A caller that does not greet counts as a neighbour.
    pub(super) async fn hear_greeting(&self, socket: &mut OwnedReadHalf) -> io::Result<Duration> {
        let mut first = [0];
        socket.peek(&mut first).await?;
        let region = Region::ALL.into_iter().find(|&region| [greeting(region)] == first);
        if region.is_some() {
            socket.read_u8().await?;
        }
        Ok(self.delay_to(region.unwrap_or(self.region)))
    }

    fn delay_to(&self, other: Region) -> Duration {
        Duration::from_millis(self.region.round_trip_ms(other)) / 2
    }
}

fn greeting(region: Region) -> u8 {
    0xf0 + region as u8
}

#[cfg(test)]
#[tokio::test]
async fn both_ends_learn_the_same_delay_and_a_plain_caller_loses_no_byte() {
    use tokio::io::AsyncWriteExt;
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let place = |region| Place { region, ports: [(address.port(), Region::Asia)].into() };
    for (caller, delay_ms) in
        [(Some(Region::SouthAmerica), 170), (Some(Region::Europe), 100), (None, 30)]
    {
        let (mut near, delay) =
            (TcpStream::connect(address).await.unwrap(), Duration::from_millis(delay_ms));
        assert!(caller.is_none_or(|region| place(region).greet(&near) == Some(delay)));
        near.write_u8(b'G').await.unwrap();
        let far = listener.accept().await.unwrap().0;
        assert_eq!(place(Region::Asia).greet(&far), None);
        let (mut far, _open) = far.into_split();
        assert_eq!(place(Region::Asia).hear_greeting(&mut far).await.unwrap(), delay);
        assert_eq!(far.read_u8().await.unwrap(), b'G');
    }
}
