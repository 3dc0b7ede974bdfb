//! The time, as an argument.

/// Two clocks' readings for one instant. P3: the caller reads the wall clock last, so that a delay between the readings
/// can only shorten a time to live.
#[derive(Clone, Copy, Debug, Default)]
pub struct Time {
    /// It never decreases from one call to the next.
    pub monotonic_ns: i64,
    /// On the replicas' common clock.
    pub unix_us: u64,
}

impl Time {
    pub fn get_unix_ms(self) -> u64 {
        self.unix_us / 1000
    }
}
