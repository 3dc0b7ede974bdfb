//! Two retransmitting clients and an HTTP operator, on links that lose, duplicate and reorder frames, while replicas are
//! isolated, leaders change and journals are lost. `GERROW_MAVLINK_SEED_COUNT` sets the number of seeds.

use std::collections::HashSet;

use gerrow_record::CommandSpec;
use gerrow_record::reference::{CUT_FUEL_VALVE, RESTART_ENGINE, SET_ALTITUDE};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use super::gateway::{MAX_ALTITUDE_M, STEP_MS};
use super::*;
use crate::ids::{format_ticketless_id, parse_ticket};

const FAULT_DURATION_MS: u64 = 40_000;
const RETRANSMISSION_INTERVAL_MS: u64 = 500;
const TRANSMISSION_COUNT: u8 = 4;

struct Call {
    client_index: usize,
    command: Command,
    transmission_count: u8,
    last_transmission_ms: u64,
    /// How many commands had executed at its start.
    start_execution_count: usize,
    start_ms: u64,
    /// With the number of executions until then.
    result: Option<(MavResult, usize)>,
}

impl Call {
    fn is_executed_by(&self, spec: &CommandSpec) -> bool {
        match self.command {
            Command::Altitude(value) => spec.value == value.into(),
            Command::NonRepeatable(action, None) => spec.id == format_ticketless_id(0, action),
            Command::NonRepeatable(action, ticket) => (spec.action, parse_ticket(spec.id.as_str())) == (action, ticket),
        }
    }
}

enum Destination {
    Replica { replica_index: usize, udp_port: u16 },
    Client { udp_port: u16 },
}

struct Simulation {
    random: Xoshiro256PlusPlus,
    key: Option<[u8; 32]>,
    gateway: TestGateway,
    /// The first behaves like MAVSDK: it answers `PING`, sends on all links and marks no retransmission. The second marks
    /// them, and picks a replica for each.
    clients: [Client; 2],
    open_call_indexes: [Option<usize>; 2],
    calls: Vec<Call>,
    /// Each with its arrival time.
    datagrams: Vec<(u64, Destination, Vec<u8>)>,
    loss_probability: f64,
    max_delay_ms: u64,
}

impl Simulation {
    fn new(seed: u64) -> Self {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let key = random.random_bool(0.5).then_some(KEY);
        Self {
            key,
            gateway: TestGateway::new([0; 3], key, CommandPolicy::AllCommands),
            clients: [255, 254].map(|system_id| Client::new(system_id, key)),
            open_call_indexes: [None; 2],
            calls: Vec::new(),
            datagrams: Vec::new(),
            loss_probability: *[0.0, 0.1, 0.4].choose(&mut random).unwrap(),
            max_delay_ms: *[20, 300, 1500].choose(&mut random).unwrap(),
            random,
        }
    }

    fn send_datagram(&mut self, create_destination: impl Fn() -> Destination, bytes: &[u8], max_copy_delay_ms: u64) {
        for (probability, max_delay_ms) in
            [(1.0 - self.loss_probability, self.max_delay_ms), (self.loss_probability, max_copy_delay_ms)]
        {
            if self.random.random_bool(probability) {
                let arrival_ms = self.gateway.now_ms + self.random.random_range(0..=max_delay_ms);
                self.datagrams.push((arrival_ms, create_destination(), bytes.to_vec()));
            }
        }
    }

    fn send_to_gateway(&mut self, client_index: usize, bytes: &[u8], max_copy_delay_ms: u64) {
        let (udp_port, selected_index) = (self.clients[client_index].udp_port, self.random.random_range(0..3));
        for replica_index in (0..3).filter(|&index| client_index == 0 || index == selected_index) {
            self.send_datagram(|| Destination::Replica { replica_index, udp_port }, bytes, max_copy_delay_ms);
        }
    }

    fn start_call(&mut self, client_index: usize, command: Command) {
        self.open_call_indexes[client_index] = Some(self.calls.len());
        let (start_execution_count, start_ms) = (self.gateway.executions.len(), self.gateway.now_ms);
        self.clients[client_index].acknowledgements.clear();
        self.calls.push(Call {
            client_index,
            command,
            transmission_count: 0,
            last_transmission_ms: 0,
            start_execution_count,
            start_ms,
            result: None,
        });
    }

