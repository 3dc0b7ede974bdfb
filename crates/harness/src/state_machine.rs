//! The production state machine of any process.

use std::rc::Rc;
use std::sync::Arc;

use gerrow_law::Law;
use gerrow_protocol::OnboardNode;
use gerrow_protocol::config::NodeConfig;
use gerrow_protocol::keys::KeyRing;
use gerrow_protocol::node::{DiscreteReply, LogReply, Node, Outbox, SensorDriver, SurfaceReport, Wakeup};
use gerrow_uplink::{JournalSummary, Uplink};

/// What a process is given when it starts.
pub struct Boot {
    pub config: NodeConfig,
    pub law: Arc<dyn Law>,
    /// For the gateway only.
    pub journal: Option<JournalSummary>,
    /// For a sensor only.
    pub sensor_driver: Option<Rc<dyn SensorDriver>>,
    /// The reading of the host's monotonic clock.
    pub host_ns: i64,
}

#[derive(Clone, Hash)]
pub enum StateMachine {
    Onboard(Box<OnboardNode>),
    Gateway(Box<Uplink>),
}

impl StateMachine {
    pub fn new(Boot { config, law, journal, sensor_driver, host_ns }: Boot) -> Self {
        match journal {
            Some(journal) => Self::Gateway(Box::new(Uplink::new(config, journal, host_ns))),
            None => Self::Onboard(Box::new(OnboardNode::new(config, law, sensor_driver, host_ns))),
        }
    }

    pub fn get_uplink(&mut self) -> Option<&mut Uplink> {
        match self {
            Self::Gateway(uplink) => Some(uplink),
            Self::Onboard(_) => None,
        }
    }

    fn get_node(&mut self) -> &mut dyn Node {
        match self {
            Self::Onboard(node) => &mut **node,
            Self::Gateway(uplink) => &mut **uplink,
        }
    }
}

impl Node for StateMachine {
    fn handle_datagram(&mut self, now_ns: i64, datagram: &[u8], outbox: &mut Outbox) {
        self.get_node().handle_datagram(now_ns, datagram, outbox);
    }

    fn handle_queued_datagram(&mut self, now_ns: i64, queued_ns: Option<i64>, datagram: &[u8], outbox: &mut Outbox) {
        self.get_node().handle_queued_datagram(now_ns, queued_ns, datagram, outbox);
    }

    fn handle_log_reply(&mut self, now_ns: i64, reply: LogReply, outbox: &mut Outbox) {
        self.get_node().handle_log_reply(now_ns, reply, outbox);
    }

    fn handle_device_reply(&mut self, now_ns: i64, reply: DiscreteReply, outbox: &mut Outbox) {
        self.get_node().handle_device_reply(now_ns, reply, outbox);
    }

    fn handle_surface_report(&mut self, now_ns: i64, report: &SurfaceReport, outbox: &mut Outbox) {
        self.get_node().handle_surface_report(now_ns, report, outbox);
    }

    fn replace_keys(&mut self, keys: &KeyRing) {
        self.get_node().replace_keys(keys);
    }

    fn poll(&mut self, now_ns: i64, outbox: &mut Outbox) -> Wakeup {
        self.get_node().poll(now_ns, outbox)
    }

    fn shut_down(&mut self, now_ns: i64, outbox: &mut Outbox) {
        self.get_node().shut_down(now_ns, outbox);
    }
}

/// A [`StateMachine`], or a wrapper around one.
pub trait HarnessNode: Node {
    fn borrow_state_machine(&self) -> &StateMachine;

    /// Returns the state machine, and the reading of its local clock at `host_ns`.
    fn get_state_machine(&mut self, host_ns: i64) -> (&mut StateMachine, i64);
}

impl HarnessNode for StateMachine {
    fn borrow_state_machine(&self) -> &StateMachine {
        self
    }

    fn get_state_machine(&mut self, host_ns: i64) -> (&mut StateMachine, i64) {
        (self, host_ns)
    }
}
