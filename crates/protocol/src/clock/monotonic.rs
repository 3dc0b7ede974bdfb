//! The local clock, with backward steps removed.

#[derive(Clone, Debug, Default, Hash)]
pub struct MonotonicTime {
    now_ns: i64,
    removed_ns: i64,
}

impl MonotonicTime {
    pub fn new(now_ns: i64) -> Self {
        Self { now_ns, removed_ns: 0 }
    }

    /// Takes a reading of the local clock, and returns whether that clock stepped back.
    pub fn advance_to(&mut self, local_ns: i64) -> bool {
        let step_ns = (self.now_ns - local_ns - self.removed_ns).max(0);
        self.removed_ns += step_ns;
        self.now_ns = local_ns + self.removed_ns;
        step_ns > 0
    }

    pub fn get_now_ns(&self) -> i64 {
        self.now_ns
    }

    /// Converts a deadline to the local clock, and puts it after the present.
    pub fn convert_deadline(&self, deadline_ns: i64) -> i64 {
        deadline_ns.max(self.now_ns + 1) - self.removed_ns
    }
}
