//! One port on a loopback socket, with a journal, and a mock driver that executes every command at once.

use std::collections::VecDeque;
use std::net::UdpSocket;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::{Duration, Instant};

use gerrow_protocol::message::LaneReport;
use gerrow_protocol::uplink::{AircraftStatus, CommandRecord};
use gerrow_record::CommandState;
use mavlink::dialects::common::{COMMAND_LONG_DATA, MavCmd, MavMessage, MavResult};
use mavlink::{MAVLinkV2MessageRaw, MavHeader, MavlinkReader};
use tempfile::TempDir;
use tokio::runtime::Runtime;

use super::*;
use crate::SlotPolicy;
use crate::api::{ApiError, CommandRequest, HistoryQuery};
use crate::inbox::{Inbox, Input, Operation, Reply, Request, TimedStatus, create_inbox};
use crate::journal::{Change, Transaction, Write, tests::create_journal};
use crate::operators::{Operator, Rights};
use crate::replication::{Membership, ReplicaThreads, start_replica};

const TIMEOUT: Duration = Duration::from_secs(30);
const ACCEPTED: MavResult = MavResult::MAV_RESULT_ACCEPTED;
const RELEASE_CARGO: (MavCmd, [f32; 2]) = (MavCmd::MAV_CMD_DO_GRIPPER, [1.0, 0.0]);
const CUT_FUEL: (MavCmd, [f32; 2]) = (MavCmd::MAV_CMD_USER_1, [1.0, 0.0]);

#[derive(Default)]
struct Faults {
    /// Look-ups for the cargo actuator get no reply, as during its gap.
    is_cargo_held: AtomicBool,
    /// The submission of an engine restart stays on its way to the leader.
    is_restart_held: AtomicBool,
    held_requests: Mutex<Vec<Request>>,
    is_journal_failing: AtomicBool,
}

fn run_driver(inbox: Inbox, gateway: &Gateway, faults: &Faults) {
    let mut committing = VecDeque::new();
    for input in inbox.queue {
        let (term, request) = match input {
            Input::Request { term, request } => (term, request),
            Input::Applied(mut applied) => {
                let Request { reply, .. } = committing.pop_front().unwrap();
                let written = applied.commands.pop().map(|committed| Reply::Written(committed.command));
                let _ = reply.send(Ok(written.unwrap_or_else(|| Reply::Edited(applied.edit_results[0]))));
                continue;
            }
            _ => continue,
        };
        let transaction = match request.operation.clone() {
            Operation::Edit(edit) if !faults.is_journal_failing.load(Ordering::Relaxed) => {
                Transaction { edits: vec![edit], ..Default::default() }
            }
            Operation::Submit { submission, .. }
                if submission.spec.id.as_str().contains("restart")
                    && faults.is_restart_held.load(Ordering::Relaxed) =>
            {
                faults.held_requests.lock().unwrap().push(request);
                continue;
            }
            Operation::Submit { aircraft, submission, operator, .. } => {
                let record =
                    Box::new(CommandRecord { state: CommandState::Executed, ..CommandRecord::from(&submission) });
                let change = Change::Submitted { record, operator };
                let write = Write {
                    aircraft,
                    id: submission.spec.id,
                    time_unix_us: crate::journal::read_unix_time_us(),
                    change,
                };
                Transaction { writes: vec![write], ..Default::default() }
            }
            Operation::Find { id, .. }
                if id.as_str().contains("cargo") && faults.is_cargo_held.load(Ordering::Relaxed) =>
            {
                faults.held_requests.lock().unwrap().push(request);
                continue;
            }
            operation => {
                let is_find = matches!(operation, Operation::Find { .. });
                let _ = request
                    .reply
                    .send(Err(if is_find { ApiError::NotFound } else { ApiError::Unavailable }("mock".into())));
                continue;
            }
        };
        gateway.get_group().propose_transaction(term, &transaction);
        committing.push_back(request);
    }
}

struct TestGateway {
    gateway: Gateway,
    faults: Arc<Faults>,
    runtime: Runtime,
    _threads: ReplicaThreads,
    directory: TempDir,
    port_count: AtomicU32,
}

