//! Runs a supervised process with the faults that the runner posts in its mailbox.

use std::borrow::{Borrow, BorrowMut};

use gerrow_fleet::supervisor::{Executor, FlightExecutor, GatewayProcess, Launch, OnboardProcess};
use gerrow_gateway::UplinkNode;
use gerrow_protocol::keys::KeyRing;
use gerrow_protocol::node::{DiscreteReply, LogReply, Node, Outbox, SurfaceReport, Wakeup};
use gerrow_protocol::{OnboardNode, WorkingSet};
use gerrow_record::{Process, ProcessSet};
use gerrow_relay::Direction;
use gerrow_runtime::Mailbox;
use gerrow_runtime::clock::read_monotonic_ns;
use gerrow_uplink::Uplink;
use rustix::process::{Signal, getpid, kill_process};

use crate::faults::{EarlyArrivals, FaultState, FaultyNode, GroundLinkEmulator, TriggerSignal};

/// A process without a mailbox, which is any outside a scenario, runs as in a flight build.
pub struct ScenarioExecutor;

impl Executor for ScenarioExecutor {
    fn run_onboard(process: OnboardProcess) -> anyhow::Result<()> {
        let Some((fault_states, replies)) = process.get_mailboxes() else {
            return FlightExecutor::run_onboard(process);
        };
        let seed = derive_fault_seed(process.launch, process.launch.aircraft);
        let (own_process, local_receivers) = (process.launch.process, list_local_receivers(process.launch));
        process.run_node(
            |config, law, create_node| ScenarioNode {
                inner: FaultyNode::new_onboard(config, law, seed, create_node),
                fault_states,
                arrivals: EarlyArrivals::new(own_process),
                local_receivers,
                ground_link: None,
            },
            |node| apply_fired_trigger(node, &replies),
        )
    }

    fn run_gateway(process: GatewayProcess) -> anyhow::Result<()> {
        let (launch, mailboxes) = (process.launch, process.mailboxes.clone());
        if mailboxes.is_empty() {
            return FlightExecutor::run_gateway(process);
        }
        process.run_uplinks(|aircraft, uplink| ScenarioNode {
            inner: FaultyNode::new(uplink, Process::GATEWAY, derive_fault_seed(launch, aircraft)),
            // An added aircraft has the faults of the first.
            fault_states: mailboxes
                .get(aircraft.wrapping_sub(launch.aircraft) as usize)
                .unwrap_or(&mailboxes[0])
                .clone(),
            arrivals: EarlyArrivals::new(Process::GATEWAY),
            local_receivers: ProcessSet::default(),
            ground_link: Some(Box::new(GroundLinkEmulator::new(
                !derive_fault_seed(launch, aircraft),
                read_monotonic_ns(),
            ))),
        })
    }
}

/// Returns the onboard processes on the host of an onboard process.
fn list_local_receivers(launch: &Launch) -> ProcessSet {
    let membership = &launch.memberships[0];
    let get_ip = |process: Process| *membership.routes.peers[process.get_index()].prompt.ip();
    membership.keys.get_topology().iter_onboard().filter(|&peer| get_ip(peer) == get_ip(launch.process)).collect()
}

/// Returns a seed that differs for each aircraft, process and start.
fn derive_fault_seed(launch: &Launch, aircraft: u32) -> u64 {
    let parts = [launch.seed, aircraft.into(), launch.process.get_index() as u64, launch.start_count];
    let hash = blake3::hash(parts.map(u64::to_le_bytes).as_flattened());
    u64::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index]))
}

fn apply_fired_trigger(node: &mut ScenarioNode<OnboardNode>, replies: &Mailbox) {
    let Some(trigger) = node.inner.take_fired_trigger() else { return };
    replies.post_message(&trigger).expect("a trigger fits the reply mailbox");
    let signal = match trigger.signal {
        TriggerSignal::Kill => Signal::KILL,
        TriggerSignal::Stop => Signal::STOP,
        TriggerSignal::Continue => return,
    };
    kill_process(getpid(), signal).expect("a process may signal itself");
}

