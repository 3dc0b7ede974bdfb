//! The state of one aircraft, its schedule, and the starts and kills of its processes.
//!
//! Each process knows when it wakes next, so the next step is a minimum over 16 numbers, with no global queue.

use std::hash::{Hash, Hasher};
use std::rc::Rc;
use std::sync::Arc;

use gerrow_gateway_core::leader::Leader;
use gerrow_law::Law;
use gerrow_physics::{PhysicsSetup, SignalError};
use gerrow_protocol::config::{BootId, Fingerprint, NodeConfig, Tuning};
use gerrow_protocol::keys::KeyRing;
use gerrow_record::{CommandId, Event, Frame, Process, Role, TimedEvent, Topology};
use gerrow_uplink::{CommandRecord, JournalId, Uplink};

use crate::client::RequestId;
use crate::journal::MemoryJournal;
use crate::{Boot, Client, Datagram, Devices, Environment, HarnessNode, Instance, Request, SurfaceRestart};

#[derive(Clone)]
pub struct WorldConfig {
    /// By process index. They also give the aircraft's number and topology.
    pub keys: Vec<KeyRing>,
    pub law: Arc<dyn Law>,
    pub tuning: Tuning,
    /// Selects the boot IDs, the turbulence and the noise.
    pub seed: u64,
    /// The frame time at virtual time 0, by an exact wall clock.
    pub epoch_ns: i64,
}

/// Steps that are due at the same time are taken in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Step {
    DeviceMessage,
    Wakeup(Process),
}

#[derive(Clone)]
pub struct World<N> {
    pub(super) config: Rc<WorldConfig>,
    pub(super) now_ns: i64,
    /// Frame time minus virtual time, as of the last output.
    frame_offset_ns: i64,
    pub(super) instances: Vec<Instance<N>>,
    /// [`Instance::get_wake_ns`] of each instance that is not in `rescheduled`, or `i64::MAX` for `None`.
    wake_times_ns: [i64; Process::PEER_COUNT],
    /// Bit N stands for the process with index N.
    rescheduled: u32,
    pub devices: Devices,
    /// The core of the running gateway.
    pub(super) leader: Option<Rc<Leader<RequestId>>>,
    /// The gateway's latest journal ID, and when it first started under that.
    pub(super) epoch: Option<(JournalId, i64)>,
    pub(super) journal: Rc<MemoryJournal>,
    /// `None` for a single gateway. Three replicas are one disk, whose writes are the committed ones. Raise this before a
    /// start that Raft can't prove lossless, which includes every start on a stale or empty disk.
    pub journal_generation: Option<u64>,
    pub(super) client: Rc<Client>,
}

impl<N: HarnessNode> World<N> {
    /// Returns a world at virtual time 0, in which only the devices run.
    pub fn new(config: WorldConfig) -> Result<Self, SignalError> {
        let devices = Devices::new(PhysicsSetup::from_law(&*config.law), config.seed, config.keys[0].get_aircraft())?;
        let mut world = Self {
            now_ns: 0,
            frame_offset_ns: config.epoch_ns,
            instances: config.keys.iter().map(|_| Instance::new()).collect(),
            wake_times_ns: [i64::MAX; Process::PEER_COUNT],
            rescheduled: 0,
            devices,
            leader: None,
            epoch: None,
            journal: Rc::default(),
            journal_generation: None,
            client: Rc::default(),
            config: Rc::new(config),
        };
        world.start_surface(SurfaceRestart::Empty);
        Ok(world)
    }

    pub fn get_topology(&self) -> Topology {
        self.config.keys[0].get_topology()
    }

    pub fn get_now_ns(&self) -> i64 {
        self.now_ns
    }

    pub fn get_frame(&self) -> Frame {
        Frame::from_time_ns(self.now_ns + self.frame_offset_ns)
    }

    /// Returns the virtual time of the boundary of `frame`.
    pub fn get_boundary_ns(&self, frame: Frame) -> i64 {
        frame.get_start_ns() - self.frame_offset_ns
    }

    pub fn get_client(&self) -> &Client {
        &self.client
    }

    /// Returns the gateway's committed records, in the order of acceptance.
    pub fn list_journal_records(&self) -> Vec<CommandRecord> {
        self.journal.list_records()
    }

