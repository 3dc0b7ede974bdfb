//! Device processes in threads, with the drivers around them.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4, UdpSocket};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use gerrow_airframe::*;
use gerrow_law::discrete::*;
use gerrow_law::driver::{DiscreteDriver, SurfaceReport, SurfaceRequest, SurfacesActuation, SurfacesDriver};
use gerrow_law::surface::{Closure, Epoch, LaneGrant, SetpointHistory, Summary};
use gerrow_law::{ChainRecordId, Field, Fields, LawDescription, MemoryId, create_reference_law};
use gerrow_physics::freighter::Quantities;
use gerrow_record::{CommandAction, Digest, Event, FRAME_NS, Frame, Process, Sequence, Topology, decode_entry};
use gerrow_runtime::clock::read_monotonic_ns;
use gerrow_runtime::recorder::{Recorder, Ring};
use gerrow_runtime::{Endpoint, SharedMemory};

use crate::wait::wait_until;

pub const AIRCRAFT: u32 = 7;
pub const AIRFRAME_HOST: usize = 0;

type ProcessThread = JoinHandle<anyhow::Result<()>>;

pub struct Host {
    config: DeviceProcessConfig,
    pub link: AirframeLink,
    ring: Ring,
    thread: Option<(Arc<AtomicBool>, ProcessThread)>,
    _directory: tempfile::TempDir,
}

fn create_link() -> AirframeLink {
    AirframeLink::new(SharedMemory::create_private(LINK_BYTES).unwrap())
}

/// Returns the reference law, with every quantity as a sensor field.
pub fn create_setup() -> Arc<PhysicsSetup> {
    let sensor_fields = Quantities::RANGES.iter().map(Field::from).collect();
    PhysicsSetup::new(LawDescription { sensor_fields, ..create_reference_law().get_description().clone() }, None)
}

/// Starts one host with one lane, or the airframe's host and three others with a lane, a sensor and a channel each.
pub fn start_hosts<const N: usize>(external: Option<SocketAddr>) -> [Host; N] {
    let ip = Ipv4Addr::from_bits(127 << 24 | rand::random_range(2..1 << 23));
    let get_address =
        |host_index: usize, offset: usize| SocketAddrV4::new(ip, (17_000 + 2 * host_index + offset) as u16);
    let topology = if N == 1 { Topology::ONE_LANE } else { Topology::THREE_LANES };
    let get_host = |process: Process| (1 + process.get_lane().unwrap_or(process.get_index()) % 3) % N;
    std::array::from_fn(|host_index| {
        let directory = tempfile::tempdir().unwrap();
        let create_peer = |peer: usize| {
            let key = DeviceKey::derive_from(&[peer.min(host_index) as u8, peer.max(host_index) as u8]);
            (
                peer,
                PeerHost { endpoint: Endpoint { prompt: get_address(peer, 0), background: get_address(peer, 1) }, key },
            )
        };
        let placement = AircraftPlacement {
            topology,
            version: 0,
            replicas: [&Process::CHANNELS, topology.get_lanes()]
                .map(|group| group.iter().copied().map(get_host).collect()),
            leaving_replicas: None,
            airframe_host: AIRFRAME_HOST,
            hosts: topology.iter_onboard().map(|process| (process, get_host(process))).collect(),
            data_directory: directory.path().join("data/aircraft/airframe"),
        };
        let config = DeviceProcessConfig {
            seed: 1,
            fleet_id: None,
            external,
            host_index,
            peers: (0..N).map(create_peer).collect(),
            aircraft: [(AIRCRAFT, placement)].into(),
        };
        let ring = Ring::new(SharedMemory::create_private(Ring::compute_size_bytes(1 << 20)).unwrap());
        let mut host = Host { config, link: create_link(), ring, thread: None, _directory: directory };
        host.start_process();
        host
    })
}

impl Host {
    /// Starts with new shared memory, as after a restart of the service.
    pub fn start_process(&mut self) {
        self.link = create_link();
        self.resume_process();
    }

    /// Starts with the same shared memory, as under a running supervisor.
    pub fn resume_process(&mut self) {
        let is_stopping = Arc::new(AtomicBool::new(false));
        let (config, link, ring, flag) =
            (self.config.clone(), self.link.clone(), self.ring.clone(), is_stopping.clone());
        let run_process = move || {
            let recorder = Recorder::new(ring, Process::AIRFRAME);
            DeviceProcess::new(&config, &create_setup(), recorder, |_| Ok(link.clone()))
                .unwrap()
                .serve_until(&flag, || Ok(None))
        };
        self.thread = Some((is_stopping, thread::spawn(run_process)));
    }

