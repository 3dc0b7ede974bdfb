//! External physics that replies with constant quantities and keeps the requests.

use std::net::{SocketAddr, UdpSocket};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use gerrow_airframe::Quantities;
use gerrow_law::Fields;
use serde_json::{Value, json};

pub struct PhysicsState {
    pub requests: Vec<Value>,
    /// Changes each valid reply.
    pub alter_reply: fn(&mut Value),
}

/// Starts a server of version 1 that runs until its state is dropped.
pub fn start_physics() -> (SocketAddr, Arc<Mutex<PhysicsState>>) {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
    let state = Arc::new(Mutex::new(PhysicsState { requests: Vec::new(), alter_reply: |_| {} }));
    let (address, weak_state) = (socket.local_addr().unwrap(), Arc::downgrade(&state));
    thread::spawn(move || {
        let mut buffer = [0; 4096];
        while let Some(state) = weak_state.upgrade() {
            let Ok((byte_count, sender)) = socket.recv_from(&mut buffer) else { continue };
            let request: Value = serde_json::from_slice(&buffer[..byte_count]).unwrap();
            let quantities: Value = Quantities::RANGES.iter().map(|range| (range.name, 2.0)).collect();
            let mut reply =
                json!({"version": 1, "session": request["session"], "step": request["step"], "quantities": quantities});
            let mut state = state.lock().unwrap();
            (state.alter_reply)(&mut reply);
            state.requests.push(request);
            socket.send_to(reply.to_string().as_bytes(), sender).unwrap();
        }
    });
    (address, state)
}
