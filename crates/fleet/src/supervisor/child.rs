//! The body of `gerrow node`: one supervised process.

use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::{Context, ensure};
use gerrow_gateway::{AircraftLink, GatewayConfig, LinkUpdate, UplinkNode, run_gateway};
use gerrow_law::Law;
use gerrow_law::driver::DriverFactory;
use gerrow_protocol::OnboardNode;
use gerrow_protocol::config::NodeConfig;
use gerrow_protocol::node::Node;
use gerrow_record::{Event, LawHash, Process, TimedEvent};
use gerrow_runtime::clock::read_monotonic_ns;
use gerrow_runtime::host_aliases::AddressTable;
use gerrow_runtime::process::{
    bind_lifetime_to_parent, disable_wakeup_preemption, enter_frame_scheduling, set_permitted_priority,
    take_inherited_files,
};
use gerrow_runtime::recorder::{Recorder, Ring};
use gerrow_runtime::relay::{RelayConfig, RelayLoop};
use gerrow_runtime::{Bus, EventLoop, Mailbox, Router, SharedMemory, UpdateChannel, watchdog};
use gerrow_uplink::Uplink;
use signal_hook::consts::{SIGHUP, SIGTERM, SIGXFSZ};

use super::actuator_logs::read_actuator_entries;
use super::create_signal_flag;
use super::devices::Drivers;
use super::launch::{GatewayLaunch, Launch, Membership};
use super::output_limiter::OutputLimiter;

/// Runs the state machines of a process. The testbed's executor wraps them in its fault injector.
pub trait Executor {
    fn run_onboard(process: OnboardProcess) -> anyhow::Result<()>;
    fn run_gateway(process: GatewayProcess) -> anyhow::Result<()>;
}

/// Runs the state machines unchanged.
pub struct FlightExecutor;

impl Executor for FlightExecutor {
    fn run_onboard(process: OnboardProcess) -> anyhow::Result<()> {
        process.run_node(|config, law, create_node| create_node(config, law), |_| {})
    }

    fn run_gateway(process: GatewayProcess) -> anyhow::Result<()> {
        process.run_uplinks(|_, uplink| uplink)
    }
}

/// Runs the process that the supervisor describes on standard input, until SIGTERM.
pub fn run_child<E: Executor>(law: &Arc<dyn Law>, factory: Option<&dyn DriverFactory>) -> anyhow::Result<()> {
    let start_ns = read_monotonic_ns();
    let [launch_file, shared_file] = take_inherited_files()?;
    let launch = Launch::read_file(launch_file)?;
    bind_lifetime_to_parent(launch.supervisor_pid)?;
    // `pkill -HUP gerrow` is meant for the supervisor, and reaches every process. A file size limit must fail the write.
    create_signal_flag(&[SIGHUP, SIGXFSZ])?;
    // The kernel names the process after the executable's file descriptor.
    rustix::thread::set_name(c"gerrow")?;
    let ring = Ring::new(SharedMemory::map_file(&shared_file, launch.ring.clone())?);
    watchdog::attach_ring(ring.clone());
    AddressTable(SharedMemory::map_file_on_demand(&shared_file, launch.address_table.clone())?).attach_to_process();
    let updates =
        UpdateChannel::new(ring.clone(), SharedMemory::map_file_on_demand(&shared_file, launch.updates.clone())?);
    let mut recorder = Recorder::new(ring, launch.process);
    if let Some(gateway) = &launch.gateway {
        let regions = launch.memberships.iter().filter_map(|membership| membership.mailbox.clone());
        let mailboxes = regions.map(|region| SharedMemory::map_file(&shared_file, region).map(Mailbox::new));
        let mailboxes = mailboxes.collect::<Result<_, _>>()?;
        drop(shared_file);
        return E::run_gateway(GatewayProcess { launch: &launch, mailboxes, gateway, recorder, updates, law });
    }
    if let Some(config) = &launch.relay {
        drop(shared_file);
        set_permitted_priority(launch.priority);
        return run_relay(config.clone(), &launch.memberships, &updates);
    }
    if let Some(devices) = &launch.devices {
        return devices.run_process(&launch, shared_file, (recorder, updates), law.as_ref());
    }
    recorder.record_event(launch.aircraft, start_ns, &Event::Started { pid: std::process::id() });
    let membership = launch.memberships.first().context("the process is on no aircraft's bus")?;
    if let Some(law_hash) = membership.keys.get_deployed_law() {
        let is_own_law = law_hash == LawHash::compute_from(law.get_description());
        ensure!(is_own_law, "the deployment names another law than that of its executable");
        if launch.process.get_lane().is_some() {
            recorder.record_event(launch.aircraft, start_ns, &Event::LawDeployed { subject: launch.process, law_hash });
        }
    }
    let drivers = Drivers::open_devices(&launch, &shared_file, law.as_ref(), factory)?;
    let run_memory = membership.run_mailbox.clone().map(|region| SharedMemory::map_file(&shared_file, region));
    let run_store = run_memory.transpose()?.map(Mailbox::new);
    drop(shared_file);
    E::run_onboard(OnboardProcess { launch: &launch, membership, run_store, drivers, recorder, updates, law })
}

