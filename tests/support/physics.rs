//! External physics on a UDP socket.

#[path = "physics_server.rs"]
mod server;

use std::net::{SocketAddr, UdpSocket};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use serde_json::{Value, json};

use self::server::{TestServer, get_levels};

pub struct PhysicsState {
    pub server: TestServer,
    /// The `advance` of each request that has one.
    pub advances: Vec<Value>,
    /// Added to the server's clock while it judges a request, as if that had been delayed.
    pub delay_ns: i64,
    /// Changes each valid reply.
    pub alter_reply: fn(&mut Value),
}

impl PhysicsState {
    /// Returns the model's number of releases, and whether its fuel is cut. A blank model has neither.
    pub fn get_levels(&self) -> Option<(u64, bool)> {
        self.server.log.as_ref().map(get_levels)
    }
}

/// Starts a server that runs until its state is dropped.
pub fn start_physics() -> (SocketAddr, Arc<Mutex<PhysicsState>>) {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
    let state = PhysicsState { server: TestServer::default(), advances: Vec::new(), delay_ns: 0, alter_reply: |_| {} };
    let state = Arc::new(Mutex::new(state));
    let (address, weak_state) = (socket.local_addr().unwrap(), Arc::downgrade(&state));
    thread::spawn(move || {
        let (mut buffer, start) = ([0; 4096], Instant::now());
        while let Some(state) = weak_state.upgrade() {
            let Ok((byte_count, sender)) = socket.recv_from(&mut buffer) else { continue };
            let request: Value = serde_json::from_slice(&buffer[..byte_count]).unwrap();
            let (mut state, mut reply) = (state.lock().unwrap(), json!({"version": 2}));
            if request["version"] == 2 {
                state.advances.extend(request.get("advance").cloned());
                let arrival_ns = start.elapsed().as_nanos() as i64 + state.delay_ns;
                reply = state.server.answer_request(&serde_json::from_value(request).unwrap(), arrival_ns);
                reply["clock_s"] = json!(start.elapsed().as_secs_f64());
            }
            (state.alter_reply)(&mut reply);
            socket.send_to(reply.to_string().as_bytes(), sender).unwrap();
        }
    });
    (address, state)
}
