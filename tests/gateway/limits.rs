use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use gerrow_record::CommandState;
use rustix::process::{Pid, Resource, Rlimit, prlimit};

use crate::fleet::{Fleet, TIMEOUT, create_request, get_http_status};
use crate::wait::wait_until;

/// Reads until the gateway closes the connection, and fails if it keeps it open.
fn wait_for_close(mut stream: TcpStream) {
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    let deadline = Instant::now() + TIMEOUT;
    while Instant::now() < deadline {
        match stream.read(&mut [0; 65_536]) {
            Ok(0) => return,
            Ok(_) => {}
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) => return assert_eq!(error.kind(), ErrorKind::ConnectionReset),
        }
    }
    panic!("the connection is still open");
}

#[test]
fn flood_is_refused_and_holds_up_neither_a_fuel_cut_nor_another_aircraft() {
    let fleet = Fleet::start_processes(2);
    let (is_finished, sent_count, refused_count) = (AtomicBool::new(false), AtomicU32::new(0), AtomicU32::new(0));
    let deadline = Instant::now() + TIMEOUT;
    let send_flood = || {
        while !is_finished.load(Ordering::Relaxed) && Instant::now() < deadline {
            let id = format!("flood-{}", sent_count.fetch_add(1, Ordering::Relaxed));
            let request = create_request(&id, "set-heading", Some(1.0));
            let status = get_http_status(fleet.client.submit_command(0, &request, Duration::ZERO));
            assert!(status == 200 || status == 429, "{status}");
            refused_count.fetch_add(u32::from(status == 429), Ordering::Relaxed);
        }
    };
    thread::scope(|scope| {
        (0..3).for_each(|_| drop(scope.spawn(send_flood)));
        wait_until("a refusal", || (refused_count.load(Ordering::Relaxed) > 0).then_some(()));
        let cut = r#"{"id": "cut", "action": "cut-fuel-valve", "ttl_ms": 3000}"#;
        let cut_reply = fleet.send_request("POST /v1/aircraft/0/commands?wait_ms=30000", "", cut).1;
        let request = |index| format!(r#"{{"id": "{index}", "action": "set-heading", "value": 2, "ttl_ms": 1000}}"#);
        let submit = |index| fleet.send_request("POST /v1/aircraft/1/commands?wait_ms=30000", "", &request(index)).1;
        let replies: Vec<_> = (0..10).map(submit).collect();
        is_finished.store(true, Ordering::Relaxed);
        assert!(cut_reply.contains(r#""state":"executed","bound_frame""#), "{cut_reply}");
        assert!(replies.iter().all(|reply| reply.contains(r#""state":"executed","bound_frame""#)), "{replies:?}");
    });
}

/// P3.
#[test]
fn burst_that_exceeds_the_slots_waits_and_executes_in_order() {
    let fleet = Fleet::start_processes(1);
    let mut last_position = None;
    for index in 0..256 {
        let request = create_request(&index.to_string(), "set-heading", Some(index as f32));
        let command = fleet.client.submit_command(0, &request, Duration::ZERO).unwrap();
        assert!(command.position > std::mem::replace(&mut last_position, command.position));
    }
    assert_eq!(fleet.run_uplink(0, "last", "set-heading", Some(2.0)).state, CommandState::Executed);
    assert!(fleet.send_request("GET /v1/commands?state=refused", "", "").1.contains(r#""commands":[]"#));
}

#[test]
fn oversized_and_slow_clients_are_disconnected() {
    let fleet = Fleet::start_processes(1);
    let stalled_reader = fleet.open_request("GET /v1/events", "", "");
    let slow_body = fleet.open_request("POST /v1/aircraft/0/commands", "Content-Length: 100\r\n", "{");
    let mut slow_headers = TcpStream::connect(&fleet.address).unwrap();
    slow_headers.write_all(b"GET /v1/aircraft HTTP/1.1\r\nHo").unwrap();

    // The refusal arrives although the rest of the announced body never does.
    let (status, reply) =
        fleet.send_request("POST /v1/aircraft/0/commands", "Content-Length: 1000000000\r\n", &" ".repeat(5000));
    assert!(status == 400 && reply.contains("at most 4096 bytes") && reply.contains("exceeded"), "{reply}");

    // The events of these commands exceed the stalled reader's receive buffer.
    for index in 0..250 {
        let request = create_request(&format!("{index:064}"), "set-heading", Some(1.0));
        fleet.client.submit_command(0, &request, Duration::ZERO).unwrap();
    }
    assert_eq!(fleet.run_uplink(0, "last", "set-heading", Some(2.0)).state, CommandState::Executed);
    wait_for_close(slow_body);
    wait_for_close(slow_headers);
    let port = format!(":{:04X} 01 ", stalled_reader.local_addr().unwrap().port());
    let start = std::time::Instant::now();
    wait_until("the gateway to drop the stalled reader", || {
        (!std::fs::read_to_string("/proc/net/tcp").unwrap().contains(&format!("0100007F{port}"))).then_some(())
    });
    assert!(start.elapsed().as_secs() < 30, "the stalled reader was dropped after {:?}", start.elapsed());
    wait_for_close(stalled_reader);
}

#[test]
fn connection_beyond_the_limit_of_open_files_gets_503() {
    const DESCRIPTOR_LIMIT: u64 = 256;
    let fleet = Fleet::start_processes(1);
    let limit = Rlimit { current: Some(DESCRIPTOR_LIMIT), maximum: Some(DESCRIPTOR_LIMIT) };
    let status = std::fs::read_to_string(format!("/proc/{}/status", fleet.get_gateway_pid().as_raw_nonzero())).unwrap();
    let supervisor_pid = status.lines().find_map(|line| line.strip_prefix("PPid:")?.trim().parse().ok()).unwrap();
    prlimit(Pid::from_raw(supervisor_pid), Resource::Nofile, limit).unwrap();
    fleet.restart_gateway(true);
    let _streams: Vec<_> = (0..DESCRIPTOR_LIMIT).map(|_| fleet.open_request("GET /v1/events", "", "")).collect();
    let mut stream = TcpStream::connect(&fleet.address).unwrap();
    stream.set_read_timeout(Some(Duration::from_secs(4))).unwrap();
    let mut reply = String::new();
    stream.read_to_string(&mut reply).unwrap();
    assert!(reply.starts_with("HTTP/1.1 503"), "{reply}");
    // A closed socket answers the first part with a reset, which fails the second.
    for part in ["POST /v1/aircraft/0/commands HTTP/1.1\r\nContent-Length: 2\r\n\r\n", "{}"] {
        stream.write_all(part.as_bytes()).unwrap();
    }
}
