//! One bus process on its own host: its state machine, clocks, sockets and disk.

use std::borrow::BorrowMut;
use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use gerrow_law::{Law, Values};
use gerrow_protocol::OnboardNode;
use gerrow_protocol::config::NodeConfig;
use gerrow_protocol::keys::KeyRing;
use gerrow_protocol::node::{Node, Outbox, SensorDriver, Wakeup};
use gerrow_protocol::uplink::{JournalSummary, Uplink};
use gerrow_record::{Frame, Process, Role};
use rand::Rng;

use super::Generator;
use super::disk::Disk;
use super::inbox::Inbox;
use crate::faults::{FaultState, FaultyNode};
use gerrow_airframe::SimulatedAirframe;

/// The wall clock at virtual time 0, in January 2027.
pub(super) const EPOCH_UNIX_NS: i64 = 1_800_000_000_000_000_000;

const MAX_UPTIME_NS: i64 = 100 * 86_400 * 1_000_000_000;

/// The production state machine of a process.
pub(super) enum Machine {
    Onboard(Box<OnboardNode>),
    Gateway(Box<Uplink>),
}

impl Machine {
    fn get_node(&mut self) -> &mut dyn Node {
        match self {
            Self::Onboard(node) => &mut **node,
            Self::Gateway(uplink) => &mut **uplink,
        }
    }
}

impl Node for Machine {
    fn handle_datagram(&mut self, now_ns: i64, datagram: &[u8], outbox: &mut Outbox) {
        self.get_node().handle_datagram(now_ns, datagram, outbox);
    }

    fn handle_synced(&mut self, now_ns: i64, write_count: u64, outbox: &mut Outbox) {
        self.get_node().handle_synced(now_ns, write_count, outbox);
    }

    fn poll(&mut self, now_ns: i64, outbox: &mut Outbox) -> Wakeup {
        self.get_node().poll(now_ns, outbox)
    }

    fn shut_down(&mut self, now_ns: i64, outbox: &mut Outbox) {
        self.get_node().shut_down(now_ns, outbox);
    }
}

struct AirframeTransducer {
    airframe: Rc<RefCell<SimulatedAirframe>>,
    sensor_index: usize,
}

impl SensorDriver for AirframeTransducer {
    fn read_values(&self, frame: Frame) -> Option<Values> {
        Some(RefCell::borrow_mut(&self.airframe).read_sample(frame, self.sensor_index))
    }
}

/// A host's clocks, as functions of virtual time. They keep its rate, since the record has one time axis; a `clock`
/// fault adds drift.
pub(super) struct HostClock {
    monotonic_origin_ns: i64,
    wall_error_ns: i64,
}

impl HostClock {
    pub fn draw(max_wall_error_ns: i64, random: &mut Generator) -> Self {
        Self {
            monotonic_origin_ns: random.random_range(0..MAX_UPTIME_NS),
            wall_error_ns: random.random_range(-max_wall_error_ns..=max_wall_error_ns),
        }
    }

    pub fn read_monotonic_ns(&self, now_ns: i64) -> i64 {
        self.monotonic_origin_ns + now_ns
    }

    pub fn read_wall_ns(&self, now_ns: i64) -> i64 {
        EPOCH_UNIX_NS + now_ns + self.wall_error_ns
    }
}

pub(super) struct Host {
    pub keys: KeyRing,
    pub clock: HostClock,
    pub inbox: Inbox,
    pub disk: Disk,
    pub fault_state: FaultState,
    /// `None` from a kill until the next start has completed.
    pub node: Option<FaultyNode<Machine>>,
    /// During a pause, its start in virtual time and on the node's clock.
    pause_start: Option<(i64, Option<i64>)>,
    /// The time that the node's clock has missed in pauses, because it stepped back.
    pub hidden_ns: i64,
    /// The virtual time of the node's next timer. With no node, it is the time of the next start.
    pub deadline_ns: i64,
    pub wakes_on_background: bool,
}

