//! The seats that anyone may ask for.

use super::Seats;
use std::{fmt::Write, time::Duration};

/// A server's seats, apart from its connections.
pub struct Limits {
    /// Bytes of request bodies.
    pub uploads: Seats,
    /// Bytes of bundles on their way out.
    pub downloads: Seats,
    /// Requests that wait for something.
    pub waits: Seats,
    pub streams: Seats,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            uploads: Seats::new("upload_bytes", 128 << 20, Duration::from_secs(2)),
            downloads: Seats::new("download_bytes", 128 << 20, Duration::from_secs(2)),
            waits: Seats::new("waits", 1024, Duration::from_millis(100)),
            streams: Seats::new("streams", 256, Duration::from_millis(100)),
        }
    }
}

impl Limits {
    /// In Prometheus's text format.
    pub(super) fn metrics(&self) -> String {
        let all = [&self.uploads, &self.downloads, &self.waits, &self.streams];
        let families =
            [("taken", "gauge"), ("refused_total", "counter"), ("evicted_total", "counter")];
        let mut text = String::new();
        for (family, (name, kind)) in families.into_iter().enumerate() {
            let _ = writeln!(text, "# TYPE http_seats_{name} {kind}");
            for (of, readings) in all.map(Seats::readings) {
                let _ = writeln!(text, "http_seats_{name}{{of=\"{of}\"}} {}", readings[family]);
            }
        }
        text
    }
}