impl TestGateway {
    fn start_threads() -> Self {
        let ((directory, writer, _), (driver, inbox)) = (create_journal(), create_inbox().unwrap());
        let (group, _threads) = start_replica(Membership::default(), writer, driver).unwrap();
        let law = gerrow_law::create_reference_law().get_description().clone();
        let report: LaneReport = postcard::from_bytes(&[0; 1024]).unwrap();
        let status = AircraftStatus { surfaces: Some(report), ..crate::http::tests::create_healthy_status() };
        let gateway = Gateway::new(0, std::iter::once(status.clone()), law, directory.path().into(), group);
        let (faults, runtime) = (Arc::<Faults>::default(), Runtime::new().unwrap());
        let (driver_gateway, driver_faults, status_gateway) = (gateway.clone(), faults.clone(), gateway.clone());
        std::thread::spawn(move || run_driver(inbox, &driver_gateway, &driver_faults));
        runtime.spawn(async move {
            loop {
                let time_ns = gerrow_runtime::clock::read_monotonic_ns();
                status_gateway.publish_status(TimedStatus { index: 0, status: status.clone(), time_ns });
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        });
        runtime.block_on(gateway.get_group().view.clone().wait_for(|view| view.leader.is_some())).unwrap();
        Self { gateway, faults, runtime, _threads, directory, port_count: AtomicU32::new(0) }
    }

    /// Returns a port of aircraft 0 that is not served yet, as in a paused replica, and a client of it.
    fn create_port(&self, is_ambiguous: bool) -> (Port, Client) {
        let _context = self.runtime.enter();
        let socket = socket::bind_socket(([127, 0, 0, 1], 0).into()).unwrap();
        let client = Client { socket: UdpSocket::bind("127.0.0.1:0").unwrap(), system_id: 255, sequence: 0 };
        client.socket.connect(socket.get_ref().local_addr().unwrap()).unwrap();
        client.socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        let attempts = AttemptStore::new(self.directory.path(), 0);
        let commander = Commander { gateway: self.gateway.clone(), aircraft: 0, attempts };
        let authenticator = Arc::new(Authenticator::new(self.directory.path().join("tokens"), true, false).unwrap());
        let replica_index = self.port_count.fetch_add(1, Ordering::Relaxed);
        (Port::new(commander, replica_index, socket, Codec::new(0, None), &authenticator, is_ambiguous), client)
    }

    fn start_port(&self, is_ambiguous: bool) -> Client {
        let (port, client) = self.create_port(is_ambiguous);
        self.runtime.spawn(port.serve_clients());
        client
    }

    /// Oldest first.
    fn list_ids(&self) -> Vec<String> {
        let page = self.runtime.block_on(self.gateway.search_history(HistoryQuery::default())).unwrap();
        page.commands.iter().rev().map(|command| command.id.to_string()).collect()
    }
}

struct Client {
    socket: UdpSocket,
    system_id: u8,
    sequence: u8,
}

impl Client {
    fn send_command(&mut self, (command, [param1, param2]): (MavCmd, [f32; 2]), confirmation: u8) {
        let data = COMMAND_LONG_DATA { command, param1, param2, confirmation, target_system: 1, ..Default::default() };
        let header = MavHeader { system_id: self.system_id.into(), component_id: 0, sequence: self.sequence };
        let mut frame = MAVLinkV2MessageRaw::new();
        frame.serialize_message(header, &MavMessage::COMMAND_LONG(data));
        self.socket.send(frame.raw_bytes()).unwrap();
        self.sequence = self.sequence.wrapping_add(1);
    }

    fn wait_for_message<T>(&self, select: impl Fn(MavMessage) -> Option<T>) -> T {
        let (mut buffer, deadline) = ([0; 300], Instant::now() + TIMEOUT);
        loop {
            assert!(Instant::now() < deadline, "the expected message did not arrive");
            let length = self.socket.recv(&mut buffer).unwrap();
            if let Some(value) = select(MavlinkReader::new(&buffer[..length]).read_any_message().unwrap().1) {
                return value;
            }
        }
    }