    fn generate_command(&mut self, client_index: usize) -> Command {
        let action = *Vec::from_iter(CommandAction::iter_discrete()).choose(&mut self.random).unwrap();
        match self.random.random_range(0..10) {
            0 => Command::Altitude(MAX_ALTITUDE_M + 1.0 + self.calls.len() as f32),
            1..5 => Command::Altitude(1000.0 + self.calls.len() as f32),
            5..7 => create_ticketless(action),
            _ => Command::NonRepeatable(action, self.clients[client_index].find_ticket(action)),
        }
    }

    fn advance_call(&mut self, client_index: usize, call_index: usize) {
        let (call, client, now_ms) =
            (&mut self.calls[call_index], &mut self.clients[client_index], self.gateway.now_ms);
        let message = call.command.create_message(0);
        let mut acknowledgements = std::mem::take(&mut client.acknowledgements).into_iter();
        let own =
            acknowledgements.find(|own| (own.command, own.result_param2) == (message.command, message.param7 as i32));
        call.result = own.map(|own| (own.result, self.gateway.executions.len()));
        let is_due = now_ms >= call.last_transmission_ms + RETRANSMISSION_INTERVAL_MS;
        if call.result.is_some() || is_due && call.transmission_count == TRANSMISSION_COUNT {
            self.open_call_indexes[client_index] = None;
        } else if is_due {
            let confirmation = if client_index == 0 { 0 } else { call.transmission_count };
            let bytes = client.encode_command(self.gateway.get_time(), call.command, confirmation);
            (call.transmission_count, call.last_transmission_ms) = (call.transmission_count + 1, now_ms);
            // Only setpoints rely on a bound for the link's delay.
            let max_copy_delay_ms =
                if matches!(call.command, Command::Altitude(_)) { self.max_delay_ms } else { 30_000 };
            self.send_to_gateway(client_index, &bytes, max_copy_delay_ms);
        }
    }

    fn inject_event(&mut self) {
        let now_ms = self.gateway.now_ms;
        match self.random.random_range(0..2000) {
            0..4 => self.gateway.change_leader(),
            4 if self.key.is_none() => self.gateway.lose_journal(),
            5..10 => {
                self.gateway.isolation_ends_ms[self.random.random_range(0..3)] =
                    now_ms + self.random.random_range(0..4000)
            }
            10..12 => self.gateway.submit_http_command(CUT_FUEL_VALVE, None),
            12..16 => self.gateway.submit_http_command(SET_ALTITUDE, Some(500.0)),
            16..20 => self.gateway.latency_ms = *[30, 30, 700, 2500].choose(&mut self.random).unwrap(),
            20..40 => self.gateway.fetch_commands(),
            number @ 40..160 if self.open_call_indexes[number % 2].is_none() => {
                let command = self.generate_command(number % 2);
                self.start_call(number % 2, command);
            }
            _ => {}
        }
    }

    fn advance_step(&mut self) {
        let (now, now_ms) = (self.gateway.get_time(), self.gateway.now_ms);
        for (_, destination, bytes) in self.datagrams.extract_if(.., |datagram| datagram.0 <= now_ms) {
            match destination {
                Destination::Replica { replica_index, udp_port } => {
                    self.gateway.handle_datagram(replica_index, udp_port, &bytes)
                }
                Destination::Client { udp_port } => {
                    self.clients[usize::from(255 - udp_port)].handle_datagram(now, &bytes)
                }
            }
        }
        for answer in self.clients[0].answer_pings(now) {
            self.send_to_gateway(0, &answer, self.max_delay_ms);
        }
        for client_index in 0..2 {
            if now_ms.is_multiple_of(1000) {
                let heartbeat = self.clients[client_index].encode_heartbeat(now);
                self.send_to_gateway(client_index, &heartbeat, self.max_delay_ms);
            }
            if let Some(call_index) = self.open_call_indexes[client_index] {
                self.advance_call(client_index, call_index);
            }
        }
        if now_ms.is_multiple_of(1000) {
            self.gateway.broadcast_heartbeats();
        }
        self.gateway.advance_time(STEP_MS);
        for sent in self.gateway.take_datagrams() {
            self.send_datagram(|| Destination::Client { udp_port: sent.udp_port }, &sent.bytes, self.max_delay_ms);
        }
    }

