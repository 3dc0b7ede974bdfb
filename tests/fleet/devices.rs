//! What reaches external physics while actuators, devices and the service pause or restart.

use std::sync::{Arc, Mutex};
use std::thread::sleep;
use std::time::{Duration, Instant};

use gerrow_law::create_reference_law;
use rustix::process::Signal;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::physics::{PhysicsState, start_physics};
use crate::service::{Service, run_gerrow, send_signal, wait_for_exit};
use crate::wait::wait_until;

struct Flight {
    service: Service,
    physics: Arc<Mutex<PhysicsState>>,
    arguments: String,
    directory: TempDir,
}

fn start_service(directory: &TempDir, arguments: &str) -> Service {
    let service = Service::start_process(directory.path(), arguments);
    service.wait_until_healthy(None);
    service
}

fn find_lane_pid(aircraft: &Value, lane: usize) -> u32 {
    let process = aircraft["processes"].as_array().unwrap().iter().find(|process| process["lane"] == lane);
    process.unwrap()["pid"].as_u64().unwrap() as u32
}

impl Flight {
    fn start_processes() -> Self {
        Self::start_with_lanes(1)
    }

    fn start_with_lanes(lane_count: usize) -> Self {
        let (directory, (physics_address, physics)) = (tempfile::tempdir().unwrap(), start_physics());
        let arguments = format!(
            "up --aircraft 1 --surface-lanes {lane_count} --listen 127.0.0.1:0 --data-directory . --airframe {physics_address}"
        );
        Self { service: start_service(&directory, &arguments), physics, arguments, directory }
    }

    fn send_signal(&self, name: &str, signal: Signal) {
        let suffix = format!("\0{name}\0");
        let has_name = |pid: &u32| {
            std::fs::read(format!("/proc/{pid}/cmdline")).is_ok_and(|line| line.ends_with(suffix.as_bytes()))
        };
        send_signal(self.service.list_children().into_iter().find(has_name).unwrap(), signal);
    }

    fn submit_command(&self, id: &str, action: &str, ttl_ms: u32) {
        let url = format!("http://{}/v1/aircraft/0/commands", self.service.wait_for_output("http://"));
        ureq::post(url).send_json(json!({"id": id, "action": action, "ttl_ms": ttl_ms})).unwrap();
    }

    fn submit_heading(&self, id: &str, heading_deg: u32) {
        let url = format!("http://{}/v1/aircraft/0/commands", self.service.wait_for_output("http://"));
        ureq::post(url)
            .send_json(json!({"id": id, "action": "set-heading", "value": heading_deg, "ttl_ms": 3000}))
            .unwrap();
    }

    /// Waits until the command is final, which `unknown` is not, and asserts that the aircraft has its heading if and only if
    /// it has executed.
    #[track_caller]
    fn assert_heading_settles(&self, id: &str, heading_deg: u32) {
        let is_executed = self.wait_for_state(id, &["executed", "refused", "lost"]) == "executed";
        self.service.wait_until_healthy(None);
        self.service.wait_for_aircraft(|aircraft| {
            (aircraft["setpoints"]["heading_deg"] == f64::from(heading_deg)) == is_executed
        });
    }

    fn wait_for_frames(&self, frame_count: u64) {
        let get_frame = |aircraft: &Value| aircraft["frame"].as_u64().unwrap();
        let end = get_frame(&self.service.wait_for_aircraft(|_| true)) + frame_count;
        self.service.wait_for_aircraft(|aircraft| get_frame(aircraft) >= end);
    }

    #[track_caller]
    fn wait_for_state(&self, id: &str, states: &[&str]) -> Value {
        let has_state = |command: &Value| states.iter().any(|state| command["state"] == *state);
        self.service.wait_for_json(&format!("/v1/commands/{id}"), has_state)["state"].take()
    }

    /// Waits for a request that satisfies `predicate`, after five that may have been in flight.
    #[track_caller]
    fn wait_for_request(&self, predicate: impl Fn(&Value) -> bool) -> Value {
        self.physics.lock().unwrap().advances.clear();
        wait_until("the request", || {
            self.physics.lock().unwrap().advances.iter().skip(5).find(|request| predicate(request)).cloned()
        })
    }

    fn read_levels(&self) -> (u64, bool) {
        self.wait_for_request(|_| true);
        self.physics.lock().unwrap().get_levels().unwrap()
    }

    #[track_caller]
    fn assert_not_released(&self, id: &str) {
        assert_ne!(self.wait_for_state(id, &["executed", "refused", "lost"]), "executed");
        assert_eq!(self.read_levels().0, 0);
    }
}

#[test]
fn p5_paused_surfaces_leaves_the_safe_output() {
    let (flight, law) = (Flight::start_processes(), create_reference_law());
    let is_safe = |request: &Value| {
        let mut fields = law.get_description().output_fields.iter().zip(law.get_description().safe_output.iter());
        fields.all(|(field, &value)| request["controls"][&field.name].as_f64().unwrap() as f32 == value)
    };
    flight.wait_for_request(|request| !is_safe(request));
    flight.send_signal("actuator:surfaces", Signal::STOP);
    flight.wait_for_request(is_safe);
}

#[test]
fn p3_release_that_reaches_the_device_after_its_expiry_has_no_effect() {
    let flight = Flight::start_processes();
    flight.send_signal("airframe", Signal::STOP);
    flight.submit_command("drop", "release-cargo", 150);
    flight.wait_for_state("drop", &["executed", "refused", "lost", "unknown"]);
    flight.send_signal("airframe", Signal::CONT);
    flight.assert_not_released("drop");
}

