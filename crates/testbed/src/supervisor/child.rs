//! The body of `gerrow node`: one supervised process.

use std::borrow::{Borrow, BorrowMut};
use std::fs::File;
use std::sync::Arc;

use anyhow::Context;
use gerrow_gateway::{AircraftLink, GatewayConfig, UplinkNode, run_gateway};
use gerrow_law::Law;
use gerrow_protocol::OnboardNode;
use gerrow_protocol::node::{Actuation, DiscreteReply, Node, Outbox, SensorDriver, Wakeup};
use gerrow_protocol::uplink::Uplink;
use gerrow_record::{Event, Process, Role, TimedEvent};
use gerrow_runtime::clock::read_monotonic_ns;
use gerrow_runtime::process::{bind_lifetime_to_parent, enter_frame_scheduling, take_inherited_files};
use gerrow_runtime::recorder::{Recorder, Ring};
use gerrow_runtime::relay::Relay;
use gerrow_runtime::{Bus, EventLoop, Hooks, Mailbox, SharedMemory};
use rustix::process::{Signal, getpid, kill_process};
use signal_hook::consts::SIGTERM;

use super::create_signal_flag;
use super::launch::{GatewayLaunch, Launch, Membership};
use crate::faults::{FaultyNode, TriggerSignal};
use gerrow_airframe::{AirframeConfig, AirframeLink, run_airframe};

/// Runs the process that the supervisor describes on standard input, until SIGTERM.
pub fn run_child(law: &Arc<dyn Law>) -> anyhow::Result<()> {
    let start_ns = read_monotonic_ns();
    let [launch_file, shared_file] = take_inherited_files()?;
    let launch = Launch::read_file(launch_file)?;
    bind_lifetime_to_parent(launch.supervisor_pid)?;
    // The kernel names the process after the executable's file descriptor.
    rustix::thread::set_name(c"gerrow")?;
    let ring = Ring::new(SharedMemory::map_file(&shared_file, launch.ring.clone())?);
    let mut recorder = Recorder::new(ring, launch.process);
    if let Some(gateway) = &launch.gateway {
        return run_gateway_process(&launch, gateway, shared_file, recorder, law);
    }
    recorder.record_event(launch.aircraft, start_ns, &Event::Started { pid: std::process::id() });
    if let Some(config) = &launch.relay {
        let (relay, is_stopping) = (Relay::bind_sockets(config.clone())?, create_signal_flag(&[SIGTERM])?);
        drop(shared_file);
        enter_frame_scheduling(launch.core, launch.priority);
        relay.forward_until(&is_stopping);
        return Ok(());
    }
    let link_memory = launch.airframe_link.clone().map(|region| SharedMemory::map_file(&shared_file, region));
    let link = link_memory.transpose()?.map(|memory| AirframeLink::new(memory, law.get_description())).transpose()?;
    drop(shared_file);
    if let Some(membership) = launch.memberships.first() {
        return run_onboard_process(&launch, membership, link, recorder, law);
    }
    let config = AirframeConfig { seed: launch.seed, aircraft: launch.aircraft, external: launch.external_airframe };
    let is_stopping = create_signal_flag(&[SIGTERM])?;
    enter_frame_scheduling(launch.core, launch.priority);
    run_airframe(&link.context("the airframe has no link")?, law.get_description(), &config, &is_stopping)
}

fn run_onboard_process(
    launch: &Launch,
    membership: &Membership,
    link: Option<AirframeLink<SharedMemory>>,
    recorder: Recorder,
    law: &Arc<dyn Law>,
) -> anyhow::Result<()> {
    let (ring, mut config) = (recorder.get_ring().clone(), launch.create_node_config(membership)?);
    let bus = Bus::bind_endpoint(launch.process, membership.peers, launch.uses_plain_calls)?;
    let (event_loop, stored_entries) = EventLoop::new(launch.aircraft, bus, recorder, &launch.data_directory)?;
    (config.stored_entries, config.last_recorded_frame) = (stored_entries, ring.get_progress().last_recorded_frame);
    let transducer = match (launch.process.get_role(), link.clone()) {
        (Role::Sensor(index), Some(link)) => {
            Some(std::rc::Rc::new(link.into_transducer(launch.seed, launch.aircraft, index))
                as std::rc::Rc<dyn SensorDriver>)
        }
        _ => None,
    };
    let build_node = |config, law| OnboardNode::new(config, law, transducer, read_monotonic_ns());
    let mut hooks = ProcessHooks { link, fired_triggers: ring.get_reply_mailbox() };
    // Start-up work is done at normal priority on any core, where it delays no frame.
    if membership.fault_mailbox.is_some() {
        let seed = launch.derive_fault_seed(launch.aircraft);
        let inner = FaultyNode::new_onboard(config, Arc::clone(law), seed, build_node);
        let mut node = ScenarioNode { inner, fault_states: ring.get_mailbox() };
        enter_frame_scheduling(launch.core, launch.priority);
        event_loop.run_node(&mut node, &mut hooks)
    } else {
        let mut node = build_node(config, Arc::clone(law));
        enter_frame_scheduling(launch.core, launch.priority);
        event_loop.run_node(&mut node, &mut hooks)
    }
}

