//! The airframe's loop in real time, over the link, with built-in and with external physics.

#[path = "../../../tests/support/wait.rs"]
mod wait;

use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use gerrow_airframe::{AirframeConfig, AirframeLink, LINK_WORD_COUNT, Quantities, run_airframe};
use gerrow_law::driver::{SensorDriver, SurfacesActuation};
use gerrow_law::{Fields, create_reference_law};
use gerrow_record::{CommandAction, Frame};
use gerrow_runtime::clock::read_monotonic_ns;
use serde_json::{Value, json};
use wait::wait_until;

const TIMEOUT: Duration = Duration::from_secs(20);

type Link = AirframeLink<Arc<[AtomicU64]>>;

/// Stops the loop when dropped.
struct AirframeThread(Arc<AtomicBool>, Option<JoinHandle<()>>);

impl Drop for AirframeThread {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
        self.1.take().unwrap().join().unwrap();
    }
}

fn create_link() -> Link {
    let region = (0..LINK_WORD_COUNT).map(|_| AtomicU64::new(0)).collect();
    AirframeLink::new(region, create_reference_law().get_description()).unwrap()
}

fn start_airframe(link: &Link, external: Option<SocketAddr>) -> AirframeThread {
    let is_stopping = Arc::new(AtomicBool::new(false));
    let (link, flag, config) = (link.clone(), is_stopping.clone(), AirframeConfig { seed: 1, aircraft: 7, external });
    let run_loop = move || run_airframe(&link, create_reference_law().get_description(), &config, &flag).unwrap();
    AirframeThread(is_stopping, Some(thread::spawn(run_loop)))
}

fn apply_output(link: &Link, output: [f32; 3]) {
    let (output, deadline_ns) = (output.into_iter().collect(), read_monotonic_ns() + gerrow_record::FRAME_NS);
    link.write_output(&SurfacesActuation { frame: Frame(1000), digest: <_>::default(), output, deadline_ns });
}

#[test]
fn airframe_keeps_flying_after_one_output_and_resumes_after_a_restart() {
    let link = create_link();
    let transducer = link.clone().into_transducer(1, 7, 0);
    assert_eq!(transducer.read_values(Frame(0)), None);

    let airframe = start_airframe(&link, None);
    wait_until("the first sample", || transducer.read_values(Frame(0)));
    assert_eq!(link.read_quantities(Frame(0)).unwrap().east_m, 0.0);
    assert_ne!(transducer.read_values(Frame(0)), transducer.read_values(Frame(2)), "a held aircraft still has noise");

    apply_output(&link, [0.0, 1.0, 0.35]);
    for action in [CommandAction::ReleaseCargo, CommandAction::ReleaseCargo, CommandAction::CutFuelValve] {
        link.apply_action(action);
    }
    wait_until("the roll and the release", || {
        link.read_quantities(Frame(0)).filter(|last| last.roll_deg > 3.0 && last.mass_kg == 58_000.0)
    });
    drop(airframe);

    let before_restart = link.read_quantities(Frame(0)).unwrap();
    let _airframe = start_airframe(&link, None);
    wait_until("a step after the restart", || (link.read_quantities(Frame(0)) != Some(before_restart)).then_some(()));
    let after_restart = link.read_quantities(Frame(0)).unwrap();
    assert!(after_restart.east_m > before_restart.east_m, "{after_restart:?} {before_restart:?}");
    assert_eq!((after_restart.mass_kg, after_restart.running_engine_count), (58_000.0, 1.0));
}

/// Answers one request, with the reply that `alter_reply` makes of a valid one, and returns the request.
fn serve_request(socket: &UdpSocket, alter_reply: impl FnOnce(&mut Value)) -> Value {
    let mut buffer = [0; 4096];
    let (size, sender) = socket.recv_from(&mut buffer).unwrap();
    let request: Value = serde_json::from_slice(&buffer[..size]).unwrap();
    let quantities: Value = Quantities::RANGES.iter().map(|range| (range.name, 2.0)).collect();
    let mut reply =
        json!({"version": 1, "session": request["session"], "step": request["step"], "quantities": quantities});
    alter_reply(&mut reply);
    socket.send_to(reply.to_string().as_bytes(), sender).unwrap();
    request
}

#[test]
fn external_physics_replace_the_model_until_their_replies_are_invalid() {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    let link = create_link();
    let _airframe = start_airframe(&link, Some(socket.local_addr().unwrap()));

    let request = serve_request(&socket, |_| {});
    assert_eq!([&request["version"], &request["aircraft"], &request["step"]], [1, 7, 0]);
    assert_eq!(request["initial"]["altitude_m"], 3000.0);

    link.apply_action(CommandAction::ReleaseCargo);
    apply_output(&link, [0.25, -0.5, 1.0]);
    wait_until("step 4", || serve_request(&socket, |_| {})["step"].as_u64().filter(|&step| step > 3));
    let request = serve_request(&socket, |_| {});
    assert_eq!(request["controls"], json!({"elevator": 0.25, "aileron": -0.5, "rudder": 0.0, "throttle": 1.0}));
    assert_eq!((&request["release_count"], &request["is_fuel_cut"]), (&json!(1), &json!(false)));

    let faults: [fn(&mut Value); 3] = [
        |reply| reply["version"] = json!(2),
        |reply| reply["session"] = json!(reply["session"].as_u64().unwrap() ^ 1),
        |reply| reply["quantities"]["pitch_deg"] = json!(91.0),
    ];
    for fault in faults {
        wait_until("the external quantities", || {
            serve_request(&socket, |_| {});
            link.read_quantities(Frame(0)).filter(|quantities| quantities.altitude_m == 2.0)
        });
        wait_until("the quantities to expire", || {
            serve_request(&socket, fault);
            link.read_quantities(Frame(0)).is_none().then_some(())
        });
    }
}