impl Host {
    pub fn new(keys: KeyRing, clock: HostClock, fault_state: FaultState, start_ns: i64) -> Self {
        Self {
            keys,
            clock,
            inbox: Inbox::default(),
            disk: Disk::default(),
            fault_state,
            node: None,
            pause_start: None,
            hidden_ns: 0,
            deadline_ns: start_ns,
            wakes_on_background: false,
        }
    }

    pub fn kill_node(&mut self) {
        (self.node, self.pause_start, self.deadline_ns) = (None, None, i64::MAX);
    }

    pub fn pause_node(&mut self, now_ns: i64) {
        self.pause_start = self.pause_start.or(Some((now_ns, self.read_local_ns(now_ns))));
    }

    pub fn resume_node(&mut self, now_ns: i64) {
        if let (Some((start_ns, Some(local_start_ns))), Some(local_ns)) =
            (self.pause_start.take(), self.read_local_ns(now_ns))
        {
            self.hidden_ns += (now_ns - start_ns - (local_ns - local_start_ns).max(0)).max(0);
        }
    }

    fn read_local_ns(&self, now_ns: i64) -> Option<i64> {
        Some(self.node.as_ref()?.convert_to_local_ns(self.clock.read_monotonic_ns(now_ns)))
    }

    /// Returns when a timer, a datagram or an fsync wakes the process next.
    pub fn get_wake_ns(&self) -> i64 {
        match self.node {
            _ if self.pause_start.is_some() => i64::MAX,
            None => self.deadline_ns,
            Some(_) => {
                let arrival_ns = self.inbox.get_next_arrival_ns(self.wakes_on_background);
                self.deadline_ns.min(arrival_ns).min(self.disk.get_deadline_ns()).min(self.inbox.get_unmute_ns())
            }
        }
    }

    /// `journal` is given for the gateway only.
    pub fn start_node(
        &mut self,
        now_ns: i64,
        config: NodeConfig,
        journal: Option<JournalSummary>,
        law: &Arc<dyn Law>,
        airframe: &Rc<RefCell<SimulatedAirframe>>,
        seed: u64,
    ) {
        let host_ns = self.clock.read_monotonic_ns(now_ns);
        let transducer = match config.keys.get_process().get_role() {
            Role::Sensor(sensor_index) => {
                Some(Rc::new(AirframeTransducer { airframe: Rc::clone(airframe), sensor_index }) as Rc<dyn SensorDriver>)
            }
            _ => None,
        };
        let mut node = match journal {
            Some(journal) => {
                let uplink = Uplink::new(config, journal, host_ns);
                FaultyNode::new(Machine::Gateway(Box::new(uplink)), Process::GATEWAY, seed)
            }
            None => FaultyNode::new_onboard(config, Arc::clone(law), seed, |config, law| {
                Machine::Onboard(Box::new(OnboardNode::new(config, law, transducer, host_ns)))
            }),
        };
        node.delegate_delays();
        node.set_fault_state(host_ns, self.fault_state.clone());
        self.node = Some(node);
        self.inbox.open_sockets(now_ns, self.keys.get_process() != Process::GATEWAY);
    }

    pub fn set_fault_state(&mut self, now_ns: i64, state: FaultState) {
        if let Some(node) = &mut self.node {
            node.set_fault_state(self.clock.read_monotonic_ns(now_ns), state.clone());
            self.deadline_ns = now_ns;
        }
        self.fault_state = state;
    }

    /// Returns the running gateway's state machine with the reading of its local clock.
    pub fn get_uplink(&mut self, now_ns: i64) -> Option<(&mut Uplink, i64)> {
        let local_ns = self.read_local_ns(now_ns)?;
        match BorrowMut::<Machine>::borrow_mut(self.node.as_mut()?) {
            Machine::Gateway(uplink) => Some((uplink, local_ns)),
            Machine::Onboard(_) => None,
        }
    }
}