#[test]
fn p2_dead_physics_gets_neither_an_acknowledgement_nor_a_late_effect() {
    let flight = Flight::start_processes();
    flight.physics.lock().unwrap().alter_reply = |reply| *reply = Value::Null;
    flight.wait_for_request(|_| true);
    flight.submit_command("drop", "release-cargo", 300);
    assert_ne!(flight.wait_for_state("drop", &["executed", "refused", "lost", "unknown"]), "executed");
    flight.physics.lock().unwrap().alter_reply = |_| {};
    flight.assert_not_released("drop");
    assert_eq!(flight.service.release_cargo("second"), "executed");
    assert_eq!(flight.read_levels().0, 1);
}

#[test]
fn p2_command_is_sent_again_to_a_restarted_actuator() {
    let flight = Flight::start_processes();
    flight.send_signal("actuator:cargo", Signal::STOP);
    flight.submit_command("drop", "release-cargo", 10_000);
    flight.wait_for_state("drop", &["sent", "bound"]);
    flight.send_signal("actuator:cargo", Signal::KILL);
    assert_eq!(flight.wait_for_state("drop", &["executed", "refused", "lost"]), "executed");
    assert_eq!(flight.read_levels().0, 1);
}

#[test]
fn p2_restarted_service_keeps_the_effects_and_the_session() {
    let mut flight = Flight::start_processes();
    flight.submit_command("cut", "cut-fuel-valve", 10_000);
    flight.wait_for_state("cut", &["executed"]);
    for (release_count, signal) in [(1, Signal::TERM), (2, Signal::KILL)] {
        assert_eq!(flight.service.release_cargo(&format!("drop-{release_count}")), "executed");
        let (before, children) = (flight.wait_for_request(|_| true), flight.service.list_children());
        send_signal(flight.service.supervisor.id(), signal);
        flight.service.supervisor.wait().unwrap();
        children.into_iter().for_each(wait_for_exit);
        flight.service = start_service(&flight.directory, &flight.arguments);
        let after = flight.wait_for_request(|_| true);
        assert!(after["step"].as_u64() > before["step"].as_u64());
        assert_eq!(flight.read_levels(), (release_count, true));
        flight.physics.lock().unwrap().server.discard_model();
        assert_eq!(flight.read_levels(), (release_count, true));
    }
}

#[test]
fn p5_stalled_device_process_enters_the_safe_output_at_the_right_frame() {
    let flight = Flight::start_processes();
    flight.send_signal("airframe", Signal::STOP);
    for signal in [Signal::CONT, Signal::STOP, Signal::CONT] {
        ["controller:0", "controller:1"].into_iter().for_each(|name| flight.send_signal(name, signal));
        flight.wait_for_frames(8);
    }
    flight.send_signal("airframe", Signal::CONT);
    flight.wait_for_request(|_| true);
    flight.service.stop_process();
    run_gerrow(flight.directory.path(), "check .", 0);
}

#[test]
fn p2_setpoint_gets_an_outcome_when_one_lane_pauses_while_another_restarts() {
    let flight = Flight::start_with_lanes(3);
    for attempt in 0..3 {
        let aircraft = flight.service.wait_until_healthy(None);
        let [paused_pid, killed_pid] = [attempt, attempt + 1].map(|lane| find_lane_pid(&aircraft, lane % 3));
        let (id, heading_deg) = (format!("turn-{attempt}"), 100 + attempt as u32);
        send_signal(paused_pid, Signal::STOP);
        send_signal(killed_pid, Signal::KILL);
        sleep(Duration::from_millis(50));
        flight.submit_heading(&id, heading_deg);
        sleep(Duration::from_millis(350));
        send_signal(paused_pid, Signal::CONT);
        flight.assert_heading_settles(&id, heading_deg);
    }
    flight.service.stop_process();
    run_gerrow(flight.directory.path(), "check .", 0);
}

#[test]
fn p2_setpoint_in_flight_gets_an_outcome_across_a_killed_device_process_and_a_clean_restart() {
    let mut flight = Flight::start_processes();
    for (heading_deg, delay_ms) in (100..).zip([0, 10, 20, 30]) {
        let id = format!("turn-{heading_deg}");
        flight.submit_heading(&id, heading_deg);
        sleep(Duration::from_millis(delay_ms));
        if delay_ms % 20 == 0 {
            flight.send_signal("airframe", Signal::KILL);
        } else {
            flight.service.stop_process();
            flight.service = start_service(&flight.directory, &flight.arguments);
        }
        flight.assert_heading_settles(&id, heading_deg);
    }
    flight.service.stop_process();
    run_gerrow(flight.directory.path(), "check .", 0);
}

#[test]
fn p4_physics_gets_no_backlog_after_a_stall_of_the_device_process() {
    let flight = Flight::start_processes();
    flight.wait_for_request(|_| true);
    flight.send_signal("airframe", Signal::STOP);
    flight.wait_for_frames(50);
    let get_step = |request: &Value| request["step"].as_u64().unwrap();
    let (step, start) = (get_step(flight.physics.lock().unwrap().advances.last().unwrap()), Instant::now());
    flight.send_signal("airframe", Signal::CONT);
    let step_count = get_step(&flight.wait_for_request(|request| get_step(request) > step + 20)) - step;
    // The first request can have 6 steps, and the frames at both ends count too.
    assert!(step_count <= 9 + start.elapsed().as_millis() as u64 / 20, "{step_count} steps in {:?}", start.elapsed());
}
