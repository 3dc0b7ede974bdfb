//! The reply to a connection beyond the limit.

use std::sync::Arc;
use std::time::Duration;

use gerrow_record::AircraftName;
use socket2::SockRef;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

const REQUEST_TIMEOUT: Duration = Duration::from_millis(100);
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_REQUEST_BYTES: usize = 4096;
const ERROR_JSON: &str = r#"{"error":"the gateway has too many connections"}"#;

/// Replies when it is dropped with its stream, so also if a later refusal ends its wait for the request.
struct PendingReply<'a> {
    stream: Option<&'a TcpStream>,
    request: Vec<u8>,
}

impl Drop for PendingReply<'_> {
    fn drop(&mut self) {
        let Some(stream) = self.stream else { return };
        // A close with unread input resets the connection.
        let _ = stream.try_read(&mut self.request);
        let request = String::from_utf8_lossy(&self.request).to_ascii_lowercase();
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
}

/// Returns whether `request` changes something, or is one that the command line or a browser sends before that.
fn is_command_request(request: &[u8]) -> bool {
    let text = String::from_utf8_lossy(request);
    match text.splitn(3, ' ').collect::<Vec<_>>()[..] {
        ["POST" | "DELETE" | "OPTIONS", _, ..] => true,
        ["GET", path, _] => {
            let path = super::forwarding::remove_scope(path);
            let name = path.strip_prefix("/v1/aircraft/").and_then(|name| name.parse().ok());
            matches!(path, "/v1/gateway" | "/v1/dictionary" | "/v1/roster")
                || matches!(name, Some(AircraftName::TailNumber(_)))
        }
        _ => false,
    }
}

/// Returns the connection of a command's request, with one of `reserved_permits`, and refuses any other.
pub async fn refuse_unless_command(
    mut stream: TcpStream,
    reserved_permits: Arc<Semaphore>,
) -> Option<(TcpStream, OwnedSemaphorePermit)> {
    let mut reply = PendingReply { stream: Some(&stream), request: vec![0; MAX_REQUEST_BYTES] };
    let _ = timeout(REQUEST_TIMEOUT, stream.peek(&mut reply.request)).await;
    let permit = is_command_request(&reply.request).then(|| reserved_permits.try_acquire_owned().ok()).flatten();
    reply.stream.take_if(|_| permit.is_some());
    drop(reply);
    if let Some(permit) = permit {
        return Some((stream, permit));
    }
    // A close would reset a client that is still sending its request, before it reads the reply.
    let _ = stream.shutdown().await;
    let _ = timeout(CLOSE_TIMEOUT, tokio::io::copy(&mut stream, &mut tokio::io::sink())).await;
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
            tokio::spawn(refuse_unless_command(listener.accept().await.unwrap().0, Arc::new(Semaphore::new(1))));
            client.read_to_string(&mut reply).await.unwrap();
            assert!(reply[9..12] == *expected_status && reply.contains(expected_text), "{reply}");
        }
    }
}
