//! The reply to a connection beyond the limit.

use std::sync::Arc;
use std::time::Duration;

use gerrow_record::AircraftName;
use rustix::net::{RecvFlags, recv};
use socket2::SockRef;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::timeout;

const REQUEST_TIMEOUT: Duration = Duration::from_millis(100);
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_REQUEST_BYTES: usize = 4096;
const ERROR_JSON: &str = r#"{"error":"the gateway has too many connections"}"#;

fn send_refusal(stream: &TcpStream, request: &[u8]) {
    // A close with unread input resets the connection.
    let _ = recv(stream, &mut [0; MAX_REQUEST_BYTES], RecvFlags::DONTWAIT);
    let request = String::from_utf8_lossy(request).to_ascii_lowercase();
    // A standard `EventSource` never reconnects after a status other than 200.
    let is_event_source =
        request.starts_with("get /v1/events") && request.contains("\r\naccept: text/event-stream\r\n");
    let (status, content_type, body) = match is_event_source {
        true => ("200 OK", "text/event-stream", format!("event: unavailable\nretry: 1000\ndata: {ERROR_JSON}\n\n")),
        false => ("503 Service Unavailable", "application/json", ERROR_JSON.to_owned()),
    };
    let headers = format!("content-type: {content_type}\r\ncontent-length: {}\r\nconnection: close", body.len());
    let _ = SockRef::from(stream).send(format!("HTTP/1.1 {status}\r\n{headers}\r\n\r\n{body}").as_bytes());
}

/// Returns whether the request changes something, or is one that the command line or a browser sends before that.
pub fn is_needed_for_commands(method: &str, path: &str) -> bool {
    let path = super::forwarding::remove_scope(path);
    let name = path.strip_prefix("/v1/aircraft/").and_then(|name| name.parse().ok());
    match method {
        "POST" | "DELETE" | "OPTIONS" => true,
        "GET" => {
            matches!(path, "/v1/gateway" | "/v1/dictionary" | "/v1/roster")
                || matches!(name, Some(AircraftName::TailNumber(_)))
        }
        _ => false,
    }
}

fn is_command_request(request: &[u8]) -> bool {
    match String::from_utf8_lossy(request).splitn(3, ' ').collect::<Vec<_>>()[..] {
        [method, path, _] => is_needed_for_commands(method, path),
        // The path may be incomplete.
        [method, _] => is_needed_for_commands(method, ""),
        _ => false,
    }
}

/// Returns the connection of a command's request, with one of `reserved_permits`, and refuses any other. Once the sender of
/// `eviction` is dropped, it decides by what has arrived, and waits for nothing.
pub async fn refuse_unless_command(
    mut stream: TcpStream,
    reserved_permits: Arc<Semaphore>,
    mut eviction: watch::Receiver<()>,
) -> Option<(TcpStream, OwnedSemaphorePermit)> {
    let mut request = vec![0; MAX_REQUEST_BYTES];
    // Unlike `peek`, `readable` can return before any input has arrived.
    tokio::select! { _ = timeout(REQUEST_TIMEOUT, stream.peek(&mut request)) => {}, _ = eviction.changed() => {} }
    // The runtime may not have polled this socket yet, so its own calls would report no input.
    let _ = recv(&stream, &mut request[..], RecvFlags::PEEK | RecvFlags::DONTWAIT);
    if let Some(permit) = is_command_request(&request).then(|| reserved_permits.try_acquire_owned().ok()).flatten() {
        return Some((stream, permit));
    }
    send_refusal(&stream, &request);
    // A close would reset a client that is still sending its request, before it reads the reply.
    let _ = stream.shutdown().await;
    let mut sink = tokio::io::sink();
    tokio::select! { _ = timeout(CLOSE_TIMEOUT, tokio::io::copy(&mut stream, &mut sink)) => {}, _ = eviction.changed() => {} }
    None
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;
    use tokio::net::TcpListener;

    use super::*;

    /// Bug 1272.
    #[test]
    fn reserve_serves_every_request_of_an_uplink_and_no_stream_or_list() {
        let paths = ["/v1/gateway", "/v1/dictionary", "/v1/roster", "/v1/aircraft/N412GF"];
        let other_paths = ["/v1/events", "/v1/aircraft", "/v1/commands", "/v1/aircraft/N412GF/telemetry", "/metrics"];
        for (scope, path) in ["", "/gateways/1"].into_iter().flat_map(|scope| paths.map(|path| (scope, path))) {
            assert!(is_command_request(format!("GET {scope}{path} HTTP/1.1\r\n").as_bytes()), "{scope}{path}");
        }
        for path in other_paths.into_iter().chain(["/v1/aircraft/0", "/gateways/1/v1/events"]) {
            assert!(!is_command_request(format!("GET {path} HTTP/1.1\r\n").as_bytes()), "{path}");
        }
        assert!(is_command_request(b"POST /v1/comm") && !is_command_request(b"GET /v1/aircraft/N412GF"));
    }

    #[tokio::test]
    async fn event_source_gets_a_stream_that_ends_and_any_other_client_503() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        for (request, expected_status, expected_text) in [
            ("GET /v1/events HTTP/1.1\r\nAccept: text/event-stream\r\n\r\n", "200", "event: unavailable"),
            ("GET /v1/events HTTP/1.1\r\n\r\n", "503", ERROR_JSON),
            ("", "503", ERROR_JSON),
        ] {
            let (mut client, mut reply) =
                (TcpStream::connect(listener.local_addr().unwrap()).await.unwrap(), String::new());
            client.write_all(request.as_bytes()).await.unwrap();
            let (stream, (_sender, eviction)) = (listener.accept().await.unwrap().0, watch::channel(()));
            tokio::spawn(refuse_unless_command(stream, Arc::new(Semaphore::new(1)), eviction));
            client.read_to_string(&mut reply).await.unwrap();
            assert!(reply[9..12] == *expected_status && reply.contains(expected_text), "{reply}");
        }
    }
}
