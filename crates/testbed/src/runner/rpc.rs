//! Authenticated calls between the runners of one flight, each on its own TCP connection.
//!
//! The caller sends a MAC and the request. The server sends [`KEEPALIVE`] each second while it works, so a call may take
//! any time and a dead host is still noticed. Then come [`REPLY`], a MAC that also covers the request's, and the reply.
//! A reply is compressed, since one host sends its manifest or the report to every other.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Shutdown, SocketAddrV4, TcpListener, TcpStream};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use blake3::Hash;
use serde::Serialize;
use serde::de::DeserializeOwned;

const KEEPALIVE: u8 = 0;
const REPLY: u8 = 1;
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_REQUEST_BYTES: u64 = 1 << 20;
const COMPRESSION_LEVEL: i32 = 1;

#[derive(Clone, Copy)]
pub struct RpcKey(pub [u8; 32]);

impl RpcKey {
    fn compute_mac(&self, request_mac: Option<Hash>, body: &[u8]) -> Hash {
        let prefix = request_mac.map_or([0; blake3::OUT_LEN], Into::into);
        blake3::Hasher::new_keyed(&self.0).update(&prefix).update(body).finalize()
    }

    fn write_message(
        &self,
        mut stream: &TcpStream,
        request_mac: Option<Hash>,
        message: &impl Serialize,
    ) -> anyhow::Result<Hash> {
        let body = postcard::to_stdvec(message)?;
        let mac = self.compute_mac(request_mac, &body);
        stream.write_all(&[mac.as_slice(), &body].concat())?;
        stream.shutdown(Shutdown::Write)?;
        Ok(mac)
    }

    fn read_message<T: DeserializeOwned>(
        &self,
        mut reader: impl Read,
        request_mac: Option<Hash>,
    ) -> anyhow::Result<(Hash, T)> {
        let mut bytes = Vec::new();
        reader.read_to_end(&mut bytes)?;
        let (&mac, body) = bytes.split_first_chunk::<{ blake3::OUT_LEN }>().context("the connection was closed")?;
        ensure!(self.compute_mac(request_mac, body) == mac, "the message's MAC is invalid");
        Ok((mac.into(), postcard::from_bytes(body)?))
    }

    pub fn call_host<T: DeserializeOwned>(&self, address: SocketAddrV4, request: &impl Serialize) -> anyhow::Result<T> {
        let stream = set_timeouts(TcpStream::connect_timeout(&address.into(), SILENCE_TIMEOUT)?)?;
        let request_mac = self.write_message(&stream, None, request)?;
        let mut reader = BufReader::new(stream);
        reader.skip_until(REPLY)?;
        let (_, reply): (_, Result<Vec<u8>, String>) = self.read_message(reader, Some(request_mac))?;
        let compressed = reply.map_err(|error| anyhow!(error))?;
        Ok(postcard::from_bytes(&zstd::decode_all(compressed.as_slice())?)?)
    }

    /// Answers each call with the postcard encoding that `handle_request` returns. It never returns.
    pub fn serve_calls<T: DeserializeOwned + Send>(
        &self,
        listener: &TcpListener,
        handle_request: impl Fn(T) -> anyhow::Result<Vec<u8>> + Sync,
    ) {
        thread::scope(|scope| {
            for stream in listener.incoming().flatten() {
                // The caller sees any failure as a closed connection.
                let _ = thread::Builder::new().spawn_scoped(scope, || self.answer_call(stream, &handle_request));
            }
        });
    }

    fn answer_call<T: DeserializeOwned + Send>(
        &self,
        stream: TcpStream,
        handle_request: &(impl Fn(T) -> anyhow::Result<Vec<u8>> + Sync),
    ) -> anyhow::Result<()> {
        let mut stream = &set_timeouts(stream)?;
        let (request_mac, request) = self.read_message(stream.take(MAX_REQUEST_BYTES), None)?;
        let (sender, replies) = mpsc::channel();
        let compute_reply = || anyhow::Ok(zstd::bulk::compress(&handle_request(request)?, COMPRESSION_LEVEL)?);
        thread::scope(|scope| {
            scope.spawn(move || sender.send(compute_reply().map_err(|error| format!("{error:#}"))));
            let reply = loop {
                match replies.recv_timeout(KEEPALIVE_INTERVAL) {
                    Err(RecvTimeoutError::Timeout) => stream.write_all(&[KEEPALIVE])?,
                    reply => break reply?,
                }
            };
            stream.write_all(&[REPLY])?;
            self.write_message(stream, Some(request_mac), &reply).map(drop)
        })
    }
}

fn set_timeouts(stream: TcpStream) -> std::io::Result<TcpStream> {
    stream.set_read_timeout(Some(SILENCE_TIMEOUT))?;
    stream.set_write_timeout(Some(SILENCE_TIMEOUT))?;
    Ok(stream)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_caller_with_the_key_gets_a_reply() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = SocketAddrV4::new([127, 0, 0, 1].into(), listener.local_addr().unwrap().port());
        let decrement_number = |number: u32| Ok(postcard::to_stdvec(&number.checked_sub(1).context("underflow")?)?);
        thread::spawn(move || RpcKey([1; 32]).serve_calls(&listener, decrement_number));
        let call_with = |key_byte, number: u32| RpcKey([key_byte; 32]).call_host::<u32>(address, &number);
        assert!(call_with(2, 8).is_err());
        assert_eq!(call_with(1, 8).unwrap(), 7);
        assert_eq!(call_with(1, 0).unwrap_err().to_string(), "underflow");
    }
}
