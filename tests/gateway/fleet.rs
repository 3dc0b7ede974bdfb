//! A running `gerrow up` in a temporary directory.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{self, Child, Output, Stdio};
use std::time::{Duration, Instant};

use gerrow_api::client::{Client, ClientError};
use gerrow_api::{self as api, Aircraft, Command, CommandRequest};
use gerrow_record::Process;
use gerrow_uplink::AircraftMode;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::wait::wait_until;

pub const GERROW: &str = env!("CARGO_BIN_EXE_gerrow");
/// Long enough for a busy machine; a passing test never waits for it.
pub const TIMEOUT: Duration = Duration::from_secs(30);

pub struct Fleet {
    pub directory: TempDir,
    /// The gateway's host and port.
    pub address: String,
    pub client: Client,
    supervisor: Child,
    /// A change applies at the next restart.
    pub aircraft_count: u32,
}

/// Also returns the gateway's address.
fn spawn_supervisor(directory: &Path, aircraft_count: u32) -> (Child, String) {
    let log_path = directory.join("up.log");
    // With SIGXFSZ ignored, a file size limit fails writes as a full disk does.
    let supervisor = process::Command::new("sh")
        .args(["-c", "trap '' XFSZ; exec \"$@\"", "sh", GERROW, "up", "--listen", "127.0.0.1:0", "--aircraft"])
        .arg(aircraft_count.to_string())
        .arg("--data-directory")
        .arg(directory)
        .stdout(File::create(&log_path).unwrap())
        .spawn()
        .unwrap();
    let find_address =
        || Some(fs::read_to_string(&log_path).ok()?.split_once("http://")?.1.split_once('\n')?.0.to_owned());
    (supervisor, wait_until("the gateway's address", find_address))
}