fn run_relay(config: RelayConfig, memberships: &[Membership], updates: &UpdateChannel) -> anyhow::Result<()> {
    let (is_stopped, mut relays) = (create_signal_flag(&[SIGTERM])?, RelayLoop::bind_sockets(config)?);
    memberships.iter().try_for_each(|membership| relays.serve_aircraft(&membership.keys, &membership.routes))?;
    let apply_updates = |relays: &mut RelayLoop| {
        for (aircraft, membership) in updates.take_update::<Vec<_>>().unwrap_or_default() {
            match membership {
                Some(Membership { keys, routes, .. }) => relays.serve_aircraft(&keys, &routes)?,
                None => relays.remove_aircraft(aircraft),
            }
        }
        Ok(())
    };
    while !is_stopped.load(Ordering::Relaxed) {
        relays.run_turn(apply_updates)?;
    }
    relays.shut_down();
    Ok(())
}

pub struct OnboardProcess<'a> {
    pub launch: &'a Launch,
    membership: &'a Membership,
    run_store: Option<Mailbox>,
    drivers: Drivers,
    recorder: Recorder,
    updates: UpdateChannel,
    law: &'a Arc<dyn Law>,
}

impl OnboardProcess<'_> {
    /// Returns the mailboxes from and to the supervisor, which only a scenario's processes use.
    pub fn get_mailboxes(&self) -> Option<(Mailbox, Mailbox)> {
        let ring = self.recorder.get_ring();
        self.membership.mailbox.is_some().then(|| (ring.get_mailbox(), ring.get_reply_mailbox()))
    }

    /// Runs the node that `wrap_node` builds with the given constructor. `finish_actions` is as in [`EventLoop::run_node`].
    pub fn run_node<N: Node>(
        self,
        wrap_node: impl FnOnce(NodeConfig, Arc<dyn Law>, &dyn Fn(NodeConfig, Arc<dyn Law>) -> OnboardNode) -> N,
        mut finish_actions: impl FnMut(&mut N),
    ) -> anyhow::Result<()> {
        let Self { launch, membership, run_store, drivers, recorder, updates, law } = self;
        let (ring, mut config) = (recorder.get_ring().clone(), launch.create_node_config(membership)?);
        let bus = Bus::bind_endpoint(
            Router::new(membership.keys.clone(), membership.routes.clone()),
            launch.uses_plain_calls,
            drivers.socket,
        )?;
        let (mut event_loop, mut stored_entries) =
            EventLoop::new(launch.aircraft, bus, drivers.actuator, recorder, &launch.data_directory)?;
        event_loop.follow_updates(updates);
        if Process::CHANNELS.contains(&launch.process) {
            event_loop.prefetch_law(Arc::clone(law));
        }
        if Process::CONTROLLERS.contains(&launch.process) {
            let actuator_entries = read_actuator_entries(&launch.data_directory, &stored_entries, &membership.keys);
            event_loop.import_entries(&actuator_entries)?;
            stored_entries.extend(actuator_entries);
        }
        (config.stored_entries, config.last_recorded_frame) = (stored_entries, ring.get_progress().last_recorded_frame);
        let create_node = |config, law| {
            OnboardNode::new(config, law, drivers.sensor.clone(), read_monotonic_ns())
                .with_failure_counter(Rc::new(ring.clone()))
                .with_run_store(run_store.clone())
        };
        let mut node = wrap_node(config, Arc::clone(law), &create_node);
        let mut output_limiter = OutputLimiter::open_pipe(std::io::stderr()).ok();
        // Start-up work is done at normal priority on any core, where it delays no frame.
        enter_frame_scheduling(launch.core, launch.priority);
        if launch.priority.is_none() {
            // The running thread may be about to pass on this process's next datagram (journal/decisions/normal-priority.md).
            let _ = disable_wakeup_preemption();
        }
        event_loop.run_node(&mut node, &mut |node| {
            finish_actions(node);
            output_limiter.iter_mut().for_each(OutputLimiter::limit_backlog);
        })
    }
}