    fn run_faults_and_recover(&mut self) {
        for _ in 0..FAULT_DURATION_MS / STEP_MS {
            self.inject_event();
            self.advance_step();
        }
        self.gateway.fetch_commands();
        (self.loss_probability, self.max_delay_ms, self.gateway.latency_ms) = (0.0, 0, 30);
        (0..35_000 / STEP_MS).for_each(|_| self.advance_step());
        self.start_call(0, Command::NonRepeatable(CUT_FUEL_VALVE, self.clients[0].find_ticket(CUT_FUEL_VALVE)));
        self.start_call(1, Command::Altitude(MAX_ALTITUDE_M));
        (0..200 / STEP_MS).for_each(|_| self.advance_step());
    }

    /// Returns the index of the execution of `call`.
    fn find_execution(&self, call: &Call) -> Option<usize> {
        self.gateway.executions.iter().position(|spec| call.is_executed_by(spec))
    }

    fn check_promises(&self) -> Result<(), String> {
        let executions = &self.gateway.executions;
        if executions.iter().map(|spec| &spec.id).collect::<HashSet<_>>().len() < executions.len() {
            return Err("an ID executed twice".into());
        }
        for (call_index, call) in self.calls.iter().enumerate() {
            let fail = |problem: &str| Err(format!("call {call_index}, {:?}, {problem}", call.command));
            let (execution_index, result) = (self.find_execution(call), call.result.map(|(result, ..)| result));
            if executions.iter().filter(|spec| call.is_executed_by(spec)).count() > 1 {
                return fail("executed twice");
            }
            if call_index + 2 >= self.calls.len()
                && (result != Some(ACCEPTED) || execution_index < Some(call.start_execution_count))
            {
                return fail("did not execute after the faults");
            }
            match call.command {
                Command::NonRepeatable(..) if result == Some(ACCEPTED) && execution_index.is_none() => {
                    return fail("was accepted without an execution");
                }
                Command::NonRepeatable(RESTART_ENGINE, _)
                    if execution_index.is_some_and(|index| self.undoes_later_cut(call, index)) =>
                {
                    return fail("undid a later fuel cut");
                }
                Command::Altitude(_) if self.key.is_some() && execution_index.is_some() => {
                    let is_own_setpoint = |later: &&Call| {
                        later.client_index == call.client_index && matches!(later.command, Command::Altitude(_))
                    };
                    let later_calls = self.calls[call_index + 1..].iter().filter(is_own_setpoint);
                    if later_calls
                        .filter_map(|later| self.find_execution(later))
                        .any(|index| Some(index) < execution_index)
                    {
                        return fail("undid its sender's later setpoint");
                    }
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Returns whether a fuel cut that was issued after `restart` had executed, or been acknowledged, before its execution.
    fn undoes_later_cut(&self, restart: &Call, execution_index: usize) -> bool {
        let is_later_cut = |spec: &CommandSpec| {
            spec.action == CUT_FUEL_VALVE && self.gateway.acceptance_times_ms[&spec.id] > restart.start_ms
        };
        // An acknowledgement that was on the link at the restart's start belongs to an earlier call.
        let is_acknowledged_cut = |cut: &Call| {
            matches!(cut.command, Command::NonRepeatable(CUT_FUEL_VALVE, _))
                && cut.start_ms > restart.start_ms + 10_000
                && cut
                    .result
                    .is_some_and(|(result, execution_count)| result == ACCEPTED && execution_count <= execution_index)
        };
        self.gateway.executions[..execution_index].iter().any(is_later_cut)
            || self.calls.iter().any(is_acknowledged_cut)
    }
}

#[test]
fn promises_hold_on_lossy_reordering_links_with_failovers() {
    let seed_count = std::env::var("GERROW_MAVLINK_SEED_COUNT").map_or(150, |count| count.parse().unwrap());
    let (mut call_count, mut accepted_count) = (0, 0);
    for seed in 0..seed_count {
        let mut simulation = Simulation::new(seed);
        simulation.run_faults_and_recover();
        simulation.check_promises().unwrap_or_else(|problem| panic!("seed {seed}: {problem}"));
        call_count += simulation.calls.len();
        accepted_count += simulation.calls.iter().filter(|call| matches!(call.result, Some((ACCEPTED, ..)))).count();
    }
    println!("{accepted_count} of {call_count} calls were accepted");
    assert!(accepted_count * 4 > call_count);
}