impl Fleet {
    /// Returns once every aircraft is flying.
    pub fn start_processes(aircraft_count: u32) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let (supervisor, address) = spawn_supervisor(directory.path(), aircraft_count);
        let fleet = Self { directory, client: Client::new(&address, None), address, supervisor, aircraft_count };
        fleet.wait_until_flying();
        fleet
    }

    /// Stops every process, passes the data directory to `change_disks`, and starts the fleet again.
    pub fn restart_fleet(&mut self, change_disks: impl FnOnce(&Path)) {
        self.stop_supervisor();
        change_disks(&self.directory.path().join("data"));
        (self.supervisor, self.address) = spawn_supervisor(self.directory.path(), self.aircraft_count);
        self.client = Client::new(&self.address, None);
        wait_until("the gateway's start", || self.client.fetch_json::<api::Fleet>("/v1/aircraft").ok());
    }

    /// Kills the supervisor, and with it every process. [`Self::restart_fleet`] starts them again.
    pub fn kill_supervisor(&mut self) {
        let airframe_status = format!("/proc/{}/status", self.find_child("airframe").as_raw_nonzero());
        self.supervisor.kill().unwrap();
        self.supervisor.wait().unwrap();
        let has_ended = || fs::read_to_string(&airframe_status).ok().is_none_or(|status| status.contains("(zombie)"));
        wait_until("the airframe's end", || has_ended().then_some(()));
    }

    pub fn wait_until_flying(&self) {
        wait_until("every aircraft to fly", || {
            let api::Fleet { aircraft, .. } = self.client.fetch_json("/v1/aircraft").ok()?;
            let is_ready = |aircraft: &Aircraft| {
                aircraft.mode == AircraftMode::Flying && aircraft.alert_reasons.is_empty() && aircraft.gaps.is_empty()
            };
            aircraft.iter().all(is_ready).then_some(())
        });
    }

    pub fn get_aircraft(&self, aircraft: u32) -> Aircraft {
        self.client.fetch_json(&format!("/v1/aircraft/{aircraft}")).unwrap()
    }

    pub fn get_pid(&self, aircraft: u32, process: Process) -> Pid {
        Pid::from_raw(self.get_aircraft(aircraft).processes[process.get_index()].pid.unwrap() as i32).unwrap()
    }

    /// Pauses processes of `aircraft` until the result is dropped.
    pub fn pause_processes(&self, aircraft: u32, processes: &[Process]) -> Pause {
        Pause::new(processes.iter().map(|&process| self.get_pid(aircraft, process)).collect())
    }

    /// Pauses the gateway until the result is dropped.
    pub fn pause_gateway(&self) -> Pause {
        let pid = self.get_gateway_pid();
        stop_threads(pid);
        Pause(vec![pid])
    }

    pub fn get_gateway_pid(&self) -> Pid {
        self.find_child("gateway")
    }

    /// Returns the supervisor's first child that runs the process `name`.
    pub fn find_child(&self, name: &str) -> Pid {
        let suffix = format!("{name}\0");
        let tasks = fs::read_dir(format!("/proc/{}/task", self.supervisor.id())).unwrap();
        let children: String =
            tasks.filter_map(|task| fs::read_to_string(task.ok()?.path().join("children")).ok()).collect();
        let is_match =
            |pid: &&str| fs::read(format!("/proc/{pid}/cmdline")).is_ok_and(|line| line.ends_with(suffix.as_bytes()));
        Pid::from_raw(children.split_whitespace().find(is_match).unwrap().parse().unwrap()).unwrap()
    }

    /// Restarts the gateway beside an earlier release's token file, which makes it require tokens.
    pub fn require_tokens(&self) {
        File::create(self.directory.path().join("tokens.json")).unwrap();
        kill_process(self.get_gateway_pid(), Signal::KILL).unwrap();
        wait_until("the gateway to require a token", || {
            let reply = self.client.fetch_json::<api::Fleet>("/v1/aircraft");
            matches!(reply, Err(ClientError::Status { status: 401, .. })).then_some(())
        });
    }

    /// Runs `gerrow token` through the local socket, and returns its output.
    #[track_caller]
    pub fn run_token(&self, arguments: &[&str]) -> String {
        let directory = self.directory.path().to_str().unwrap();
        let output = self.run_client(&[&["token"], arguments, &["--data-directory", directory]].concat());
        assert!(output.status.success(), "{}", format_output(&output));
        format_output(&output).trim().to_owned()
    }

    pub fn get_journal_directory(&self) -> PathBuf {
        self.directory.path().join("data/gateway-0")
    }

    /// Kills the gateway, with or without its disk, and waits until its successor has caught up.
    pub fn restart_gateway(&self, keeps_disk: bool) {
        self.replace_gateway(|directory| {
            if !keeps_disk {
                fs::remove_dir_all(directory).unwrap();
            }
        });
        self.wait_until_flying();
    }

    /// Stops the gateway, passes its data directory to `change_disk`, and waits until its successor answers.
    pub fn replace_gateway(&self, change_disk: impl FnOnce(&Path)) {
        let pid = self.get_gateway_pid();
        stop_threads(pid);
        change_disk(&self.get_journal_directory());
        kill_process(pid, Signal::KILL).unwrap();
        wait_until("the gateway's exit", || rustix::process::test_kill_process(pid).err());
        wait_until("the gateway's start", || self.client.fetch_json::<api::Fleet>("/v1/aircraft").ok());
    }

    /// Submits a command and waits for its outcome.
    pub fn run_uplink(&self, aircraft: u32, id: &str, action: &str, value: Option<f32>) -> Command {
        self.client.submit_command(aircraft, &create_request(id, action, value), TIMEOUT).unwrap()
    }

    /// Runs a client subcommand against this fleet, without a terminal.
    pub fn run_client(&self, arguments: &[&str]) -> Output {
        let mut command = process::Command::new(GERROW);
        command.args(arguments).env("GERROW_GATEWAY", &self.address).env_remove("GERROW_TOKEN");
        command.stdin(Stdio::null()).output().unwrap()
    }

    /// Sends the start of a request as given. `headers` are lines that end in CRLF.
    pub fn open_request(&self, method_and_path: &str, headers: &str, body: &str) -> TcpStream {
        let mut stream = TcpStream::connect(&self.address).unwrap();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        let mut request = format!("{method_and_path} HTTP/1.0\r\n{headers}");
        for (name, default) in [("Host", self.address.clone()), ("Content-Length", body.len().to_string())] {
            if !headers.contains(name) {
                request += &format!("{name}: {default}\r\n");
            }
        }
        stream.write_all(format!("{request}\r\n{body}").as_bytes()).unwrap();
        stream
    }

    /// Returns the status and the body of the reply.
    pub fn send_request(&self, method_and_path: &str, headers: &str, body: &str) -> (u16, String) {
        let mut reply = String::new();
        // A refusal of an unread body may end in a reset.
        let _ = self.open_request(method_and_path, headers, body).read_to_string(&mut reply);
        (reply[9..12].parse().unwrap(), reply.split_once("\r\n\r\n").unwrap().1.to_owned())
    }

    pub fn open_events(&self, headers: &str) -> impl Iterator<Item = ServerEvent> + use<> {
        let mut lines = BufReader::new(self.open_request("GET /v1/events", headers, "")).lines().map_while(Result::ok);
        let deadline = Instant::now() + 2 * TIMEOUT;
        std::iter::from_fn(move || {
            let mut event = ServerEvent::default();
            loop {
                assert!(Instant::now() < deadline, "timeout while waiting for an event");
                match lines.next()?.split_once(": ") {
                    Some(("event", name)) => event.name = name.into(),
                    Some(("id", id)) => event.id = id.into(),
                    Some(("data", data)) => event.data = serde_json::from_str(data).unwrap(),
                    None if !event.name.is_empty() => return Some(event),
                    _ => {}
                }
            }
        })
    }

    /// Stops the fleet, requires that its record keeps every promise, and returns the report.
    pub fn check_record(mut self) -> serde_json::Value {
        self.stop_supervisor();
        let output = process::Command::new(GERROW).arg("check").arg(self.directory.path()).output().unwrap();
        assert!(output.status.success(), "{}", format_output(&output));
        serde_json::from_slice(&fs::read(self.directory.path().join("report.json")).unwrap()).unwrap()
    }

    fn stop_supervisor(&mut self) {
        if self.supervisor.try_wait().unwrap().is_none() {
            kill_process(Pid::from_child(&self.supervisor), Signal::TERM).unwrap();
            self.supervisor.wait().unwrap();
        }
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        self.stop_supervisor();
    }
}

