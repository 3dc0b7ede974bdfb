//! The states and the timers of an open command.

/// How far the latest version of a command has come. A new version returns it to [`Self::Sent`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum CommandPhase {
    /// It has no version.
    Queued,
    /// Its first version has not been sent.
    Signed,
    /// It may have reached the aircraft.
    Sent,
    /// Its actuator has sent a receipt that does not settle it.
    Answered,
    /// Its device will never execute this version, or any other record of its ID.
    Invalidated,
    /// Its device can't know the outcome. A controller may hold the receipt, and is asked this many more times at the full rate.
    Indeterminate { remaining_inquiries: u8 },
}

#[derive(Clone, Copy, Debug)]
pub enum Timer {
    /// Runs while the command can't be signed because fewer than two channels are healthy.
    ChannelsDown,
    /// Runs while a protective command waits for this one's rows.
    Staging,
    /// Runs from this boot's latest signature.
    Signed,
    /// Runs from the first binding to the receipt.
    Bound,
    /// Runs from the rejection or the effect to the final state.
    Proof,
}

/// The start time of each running [`Timer`].
#[derive(Clone, Debug, Default, Hash)]
pub struct TimerTable([Option<i64>; Timer::Proof as usize + 1]);

impl TimerTable {
    pub fn get_start_ns(&self, timer: Timer) -> Option<i64> {
        self.0[timer as usize]
    }

    pub fn start_timer(&mut self, timer: Timer, now_ns: i64) {
        self.0[timer as usize] = Some(now_ns);
    }

    /// Returns the start time, if `timer` was running.
    pub fn stop_timer(&mut self, timer: Timer) -> Option<i64> {
        self.0[timer as usize].take()
    }

    /// Runs `timer` for as long as each call has `is_running`.
    pub fn set_running(&mut self, timer: Timer, is_running: bool, now_ns: i64) {
        self.0[timer as usize] = is_running.then(|| self.get_start_ns(timer).unwrap_or(now_ns));
    }

    pub fn has_elapsed(&self, timer: Timer, duration_ns: i64, now_ns: i64) -> bool {
        self.get_start_ns(timer).is_some_and(|start_ns| now_ns - start_ns >= duration_ns)
    }
}