    pub fn stop_process(&mut self) {
        if let Some((is_stopping, thread)) = self.thread.take() {
            is_stopping.store(true, Ordering::Relaxed);
            thread.join().unwrap().unwrap();
        }
    }

    /// Returns the error with which the process ends by itself.
    pub fn wait_for_failure(&mut self) -> String {
        let (_, thread) = self.thread.take().unwrap();
        wait_until("the process's end", || thread.is_finished().then_some(()));
        thread.join().unwrap().unwrap_err().to_string()
    }

    /// Restarts the process with a relay on its link to the airframe's host. Returns how many of the next datagrams with an
    /// output that relay drops. Nothing else that an idle lane's host sends is as large.
    pub fn insert_lossy_relay(&mut self) -> Arc<AtomicUsize> {
        const MIN_OUTPUT_BYTES: usize = 110;
        let endpoint = &mut self.config.peers.get_mut(&AIRFRAME_HOST).unwrap().endpoint;
        let (relay, destination) = (UdpSocket::bind((*endpoint.background.ip(), 0)).unwrap(), endpoint.background);
        endpoint.background.set_port(relay.local_addr().unwrap().port());
        relay.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
        let (drop_count, mut buffer) = (Arc::new(AtomicUsize::new(0)), [0; 4096]);
        let weak_count = Arc::downgrade(&drop_count);
        thread::spawn(move || {
            while let Some(drop_count) = weak_count.upgrade() {
                let Ok(byte_count) = relay.recv(&mut buffer) else { continue };
                if byte_count >= MIN_OUTPUT_BYTES && drop_count.load(Ordering::SeqCst) > 0 {
                    drop_count.fetch_sub(1, Ordering::SeqCst);
                } else {
                    relay.send_to(&buffer[..byte_count], destination).unwrap();
                }
            }
        });
        self.stop_process();
        self.start_process();
        drop_count
    }

    pub fn get_checkpoint_path(&self) -> PathBuf {
        self.config.aircraft[&AIRCRAFT].data_directory.join("checkpoint")
    }

    pub fn wait_for_quantities(&self, predicate: impl Fn(&Quantities) -> bool) -> Quantities {
        wait_until("the quantities", || Quantities::from_values(&self.link.read_quantities()?).filter(&predicate))
    }

    pub fn open_surfaces_driver(&self, lane: usize) -> Box<dyn SurfacesDriver> {
        let device_address = self.config.get_endpoint().prompt;
        let config =
            SurfacesDriverConfig { lane, local_address: SocketAddrV4::new(*device_address.ip(), 0), device_address };
        Box::new(self.link.clone().into_surfaces_driver(config).unwrap())
    }

    /// Returns a new boot of `lane`, which is on this host, after its fence.
    pub fn start_lane(&self, lane: usize) -> Lane {
        let driver = self.open_surfaces_driver(lane);
        let mut lane = Lane { driver, lane, boot: rand::random(), request_count: 0, report: None };
        lane.request_report(None);
        lane
    }

    pub fn take_events(&self) -> Vec<Event> {
        let mut events = Vec::new();
        self.ring.drain_entries(&mut Vec::new(), |mut entry| events.push(decode_entry(&mut entry.bytes).unwrap().1));
        events
    }

    /// `self` must be the airframe's host.
    pub fn open_discrete_driver(&self, process: Process) -> UdpDiscreteDriver {
        let device_address = self.config.get_endpoint().prompt;
        let host_index = self.config.aircraft[&AIRCRAFT].hosts[&process];
        let key = self.config.peers[&host_index].key.derive_actuator_key(AIRCRAFT, process);
        let config =
            DiscreteDriverConfig { local_address: SocketAddrV4::new(*device_address.ip(), 0), device_address, key };
        UdpDiscreteDriver::bind_socket(config, AIRCRAFT, process).unwrap()
    }

    /// Returns a new boot of the actuator of `action`, whose commands name the device's current memory.
    pub fn start_actuator(&self, action: CommandAction) -> Actuator {
        let driver = self.open_discrete_driver(action.get_actuator());
        let mut actuator =
            Actuator { driver, action, id: RequestId { boot: rand::random(), number: 0 }, memory_id: MemoryId::NONE };
        actuator.memory_id = actuator.query_device(0).memory_id;
        actuator
    }
}

impl Drop for Host {
    fn drop(&mut self) {
        self.stop_process();
    }
}

pub struct Lane {
    driver: Box<dyn SurfacesDriver>,
    lane: usize,
    boot: [u8; 8],
    request_count: u64,
    report: Option<SurfaceReport>,
}