/// A node that takes its faults from the supervisor's mailbox.
struct ScenarioNode<N> {
    inner: FaultyNode<N>,
    fault_states: Mailbox,
    arrivals: EarlyArrivals,
    local_receivers: ProcessSet,
    /// Only the gateway's node has one.
    ground_link: Option<Box<GroundLinkEmulator>>,
}

impl<N: Node> ScenarioNode<N> {
    fn refresh_faults(&mut self, now_ns: i64) -> &mut FaultyNode<N> {
        if let Some(mut state) = self.fault_states.take_message::<FaultState>() {
            while state.spins {
                state = self.fault_states.take_message().unwrap_or(state);
            }
            self.inner.set_fault_state(now_ns, FaultState { local_receivers: self.local_receivers, ..state });
        }
        &mut self.inner
    }
}

impl<N: Node> Node for ScenarioNode<N> {
    fn handle_datagram(&mut self, now_ns: i64, datagram: &[u8], outbox: &mut Outbox) {
        self.handle_queued_datagram(now_ns, None, datagram, outbox);
    }

    fn handle_queued_datagram(&mut self, now_ns: i64, queued_ns: Option<i64>, datagram: &[u8], outbox: &mut Outbox) {
        if !self.arrivals.hold_datagram(datagram) {
            self.refresh_faults(now_ns).handle_queued_datagram(now_ns, queued_ns, datagram, outbox);
        }
    }

    fn handle_surface_report(&mut self, now_ns: i64, report: &SurfaceReport, outbox: &mut Outbox) {
        self.refresh_faults(now_ns).handle_surface_report(now_ns, report, outbox);
    }

    fn handle_log_reply(&mut self, now_ns: i64, reply: LogReply, outbox: &mut Outbox) {
        self.refresh_faults(now_ns).handle_log_reply(now_ns, reply, outbox);
    }

    fn handle_device_reply(&mut self, now_ns: i64, reply: DiscreteReply, outbox: &mut Outbox) {
        self.refresh_faults(now_ns).handle_device_reply(now_ns, reply, outbox);
    }

    fn list_working_set(&self, set: &mut WorkingSet) {
        set.add_other_fields(self, &self.inner);
        self.inner.list_working_set(set);
    }

    fn replace_keys(&mut self, keys: &KeyRing) {
        self.inner.replace_keys(keys);
    }

    fn poll(&mut self, now_ns: i64, outbox: &mut Outbox) -> Wakeup {
        self.refresh_faults(now_ns);
        self.ground_link.iter_mut().for_each(|link| link.flush_if_due(now_ns, outbox));
        self.arrivals.poll_node(&mut self.inner, now_ns, outbox)
    }

    fn shut_down(&mut self, now_ns: i64, outbox: &mut Outbox) {
        self.inner.shut_down(now_ns, outbox);
    }
}

impl Borrow<Uplink> for ScenarioNode<Uplink> {
    fn borrow(&self) -> &Uplink {
        self.inner.borrow()
    }
}

impl BorrowMut<Uplink> for ScenarioNode<Uplink> {
    fn borrow_mut(&mut self) -> &mut Uplink {
        self.inner.borrow_mut()
    }
}

impl UplinkNode for ScenarioNode<Uplink> {
    fn transmit_packet(&mut self, host_ns: i64, direction: Direction, packet: &[u8], deliver: impl FnMut(&[u8], i64)) {
        let conditions = self.refresh_faults(host_ns).get_fault_state().ground_link;
        let link = self.ground_link.as_mut().expect("it is the gateway's node");
        link.transmit_packet(host_ns, &conditions, direction, packet, deliver);
    }

    fn convert_to_local_ns(&self, host_ns: i64) -> i64 {
        self.inner.convert_to_local_ns(host_ns)
    }
}