    pub fn get_instance(&self, process: Process) -> &Instance<N> {
        &self.instances[process.get_index()]
    }

    pub fn get_instance_mut(&mut self, process: Process) -> &mut Instance<N> {
        self.rescheduled |= 1 << process.get_index();
        &mut self.instances[process.get_index()]
    }

    /// Returns the running gateway's state machine with the reading of its local clock.
    pub fn get_uplink(&mut self) -> Option<(&mut Uplink, i64)> {
        self.instances[Process::GATEWAY.get_index()].get_uplink(self.now_ns)
    }

    /// Returns the next step with its time, which may have passed.
    pub fn find_next_step(&mut self) -> Option<(i64, Step)> {
        while self.rescheduled != 0 {
            let index = self.rescheduled.trailing_zeros() as usize;
            self.rescheduled &= self.rescheduled - 1;
            let wake_ns = self.instances[index].get_wake_ns();
            self.wake_times_ns[index] = wake_ns.map_or(i64::MAX, |wake_ns| wake_ns.min(i64::MAX - 1));
        }
        let wake_ns = self.wake_times_ns.iter().copied().fold(i64::MAX, i64::min);
        match self.devices.in_flight.front() {
            Some(&(arrival_ns, _)) if arrival_ns <= wake_ns => Some((arrival_ns, Step::DeviceMessage)),
            _ if wake_ns == i64::MAX => None,
            _ => {
                let index = self.wake_times_ns.iter().position(|&time_ns| time_ns == wake_ns)?;
                Some((wake_ns, Step::Wakeup(Process::from_index(index)?)))
            }
        }
    }

    /// Does nothing if `time_ns` has passed.
    pub fn advance_time(&mut self, time_ns: i64, environment: &mut impl Environment) {
        self.run_airframe_timer(time_ns, environment);
        self.now_ns = self.now_ns.max(time_ns);
    }

    pub fn take_step(&mut self, step: Step, environment: &mut impl Environment<Node = N>) {
        match step {
            Step::DeviceMessage => self.deliver_device_message(environment),
            Step::Wakeup(process) => {
                self.poll_process(process, environment);
                self.perform_actions(process, .., environment);
            }
        }
    }

    /// Takes every step that is due by `deadline_ns`.
    pub fn run_until(&mut self, deadline_ns: i64, environment: &mut impl Environment<Node = N>) {
        while let Some((time_ns, step)) = self.find_next_step().filter(|&(time_ns, _)| time_ns <= deadline_ns) {
            self.advance_time(time_ns, environment);
            self.take_step(step, environment);
        }
        self.advance_time(deadline_ns, environment);
    }

    pub fn record_event(&mut self, process: Process, event: Event, environment: &mut impl Environment) {
        let recorded_frame = match event {
            Event::Applied { frame, offset_us, .. } => {
                self.frame_offset_ns = frame.get_start_ns() + i64::from(offset_us) * 1000 - self.now_ns;
                self.instances[process.get_index()].last_applied_frame = Some(frame);
                Some(frame)
            }
            Event::Missed { frame, count } => Some(frame + count - 1),
            _ => None,
        };
        if recorded_frame.is_some() {
            let last_frame = &mut self.instances[process.get_index()].last_recorded_frame;
            *last_frame = recorded_frame.max(*last_frame);
        }
        environment.observe_event(TimedEvent { process, time_ns: self.now_ns, event });
    }

    pub fn deliver_datagram(&mut self, mut datagram: Datagram, arrival_ns: i64) {
        // A relay forwards both classes to the prompt socket.
        if datagram.sender == Process::GATEWAY {
            datagram.class = gerrow_protocol::node::TrafficClass::Prompt;
        }
        if datagram.class.is_bound_by(datagram.receiver, self.get_topology()) {
            let now_ns = self.now_ns;
            self.get_instance_mut(datagram.receiver).inbox.push_datagram(now_ns, datagram, arrival_ns);
        }
    }

    pub fn submit_command(&mut self, request: Request, environment: &mut impl Environment) {
        let issued_at_ms = self.read_gateway_unix_ms();
        let event = Rc::make_mut(&mut self.client).submit_command(request, issued_at_ms);
        self.send_request(event, environment);
    }

    pub fn cancel_command(&mut self, id: CommandId, environment: &mut impl Environment) {
        let event = Rc::make_mut(&mut self.client).cancel_command(id);
        self.send_request(event, environment);
    }

