//! The description of the faults that currently apply to one process.

use gerrow_record::{Process, ProcessSet, Role};
use rand::Rng;
use serde::{Deserialize, Serialize};

use super::convert_ms_to_ns;

/// The largest `delay_ms`, `jitter_ms` and `loss_burst_ms`.
const MAX_LINK_TIME_MS: f64 = 600_000.0;
const MAX_RATE_KBIT_S: f64 = 100_000_000.0;

/// Everything that is wrong with one process. The default is a healthy process on perfect links.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FaultState {
    /// Applies to what the process sends to onboard processes.
    pub bus: LinkConditions,
    /// The gateway applies it to the packets of both directions.
    pub ground_link: LinkConditions,
    /// Datagrams to these processes are dropped.
    pub blocked_receivers: ProcessSet,
    /// Datagrams from these processes are dropped.
    pub blocked_senders: ProcessSet,
    /// These processes share the host's clock and have [`super::EarlyArrivals`]. The driver sets it.
    pub local_receivers: ProcessSet,
    pub clock_faults: Vec<ClockFault>,
    /// Ignored unless [`ByzantineMode::is_allowed_for`] the process.
    pub byzantine: Option<ByzantineMode>,
    pub trigger: Option<CommandTrigger>,
    /// The process loops without sleeping, and does not call its state machine. The driver does that.
    pub spins: bool,
}

impl FaultState {
    /// The relays carry the datagrams to and from the gateway, and `ground_link` applies to their packets.
    pub fn get_link(&self, sender: Process, receiver: Process) -> &LinkConditions {
        if sender == Process::GATEWAY || receiver == Process::GATEWAY { &LinkConditions::PERFECT } else { &self.bus }
    }

    /// Returns the state for a node whose driver delays the datagrams.
    pub fn clone_without_delays(&self) -> Self {
        Self { bus: LinkConditions { delay_ms: 0.0, jitter_ms: 0.0, ..self.bus }, ..self.clone() }
    }

    /// Cuts the process off from `peers`. Their own states need no change.
    pub fn add_partition(&mut self, peers: impl IntoIterator<Item = Process>, one_way: bool) {
        let peers: ProcessSet = peers.into_iter().collect();
        self.blocked_receivers = self.blocked_receivers | peers;
        if !one_way {
            self.blocked_senders = self.blocked_senders | peers;
        }
    }
}

/// A scenario's `[bus]` or `[ground_link]` table.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LinkConditions {
    pub loss: f64,
    /// Above 0, the loss comes as outages of one link direction with this mean length.
    pub loss_burst_ms: f64,
    pub duplicate: f64,
    /// The share of datagrams with flipped bits.
    pub corrupt: f64,
    pub delay_ms: f64,
    /// The upper bound of a uniform extra delay.
    pub jitter_ms: f64,
    /// Of the ground link only: each aircraft's limit in each direction, in IP bytes.
    pub rate_kbit_s: Option<f64>,
}

impl LinkConditions {
    const PERFECT: Self = Self {
        loss: 0.0,
        loss_burst_ms: 0.0,
        duplicate: 0.0,
        corrupt: 0.0,
        delay_ms: 0.0,
        jitter_ms: 0.0,
        rate_kbit_s: None,
    };

    pub fn draw_delay_ns(&self, random: &mut impl Rng) -> i64 {
        convert_ms_to_ns(self.delay_ms + self.jitter_ms * random.random::<f64>())
    }

    /// Checks each value. The error names the key as `table.key`.
    pub fn validate_ranges(&self, table: &str) -> Result<(), String> {
        match self.rate_kbit_s {
            Some(_) if table != "ground_link" => {
                return Err(format!("{table}.rate_kbit_s is set; only [ground_link] has a rate"));
            }
            Some(rate) if !(1.0..=MAX_RATE_KBIT_S).contains(&rate) => {
                return Err(format!("{table}.rate_kbit_s is {rate}; expected 1 to {MAX_RATE_KBIT_S}"));
            }
            _ => {}
        }
        let values = [
            ("loss", self.loss, 1.0),
            ("loss_burst_ms", self.loss_burst_ms, MAX_LINK_TIME_MS),
            ("duplicate", self.duplicate, 1.0),
            ("corrupt", self.corrupt, 1.0),
            ("delay_ms", self.delay_ms, MAX_LINK_TIME_MS),
            ("jitter_ms", self.jitter_ms, MAX_LINK_TIME_MS),
        ];
        match values.into_iter().find(|(_, value, max)| !(0.0..=*max).contains(value)) {
            Some((key, value, max)) => Err(format!("{table}.{key} is {value}; expected 0 to {max}")),
            None => Ok(()),
        }
    }
}

/// An error of the local clock. When the fault ends, the rate returns to normal and the offset stays.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClockFault {
    /// The step is applied when this number first appears in the state.
    pub occurrence: u64,
    pub step_ms: f64,
    pub drift_ppm: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ByzantineMode {
    WrongOutput,
    CorruptState,
    Equivocate,
    Forge,
    Replay,
    Late,
    Babble,
    Random,
    Stuck,
    Bias,
    Nan,
    Omit,
}

impl ByzantineMode {
    pub const ALL: [Self; 12] = [
        Self::WrongOutput,
        Self::CorruptState,
        Self::Equivocate,
        Self::Forge,
        Self::Replay,
        Self::Late,
        Self::Babble,
        Self::Random,
        Self::Stuck,
        Self::Bias,
        Self::Nan,
        Self::Omit,
    ];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::WrongOutput => "wrong_output",
            Self::CorruptState => "corrupt_state",
            Self::Equivocate => "equivocate",
            Self::Forge => "forge",
            Self::Replay => "replay",
            Self::Late => "late",
            Self::Babble => "babble",
            Self::Random => "random",
            Self::Stuck => "stuck",
            Self::Bias => "bias",
            Self::Nan => "nan",
            Self::Omit => "omit",
        }
    }

    /// Actuators and gateways only crash, and three modes exist only for sensors.
    pub fn is_allowed_for(self, process: Process) -> bool {
        match process.get_role() {
            Role::Sensor(_) => true,
            Role::Channel(_) | Role::Controller(_) => !matches!(self, Self::Stuck | Self::Bias | Self::Nan),
            _ => false,
        }
    }
}

/// A point in a controller's handling of a non-repeatable command.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TriggerPoint {
    BeforeLogging,
    BeforeSending,
    BeforeConfirmation,
}

impl TriggerPoint {
    pub const ALL: [Self; 3] = [Self::BeforeLogging, Self::BeforeSending, Self::BeforeConfirmation];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::BeforeLogging => "before_logging",
            Self::BeforeSending => "before_sending",
            Self::BeforeConfirmation => "before_confirmation",
        }
    }
}

/// What the driver does to the process at the trigger point.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TriggerSignal {
    Kill,
    Stop,
    /// The process continues; the driver only needs the moment, to start a fault elsewhere.
    Continue,
}

/// Stops a controller at `point` of the next non-repeatable command.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommandTrigger {
    /// Each number fires once in a boot. The driver removes the trigger before it restarts the process.
    pub occurrence: u64,
    pub point: TriggerPoint,
    pub signal: TriggerSignal,
}
