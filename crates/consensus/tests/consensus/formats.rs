//! What another release wrote is refused. It never passes for a lost disk.

use crate::net::{Net, run};
use commonware_runtime::Supervisor;
use lattice_protocol::format::{self, Format};
use lattice_store::{Config, Register, SegmentStore, disk::WithDisk};

/// Restarts validator 0 with one more byte in the only value of a store. Returns why it stopped.
async fn restart_with_longer(net: &mut Net, store: &str, format: Format) -> Option<String> {
    net.crash(0);
    let (name, version) = (store.into(), format.version);
    let config = Config { name, version, segment_bytes: 512 << 10, segment_ms: u64::MAX };
    let context = WithDisk::new(net.context.child("edit"), net.disks[0].clone());
    let longer = |value: Option<bytes::Bytes>| [&value.unwrap()[..], &[0]].concat().into();
    if store == "log-record" {
        let register = Register::open(context, config).await.unwrap();
        register.write(longer(register.read().await.unwrap())).await.unwrap();
    } else {
        let store = SegmentStore::open(context, config).await.unwrap();
        let value = longer(store.get([0; 32]).await.unwrap());
        store.put([0; 32], value, store.kept_until([0; 32]).unwrap()).await.unwrap();
    }
    net.disks[0].crash();
    net.start(0);
    net.sleep(5000).await;
    net.world().runs[0].failed.clone()
}

#[test]
fn an_intact_record_of_votes_that_cannot_be_decoded_stops_the_start() {
    run(4, 106, async |net| {
        net.advance(3, 5000).await;
        let why = restart_with_longer(net, "log-record", format::VOTE_RECORD).await;
        assert!(why.expect("it started").contains("record of votes passes its checksum"));
    });
}

#[test]
fn an_intact_snapshot_that_cannot_be_decoded_stops_the_start() {
    run(4, 107, async |net| {
        net.advance(70, 200_000).await;
        let why = restart_with_longer(net, "log-snapshots", format::SNAPSHOT).await;
        assert!(why.expect("it started").contains("snapshot passes its checksum"));
    });
}
