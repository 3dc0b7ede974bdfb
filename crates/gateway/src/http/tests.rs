//! The server on a loopback socket, with a journal and fixed statuses in place of the driver.

use std::io::{Read, Write};
use std::time::Instant;

use gerrow_gateway_core::operation::{Operation, RecoveryStatus, Reply};
use gerrow_gateway_core::test_support::create_healthy_status;
use gerrow_journal::replication::{Membership, ReplicaThreads, start_replica};
use gerrow_journal::test_support::{create_journal, fill_journal, list_queries};
use gerrow_journal::{FLEET_RECORD_KEY, JournalWriter, StoredValue, Transaction, ValueEdit};
use tokio::runtime::Runtime;

use super::*;
use crate::fleet_record::FleetRecord;
use crate::operators::{Operator, OperatorEntry, OperatorList, Rights, TokenHash};

const AIRCRAFT_COUNT: usize = 400;

/// The server applies the rules for an address beyond loopback if `is_loopback` is false.
fn start_test_server(
    writer: JournalWriter,
    is_loopback: bool,
) -> ((Runtime, ReplicaThreads, Arc<Authenticator>), SocketAddr) {
    let directory = writer.get_directory().to_owned();
    let status = create_healthy_status();
    let law = gerrow_law::create_reference_law().get_description().clone();
    let (driver, inbox) = gerrow_journal::inbox::create_inbox().unwrap();
    std::thread::spawn(move || {
        for input in inbox.queue {
            if let gerrow_journal::inbox::Input::Request { request, .. } = input {
                let _ = request.reply.send(match request.operation {
                    Operation::GetRecovery { .. } => Ok(Reply::Recovery(RecoveryStatus::default())),
                    _ => Err(gerrow_api::ApiError::NotFound(String::new())),
                });
            }
        }
    });
    let (group, threads) = start_replica(Membership::default(), writer, driver).unwrap();
    let gateway = Gateway::new(
        0..AIRCRAFT_COUNT as u32,
        (0..).zip(vec![status; AIRCRAFT_COUNT]),
        Default::default(),
        law,
        directory.clone(),
        group,
    );
    let (runtime, listen_ip) = (Runtime::new().unwrap(), [if is_loopback { 127 } else { 10 }, 0, 0, 1]);
    let _context = runtime.enter();
    let authenticator =
        Authenticator::start_tasks(gateway.clone(), &Default::default(), listen_ip.into(), &directory, false);
    let address = start_server(([127, 0, 0, 1], 0).into(), gateway, authenticator.clone()).unwrap();
    ((runtime, threads, authenticator), address)
}

/// Returns the token of a new operator with the rights `view`.
fn add_operator(writer: &mut JournalWriter) -> &'static str {
    let entries = vec![OperatorEntry::new(Operator { name: "day".into(), rights: Rights::View }, "gerrow_day")];
    let record = FleetRecord::default().replace_operators(OperatorList { entries, ..OperatorList::default() });
    let edits = vec![ValueEdit::Put(vec![StoredValue::encode_json(FLEET_RECORD_KEY.into(), &record)])];
    writer.commit_transaction(&Transaction { edits, ..Transaction::default() }).unwrap();
    "gerrow_day"
}

/// Returns the status and the size of the reply. `headers` are lines that end in CRLF.
fn send_request(address: SocketAddr, method_and_path: &str, headers: &str) -> (u16, usize) {
    let body = r#"{"id": "a", "action": "release-cargo"}"#;
    let body = if method_and_path.starts_with("POST") { body } else { "" };
    let mut stream = std::net::TcpStream::connect(address).unwrap();
    stream.set_read_timeout(Some(HEADER_TIMEOUT)).unwrap();
    let request = format!("{method_and_path} HTTP/1.0\r\n{headers}Content-Length: {}\r\n\r\n{body}", body.len());
    stream.write_all(request.as_bytes()).unwrap();
    let mut reply = String::new();
    // A refusal of an unread body may end in a reset.
    let _ = stream.read_to_string(&mut reply);
    (reply[9..12].parse().unwrap(), reply.len())
}

