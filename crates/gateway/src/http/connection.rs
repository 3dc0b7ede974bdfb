//! Tells a client that has only closed its sending side from one that has gone.
//!
//! The first waits for its reply. The second's request must end, since it may be held, and would then be stored after the
//! command that replaces it. Both send only a FIN, but a closed socket answers data with a reset. Every reply starts with
//! the same byte, so that is sent early. A TCP relay hides the reset, so after a FIN no request is held either way.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use gerrow_journal::inbox::Withdrawal;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::Interval;

const REPLY_PREFIX: &[u8] = b"H";
/// A socket is always readable after a FIN, so the reset has no event of its own.
const RESET_POLL_INTERVAL: Duration = Duration::from_millis(10);

enum Phase {
    /// Every reply so far has been written.
    Idle,
    AwaitingReply,
    /// The input has ended, and [`REPLY_PREFIX`] has been sent.
    Probing(Interval),
    /// Until the next flush.
    Writing,
}

pub struct Connection {
    stream: TcpStream,
    phase: Phase,
    withdrawal: Withdrawal,
    /// The handler of a request holds a clone. A flush does not show that none runs: it may be that of an earlier pipelined
    /// request's reply, or of `100 Continue`.
    handler_counter: Arc<()>,
}

impl Connection {
    pub fn new(stream: TcpStream, withdrawal: Withdrawal, handler_counter: Arc<()>) -> Self {
        Self { stream, phase: Phase::Idle, withdrawal, handler_counter }
    }
}

impl AsyncRead for Connection {
    /// Withholds the end of the input, on which the server drops the request, until the reply is written or a reset comes.
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let (Self { stream, phase, withdrawal, handler_counter }, old_length) = (self.get_mut(), buffer.filled().len());
        ready!(Pin::new(&mut *stream).poll_read(context, buffer))?;
        let is_end = buffer.filled().len() == old_length;
        if is_end {
            withdrawal.set_flag();
        }
        loop {
            match phase {
                Phase::Idle if !is_end || Arc::strong_count(handler_counter) > 1 => *phase = Phase::AwaitingReply,
                Phase::AwaitingReply if is_end => {
                    ready!(Pin::new(&mut *stream).poll_write(context, REPLY_PREFIX))?;
                    *phase = Phase::Probing(tokio::time::interval(RESET_POLL_INTERVAL));
                }
                Phase::Probing(timer) => {
                    stream.take_error()?.map_or(Ok(()), Err)?;
                    ready!(timer.poll_tick(context));
                }
                Phase::Writing if is_end => return Poll::Pending,
                _ => return Poll::Ready(Ok(())),
            }
        }
    }
}

impl AsyncWrite for Connection {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        if let Phase::Probing(_) = std::mem::replace(&mut self.phase, Phase::Writing) {
            return Poll::Ready(Ok(REPLY_PREFIX.len()));
        }
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        if let Phase::Writing = self.phase {
            self.phase = Phase::Idle;
            // A read may be waiting for this.
            context.waker().wake_by_ref();
        }
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::Shutdown;
    use std::sync::mpsc;

    use axum::Router;
    use tokio::net::TcpListener;

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(30);
    /// More than the sockets' buffers hold.
    const BODY_BYTES: usize = 16 << 20;

    /// Bug 1045.
    #[test]
    fn half_closed_client_gets_the_replies_to_pipelined_requests_and_after_100_continue() {
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let router = Router::new().fallback(async |_: String| tokio::time::sleep(Duration::from_millis(100)).await);
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let address = listener.local_addr().unwrap();
        runtime.spawn(crate::http::accept_connections(listener, router, 2));
        for (header, request_count) in [("", 3), ("Expect: 100-continue\r\n", 1)] {
            let mut stream = std::net::TcpStream::connect(address).unwrap();
            stream.set_read_timeout(Some(TIMEOUT)).unwrap();
            let request = format!("POST / HTTP/1.1\r\nHost: localhost\r\n{header}Content-Length: 2\r\n\r\n{{}}");
            stream.write_all(request.repeat(request_count).as_bytes()).unwrap();
            stream.shutdown(Shutdown::Write).unwrap();
            let replies = std::io::read_to_string(stream).unwrap();
            let heads =
                Vec::from_iter(replies.split_terminator("\r\n\r\n").filter(|&head| head != "HTTP/1.1 100 Continue"));
            assert!(heads.iter().all(|head| head.starts_with("HTTP/1.1 200 OK")), "{replies}");
            assert_eq!(heads.len(), request_count, "{replies}");
        }
    }

    #[test]
    fn half_closed_client_gets_its_reply_and_the_request_of_a_closed_one_ends() {
        let (runtime, (request_sender, requests)) = (tokio::runtime::Runtime::new().unwrap(), mpsc::channel());
        let router = Router::new().fallback(async move || {
            let (body_sender, body) = tokio::sync::oneshot::channel::<String>();
            request_sender.send(body_sender).unwrap();
            body.await.unwrap()
        });
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let address = listener.local_addr().unwrap();
        runtime.spawn(crate::http::accept_connections(listener, router, 2));
        let open_request = || {
            let mut stream = std::net::TcpStream::connect(address).unwrap();
            stream.set_read_timeout(Some(TIMEOUT)).unwrap();
            stream.write_all(b"POST / HTTP/1.1\r\nHost: localhost\r\n\r\n").unwrap();
            (stream, requests.recv_timeout(TIMEOUT).unwrap())
        };

        let (mut stream, body_sender) = open_request();
        stream.shutdown(Shutdown::Write).unwrap();
        assert_eq!(stream.peek(&mut [0]).unwrap(), 1, "the server has closed the connection");
        body_sender.send("x".repeat(BODY_BYTES)).unwrap();
        let mut reply = String::new();
        stream.read_to_string(&mut reply).unwrap();
        let (head, body) = reply.split_once("\r\n\r\n").unwrap();
        assert!(head.starts_with("HTTP/1.1 200 OK") && body.len() == BODY_BYTES, "{head}");

        let (stream, mut body_sender) = open_request();
        drop(stream);
        runtime.block_on(async { tokio::time::timeout(TIMEOUT, body_sender.closed()).await }).unwrap();
    }
}
