//! A seeded simulation, in virtual time, of one client's programs, their links and the replicas.
//!
//! The call log, the links' observations and the transactions are the adapter's own. The journal's commands and the port's
//! tasks are modelled. Each frame carries the index of the call that sent it, which only the checks read.

mod checks;
mod client;
mod replica;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::{Duration, SystemTime};

use mavlink::dialects::common::{MavCmd, MavResult};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use self::client::{Client, Library, Routing};
use self::replica::{Journal, Replica, Task};

const ACCEPTED: MavResult = MavResult::MAV_RESULT_ACCEPTED;
const TEMPORARILY_REJECTED: MavResult = MavResult::MAV_RESULT_TEMPORARILY_REJECTED;
const SEED_COUNT: u64 = 3000;
const DURATION_MS: u64 = 60_000;
const MAX_EXTRA_DELAY_MS: u64 = 2000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Request {
    /// 0 is outside the envelope.
    Setpoint(u32),
    Action(MavCmd),
    Rearm(MavCmd, usize),
}

#[derive(Clone, Copy, Debug)]
enum Payload {
    Heartbeat,
    Echo { replica_index: usize, sent_ms: u64 },
    Command { request: Request, confirmation: Option<u8>, call_index: usize },
}

#[derive(Clone, Copy, Debug)]
struct Datagram {
    address: SocketAddr,
    sequence: u8,
    signature_timestamp: Option<u64>,
    payload: Payload,
}

#[derive(Clone, Copy, Debug)]
enum Reply {
    Ping { sent_ms: u64 },
    Acknowledgement { command: u16, result: MavResult, call_index: usize },
}

#[derive(Debug)]
enum Event {
    StartCall,
    ExpireTransmission { call_index: usize },
    SendPeriodicMessages,
    SetOtherSetpoint,
    InjectFault,
    ReceiveDatagram { replica_index: usize, datagram: Datagram, arrival_ms: u64 },
    ReceiveReply { replica_index: usize, address: SocketAddr, reply: Reply },
    RunTask { replica_index: usize, boot: u32, task: Box<Task> },
}

#[derive(Debug)]
struct Settings {
    library: Library,
    /// One way, for the link to each replica.
    delays_ms: Vec<u64>,
    loss_rate: f64,
    duplication_rate: f64,
    /// Of a new run of the program before each call.
    restart_rate: f64,
    is_signed: bool,
    has_fixed_port: bool,
    has_faults: bool,
    /// Enables jitter, partitions, bursts of heartbeats, idle periods and abandoned requests.
    is_extended: bool,
    routing: Routing,
    has_single_socket: bool,
    has_heartbeats: bool,
    /// Of a datagram or its duplicate being delayed by up to [`MAX_EXTRA_DELAY_MS`], so that later ones overtake it.
    reorder_rate: f64,
}

struct Simulation {
    seed: u64,
    random: Xoshiro256PlusPlus,
    settings: Settings,
    now_ms: u64,
    /// By time and by the order of scheduling.
    events: BTreeMap<(u64, u64), Event>,
    event_count: u64,
    trace: Vec<String>,
    client: Client,
    replicas: Vec<Replica>,
    journal: Journal,
}

fn create_time(time_ms: u64) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_secs(1000) + Duration::from_millis(time_ms)
}

impl Request {
    fn get_command(self) -> u16 {
        match self {
            Self::Setpoint(_) => MavCmd::MAV_CMD_DO_CHANGE_ALTITUDE as u16,
            Self::Action(command) => command as u16,
            Self::Rearm(..) => MavCmd::MAV_CMD_USER_2 as u16,
        }
    }
}

impl Simulation {
    fn new(seed: u64) -> Self {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let libraries = [Library::CommandLong, Library::CommandInt, Library::Mavsdk, Library::SingleFrame];
        let link_count = random.random_range(1..=3);
        let settings = Settings {
            library: *libraries.choose(&mut random).unwrap(),
            delays_ms: (0..link_count).map(|_| *[1, 1, 20, 100, 300, 800, 2000].choose(&mut random).unwrap()).collect(),
            loss_rate: *[0.0, 0.0, 0.05, 0.2].choose(&mut random).unwrap(),
            duplication_rate: *[0.0, 0.1].choose(&mut random).unwrap(),
            restart_rate: *[0.0, 0.2, 1.0].choose(&mut random).unwrap(),
            is_signed: random.random_bool(0.3),
            has_fixed_port: random.random_bool(0.3),
            has_faults: random.random_bool(0.4),
            is_extended: false,
            routing: Routing::AllReplicas,
            has_single_socket: false,
            has_heartbeats: true,
            reorder_rate: 0.0,
        };
        Self {
            seed,
            random,
            settings,
            now_ms: 0,
            events: BTreeMap::new(),
            event_count: 0,
            trace: Vec::new(),
            client: Client::default(),
            replicas: (0..link_count).map(|_| Replica::default()).collect(),
            journal: Journal::default(),
        }
    }