    fn call_command(&mut self, command: (MavCmd, [f32; 2]), confirmation: u8) -> MavResult {
        self.send_command(command, confirmation);
        self.wait_for_message(|message| match message {
            MavMessage::COMMAND_ACK(data) if data.command == command.0 => Some(data.result),
            _ => None,
        })
    }
}

#[test]
fn release_that_arrived_before_a_rearm_is_not_the_new_attempt() {
    let test = TestGateway::start_threads();
    let ((paused_port, mut first_link), mut second_link) = (test.create_port(false), test.start_port(false));
    // The kernel turns its receive timestamps on asynchronously.
    assert_eq!(second_link.call_command((MavCmd::MAV_CMD_CONDITION_YAW, [9.0, 0.0]), 0), ACCEPTED);
    std::thread::sleep(Duration::from_millis(200));
    first_link.system_id = 254;
    first_link.send_command(RELEASE_CARGO, 0);
    assert_eq!(second_link.call_command(RELEASE_CARGO, 1), ACCEPTED);
    assert_eq!(second_link.call_command((MavCmd::MAV_CMD_USER_2, [1.0, 2.0]), 0), ACCEPTED);
    test.runtime.spawn(paused_port.serve_clients());
    assert_eq!(first_link.call_command((MavCmd::MAV_CMD_DO_ENGINE_CONTROL, [1.0, 0.0]), 0), ACCEPTED);
    assert_eq!(test.list_ids()[1..], ["mavlink-0-release-cargo-1", "mavlink-0-restart-engine-1"]);
    assert_eq!(second_link.call_command(RELEASE_CARGO, 0), ACCEPTED);
    assert_eq!(test.list_ids()[3], "mavlink-0-release-cargo-2");
}

#[test]
fn copy_from_a_running_client_is_ignored_by_a_port_that_has_just_started() {
    let test = TestGateway::start_threads();
    let [mut first_link, mut second_link] = [(); 2].map(|()| Client { sequence: 100, ..test.start_port(false) });
    let turn = (MavCmd::MAV_CMD_CONDITION_YAW, [9.0, 0.0]);
    assert_eq!(first_link.call_command(turn, 0), ACCEPTED);
    second_link.send_command(turn, 0);
    assert_eq!(second_link.call_command(CUT_FUEL, 0), ACCEPTED);
    assert_eq!(test.list_ids().len(), 2);
}

#[test]
fn retransmitted_restart_does_not_undo_a_later_fuel_cut() {
    let test = TestGateway::start_threads();
    let (mut client, restart) = (test.start_port(false), (MavCmd::MAV_CMD_DO_ENGINE_CONTROL, [1.0, 0.0]));
    test.faults.is_cargo_held.store(true, Ordering::Relaxed);
    client.send_command(RELEASE_CARGO, 0);
    client.send_command(restart, 0);
    assert_eq!(client.call_command(CUT_FUEL, 0), ACCEPTED);
    assert_eq!(client.call_command(restart, 1), MavResult::MAV_RESULT_TEMPORARILY_REJECTED);
    assert_eq!(test.list_ids(), ["mavlink-0-cut-fuel-valve-1"]);
    assert_eq!(client.call_command(restart, 0), ACCEPTED);
}

#[test]
fn call_that_was_given_up_gives_no_result_to_an_equal_one() {
    let test = TestGateway::start_threads();
    let create_turn = |heading_deg| (MavCmd::MAV_CMD_CONDITION_YAW, [heading_deg, 0.0]);
    let mut client = test.start_port(false);
    // The held release keeps the first turn from being acknowledged before the second arrives.
    test.faults.is_cargo_held.store(true, Ordering::Relaxed);
    for (command, confirmation) in
        [(RELEASE_CARGO, 0), (create_turn(9.0), 0), (create_turn(9.0), 1), (create_turn(20.0), 0)]
    {
        client.send_command(command, confirmation);
    }
    for _ in 0..2 {
        client.wait_for_message(|message| matches!(message, MavMessage::HEARTBEAT(_)).then_some(()));
    }
    test.faults.is_cargo_held.store(false, Ordering::Relaxed);
    test.faults.held_requests.lock().unwrap().clear();
    let get_turn_result = |message| match message {
        MavMessage::COMMAND_ACK(data) if data.command == MavCmd::MAV_CMD_CONDITION_YAW => Some(data.result),
        _ => None,
    };
    assert_eq!(client.wait_for_message(get_turn_result), ACCEPTED);
    assert_eq!(client.call_command(create_turn(9.0), 1), MavResult::MAV_RESULT_TEMPORARILY_REJECTED);
}

#[test]
fn retransmission_of_a_setpoint_from_before_the_call_log_undoes_no_later_one() {
    let test = TestGateway::start_threads();
    for (name, value) in [("mavlink:255/0@127.0.0.1", 9.0), ("day", 20.0)] {
        let operator = Operator { name: name.into(), rights: Rights::Command };
        let (id, action) = (format!("turn-{value}"), "set-heading".into());
        let request = CommandRequest { id, action, value: Some(value), ..Default::default() };
        test.runtime.block_on(test.gateway.submit_command(0, &request, &operator, SlotPolicy::Reject)).unwrap();
    }
    let (mut client, turn) = (test.start_port(false), (MavCmd::MAV_CMD_CONDITION_YAW, [9.0, 0.0]));
    assert_eq!(client.call_command(turn, 1), MavResult::MAV_RESULT_TEMPORARILY_REJECTED);
    assert_eq!(test.list_ids().len(), 2);
    assert_eq!(client.call_command(turn, 0), ACCEPTED);
    assert_eq!(test.list_ids().len(), 3);
}

#[test]
fn second_retransmission_of_a_setpoint_from_before_the_call_log_is_rejected_too() {
    let test = TestGateway::start_threads();
    let operator = Operator { name: "mavlink:255/0@127.0.0.1".into(), rights: Rights::Command };
    let request =
        CommandRequest { id: "turn".into(), action: "set-heading".into(), value: Some(9.0), ..Default::default() };
    test.runtime.block_on(test.gateway.submit_command(0, &request, &operator, SlotPolicy::Reject)).unwrap();
    let (mut client, turn) = (test.start_port(false), (MavCmd::MAV_CMD_CONDITION_YAW, [9.0, 0.0]));
    let results = [1, 2].map(|confirmation| client.call_command(turn, confirmation));
    assert_eq!(results, [MavResult::MAV_RESULT_TEMPORARILY_REJECTED; 2]);
    assert_eq!(test.list_ids(), ["turn"]);
}

#[test]
fn retransmission_from_another_ip_address_is_the_same_client_s_only_at_another_replica() {
    let test = TestGateway::start_threads();
    let [mut first_link, second_link] = [(); 2].map(|()| test.start_port(false));
    assert_eq!(first_link.call_command(RELEASE_CARGO, 0), ACCEPTED);
    for (link, sequence, expected) in [(second_link, 1, ACCEPTED), (first_link, 2, MavResult::MAV_RESULT_DENIED)] {
        let mut client = Client { socket: UdpSocket::bind("127.0.0.2:0").unwrap(), system_id: 255, sequence };
        client.socket.connect(link.socket.peer_addr().unwrap()).unwrap();
        client.socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        assert_eq!(client.call_command(RELEASE_CARGO, sequence), expected);
    }
}

#[test]
fn restart_that_arrived_before_a_repeated_fuel_cut_is_rejected() {
    let test = TestGateway::start_threads();
    let ((paused_port, mut first_link), mut second_link) = (test.create_port(false), test.start_port(false));
    assert_eq!(second_link.call_command(CUT_FUEL, 0), ACCEPTED);
    // The kernel turns its receive timestamps on asynchronously.
    std::thread::sleep(Duration::from_millis(200));
    let restart = (MavCmd::MAV_CMD_DO_ENGINE_CONTROL, [1.0, 0.0]);
    first_link.system_id = 254;
    first_link.send_command(restart, 0);
    assert_eq!(second_link.call_command(CUT_FUEL, 0), ACCEPTED);
    test.runtime.spawn(paused_port.serve_clients());
    let get_result = |message| if let MavMessage::COMMAND_ACK(data) = message { Some(data.result) } else { None };
    assert_eq!(first_link.wait_for_message(get_result), MavResult::MAV_RESULT_TEMPORARILY_REJECTED);
    // From 0.4 to 2 s after the first frame, the retry would count as an unmarked retransmission.
    std::thread::sleep(Duration::from_millis(2100));
    assert_eq!(first_link.call_command(restart, 0), ACCEPTED);
}

/// An expected failure: see journal/bug-527-mavlink-restart-undoes-repeated-cut.md.
#[test]
#[should_panic = "an earlier restart is in flight"]
fn repeated_fuel_cut_is_not_accepted_while_an_earlier_restart_is_in_flight() {
    let test = TestGateway::start_threads();
    let [mut first_link, mut second_link] = [(); 2].map(|()| test.start_port(false));
    assert_eq!(second_link.call_command(CUT_FUEL, 0), ACCEPTED);
    test.faults.is_restart_held.store(true, Ordering::Relaxed);
    first_link.send_command((MavCmd::MAV_CMD_DO_ENGINE_CONTROL, [1.0, 0.0]), 0);
    first_link.wait_for_message(|_| test.faults.held_requests.lock().unwrap().first().map(drop));
    assert_ne!(second_link.call_command(CUT_FUEL, 0), ACCEPTED, "an earlier restart is in flight");
}

#[test]
fn held_release_stops_neither_heartbeats_nor_a_fuel_cut() {
    let test = TestGateway::start_threads();
    test.faults.is_cargo_held.store(true, Ordering::Relaxed);
    let mut client = test.start_port(false);
    client.send_command(RELEASE_CARGO, 0);
    for _ in 0..3 {
        client.wait_for_message(|message| matches!(message, MavMessage::HEARTBEAT(_)).then_some(()));
    }
    assert!(!test.faults.held_requests.lock().unwrap()[0].reply.is_closed(), "the heartbeats waited for the release");
    let start_time = Instant::now();
    assert_eq!(client.call_command(CUT_FUEL, 0), ACCEPTED);
    assert!(start_time.elapsed() < Duration::from_secs(5), "the fuel cut took {:?}", start_time.elapsed());
    assert_eq!(test.list_ids(), ["mavlink-0-cut-fuel-valve-1"]);
}

#[test]
fn setpoint_from_an_outage_executes_when_it_is_retransmitted() {
    let test = TestGateway::start_threads();
    let (mut client, turn) = (test.start_port(false), (MavCmd::MAV_CMD_CONDITION_YAW, [9.0, 0.0]));
    test.faults.is_journal_failing.store(true, Ordering::Relaxed);
    client.send_command(turn, 0);
    client.wait_for_message(|message| matches!(message, MavMessage::STATUSTEXT(_)).then_some(()));
    test.faults.is_journal_failing.store(false, Ordering::Relaxed);
    assert_eq!([1, 2].map(|confirmation| client.call_command(turn, confirmation)), [ACCEPTED; 2]);
    assert_eq!(test.list_ids().len(), 1);
}

#[test]
fn fuel_cut_is_blocked_by_no_stored_reception_of_a_setpoint() {
    let test = TestGateway::start_threads();
    let create_reception = |value: Option<f32>| serde_json::json!({"aircraft": 0, "time": std::time::SystemTime::now(), "source": [255, 0], "request": {"Setpoint": {"action": "set-heading", "value": value}}});
    let yaw_key = format!("mavlink/receptions-v2/1/255/0/{}", MavCmd::MAV_CMD_CONDITION_YAW as u16);
    let values = vec![
        // An earlier release stored a NaN like this.
        ("mavlink/receptions-v1/1".to_owned(), vec![create_reception(None)]),
        (yaw_key, vec![create_reception(Some(1.0)); 256]),
    ];
    test.runtime.block_on(test.gateway.put_values(values)).unwrap();
    let mut client = test.start_port(true);
    let turn = (MavCmd::MAV_CMD_CONDITION_YAW, [9.0, 0.0]);
    assert_eq!(client.call_command(turn, 0), MavResult::MAV_RESULT_TEMPORARILY_REJECTED);
    assert_eq!(client.call_command(CUT_FUEL, 0), ACCEPTED);
}

#[test]
fn attempt_numbers_skip_the_ids_of_other_commands() {
    let test = TestGateway::start_threads();
    let operator = Operator { name: "day".into(), rights: Rights::Command };
    for number in [1, 3] {
        let (id, action) = (format!("mavlink-0-cut-fuel-valve-{number}"), "set-heading".into());
        assert!(is_attempt_id(&id) && !is_attempt_id(&format!("{id}-a")));
        let request = CommandRequest { id, action, value: Some(9.0), ..Default::default() };
        test.runtime.block_on(test.gateway.submit_command(0, &request, &operator, SlotPolicy::Reject)).unwrap();
    }
    let mut client = test.start_port(false);
    for command in [CUT_FUEL, (MavCmd::MAV_CMD_USER_2, [3.0, 4.0]), CUT_FUEL] {
        assert_eq!(client.call_command(command, 0), ACCEPTED);
    }
    assert_eq!(test.list_ids()[2..], ["mavlink-0-cut-fuel-valve-2", "mavlink-0-cut-fuel-valve-4"]);
}