#[test]
fn connection_outlasts_a_request_that_is_refused_before_its_body_arrives() {
    let (_directory, writer, _reader) = create_journal();
    let (_runtime, address) = start_test_server(writer, true);
    let mut stream = std::net::TcpStream::connect(address).unwrap();
    stream.set_read_timeout(Some(HEADER_TIMEOUT)).unwrap();
    let headers = "Host: gateway.example\r\nExpect: 100-continue\r\nContent-Length: 2";
    stream.write_all(format!("POST /v1/aircraft/0/commands HTTP/1.1\r\n{headers}\r\n\r\n").as_bytes()).unwrap();
    stream.peek(&mut [0]).unwrap();
    stream.write_all(b"{}GET /v1/operator HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n").unwrap();
    let mut replies = String::new();
    stream.read_to_string(&mut replies).unwrap();
    let statuses: Vec<_> = replies.split("HTTP/1.1 ").skip(1).map(|reply| &reply[..3]).collect();
    assert_eq!(statuses, ["100", "403", "200"]);
}

#[test]
fn every_api_route_needs_a_token_beyond_loopback_whatever_the_host_header() {
    let (_directory, mut writer, _reader) = create_journal();
    let token = add_operator(&mut writer);
    let ((_runtime, _threads, authenticator), address) = start_test_server(writer, false);
    let authorized = format!("Host: gateway.example\r\nAuthorization: Bearer {token}\r\n");
    for (route, expected) in [
        ("GET /v1/aircraft", Some(200)),
        ("GET /v1/aircraft/0", Some(200)),
        ("GET /v1/commands", Some(200)),
        ("GET /v1/history/events", Some(200)),
        ("GET /v1/positions", Some(200)),
        ("GET /v1/aircraft/0/telemetry", Some(200)),
        ("POST /v1/aircraft/0/alerts/1/acknowledgement", Some(403)),
        ("GET /v1/operator", Some(200)),
        ("GET /metrics", Some(200)),
        ("GET /v1/commands/a", Some(404)),
        ("DELETE /v1/commands/a", Some(404)),
        ("POST /v1/aircraft/0/commands", Some(403)),
        // Its reply does not end.
        ("GET /v1/events", None),
    ] {
        for headers in ["Host: localhost\r\n", "Host: gateway.example\r\n", "Authorization: Bearer gerrow_0\r\n"] {
            assert_eq!(send_request(address, route, headers).0, 401, "{route} with {headers}");
        }
        assert!(expected.is_none_or(|status| send_request(address, route, &authorized).0 == status), "{route}");
    }
    authenticator.store.add_revocations(&[TokenHash::hash_token(token)].into());
    for headers in [&authorized, "Host: localhost\r\n"] {
        assert_eq!(send_request(address, "GET /v1/aircraft", headers).0, 401);
    }
}

#[test]
fn stream_ends_after_a_revocation_while_it_replays() {
    let (_directory, mut writer, _reader) = create_journal();
    fill_journal(&mut writer, 30_000);
    let token = add_operator(&mut writer);
    let ((_runtime, _threads, authenticator), address) = start_test_server(writer, false);
    let mut stream = std::net::TcpStream::connect(address).unwrap();
    write!(stream, "GET /v1/events HTTP/1.0\r\nAuthorization: Bearer {token}\r\nLast-Event-ID: 0\r\n\r\n").unwrap();
    stream.read_exact(&mut [0; 1000]).unwrap();
    authenticator.store.add_revocations(&[TokenHash::hash_token(token)].into());
    std::thread::sleep(Duration::from_secs(2));
    let mut rest = String::new();
    // The gateway resets a connection that has accepted no data for `WRITE_TIMEOUT`.
    let _ = stream.read_to_string(&mut rest);
    let command_count = rest.matches("event: command").count();
    assert!(command_count < 25_000, "the replay went on for {command_count} commands");
}