#[derive(Debug, Default)]
pub struct ServerEvent {
    pub name: String,
    pub id: String,
    pub data: serde_json::Value,
}

pub struct Pause(Vec<Pid>);

impl Pause {
    pub fn new(pids: Vec<Pid>) -> Self {
        pids.iter().for_each(|&pid| kill_process(pid, Signal::STOP).unwrap());
        Self(pids)
    }
}

impl Drop for Pause {
    fn drop(&mut self) {
        self.0.iter().for_each(|&pid| _ = kill_process(pid, Signal::CONT));
    }
}

/// Sends SIGSTOP, and waits until every thread has stopped. `kill` returns earlier, while they still answer and write.
pub fn stop_threads(pid: Pid) {
    kill_process(pid, Signal::STOP).unwrap();
    wait_until("every thread to stop", || {
        let tasks = fs::read_dir(format!("/proc/{}/task", pid.as_raw_nonzero())).unwrap();
        let mut statuses = tasks.filter_map(|task| fs::read_to_string(task.ok()?.path().join("status")).ok());
        statuses.all(|status| status.contains("State:\tT")).then_some(())
    });
}

/// Returns an address that refuses connections. On 127.0.0.1, another test's gateway could get the released port.
pub fn find_closed_address() -> String {
    TcpListener::bind("127.0.0.2:0").unwrap().local_addr().unwrap().to_string()
}

pub fn create_request(id: &str, action: &str, value: Option<f32>) -> CommandRequest {
    CommandRequest { id: id.into(), action: action.into(), value: value.into(), ..Default::default() }
}

pub fn get_http_status<T>(result: Result<T, ClientError>) -> u16 {
    match result {
        Ok(_) => 200,
        Err(ClientError::Status { status, .. }) => status,
        Err(error) => panic!("{error}"),
    }
}

pub fn format_output(output: &Output) -> String {
    String::from_utf8_lossy(&[&output.stdout[..], &output.stderr].concat()).into_owned()
}
