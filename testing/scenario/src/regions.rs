//! Four continents, over which validators and producers are dealt out in turn.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Region {
    Europe,
    NorthAmerica,
    Asia,
    SouthAmerica,
}

/// These are guesses at usual figures, and were not measured.
const ROUND_TRIPS_MS: [[u64; 4]; 4] =
    [[20, 100, 200, 200], [100, 40, 180, 140], [200, 180, 60, 340], [200, 140, 340, 10]];

impl Region {
    pub const ALL: [Self; 4] = [Self::Europe, Self::NorthAmerica, Self::Asia, Self::SouthAmerica];
    pub const LONGEST_ROUND_TRIP_MS: u64 = Self::Asia.round_trip_ms(Self::SouthAmerica);

    /// Where the validator, or the chain's producer, with this index is.
    pub fn of(index: impl Into<usize>) -> Self {
        Self::ALL[index.into() % Self::ALL.len()]
    }

    pub const fn round_trip_ms(self, other: Self) -> u64 {
        ROUND_TRIPS_MS[self as usize][other as usize]
    }
}