/// Bug 1013. Each runtime runs its tasks in turn, so a stream on that of the commands would delay them.
#[test]
fn stream_goes_on_while_the_threads_of_the_commands_are_blocked() {
    let (_directory, writer, _reader) = create_journal();
    let ((runtime, _threads, _), address) = start_test_server(writer, true);
    let mut stream = std::net::TcpStream::connect(address).unwrap();
    stream.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
    write!(stream, "GET /v1/events HTTP/1.0\r\nHost: localhost\r\nPrefer: changes\r\n\r\n").unwrap();
    let mut lines = std::io::BufRead::lines(std::io::BufReader::new(stream));
    assert!(lines.any(|line| line.unwrap() == "event: ready"));
    let barrier = Arc::new(std::sync::Barrier::new(runtime.metrics().num_workers() + 1));
    for barrier in vec![barrier.clone(); runtime.metrics().num_workers()] {
        runtime.spawn(async move { (barrier.wait(), barrier.wait()) });
    }
    barrier.wait();
    // The first comment may have been sent before.
    let comment_count = lines.map_while(Result::ok).filter(|line| line.starts_with(':')).take(2).count();
    barrier.wait();
    assert_eq!(comment_count, 2);
}

/// Bug 1013.
#[test]
fn submission_and_cancellation_are_served_beyond_the_connection_limit() {
    let runtime = Runtime::new().unwrap();
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, methods) = (listener.local_addr().unwrap(), ["GET /", "POST /", "DELETE /", "GET /v1/gateway"]);
    // Each request is complete before its connection is accepted.
    let streams = methods.map(|method| {
        let mut stream = std::net::TcpStream::connect(address).unwrap();
        stream.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
        stream.write_all(format!("{method} HTTP/1.1\r\nHost: localhost\r\n\r\n").as_bytes()).unwrap();
        stream
    });
    listener.set_nonblocking(true).unwrap();
    let router = Router::new().fallback(async || "");
    runtime.spawn(async { accept_connections(TcpListener::from_std(listener).unwrap(), router, 0).await });
    let statuses = streams.map(|stream| std::io::read_to_string(stream).unwrap()[9..12].to_owned());
    assert_eq!(statuses, ["503", "200", "200", "200"]);
}

#[test]
#[ignore = "a measurement; it writes a million commands"]
fn measure_requests_with_a_million_commands() {
    let (_directory, mut writer, reader) = create_journal();
    fill_journal(&mut writer, 1_000_000);
    let start = Instant::now();
    (0..AIRCRAFT_COUNT as u32).for_each(|aircraft| {
        assert!(
            reader
                .begin_read()
                .unwrap()
                .read_summary(aircraft)
                .unwrap()
                .chains
                .iter()
                .any(|chain| chain.head.is_some())
        )
    });
    println!("{:.1?} for the start-up summaries", start.elapsed());
    let (_runtime, address) = start_test_server(writer, true);
    let searches = list_queries().into_iter().map(|query| {
        let serde_json::Value::Object(fields) = serde_json::to_value(query).unwrap() else { unreachable!() };
        let pairs = fields.into_iter().filter(|(_, value)| !value.is_null()).map(|(name, value)| {
            let text = value.as_str().map_or_else(|| value.to_string(), str::to_owned);
            format!("&{name}={}", text.replace('%', "%25").replace(' ', "%20"))
        });
        format!("/v1/commands?limit=500{}", pairs.collect::<String>())
    });
    let paths = ["/v1/aircraft", "/v1/aircraft/7", "/metrics", "/v1/commands/op-000000000000"].map(str::to_owned);
    for path in paths.into_iter().chain(searches) {
        let mut samples = [(); 21].map(|()| {
            let start = Instant::now();
            let (status, byte_count) = send_request(address, &format!("GET {path}"), "Host: localhost\r\n");
            assert_eq!(status, 200, "{path}");
            (start.elapsed(), byte_count)
        });
        samples.sort();
        println!("median {:>8.1?}, max {:>8.1?}, {:>7} bytes: {path}", samples[10].0, samples[20].0, samples[0].1);
    }
}