    fn create_extended(seed: u64) -> Self {
        let mut simulation = Self::new(seed);
        let Self { settings, random, .. } = &mut simulation;
        settings.is_extended = true;
        settings.routing = *[Routing::AllReplicas, Routing::Failover, Routing::RandomReplica].choose(random).unwrap();
        settings.has_single_socket = random.random_bool(0.5);
        settings.has_heartbeats = settings.library == Library::Mavsdk || random.random_bool(0.5);
        settings.reorder_rate = *[0.0, 0.05, 0.2].choose(random).unwrap();
        // Every unmarked retransmission must arrive within `DUPLICATE_WINDOW` of its call's result.
        settings.delays_ms.fill_with(|| *[1, 1, 20, 100, 300].choose(random).unwrap());
        simulation
    }

    fn schedule_event(&mut self, delay_ms: u64, event: Event) {
        self.event_count += 1;
        self.events.insert((self.now_ms + delay_ms, self.event_count), event);
    }

    fn add_trace(&mut self, text: String) {
        self.trace.push(format!("{:>6} ms  {text}", self.now_ms));
    }

    fn require_condition(&self, condition: bool, promise: &str) {
        let get_trace = || self.trace[self.trace.len().saturating_sub(45)..].join("\n");
        assert!(condition, "seed {}: {promise}\n{:?}\n{}", self.seed, self.settings, get_trace());
    }

    fn is_lost(&mut self) -> bool {
        self.random.random_bool(self.settings.loss_rate)
    }

    fn run_events(&mut self) {
        for event in [Event::StartCall, Event::SendPeriodicMessages, Event::SetOtherSetpoint, Event::InjectFault] {
            self.schedule_event(0, event);
        }
        while let Some(((time_ms, _), event)) =
            self.events.pop_first().filter(|&((time_ms, _), _)| time_ms < DURATION_MS)
        {
            self.now_ms = time_ms;
            match event {
                Event::StartCall => self.start_call(),
                Event::ExpireTransmission { call_index } => self.expire_transmission(call_index),
                Event::SendPeriodicMessages => {
                    self.send_heartbeat();
                    self.send_pings();
                    self.schedule_event(1000, Event::SendPeriodicMessages);
                }
                Event::SetOtherSetpoint => {
                    self.set_other_setpoint();
                    let delay_ms = self.random.random_range(100..4000);
                    self.schedule_event(delay_ms, Event::SetOtherSetpoint);
                }
                Event::InjectFault if self.settings.has_faults => {
                    self.inject_fault();
                    let delay_ms = self.random.random_range(3000..10_000);
                    self.schedule_event(delay_ms, Event::InjectFault);
                }
                Event::InjectFault => {}
                Event::ReceiveDatagram { replica_index, datagram, arrival_ms } => {
                    self.receive_datagram(replica_index, datagram, arrival_ms)
                }
                Event::ReceiveReply { replica_index, address, reply } => {
                    self.receive_reply(replica_index, address, reply)
                }
                Event::RunTask { replica_index, boot, task } => self.run_task(replica_index, boot, *task),
            }
        }
    }
}

fn run_seeds(create_simulation: fn(u64) -> Simulation) {
    let seed_count = std::env::var("GERROW_MAVLINK_SEEDS").map_or(SEED_COUNT, |count| count.parse().unwrap());
    let mut accepted_count = 0;
    for seed in 0..seed_count {
        let mut simulation = create_simulation(seed);
        simulation.run_events();
        accepted_count += simulation.client.calls.iter().filter(|call| call.result == Some(ACCEPTED)).count() as u64;
    }
    assert!(accepted_count > 10 * seed_count, "only {accepted_count} calls were accepted");
}

#[test]
fn every_call_executes_at_most_once_and_gets_a_true_answer() {
    run_seeds(Simulation::new);
}

#[test]
fn rules_hold_with_failover_reordering_and_partitions() {
    run_seeds(Simulation::create_extended);
}