pub struct GatewayProcess<'a> {
    pub launch: &'a Launch,
    /// In a scenario, one for each aircraft, and otherwise none.
    pub mailboxes: Vec<Mailbox>,
    gateway: &'a GatewayLaunch,
    recorder: Recorder,
    updates: UpdateChannel,
    law: &'a Arc<dyn Law>,
}

impl GatewayProcess<'_> {
    pub fn run_uplinks<N: UplinkNode + Send>(self, wrap_uplink: impl FnMut(u32, Uplink) -> N) -> anyhow::Result<()> {
        let Self { launch, mailboxes, gateway, mut recorder, updates, law } = self;
        let aircraft = launch
            .memberships
            .iter()
            .map(|membership| Ok(create_link(launch.create_node_config(membership)?, membership)));
        let aircraft = aircraft.collect::<anyhow::Result<Vec<_>>>()?;
        let template = aircraft.first().context("the gateway has no aircraft")?.node.clone();
        let take_link_updates = move || {
            let (memberships, gateways): (Vec<Membership>, _) = updates.take_update()?;
            let aircraft = Vec::from_iter(memberships.iter().map(
                |membership @ &Membership { ref keys, clock_offset_ns, .. }| {
                    create_link(NodeConfig { keys: keys.clone(), clock_offset_ns, ..template.clone() }, membership)
                },
            ));
            Some(LinkUpdate { aircraft, gateways })
        };
        let config = GatewayConfig {
            fleet_id: gateway.fleet_id,
            aircraft,
            law: law.get_description().clone(),
            link_address: gateway.link_address.into(),
            base_aircraft: gateway.base_aircraft.clone(),
            listen_address: gateway.listen_address,
            data_directory: launch.data_directory.clone(),
            gateways: gateway.gateways.clone(),
            member: gateway.member,
            is_replacement: gateway.is_replacement,
            access: gateway.access.clone(),
            tail_numbers: gateway.tail_numbers.clone(),
            mavlink_base_port: gateway.mavlink_base_port,
            mavlink_signing_key: gateway.mavlink_signing_key,
            mavlink_unsigned_setpoints: gateway.mavlink_unsigned_setpoints,
            changes: gateway.changes.clone(),
            take_link_updates: Box::new(take_link_updates),
            recorder_ring: Some(recorder.get_ring().clone()),
            record_client_events: mailboxes.is_empty(),
            stop_requested: create_signal_flag(&[SIGTERM])?,
        };
        let record_event = |aircraft, timed: TimedEvent| {
            recorder.record_event_as(aircraft, timed.process, timed.time_ns, &timed.event)
        };
        // This thread becomes the driver.
        set_permitted_priority(launch.priority);
        run_gateway(config, wrap_uplink, record_event)
    }
}

fn create_link(node: NodeConfig, &Membership { ref routes, is_served, .. }: &Membership) -> AircraftLink {
    AircraftLink { node, is_served, relay_addresses: routes.relays.map(|relay| relay.ground) }
}