    fn send_request(&mut self, event: Event, environment: &mut impl Environment) {
        self.record_event(Process::CLIENT, event, environment);
        let now_ns = self.now_ns;
        self.get_instance_mut(Process::GATEWAY).request_poll(now_ns);
    }

    pub(super) fn read_gateway_unix_ms(&self) -> u64 {
        self.read_wall_ns(Process::GATEWAY) as u64 / 1_000_000
    }

    fn read_wall_ns(&self, process: Process) -> i64 {
        self.config.epoch_ns + self.now_ns + self.get_instance(process).wall_clock_error_ns
    }

    /// Cuts the power of a process. `kept_count` of its unsynced writes have reached the disk all the same.
    pub fn kill_process(&mut self, process: Process, kept_count: usize) {
        let (now_ns, instance) = (self.now_ns, self.get_instance_mut(process));
        instance.disk.keep_prefix(instance.disk.count_durable_writes(now_ns) + kept_count);
        instance.outbox.clear();
        (instance.node, instance.pause, instance.deadline_ns) = (None, None, None);
        self.leader.take_if(|_| process == Process::GATEWAY);
    }

    /// Gives their process new keys, now and for its later starts.
    pub fn replace_keys(&mut self, keys: KeyRing) {
        let (now_ns, process) = (self.now_ns, keys.get_process());
        let instance = self.get_instance_mut(process);
        instance.node.iter_mut().for_each(|node| node.replace_keys(&keys));
        instance.request_poll(now_ns);
        Rc::make_mut(&mut self.config).keys[process.get_index()] = keys;
    }

    /// Starts a process that is not running. Its first poll is due at once.
    pub fn start_process(&mut self, process: Process, environment: &mut impl Environment<Node = N>) {
        let (now_ns, wall_ns, settings) = (self.now_ns, self.read_wall_ns(process), Rc::clone(&self.config));
        let keys = settings.keys[process.get_index()].clone();
        let sensor_driver = match process.get_role() {
            Role::Sensor(sensor_index) => Some(self.devices.get_sensor_driver(sensor_index)),
            _ => None,
        };
        let journal = (process == Process::GATEWAY).then(|| self.begin_leadership());
        let instance = self.get_instance_mut(process);
        instance.boot_count += 1;
        let (pid, host_ns) = (instance.boot_count * 100 + process.get_index() as u32, instance.read_clock_ns(now_ns));
        let identity = [settings.seed, keys.get_aircraft().into(), pid.into()].map(u64::to_le_bytes);
        let config = NodeConfig {
            keys,
            fingerprint: Fingerprint::default(),
            tuning: settings.tuning,
            boot: BootId(*blake3::hash(identity.as_flattened()).as_bytes().first_chunk().expect("a hash has 32 bytes")),
            pid,
            clock_offset_ns: wall_ns - host_ns,
            stored_entries: instance.disk.read_entries(),
            last_recorded_frame: instance.last_recorded_frame,
        };
        let law = Arc::clone(&settings.law);
        instance.node = Some(environment.create_node(Boot { config, law, journal, sensor_driver, host_ns }));
        instance.deadline_ns = Some(now_ns);
        instance.inbox.open_sockets(now_ns);
        instance.device_replies.clear();
        instance.surface_reports.clear();
        self.record_event(process, Event::Started { pid }, environment);
        if process == Process::GATEWAY {
            for event in Rc::make_mut(&mut self.client).reconnect_to_gateway(&self.journal) {
                self.record_event(Process::CLIENT, event, environment);
            }
        }
    }

    /// Moves a deadline from the clock of `process` to virtual time, which is the airframe's clock.
    pub(super) fn convert_deadline(&self, process: Process, deadline_ns: Option<&mut i64>) {
        let offset_ns = self.now_ns - self.get_instance(process).read_clock_ns(self.now_ns);
        deadline_ns.into_iter().for_each(|deadline_ns| *deadline_ns = deadline_ns.saturating_add(offset_ns));
    }
}

/// Covers the state on which the processes' future actions depend.
impl<N: Hash> Hash for World<N> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (self.now_ns, &self.instances, &self.devices, &self.leader, self.journal_generation, &self.client).hash(hasher);
    }
}