fn run_gateway_process(
    launch: &Launch,
    gateway: &GatewayLaunch,
    shared_file: File,
    mut recorder: Recorder,
    law: &Arc<dyn Law>,
) -> anyhow::Result<()> {
    let (mut aircraft, mut mailboxes) = (Vec::new(), Vec::new());
    for membership in &launch.memberships {
        let addresses = std::array::from_fn(|index| {
            [membership.peers[index].prompt.into(), membership.peers[index].background.into()]
        });
        aircraft.push(AircraftLink { node: launch.create_node_config(membership)?, addresses });
        if let Some(region) = &membership.fault_mailbox {
            mailboxes.push(Mailbox::new(SharedMemory::map_file(&shared_file, region.clone())?));
        }
    }
    drop(shared_file);
    let peers = launch.memberships.first().context("the gateway has no aircraft")?.peers;
    let config = GatewayConfig {
        aircraft,
        law: law.get_description().clone(),
        link_address: peers[Process::GATEWAY.get_index()].prompt.into(),
        listen_address: gateway.listen_address,
        data_directory: launch.data_directory.clone(),
        token_file: gateway.token_file.clone(),
        mavlink_base_port: gateway.mavlink_base_port,
        mavlink_signing_key: gateway.mavlink_signing_key,
        record_client_events: mailboxes.is_empty(),
        stop_requested: create_signal_flag(&[SIGTERM])?,
    };
    let record_event =
        |aircraft, timed: TimedEvent| recorder.record_event_as(aircraft, timed.process, timed.time_ns, &timed.event);
    if mailboxes.is_empty() {
        return run_gateway(config, |_, uplink: Uplink| uplink, record_event);
    }
    let wrap_uplink = |aircraft: u32, uplink: Uplink| ScenarioNode {
        inner: FaultyNode::new(uplink, Process::GATEWAY, launch.derive_fault_seed(aircraft)),
        fault_states: mailboxes[(aircraft - launch.aircraft) as usize].clone(),
    };
    run_gateway(config, wrap_uplink, record_event)
}

struct ProcessHooks {
    link: Option<AirframeLink<SharedMemory>>,
    fired_triggers: Mailbox,
}

impl Hooks<OnboardNode> for ProcessHooks {
    fn apply_actuation(&mut self, now_ns: i64, actuation: &Actuation) {
        match (&self.link, actuation) {
            (Some(link), Actuation::Surfaces(actuation)) => link.write_output(actuation),
            (Some(link), Actuation::Unchecked(action)) => link.apply_action(*action),
            _ => _ = now_ns,
        }
    }
}

impl Hooks<ScenarioNode<OnboardNode>> for ProcessHooks {
    fn apply_actuation(&mut self, now_ns: i64, actuation: &Actuation) {
        Hooks::<OnboardNode>::apply_actuation(self, now_ns, actuation);
    }

    fn finish_actions(&mut self, node: &mut ScenarioNode<OnboardNode>) {
        let Some(trigger) = node.inner.take_fired_trigger() else { return };
        self.fired_triggers.post_message(&trigger).expect("a trigger fits the reply mailbox");
        let signal = match trigger.signal {
            TriggerSignal::Kill => Signal::KILL,
            TriggerSignal::Stop => Signal::STOP,
            TriggerSignal::Continue => return,
        };
        kill_process(getpid(), signal).expect("a process may signal itself");
    }
}

/// A node that takes its faults from the supervisor's mailbox.
struct ScenarioNode<N> {
    inner: FaultyNode<N>,
    fault_states: Mailbox,
}

impl<N: Node> ScenarioNode<N> {
    fn refresh_faults(&mut self, now_ns: i64) -> &mut FaultyNode<N> {
        if let Some(state) = self.fault_states.take_message() {
            self.inner.set_fault_state(now_ns, state);
        }
        &mut self.inner
    }
}

impl<N: Node> Node for ScenarioNode<N> {
    fn handle_datagram(&mut self, now_ns: i64, datagram: &[u8], outbox: &mut Outbox) {
        self.refresh_faults(now_ns).handle_datagram(now_ns, datagram, outbox);
    }

    fn handle_synced(&mut self, now_ns: i64, write_count: u64, outbox: &mut Outbox) {
        self.refresh_faults(now_ns).handle_synced(now_ns, write_count, outbox);
    }

    fn handle_device_reply(&mut self, now_ns: i64, reply: DiscreteReply, outbox: &mut Outbox) {
        self.refresh_faults(now_ns).handle_device_reply(now_ns, reply, outbox);
    }

    fn poll(&mut self, now_ns: i64, outbox: &mut Outbox) -> Wakeup {
        self.refresh_faults(now_ns).poll(now_ns, outbox)
    }

    fn shut_down(&mut self, now_ns: i64, outbox: &mut Outbox) {
        self.inner.shut_down(now_ns, outbox);
    }

    fn is_deferrable(&self) -> bool {
        self.inner.is_deferrable()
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
    fn convert_to_local_ns(&self, host_ns: i64) -> i64 {
        self.inner.convert_to_local_ns(host_ns)
    }
}
