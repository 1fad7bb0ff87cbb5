//! The permits that anyone may ask for.

use super::Permits;
use std::{fmt::Write, time::Duration};

/// A server's permits, apart from its connections.
pub struct Limits {
    /// Bytes of request bodies.
    pub uploads: Permits,
    /// Bytes of bundles on their way out.
    pub downloads: Permits,
    /// Requests that wait for something.
    pub waits: Permits,
    pub streams: Permits,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            uploads: Permits::new("upload_bytes", 128 << 20, Duration::from_secs(2)),
            downloads: Permits::new("download_bytes", 128 << 20, Duration::from_secs(2)),
            waits: Permits::new("waits", 1024, Duration::from_millis(100)),
            streams: Permits::new("streams", 256, Duration::from_millis(100)),
        }
    }
}

impl Limits {
    /// In Prometheus's text format.
    pub(super) fn metrics(&self) -> String {
        let all = [&self.uploads, &self.downloads, &self.waits, &self.streams];
        let families = [
            ("taken", "gauge", "How much of a limit is in use"),
            ("refused_total", "counter", "Requests that found no room"),
            ("evicted_total", "counter", "Requests that had to make room"),
        ];
        let mut text = String::new();
        for (family, (name, kind, help)) in families.into_iter().enumerate() {
            let _ = writeln!(text, "# HELP http_seats_{name} {help}.");
            let _ = writeln!(text, "# TYPE http_seats_{name} {kind}");
            for (of, readings) in all.map(Permits::readings) {
                let _ = writeln!(text, "http_seats_{name}{{of=\"{of}\"}} {}", readings[family]);
            }
        }
        text
    }
}