impl Lane {
    /// Returns a report that answers a new request.
    pub fn request_report(&mut self, closure: Option<Closure>) -> SurfaceReport {
        self.request_count += 1;
        let (boot, number) = (self.boot, self.request_count);
        let request = SurfaceRequest {
            boot,
            number,
            epoch: Epoch(0),
            is_epoch_expired: false,
            marked_through: Default::default(),
            seed: None,
            closure,
            versions: Default::default(),
        };
        let is_answer = |grant: LaneGrant| (grant.boot, grant.answered_number) == (boot, number);
        let report = wait_until("the surface's report", || {
            self.driver.send_request(&request);
            self.driver.receive_report().filter(|report| report.grants[self.lane].is_some_and(is_answer))
        });
        self.report.insert(report).clone()
    }

    /// Sends an output of the last report's epoch, with the setpoint command `sequence` unless that is 0.
    pub fn send_output(&mut self, (frame, sequence): (u64, u64), output: [f32; 3], remaining_ns: i64) {
        let (report, digest) = (self.report.as_ref().unwrap(), Digest::GENESIS);
        let command = (sequence > 0).then_some((0, ChainRecordId { sequence: Sequence(sequence), digest }));
        let setpoints = create_reference_law().get_description().initial_settings;
        let history = SetpointHistory::default().create_child(1, command);
        self.driver.send_actuation(&SurfacesActuation {
            fencing_token: report.grants[self.lane].unwrap().fencing_token,
            summary: Summary {
                epoch: report.epoch,
                frame: Frame(frame),
                digest,
                setpoints,
                history,
                retained: <_>::default(),
            },
            output: output.into_iter().collect(),
            deadline_ns: read_monotonic_ns() + remaining_ns,
        });
    }
}

pub struct Actuator {
    driver: UdpDiscreteDriver,
    action: CommandAction,
    id: RequestId,
    memory_id: MemoryId,
}

impl Actuator {
    fn send_request(&mut self, sequence: u64, operation: DiscreteOperation) {
        self.id.number += 1;
        self.driver.send_request(&DiscreteRequest {
            id: self.id,
            slot_version: <_>::default(),
            memory_id: self.memory_id,
            sequence: Sequence(sequence),
            operation,
        });
    }

    pub fn query_device(&mut self, sequence: u64) -> DiscreteReply {
        wait_until("the device's reply", || {
            self.send_request(sequence, DiscreteOperation::Query);
            // The reply to an earlier request must not end the wait, or every attempt would read its predecessor's.
            let id = self.id;
            std::iter::from_fn(|| self.wait_for_reply()).find(|reply| reply.id == id)
        })
    }

    /// Waits for at most one frame.
    fn wait_for_reply(&mut self) -> Option<DiscreteReply> {
        let mut descriptors = [rustix::event::PollFd::new(&self.driver, rustix::event::PollFlags::IN)];
        let _ = rustix::event::poll(&mut descriptors, Some(&rustix::event::Timespec { tv_sec: 0, tv_nsec: FRAME_NS }));
        self.driver.receive_reply()
    }

    /// Sends one actuation whose deadline is `remaining_ns` ahead.
    pub fn send_execute(&mut self, sequence: u64, remaining_ns: i64) {
        let actuation = DiscreteActuation {
            digest: gerrow_record::Digest([1; 16]),
            command_id: sequence.to_string(),
            effect: self.action.to_string(),
            arguments: <_>::default(),
            bound_frame: Frame(100),
            last_frame: Frame(105),
            deadline_ns: read_monotonic_ns() + remaining_ns,
        };
        self.send_request(sequence, DiscreteOperation::Execute(actuation));
    }

    /// The same between two queries. Returns the status after it.
    pub fn send_actuation(&mut self, sequence: u64, remaining_ns: i64) -> ExecutionStatus {
        self.query_device(sequence);
        self.send_execute(sequence, remaining_ns);
        self.query_device(sequence).status
    }

    /// Repeats the actuation until the device has started it, and returns the status.
    pub fn start_command(&mut self, sequence: u64) -> ExecutionStatus {
        let is_started =
            |status: &ExecutionStatus| !matches!(status, ExecutionStatus::Executable | ExecutionStatus::InProgress);
        wait_until("the effect's start", || Some(self.send_actuation(sequence, 5 * FRAME_NS)).filter(is_started))
    }

    pub fn execute_command(&mut self, sequence: u64) -> ExecutionStatus {
        let is_confirmed = |status: &ExecutionStatus| !matches!(status, ExecutionStatus::Applied { .. });
        wait_until("the confirmation", || Some(self.start_command(sequence)).filter(is_confirmed))
    }
}
