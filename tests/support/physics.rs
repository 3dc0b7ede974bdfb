//! External physics that replies with constant quantities and keeps the requests.

use std::net::{SocketAddr, UdpSocket};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use gerrow_airframe::Quantities;
use gerrow_law::Fields;
use serde_json::{Value, json};

pub struct PhysicsState {
    /// Without those that arrived after their `deadline_s`.
    pub requests: Vec<Value>,
    /// Added to the server's clock while it judges a request, as if that had been delayed.
    pub delay_s: f64,
    /// Changes each valid reply.
    pub alter_reply: fn(&mut Value),
}

/// Starts a server of version 1 that runs until its state is dropped.
pub fn start_physics() -> (SocketAddr, Arc<Mutex<PhysicsState>>) {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
    let state = Arc::new(Mutex::new(PhysicsState { requests: Vec::new(), delay_s: 0.0, alter_reply: |_| {} }));
    let (address, weak_state) = (socket.local_addr().unwrap(), Arc::downgrade(&state));
    thread::spawn(move || {
        let (mut buffer, start, mut step, mut effect_count, mut failed_effect) =
            ([0; 4096], Instant::now(), json!(0), json!(0), Value::Null);
        while let Some(state) = weak_state.upgrade() {
            let Ok((byte_count, sender)) = socket.recv_from(&mut buffer) else { continue };
            let request: Value = serde_json::from_slice(&buffer[..byte_count]).unwrap();
            let quantities: Value = Quantities::RANGES.iter().map(|range| (range.name, 2.0)).collect();
            let (mut state, clock_s) = (state.lock().unwrap(), start.elapsed().as_secs_f64());
            let is_late =
                |key: &str| request[key].as_f64().is_some_and(|deadline_s| clock_s + state.delay_s >= deadline_s);
            let (is_timely, is_effect_late) = (!is_late("deadline_s"), is_late("effect_deadline_s"));
            if is_timely {
                if effect_count != request["effect_count"] && is_effect_late {
                    failed_effect = request["effect_count"].clone();
                }
                (step, effect_count) = (request["step"].clone(), request["effect_count"].clone());
            }
            let mut reply = json!({
                "version": 1, "session": request["session"], "step": step, "quantities": quantities,
                "clock_s": clock_s, "failed_effect": failed_effect,
            });
            (state.alter_reply)(&mut reply);
            state.requests.extend(is_timely.then_some(request));
            socket.send_to(reply.to_string().as_bytes(), sender).unwrap();
        }
    });
    (address, state)
}
